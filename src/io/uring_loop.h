#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "io/event_loop.h"
#include "io/file_descriptor.h"
#include "io/polled_source.h"
#include "io/tls/session.h"

namespace walbd {

class LoopGroup;
class Poller;
class Ring;
class SendWorker;
struct SocketContext;

// A connected socket that belongs to no loop. It may move between threads.
struct DetachedStream {
  FileDescriptor socket;
  std::vector<uint8_t> unconsumed_bytes;
  std::vector<uint8_t> unsent_bytes;
  std::unique_ptr<tls::Session> tls_session;  // Null unless the connection is encrypted.
  PeerIdentity peer;
};

// Watches a file descriptor until it is destroyed.
class Watch {
 public:
  virtual ~Watch() = default;
};

// The production event loop. One thread at a time uses it. Only the methods marked thread-safe may
// be called from another. A thread that has submitted disk I/O must live until that has completed.
//
// Disk I/O goes through io_uring. Sockets use epoll and non-blocking system calls
// (journal/socket-io.md). An iteration handles up to 16 ready descriptors and all disk completions,
// and submits the disk I/O and sends that they cause. Only then does it run the timers that are
// due, so a reply does not wait for the background work that they resume. All of it has one clock
// reading.
class UringLoop final : public EventLoop {
 public:
  static Result<std::unique_ptr<UringLoop>> Create();
  ~UringLoop() override;

  // Handles events until Stop is called. It may be called again afterwards, but not recursively.
  void Run();
  // Thread-safe. Makes the current or next call of Run return.
  void Stop();

  // Handles events until `task` has finished, and returns its result. Stop does not interrupt it.
  template <typename T>
  T RunTask(Task<T> task) {
    TaskResult<T> result;
    TaskGroup group;
    group.Spawn(StoreResult(std::move(task), result));
    while (!result) RunIteration();
    if constexpr (!std::is_void_v<T>) return std::move(*result);
  }

  // The steps of an iteration, for a thread that runs several loops (see LoopGroup).
  // Readable while CollectEvents would return true.
  int GetDescriptor() const;
  // Returns when the loop has work even without an event. It may be in the past.
  TimePoint GetWorkDeadline() const;
  // Waits for at most `timeout`, or without limit. If it returns true, HandleEvents follows.
  bool CollectEvents(std::optional<Duration> timeout);
  // For SpinPolicy, after CollectEvents. See Poller::GetEventInterval.
  Duration GetEventInterval() const;
  // Returns the time that it took.
  Duration HandleEvents();
  // Afterwards, new work of any kind makes the descriptor readable.
  void PrepareToSleep() { polled_sources_.PrepareToSleep(); }

  // Thread-safe. Returns the totals of CountEvent.
  std::map<std::string, uint64_t> GetEventCounts() const;

  // Calls `on_readable` in every iteration in which `descriptor` is readable. The descriptor must
  // stay open until the watch is destroyed, which the callback may do.
  Result<std::unique_ptr<Watch>> WatchReadable(int descriptor,
                                               std::move_only_function<void()> on_readable);

  PolledSourceSet& GetPolledSources() { return polled_sources_; }

  // Takes the socket out of `stream`, which this loop created. It must not be called from the
  // stream's own OnReceive: pause the stream and call it from a Timer. Fails if it is closed.
  Result<DetachedStream> DetachStream(std::unique_ptr<Stream> stream);
  // Continues a detached stream on this loop. Receiving starts with SetHandler.
  std::unique_ptr<Stream> AdoptStream(DetachedStream detached);

  // While this is enabled and the loop is saturated, other threads make the system calls of its
  // small encrypted sends and of its unsynced disk writes. It costs CPU time, so it is only for a
  // loop whose load cannot be divided (journal/unsplit-store.md).
  Status SetOffloading(bool is_enabled);

  // For devices. The first call creates the ring, so a loop without devices locks no memory.
  Result<Ring*> GetRing();

  TimePoint GetTime() const override;
  Duration GetUnixTime() const override {
    return std::chrono::system_clock::now().time_since_epoch();
  }
  uint64_t GenerateRandom() override;
  Duration GetBusyTime() const override { return busy_time_; }
  Duration GetQueueingDelay() const override;
  void CountEvent(std::string_view name) override;
  Result<std::unique_ptr<Listener>> Listen(const std::string& address,
                                           AcceptHandler on_accept) override;
  std::unique_ptr<Stream> Connect(const std::string& address) override;
  void Post(std::move_only_function<void()> function) override;
  void MoveStream(std::unique_ptr<Stream> stream, EventLoop& target,
                  AcceptHandler on_moved) override;

 private:
  UringLoop(FileDescriptor epoll, FileDescriptor wakeup_event);

  void RunIteration();
  void RunPostedFunctions();
  void SubmitOutput();
  bool ShouldOffload() const;

  std::unique_ptr<Poller> poller_;
  std::unique_ptr<SocketContext> socket_context_;
  std::unique_ptr<SendWorker> send_worker_;  // Null unless offloading is enabled.
  std::unique_ptr<Ring> ring_;
  std::unique_ptr<Watch> ring_watch_;
  PolledSourceSet polled_sources_;
  std::unique_ptr<LoopGroup> own_group_;     // Of this loop alone, for Run and RunTask.
  std::optional<TimePoint> iteration_time_;  // Set while an iteration handles its events.
  TimePoint collection_time_;                // Of the iteration that has collected the events.
  TimePoint arrival_time_;                   // The earliest at which they have become ready.
  TimePoint end_time_;                       // Of the previous iteration.
  bool has_pending_events_ = false;          // Whether that has left some of the events.
  Duration busy_time_{};
  std::atomic<bool> is_stop_requested_ = false;
  std::array<uint64_t, 32> random_values_{};
  size_t random_value_count_ = 0;

  std::atomic<bool> has_posted_functions_ = false;
  FileDescriptor wakeup_event_;
  std::unique_ptr<Watch> wakeup_watch_;

  mutable std::mutex mutex_;  // Guards the members below.
  std::vector<std::move_only_function<void()>> posted_functions_;
  std::map<std::string_view, uint64_t> event_counts_;
};

}  // namespace walbd

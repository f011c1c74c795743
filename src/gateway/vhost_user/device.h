#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "gateway/export_provider.h"
#include "gateway/vhost_user/guest_memory.h"
#include "gateway/vhost_user/inflight_region.h"
#include "gateway/vhost_user/message_socket.h"
#include "gateway/vhost_user/virtqueue.h"

namespace walbd::vhost_user {

// One front end's connection and everything that its messages have configured. It refers to no
// event loop and no volume, so it can move between threads: a Connection holds it while its
// volume is attached, and the server otherwise.
class Device {
 public:
  struct Queue {
    uint16_t size = 0;
    uint16_t base = 0;
    std::optional<vhost_vring_addr> addresses;
    bool is_enabled = false;
    bool is_stopping = false;  // The ring's backlog is what was available when the stop began.
    // Non-blocking eventfds. `kick` is valid while the queue is started.
    FileDescriptor kick;
    FileDescriptor call;
    FileDescriptor error;
    std::unique_ptr<Virtqueue> ring;  // Null while the queue is stopped.
  };

  // `record` may be null.
  Device(FileDescriptor socket, const ExportName& export_name,
         std::unique_ptr<DeviceRecord> record);
  Device(const Device&) = delete;
  Device& operator=(const Device&) = delete;

  // Until the first call, only the export's name says whether it is read-only.
  void SetInfo(ExportInfo info) { info_ = std::move(info); }
  const ExportInfo& GetInfo() const { return info_; }

  // While a device is served, a queue that stops first completes its available requests. The guest
  // may migrate next, and a paused destination would run them if its gateway restarted.
  void SetServed(bool is_served) { is_served_ = is_served; }

  // Handles messages that have arrived. It may replace any queue's ring and descriptors, but not
  // the ring of an unpublished request. After an error the device can only be destroyed.
  Status HandleMessages();
  // True if HandleMessages must be called again after SetInfo, or when a queue has drained.
  bool HasWaitingMessage() const { return !messages_.empty(); }
  bool IsWaitingForSize() const {
    return HasWaitingMessage() && messages_.front().header.type == RequestType::kGetConfig &&
           info_.size_bytes == 0;
  }
  // True if a queue may fetch requests or has unfinished ones.
  bool NeedsVolume() const;
  // False for a socket that no device of the front end uses, such as after `device_del`.
  bool HasStartedHandshake() const { return has_started_handshake_; }
  // Whether this or another back end has completed a request of a started queue.
  bool HasCompletedRequests() const;

  // Reads the back-end channel. Returns true, once, if the front end has removed the device, which
  // means that it has closed the channel after a complete handshake, with no queue started, and
  // keeps the socket.
  bool PollUnplug();

  // Sets the fetch mode of each queue. Recovered requests are fetched in their original order
  // across all queues, and before any new request, whose data they could overwrite. The caller
  // calls this after it has fetched a recovered request.
  void UpdateQueues();

  // Tells the front end of a size that it has not read yet, now or when a queue next starts.
  void UpdateSize(uint64_t size_bytes);

  // While GetMemory is in post-copy, no notification announces a page, so the caller repeats these.
  // The first reads /proc, and matters only if this connection began after the switchover.
  void DetectPostCopyEnd();
  void RetryMissingPages();

  // False while a message or a request is in progress.
  bool CanSave() const;
  // Requires CanSave. The result has duplicates of the device's file descriptors. The device must
  // handle no further message or request.
  Result<SavedConnection> Save() const;
  // Precedes all other calls on a device that has taken the socket of `saved`. After an error the
  // device can only be destroyed.
  Status Restore(SavedConnection& saved);

  const MessageSocket& GetSocket() const { return socket_; }
  const std::optional<MessageSocket>& GetBackendChannel() const { return backend_channel_; }
  const std::string& GetVolumeName() const { return volume_name_; }
  bool IsReadOnly() const { return info_.is_read_only || has_read_only_feature_; }
  GuestMemory& GetMemory() { return memory_; }
  // Ends with the highest queue that a message has named.
  std::span<Queue> GetQueues() { return queues_; }

 private:
  // The messages that this connection has received since the last kPostCopyEnd.
  struct PostCopyState {
    bool is_advised = false;
    bool is_listening = false;

    bool HasTableExchange() const { return is_advised && is_listening; }
  };

  // Calls `visit` with the members that Save encodes as they are. Their list must not change.
  static auto VisitSavedFields(auto& self, auto visit);
  // Handles messages in order, up to one that must wait.
  Status HandleQueuedMessages();
  bool MustWait(const Message& message);
  void BeginStop(Queue& queue);
  // See SetServed.
  bool MustFetchBacklog(const Queue& queue) const;
  Status HandleMessage(Message& message);
  Status HandleDeviceMessage(Message& message);
  Status HandleQueueMessage(Message& message);
  Status SendReply(const Message& request, ByteSpan payload, std::span<const int> descriptors = {});

  uint64_t GetOfferedFeatures() const;
  uint64_t GetOfferedProtocolFeatures() const;
  Status HandlePostCopyMessage(const Message& message);
  // Begins post-copy if the front end is in one of which this connection was not told.
  Status DetectPostCopy();
  Status SetFeatures(uint64_t features);
  Status SetLog(const Message& message);
  Status SetMemoryTable(const Message& message);
  Status SendConfig(const Message& message);
  Status SetConfig(const ConfigRange& range);
  Status CreateInflightRegion(const Message& message);
  Status SetInflightRegion(const Message& message);
  Status StartQueue(size_t index);
  void StopQueue(Queue& queue);
  // Whether any queue, started or not, has a request that a previous back end left unfinished and
  // that has not been fetched again.
  bool HasRecoveredRequests() const;
  bool HasUnstartedQueueWithRequests() const;
  // Returns the started queue that has the oldest recovered request, or null.
  const Virtqueue* FindOldestRecoveredQueue() const;
  // True while all queues are stopped. The device then sends nothing but replies.
  bool IsSuspended() const;
  void AnnounceSizeChange();

  const uint32_t process_id_;  // Of the front end.
  MessageSocket socket_;
  std::optional<MessageSocket> backend_channel_;
  std::deque<Message> messages_;
  // The last message of each type that has mapped files. Save needs their descriptors.
  std::map<RequestType, Message> mapping_messages_;

  const std::string export_name_;
  const std::string volume_name_;
  ExportInfo info_;  // The size is 0 until SetInfo.
  std::optional<uint64_t> reported_size_bytes_;
  bool is_size_change_pending_ = false;
  bool has_read_only_feature_ = false;  // As negotiated, or until then as offered.
  uint8_t cache_mode_ = 0;  // As the guest set it. Every completed write is durable in either mode.
  bool has_started_handshake_ = false;
  bool has_completed_handshake_ = false;
  bool has_stopped_queue_ = false;
  // The front end has asked for an in-flight region since the last stop, as QEMU does after a
  // reset.
  bool has_new_inflight_region_ = false;
  bool is_served_ = false;
  uint64_t features_ = 0;
  bool are_queues_always_enabled_ = false;
  PostCopyState post_copy_;

  const std::unique_ptr<DeviceRecord> record_;
  GuestMemory memory_;
  uint64_t next_fetch_counter_ = 0;
  std::optional<InflightRegion> inflight_region_;
  std::vector<Queue> queues_;
};

// Does nothing if `event` is invalid.
void SignalEvent(const FileDescriptor& event);

// Logs why a device is being destroyed.
void LogDisconnection(const std::string& volume_name, const Error& error);

}  // namespace walbd::vhost_user

#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "gateway/activity_meter.h"
#include "gateway/memory_budget.h"
#include "gateway/saved_connection.h"
#include "io/event_loop.h"
#include "writer/volume.h"

namespace walbd {

// Whether a closed connection means that the VM has removed its disk.
enum class Disconnection : uint8_t {
  kInterrupted,  // The VM still has the disk, and may reconnect at any time.
  kUnplugged,
};

// Reports the end of a connection from its destructor, so also if the connection is never created.
struct CloseNotifier {
  ~CloseNotifier() { on_closed(disconnection); }

  Callback<Disconnection> on_closed;
  Disconnection disconnection = Disconnection::kInterrupted;
};

// One client connection of a front end to a volume. This base class tracks the requests that the
// connection has submitted to the volume. Their callbacks refer to the connection, so its owner
// destroys it only when it has no outstanding request, or after destroying the volume.
class ExportConnection {
 public:
  // The callbacks must not destroy the connection.
  class Owner {
   public:
    virtual ~Owner() = default;
    // The connection has closed, the last request of a closed or draining connection has completed,
    // or IsInSwitchover has changed.
    virtual void OnConnectionStateChanged() = 0;
    virtual void OnSlowRequest(const std::string& description) = 0;
  };

  struct Context {
    EventLoop& loop;
    Volume& volume;
    Owner& owner;
    ActivityMeter& meter;  // It counts reads and writes.
    MemoryAccount& memory;
  };

  static constexpr Duration kSlowRequestThreshold = 1s;
  static constexpr Duration kSizePollInterval = 5ms;  // See Volume::PollSize.
  // A connection takes no request from its client at either limit. The bytes are those of
  // outstanding requests and of unsent replies, and may exceed the limit by one request.
  static constexpr size_t kMaxOutstandingCount = 1024;
  static constexpr uint64_t kMaxBufferedBytes = 64 * kMiB;
  // The sizes of the parts of a request that the memory budget has no room for. See ReserveMemory.
  static constexpr uint32_t kMaxPartSize = kMiB;
  static constexpr uint32_t kMinPartSize = 64 * kKiB;

  explicit ExportConnection(const Context& context);
  ExportConnection(const ExportConnection&) = delete;
  ExportConnection& operator=(const ExportConnection&) = delete;
  virtual ~ExportConnection();

  // Begins to read requests. It is called at most once, on an open connection.
  virtual void Start() = 0;
  // Whether its client has closed it. It is called on an open connection.
  virtual bool HasPeerClosed() const = 0;
  // Closes the connection if its client has closed it, even if requests are still unread.
  virtual void CloseIfPeerClosed() = 0;
  // Another connection to the volume, here or at a handover's source, may be this client's
  // replacement.
  virtual void OnConnectionAdded() = 0;
  // Returns true once HasPeerClosed is exact as of the last OnConnectionAdded.
  virtual bool PollPeerProbe() { return true; }
  // Whether its client may have closed it, so that later connections must wait for its outstanding
  // requests. It submits no more writes meanwhile.
  virtual bool IsDraining() const { return false; }
  // Whether a migration has stopped its guest, and waits for its requests.
  virtual bool IsInSwitchover() const { return false; }
  // Whether its client's certificate is revoked. It is also called on a closed connection.
  virtual bool IsRevoked() const { return false; }
  // The volume's GetSize has increased. It is called on an open connection, started or not.
  virtual void OnSizeChanged() {}
  // The next two are called on an open connection after Suspend. Save requires CanSave, and leaves
  // SavedConnection::session to its caller, which closes the connection next.
  virtual bool CanSave() const = 0;
  virtual Result<SavedConnection> Save() = 0;

  // The connection starts no further request.
  void Suspend() { is_suspended_ = true; }

  void SetCloseNotifier(std::unique_ptr<CloseNotifier> notifier) {
    close_notifier_ = std::move(notifier);
  }
  // Drops the unread requests and all replies. Outstanding requests continue.
  void Close();
  bool IsClosed() const { return is_closed_; }
  size_t GetOutstandingCount() const { return requests_.size() - free_indexes_.size(); }
  bool HasOutstandingWrite() const;
  bool HasRequestOlderThan(TimePoint time) const;

 protected:
  enum class RequestKind : uint8_t { kUnused, kRead, kWrite, kZeroing, kBlockStatus };

  struct Request {
    RequestKind kind = RequestKind::kUnused;
    uint64_t tag = 0;  // Identifies the request to the client.
    uint64_t offset = 0;
    uint32_t size = 0;
    uint32_t memory_bytes = 0;   // The payload that the request holds or will return.
    TimePoint start_time;        // Set by AddRequest.
    uint64_t charged_bytes = 0;  // Set by AddRequest.
  };

  virtual void CloseTransport() = 0;

  void SetDisconnection(Disconnection disconnection) {
    if (close_notifier_) close_notifier_->disconnection = disconnection;
  }
  Volume& GetVolume() const { return context_.volume; }
  EventLoop& GetLoop() const { return context_.loop; }
  Owner& GetOwner() const { return context_.owner; }
  bool IsSuspended() const { return is_suspended_; }
  bool IsAtLimit(uint64_t unsent_bytes = 0) const {
    return GetOutstandingCount() >= kMaxOutstandingCount ||
           outstanding_memory_bytes_ + unsent_bytes >= kMaxBufferedBytes;
  }

  // Reserves memory for the next request, before its payload is allocated, and returns how many
  // bytes of the payload may be submitted. Returns nothing if the connection must first reduce
  // GetChargedBytes. So it never waits for another connection: if it holds no memory it gets at
  // least a part, which ends at a block boundary, or without `may_split` the whole request.
  std::optional<uint32_t> ReserveMemory(uint64_t offset, uint32_t payload_size,
                                        bool may_split = true);
  // Does nothing if AddRequest has taken the reservation.
  void ReleaseReservation() { context_.memory.Release(std::exchange(reserved_bytes_, 0)); }
  // Charges the replies that wait for the client, in place of the previous value.
  void SetUnsentBytes(uint64_t unsent_bytes);
  // The memory of the outstanding requests and the unsent replies.
  uint64_t GetChargedBytes() const { return outstanding_charged_bytes_ + unsent_bytes_; }

  // Takes the reservation. Returns the index to pass to RemoveRequest when the request completes.
  size_t AddRequest(const Request& request);
  const Request& GetRequest(size_t index) const { return requests_[index]; }
  Request RemoveRequest(size_t index);

 private:
  void ReportSlowRequest();

  Context context_;
  std::unique_ptr<CloseNotifier> close_notifier_;  // May be null.
  bool is_closed_ = false;
  bool is_suspended_ = false;
  std::vector<Request> requests_;
  std::vector<size_t> free_indexes_;
  uint64_t outstanding_memory_bytes_ = 0;
  // These three are charged to `context_.memory`.
  uint64_t reserved_bytes_ = 0;
  uint64_t outstanding_charged_bytes_ = 0;
  uint64_t unsent_bytes_ = 0;
  Timer slow_request_timer_;  // Runs only while the connection is in use.
};

using ConnectionFactory = std::move_only_function<std::unique_ptr<ExportConnection>(
    const ExportConnection::Context&, std::unique_ptr<Stream>)>;

}  // namespace walbd

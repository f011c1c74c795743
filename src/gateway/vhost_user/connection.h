#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "gateway/export_connection.h"
#include "gateway/vhost_user/block_request.h"
#include "gateway/vhost_user/device.h"
#include "gateway/vhost_user/unpublished_writes.h"
#include "io/polled_source.h"
#include "io/uring_loop.h"

namespace walbd::vhost_user {

// A device on its way to or on a volume's thread. The destructor passes `device` to `on_returned`,
// so the lender also gets it back if it never reaches a connection. Null means that it was closed.
struct DeviceLease {
  ~DeviceLease() { on_returned(std::move(device)); }

  std::unique_ptr<Device> device;
  Callback<std::unique_ptr<Device>> on_returned;
};

// Serves a device's queues from a volume, until the device is unplugged or must release the
// volume. When it closes, it returns a device whose queues are stopped, and destroys any other: the
// front end reconnects, and the in-flight tables name the requests to submit again.
//
// A write's data is copied once, before anything reads it. Checksums and all replicas use that
// copy, so a guest that changes the buffer in flight gets some mix of its versions, the same
// everywhere.
class Connection final : public ExportConnection, private PolledSource {
 public:
  // `context.loop` is a UringLoop.
  Connection(const Context& context, std::unique_ptr<DeviceLease> lease);
  ~Connection() override { CloseTransport(); }

  void Start() override;
  bool HasPeerClosed() const override { return GetDevice().GetSocket().HasPeerClosed(); }
  void CloseIfPeerClosed() override;
  void OnConnectionAdded() override {}  // CloseIfPeerClosed is exact on a Unix socket.
  bool IsInSwitchover() const override { return is_in_switchover_ && !IsClosed(); }
  void OnSizeChanged() override;
  bool CanSave() const override { return GetDevice().CanSave(); }
  Result<SavedConnection> Save() override { return GetDevice().Save(); }

 private:
  // A large request goes to the volume one part at a time, which bounds its memory.
  struct FetchedRequest {
    size_t queue_index = 0;
    DescriptorChain chain;
    BlockRequest request;
    uint32_t completed_size = 0;  // Of the parts that the volume has completed.
    uint32_t returned_size = 0;   // Of the data that has been copied to the guest.
    uint64_t write_id = 0;        // In `unpublished_writes_`, or 0.
    bool is_recovered = false;    // A previous back end has fetched it too.
    bool is_split = false;        // The memory budget has reduced the size of a part.
  };

  void CloseTransport() override;
  bool HasWork() const override;
  void DoWork() override;
  void SetNotificationsEnabled(bool is_enabled) override;

  Device& GetDevice() const { return *lease_->device; }
  void Fail(const Error& error);
  // Returns whether it did. Nothing that was read from a faulted memory may reach the volume.
  bool FailIfMemoryFaulted();
  void HandleMessages();
  Status WatchDescriptors();
  void UpdateSwitchover();
  void RetryMissingPages();

  bool MayFetchRequests() const {
    return !IsAtLimit() && !IsSuspended() && waiting_requests_.empty() &&
           split_request_count_ == 0 && unpublished_writes_.GetCount() < kMaxOutstandingCount &&
           (held_writes_.empty() || !held_writes_.back().is_recovered);
  }
  void FetchRequest(size_t queue_index);
  // An invalid request waits for Volume::PollSize. `fetch_time` is absent at the first attempt.
  void StartRequest(FetchedRequest&& fetched, std::optional<TimePoint> fetch_time = {});
  // Holds a write until the earlier writes that it overlaps are published.
  void SubmitOrHold(FetchedRequest&& fetched);
  void RestartRequestsAwaitingSize();
  void RefuseRequest(const FetchedRequest& fetched, const Error& error);
  // Shortens `part` to the memory that it has reserved. Returns false if `fetched` must wait.
  bool AdmitPart(FetchedRequest& fetched, BlockRequest& part);
  void SubmitNextPart(FetchedRequest&& fetched);
  size_t TrackPart(RequestKind kind, const BlockRequest& part, FetchedRequest&& fetched);
  void OnPartDone(size_t index, bool is_successful, const BufferList& data = {});
  // Returns false if the front end has removed the buffer's region meanwhile.
  bool ReturnData(FetchedRequest& fetched, const BufferList& data);
  void CompleteRequest(const FetchedRequest& fetched, uint8_t status);
  void PublishCompletions();

  std::unique_ptr<DeviceLease> lease_;  // Null once closed.
  std::vector<std::unique_ptr<Watch>> watches_;
  std::vector<FetchedRequest> fetched_requests_;  // By the index from AddRequest.
  // Either of these delays new requests, which would otherwise overtake resubmitted ones.
  std::vector<FetchedRequest> waiting_requests_;  // For memory that an outstanding request holds.
  size_t split_request_count_ = 0;
  UnpublishedWrites unpublished_writes_;
  std::vector<FetchedRequest> held_writes_;
  TimePoint next_refusal_log_time_;
  size_t next_queue_index_ = 0;
  bool is_in_switchover_ = false;
  bool is_started_ = false;
  bool has_failed_ = false;
  std::vector<std::pair<FetchedRequest, TimePoint>> requests_awaiting_size_;
  Timer size_timer_{GetLoop(), [this] { RestartRequestsAwaitingSize(); }};
  Timer page_timer_{GetLoop(), [this] { RetryMissingPages(); }};  // Runs during post-copy.
  TimePoint next_post_copy_check_time_;
  Timer message_timer_;
  Timer publish_timer_;
};

}  // namespace walbd::vhost_user

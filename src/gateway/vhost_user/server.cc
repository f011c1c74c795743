#include "gateway/vhost_user/server.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/backoff.h"
#include "gateway/vhost_user/connection.h"
#include "io/lifetime.h"
#include "io/local_peer.h"

namespace walbd::vhost_user {
namespace {

// How long the handshake waits to learn whether the volume is read-only.
constexpr Duration kLookupTimeout = 1s;
// How long a new device waits for the volume's size. QEMU stops its guest meanwhile, and connects
// four times before it fails the start or the hot plug. A reconnect does not ask for the size.
constexpr Duration kSizeTimeout = 3s;
// The volume may change while a device has not started.
constexpr Duration kLookupInterval = 1s;
constexpr Backoff kRetryBackoff(2ms, 250ms);
constexpr Duration kWarningInterval = 10s;
// After this time without a message, the front end is not in the middle of starting its queues.
constexpr Duration kRenegotiationDelay = 1s;

}  // namespace

// One front end, from its connection until its device is destroyed on either thread.
//
// The handshake proceeds even if the catalog is unreachable or lacks the volume. QEMU stops its
// guest while it waits for a reply, and version 7.2 never uses the device again if the connection
// closes during the handshake (journal/vhost-user.md).
class Server::Session {
 public:
  Session(Server& server, uint64_t id, std::string export_name, FileDescriptor socket)
      : server_(server),
        name_(ExportName::Parse(export_name).value()),
        client_{std::move(export_name), GetPeerProcessId(socket), /*is_vhost_user=*/true},
        attaches_while_stopped_(server.provider_.HasAttachment(client_)),
        device_(std::make_unique<Device>(std::move(socket), name_,
                                         server.GetLogGroup(client_.process_id))),
        handshake_timer_(server.loop_, [this] { WatchSocket(); }),
        removal_timer_(server.loop_, [&server, id] { server.sessions_.erase(id); }) {
    handshake_timer_.Start(kLookupTimeout);
    lookup_task_.Spawn(LookUpVolume());
  }

 private:
  // Polls the export's size, access and handover state until LendDevice first runs.
  Task<> LookUpVolume() {
    for (Backoff backoff = kRetryBackoff;; co_await Sleep(server_.loop_, backoff.TakeDelay())) {
      const Result<ExportInfo> info = co_await server_.provider_.GetInfo(client_);
      if (!device_) co_return;
      // The timer also handles a message that has waited for the size.
      handshake_timer_.Start(Duration::zero());
      if (info) {
        may_be_destination_ = info->has_open_handover;
        device_->SetInfo(*info);
        co_await Sleep(server_.loop_, kLookupInterval);
      } else if (!PrepareRetry(info.error())) {
        co_return;
      }
    }
  }

  Task<> Attach() {
    for (Backoff backoff = kRetryBackoff;; co_await Sleep(server_.loop_, backoff.TakeDelay())) {
      Result<std::unique_ptr<ExportHandle>> handle;
      if (!device_) co_return;
      client_.has_completed_requests = device_->HasCompletedRequests();
      client_.has_started_queues = device_->NeedsVolume();
      client_.has_lost_pages = device_->HasLostPages();
      if (!IsUsedByOtherDevice()) handle = co_await server_.provider_.Open(client_);
      if (!device_) co_return;
      if (handle && *handle) device_->SetInfo((*handle)->GetInfo());
      if (IsUsedByOtherDevice()) {
        handle =
            MakeError(ErrorCode::kConflict, "another vhost-user device of the process uses it");
      }
      if (handle && device_->HasLostPages()) {
        handle = MakeError(ErrorCode::kPermissionDenied, "its guest memory may be incomplete");
      }
      if (handle) co_return LendDevice(**handle);
      if (!PrepareRetry(handle.error())) co_return;
    }
  }

  // Returns false, and closes the connection, if the front end waits for a reply that needs a
  // missing or forbidden volume. QEMU would otherwise stop its guest and its monitor for good.
  bool PrepareRetry(const Error& error) {
    const bool has_lost_owner = name_.access == ExportAccess::kLive && IsRefusal(error);
    if ((error.code == ErrorCode::kNotFound || error.code == ErrorCode::kPermissionDenied ||
         has_lost_owner) &&
        device_->HasWaitingMessage()) {
      Fail(error);
      return false;
    }
    renegotiation_timer_.StartOrKeepEarlier(kRenegotiationDelay);
    const TimePoint now = server_.loop_.GetTime();
    if (std::exchange(last_error_message_, error.message) != error.message ||
        now >= next_warning_time_) {
      next_warning_time_ = now + kWarningInterval;
      server_.loop_.CountEvent("vhost_user.device_waiting");
      spdlog::warn("volume {}: the vhost-user device of process {} is waiting: {}",
                   name_.volume_name, client_.process_id, error.message);
    }
    return true;
  }

  void WatchSocket() {
    watch_.reset();
    auto watch = server_.loop_.WatchReadable(device_->GetSocket().GetDescriptor(),
                                             [this] { HandleMessages(); });
    if (!watch) {
      Fail(watch.error());
      return;
    }
    watch_ = std::move(*watch);
    HandleMessages();
  }

  void StopWatchingSocket() {
    handshake_timer_.Stop();
    watch_.reset();
  }

  void HandleMessages() {
    renegotiation_timer_.Start(kRenegotiationDelay);
    const Status status = device_->HandleMessages();
    if (device_->IsWaitingForSize()) size_timer_.StartOrKeepEarlier(kSizeTimeout);
    if (!status || !ShouldAttach()) {
      attach_task_.CancelAll();
      if (!status) Fail(status.error());
    } else if (attach_task_.GetTaskCount() == 0) {
      attach_task_.Spawn(Attach());
    }
  }

  void FailIfWaitingForSize() {
    if (!device_ || !device_->IsWaitingForSize()) return;
    Fail({ErrorCode::kTimeout,
          fmt::format("etcd did not report the volume's size within {} s", kSizeTimeout / 1s)});
  }

  // A reset would discard the ring's mark, so a guest with lost pages must not migrate. Only a new
  // handshake can withdraw that feature.
  void RenegotiateIfPagesWereLost() {
    if (!device_ || had_lost_pages_ || !server_.provider_.HasLostPages(client_.process_id)) return;
    Fail(
        {ErrorCode::kPermissionDenied, "its guest memory may be incomplete, and must not migrate"});
  }

  bool ShouldAttach() const {
    return device_->NeedsVolume() || attaches_while_stopped_ ||
           (may_be_destination_ && device_->HasStartedHandshake());
  }

  bool IsUsedByOtherDevice() const {
    return device_ && !device_->IsReadOnly() && server_.writable_disks_.contains(GetDisk());
  }

  std::pair<uint32_t, std::string> GetDisk() const {
    return {client_.process_id, name_.volume_name};
  }

  void LendDevice(ExportHandle& handle) {
    StopWatchingSocket();
    lookup_task_.CancelAll();
    last_error_message_.clear();
    attaches_while_stopped_ = may_be_destination_ = false;
    is_writable_ = !device_->IsReadOnly();
    if (is_writable_) server_.writable_disks_.insert(GetDisk());
    auto lease = std::make_unique<DeviceLease>();
    lease->device = std::move(device_);
    lease->on_returned = [this, &loop = server_.loop_,
                          observer = lifetime_.Observe()](std::unique_ptr<Device> device) {
      loop.Post([this, observer, device = std::move(device)]() mutable {
        if (!observer.expired()) OnDeviceReturned(std::move(device));
      });
    };
    handle.Serve(nullptr, [lease = std::move(lease)](const ExportConnection::Context& context,
                                                     std::unique_ptr<Stream> /*stream*/) mutable {
      return std::make_unique<Connection>(context, std::move(lease));
    });
  }

  void OnDeviceReturned(std::unique_ptr<Device> device) {
    if (is_writable_) server_.writable_disks_.erase(GetDisk());
    device_ = std::move(device);
    device_ ? WatchSocket() : removal_timer_.Defer();
  }

  void Fail(const Error& error) {
    LogDisconnection(name_.volume_name, error);
    server_.provider_.OnDisconnected(client_, device_->ClassifyDisconnection());
    StopWatchingSocket();
    device_.reset();
    removal_timer_.Defer();
  }

  Server& server_;
  const ExportName name_;
  ExportClient client_;
  // A VM that has the volume is served again as soon as it reconnects, even if it is paused.
  bool attaches_while_stopped_;
  // A migration's destination must be recorded before the source exits, and may start paused.
  bool may_be_destination_ = false;
  bool is_writable_ = false;        // As of the last LendDevice.
  std::unique_ptr<Device> device_;  // Null while it is lent, and after a failure.
  const bool had_lost_pages_ = device_->HasLostPages();  // Before the handshake.
  std::unique_ptr<Watch> watch_;
  std::string last_error_message_;
  TimePoint next_warning_time_;
  Timer handshake_timer_;
  Timer removal_timer_;
  Timer size_timer_{server_.loop_, [this] { FailIfWaitingForSize(); }};
  Timer renegotiation_timer_{server_.loop_, [this] { RenegotiateIfPagesWereLost(); }};
  Lifetime lifetime_;
  TaskGroup lookup_task_;
  TaskGroup attach_task_;
};

Server::Server(UringLoop& loop, ExportProvider& provider) : loop_(loop), provider_(provider) {}

Server::~Server() = default;

std::shared_ptr<DirtyLogGroup> Server::GetLogGroup(uint32_t process_id) {
  absl::erase_if(log_groups_, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<DirtyLogGroup> group = log_groups_[process_id].lock();
  if (!group) group = std::make_shared<DirtyLogGroup>(may_mark_rings_);
  if (provider_.HasLostPages(process_id)) group->MarkLostPages();
  log_groups_[process_id] = group;
  return group;
}

void Server::AddFrontEnd(const std::string& export_name, FileDescriptor socket) {
  const uint64_t id = next_session_id_++;
  sessions_.emplace(id, std::make_unique<Session>(*this, id, export_name, std::move(socket)));
}

}  // namespace walbd::vhost_user

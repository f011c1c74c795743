#include "gateway/vhost_user/server.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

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
constexpr Duration kPreviousDevicePollInterval = 1ms;

}  // namespace

// One front end, from its connection until its device is destroyed on either thread.
//
// The handshake proceeds even if the catalog is unreachable or lacks the volume. QEMU stops its
// guest while it waits for a reply, and version 7.2 never uses the device again if the connection
// closes during the handshake (journal/vhost-user.md).
class Server::Session {
 public:
  Session(Server& server, uint64_t id, ExportClient client, std::unique_ptr<Device> device)
      : server_(server),
        name_(ExportName::Parse(client.export_name).value()),
        client_(std::move(client)),
        attaches_while_stopped_(server.provider_.AttachesWhileStopped(client_)),
        device_(std::move(device)),
        handshake_timer_(server.loop_, [this] { HandleMessages(); }),
        removal_timer_(server.loop_, [&server, id] { server.sessions_.erase(id); }) {
    handshake_timer_.Start(kLookupTimeout);
    lookup_task_.Spawn(LookUpVolume());
  }

  // Returns null while the device is attached.
  const Device* GetDevice() const { return device_.get(); }

 private:
  // Polls the export's size and access until LendDevice first runs.
  Task<> LookUpVolume() {
    for (Backoff backoff = kRetryBackoff;; co_await Sleep(server_.loop_, backoff.TakeDelay())) {
      const Result<ExportInfo> info = co_await server_.provider_.GetInfo(client_);
      if (!device_) co_return;
      // The timer also handles a message that has waited for the size.
      handshake_timer_.Start(Duration::zero());
      if (info) {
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
      if (!IsUsedByOtherDevice()) handle = co_await server_.provider_.Open(client_);
      if (!device_) co_return;
      if (handle && *handle) device_->SetInfo((*handle)->GetInfo());
      if (IsUsedByOtherDevice()) {
        handle =
            MakeError(ErrorCode::kConflict,
                      "another vhost-user device of the same process or named attachment uses it");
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

  void StopWatchingSockets() {
    handshake_timer_.Stop();
    message_timer_.Stop();
    watches_.clear();
  }

  Status WatchSocket(const MessageSocket& socket) {
    auto watch =
        server_.loop_.WatchReadable(socket.GetDescriptor(), [this] { message_timer_.Defer(); });
    if (!watch) return std::unexpected(std::move(watch.error()));
    watches_.push_back(std::move(*watch));
    return {};
  }

  // Until its thread sees the close, such a device changes the rings that this one would read.
  bool HasPreviousDevice() const {
    return std::ranges::any_of(server_.sessions_, [this](const auto& entry) {
      const Session& other = *entry.second;
      return other.lent_socket_ && other.client_.process_id == client_.process_id &&
             other.name_.volume_name == name_.volume_name && other.lent_socket_->HasPeerClosed();
    });
  }

  void HandleMessages() {
    watches_.clear();  // A message may close the back-end channel.
    if (HasPreviousDevice()) return handshake_timer_.Start(kPreviousDevicePollInterval);
    // A refusal must precede the reply that has waited for the size, which ends the handshake.
    Status status = AddDeviceAtHandshake();
    if (status) status = device_->HandleMessages();
    if (status && device_->PollUnplug()) {
      attach_task_.CancelAll();
      attaches_while_stopped_ = false;
      server_.provider_.OnDisconnected(client_, Disconnection::kUnplugged);
    }
    if (status) status = AddDeviceAtHandshake();
    if (status) status = WatchSocket(device_->GetSocket());
    if (const auto& channel = device_->GetBackendChannel(); status && channel) {
      status = WatchSocket(*channel);
    }
    if (device_->IsWaitingForSize()) size_timer_.StartOrKeepEarlier(kSizeTimeout);
    if (!status || !(device_->NeedsVolume() || attaches_while_stopped_)) {
      attach_task_.CancelAll();
      if (!status) Fail(status.error());
    } else if (attach_task_.GetTaskCount() == 0) {
      attach_task_.Spawn(Attach());
    }
  }

  // A socket may be connected while no device of the front end uses it.
  Status AddDeviceAtHandshake() {
    const ExportInfo& info = device_->GetInfo();
    const bool has_device = device_->HasStartedHandshake() && info.size_bytes != 0;
    if (std::exchange(has_device_, has_device) || !has_device) return {};
    Status status = server_.provider_.AddDevice(client_, info);
    attaches_while_stopped_ = server_.provider_.AttachesWhileStopped(client_);
    return status;
  }

  void FailIfWaitingForSize() {
    if (!device_ || !device_->IsWaitingForSize()) return;
    Fail({ErrorCode::kTimeout,
          fmt::format("etcd did not report the volume's size within {} s, or the catalog is "
                      "unconfirmed",
                      kSizeTimeout / 1s)});
  }

  bool IsUsedByOtherDevice() const {
    return device_ && !device_->IsReadOnly() && server_.writable_disks_.contains(GetDisk());
  }

  std::pair<uint32_t, std::string> GetDisk() const {
    if (name_.attachment_name.empty()) return {client_.process_id, name_.volume_name};
    return {0, name_.Format()};
  }

  void LendDevice(ExportHandle& handle) {
    StopWatchingSockets();
    lookup_task_.CancelAll();
    last_error_message_.clear();
    attaches_while_stopped_ = false;
    is_writable_ = !device_->IsReadOnly();
    if (is_writable_) server_.writable_disks_.insert(GetDisk());
    FileDescriptor socket(::fcntl(device_->GetSocket().GetDescriptor(), F_DUPFD_CLOEXEC, 0));
    if (socket.IsValid()) lent_socket_.emplace(std::move(socket));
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
    lent_socket_.reset();
    device_ = std::move(device);
    device_ ? HandleMessages() : removal_timer_.Defer();
  }

  void Fail(const Error& error) {
    LogDisconnection(name_.volume_name, error);
    server_.provider_.OnDisconnected(client_, Disconnection::kInterrupted);
    StopWatchingSockets();
    device_.reset();
    removal_timer_.Defer();
  }

  Server& server_;
  const ExportName name_;
  ExportClient client_;
  // A VM that has the volume is served again as soon as it reconnects, even if it is paused.
  bool attaches_while_stopped_;
  bool has_device_ = false;                   // The provider knows of the current handshake.
  bool is_writable_ = false;                  // As of the last LendDevice.
  std::unique_ptr<Device> device_;            // Null while it is lent, and after a failure.
  std::optional<MessageSocket> lent_socket_;  // A duplicate, which only shows the peer's close.
  std::vector<std::unique_ptr<Watch>> watches_;
  std::string last_error_message_;
  TimePoint next_warning_time_;
  Timer handshake_timer_;
  Timer removal_timer_;
  Timer size_timer_{server_.loop_, [this] { FailIfWaitingForSize(); }};
  Timer message_timer_{server_.loop_, [this] { HandleMessages(); }};
  Lifetime lifetime_;
  TaskGroup lookup_task_;
  TaskGroup attach_task_;
};

Server::Server(UringLoop& loop, ExportProvider& provider) : loop_(loop), provider_(provider) {}

Server::~Server() = default;

void Server::AddFrontEnd(const std::string& export_name, FileDescriptor socket) {
  const Status added = AddSession(export_name, std::move(socket), nullptr);
  if (!added) LogDisconnection(export_name, added.error());
}

void Server::ResumeDevice(SavedConnection saved) {
  const Status added =
      saved.descriptors.empty()
          ? MakeError(ErrorCode::kCorruption, "its saved state has no socket")
          : AddSession(saved.export_name, std::move(saved.descriptors.front()), &saved);
  loop_.CountEvent(added ? "vhost_user.device_resumed" : "vhost_user.resumption_failed");
  if (!added) LogDisconnection(saved.export_name, added.error());
}

std::vector<SavedConnection> Server::SaveDevices() const {
  std::vector<SavedConnection> devices;
  for (const auto& [id, session] : sessions_) {
    const Device* device = session->GetDevice();
    if (device == nullptr || !device->CanSave()) continue;
    if (Result<SavedConnection> saved = device->Save()) devices.push_back(std::move(*saved));
  }
  return devices;
}

Status Server::AddSession(const std::string& export_name, FileDescriptor socket,
                          SavedConnection* saved) {
  const Result<ExportName> name = ExportName::Parse(export_name);
  if (!name) return std::unexpected(name.error());
  const ExportClient client{export_name, GetPeerProcessId(socket), /*is_vhost_user=*/true};
  Result<std::unique_ptr<DeviceRecord>> record = provider_.OpenDeviceRecord(client);
  if (!record) return std::unexpected(std::move(record.error()));
  auto device = std::make_unique<Device>(std::move(socket), *name, std::move(*record));
  if (Status restored = saved != nullptr ? device->Restore(*saved) : Status(); !restored) {
    return restored;
  }
  const uint64_t id = next_session_id_++;
  sessions_.emplace(id, std::make_unique<Session>(*this, id, client, std::move(device)));
  return {};
}

}  // namespace walbd::vhost_user

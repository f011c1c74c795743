#include "gateway/vhost_user/server.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/backoff.h"
#include "gateway/vhost_user/connection.h"
#include "io/lifetime.h"

namespace walbd::vhost_user {
namespace {

// Paces the retries of an operation, and logs each new reason for them.
class Retrier {
 public:
  Retrier(EventLoop& loop, const std::string& export_name)
      : loop_(loop), export_name_(export_name) {}

  // Returns false at once if a retry cannot succeed.
  Task<bool> WaitForRetry(Error error) {
    if (error.code == ErrorCode::kNotFound || error.code == ErrorCode::kInvalidArgument) {
      co_return false;
    }
    if (std::exchange(last_message_, error.message) != error.message) {
      spdlog::warn("volume {}: a vhost-user device is waiting: {}", export_name_, error.message);
    }
    co_await Sleep(loop_, backoff_.TakeDelay());
    co_return true;
  }

 private:
  EventLoop& loop_;
  const std::string& export_name_;
  Backoff backoff_{2ms, 250ms};
  std::string last_message_;
};

}  // namespace

// One front end, from its connection until its device is destroyed on either thread.
class Server::Session {
 public:
  Session(Server& server, uint64_t id, std::string export_name, FileDescriptor socket)
      : server_(server),
        export_name_(std::move(export_name)),
        removal_timer_(server.loop_, [&server, id] { server.sessions_.erase(id); }) {
    lookup_task_.Spawn(CreateDevice(std::move(socket)));
  }

 private:
  Task<> CreateDevice(FileDescriptor socket) {
    Retrier retrier(server_.loop_, export_name_);
    while (true) {
      const Result<ExportInfo> info = co_await server_.provider_.GetInfo(export_name_);
      if (info) {
        AdoptDevice(std::make_unique<Device>(std::move(socket), export_name_, *info));
        co_return;
      }
      if (!co_await retrier.WaitForRetry(info.error())) co_return Fail(info.error());
    }
  }

  void AdoptDevice(std::unique_ptr<Device> device) {
    device_ = std::move(device);
    auto watch = server_.loop_.WatchReadable(device_->GetSocket().GetDescriptor(),
                                             [this] { HandleMessages(); });
    if (!watch) {
      Fail(watch.error());
      return;
    }
    watch_ = std::move(*watch);
    HandleMessages();
  }

  void HandleMessages() {
    const Status status = device_->HandleMessages();
    if (!status || !device_->NeedsVolume()) {
      attach_task_.CancelAll();
      if (!status) Fail(status.error());
    } else if (attach_task_.GetTaskCount() == 0) {
      attach_task_.Spawn(Attach());
    }
  }

  Task<> Attach() {
    Retrier retrier(server_.loop_, export_name_);
    while (true) {
      Result<std::unique_ptr<ExportHandle>> handle;
      if (!IsUsedByOtherDevice()) handle = co_await server_.provider_.Open(export_name_);
      if (IsUsedByOtherDevice()) {
        handle =
            MakeError(ErrorCode::kConflict, "another vhost-user device of this gateway uses it");
      }
      if (handle) co_return LendDevice(**handle);
      if (!co_await retrier.WaitForRetry(handle.error())) co_return Fail(handle.error());
    }
  }

  bool IsUsedByOtherDevice() const {
    return !device_->IsReadOnly() && server_.attached_names_.contains(export_name_);
  }

  void LendDevice(ExportHandle& handle) {
    watch_.reset();
    server_.attached_names_.insert(export_name_);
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
    server_.attached_names_.erase(server_.attached_names_.find(export_name_));
    device ? AdoptDevice(std::move(device)) : removal_timer_.Defer();
  }

  void Fail(const Error& error) {
    LogDisconnection(export_name_, error);
    watch_.reset();
    device_.reset();
    removal_timer_.Defer();
  }

  Server& server_;
  const std::string export_name_;
  std::unique_ptr<Device> device_;  // Null before the lookup and while it is lent.
  std::unique_ptr<Watch> watch_;
  Timer removal_timer_;
  Lifetime lifetime_;
  TaskGroup lookup_task_;
  TaskGroup attach_task_;
};

Server::Server(UringLoop& loop, ExportProvider& provider) : loop_(loop), provider_(provider) {}

Server::~Server() = default;

void Server::AddFrontEnd(const std::string& export_name, FileDescriptor socket) {
  const uint64_t id = next_session_id_++;
  sessions_.emplace(id, std::make_unique<Session>(*this, id, export_name, std::move(socket)));
}

}  // namespace walbd::vhost_user

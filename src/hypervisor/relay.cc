#include "hypervisor/relay.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <systemd/sd-bus.h>
#include <systemd/sd-daemon.h>

#include <csignal>
#include <memory>
#include <optional>
#include <thread>
#include <utility>

#include "config/files.h"
#include "hypervisor/relay_process.h"
#include "hypervisor/unix_socket.h"
#include "hypervisor/vmstate_object.h"
#include "io/local_peer.h"
#include "io/system_error.h"
#include "io/thread.h"

namespace walbd::relay {
namespace {

constexpr const char* kBusName = "org.freedesktop.DBus";
constexpr const char* kHelperName = ":1.0";
constexpr const char* kClientName = ":1.1";
constexpr std::string_view kHelperPath = "/org/qemu/VMState1";
constexpr uint32_t kServiceAlreadyRunning = 2;
constexpr Duration kAcceptRetryInterval = 100ms;

// One connection of a QEMU. The relay is both the bus and the only helper on it.
class BusConnection {
 public:
  explicit BusConnection(std::shared_ptr<RelayProcess> process) : process_(std::move(process)) {}

  // Returns when the connection has ended.
  Status Serve(const FileDescriptor& socket) {
    sd_bus* bus = nullptr;
    int result = sd_bus_new(&bus);
    const std::unique_ptr<sd_bus, decltype(&sd_bus_close_unref)> owner(bus, sd_bus_close_unref);
    sd_id128_t server_id{};
    if (result >= 0) result = sd_id128_randomize(&server_id);
    if (result >= 0) result = sd_bus_set_server(bus, 1, server_id);
    // The kernel names the caller. Its own user id differs from that in a user namespace.
    if (result >= 0) result = sd_bus_set_anonymous(bus, 1);
    if (result >= 0) result = sd_bus_negotiate_fds(bus, 0);
    if (result >= 0) result = sd_bus_add_filter(bus, nullptr, DispatchMessage, this);
    if (result >= 0) {
      const int descriptor = ::dup(socket.Get());  // The bus closes it.
      result = descriptor < 0 ? -errno : sd_bus_set_fd(bus, descriptor, descriptor);
    }
    if (result >= 0) result = sd_bus_start(bus);
    if (result < 0) return MakeSystemError(-result, "cannot start a D-Bus connection");
    while (result >= 0 || result == -EINTR) {
      result = sd_bus_process(bus, nullptr);
      if (result == 0) result = sd_bus_wait(bus, UINT64_MAX);
    }
    return {};
  }

 private:
  // Returns 0 for a call that sd-bus answers with UnknownMethod.
  static int DispatchMessage(sd_bus_message* call, void* self, sd_bus_error* /*error*/) {
    if (sd_bus_message_is_method_call(call, nullptr, nullptr) <= 0) return 0;
    const std::string_view method = sd_bus_message_get_member(call);
    auto& connection = *static_cast<BusConnection*>(self);
    if (sd_bus_message_get_path(call) != kHelperPath) return AnswerBusCall(call, method);
    if (method == "GetAll") return connection.AnswerGetAll(call);
    if (method == "Save") return connection.AnswerSave(call);
    return method == "Load" ? connection.AnswerLoad(call) : 0;
  }

  static int AnswerBusCall(sd_bus_message* call, std::string_view method) {
    if (method == "Hello") return sd_bus_reply_method_return(call, "s", kClientName);
    if (method == "GetNameOwner") return sd_bus_reply_method_return(call, "s", kBusName);
    if (method == "ListQueuedOwners") return sd_bus_reply_method_return(call, "as", 1, kHelperName);
    if (method == "StartServiceByName") {
      return sd_bus_reply_method_return(call, "u", kServiceAlreadyRunning);
    }
    return method == "AddMatch" || method == "RemoveMatch" ? sd_bus_reply_method_return(call, "")
                                                           : 0;
  }

  // QEMU ignores an error of `Save` and writes an unusable state, but an error of the preceding
  // `GetAll` fails the migration. So the token is fetched here.
  int AnswerGetAll(sd_bus_message* call) {
    token_.reset();
    if (!process_->AwaitsLoad()) {
      Result<std::string> token = process_->FetchToken();
      if (!token) return Refuse(call, "migrate or be saved", token.error());
      token_ = std::move(*token);
    }
    return sd_bus_reply_method_return(call, "a{sv}", 1, "Id", "s", kVmstateId);
  }

  int AnswerSave(sd_bus_message* call) {
    const Result<std::string> token =
        token_ ? *std::exchange(token_, std::nullopt) : process_->FetchToken();
    if (!token) return Refuse(call, "migrate or be saved", token.error());
    sd_bus_message* reply = nullptr;
    int result = sd_bus_message_new_method_return(call, &reply);
    if (result >= 0) result = sd_bus_message_append_array(reply, 'y', token->data(), token->size());
    if (result >= 0) result = sd_bus_send(nullptr, reply, nullptr);
    sd_bus_message_unref(reply);
    return result;
  }

  int AnswerLoad(sd_bus_message* call) {
    const void* data = nullptr;
    size_t size = 0;
    const int result = sd_bus_message_read_array(call, 'y', &data, &size);
    if (result < 0) return result;
    const Status loaded = process_->LoadToken({static_cast<const char*>(data), size});
    return loaded ? sd_bus_reply_method_return(call, "")
                  : Refuse(call, "load its guest", loaded.error());
  }

  int Refuse(sd_bus_message* call, std::string_view action, const Error& error) const {
    spdlog::warn("VM process {} cannot {}: {}", process_->GetId(), action, error.message);
    return sd_bus_reply_method_errorf(call, "org.walbd.Refused", "%s", error.message.c_str());
  }

  const std::shared_ptr<RelayProcess> process_;
  std::optional<std::string> token_;  // From `GetAll` until `Save`.
};

void ServeClient(const std::filesystem::path& directory, const FileDescriptor& socket) {
  const uint32_t process_id = GetPeerProcessId(socket);
  Result<std::shared_ptr<RelayProcess>> process = RelayProcess::Open(directory, process_id);
  const Status served =
      process ? BusConnection(std::move(*process)).Serve(socket) : std::unexpected(process.error());
  if (!served) spdlog::warn("process {} is not served: {}", process_id, served.error().message);
}

Result<FileDescriptor> OpenListener(const std::filesystem::path& directory) {
  if (sd_listen_fds(/*unset_environment=*/1) > 0) return FileDescriptor(SD_LISTEN_FDS_START);
  std::error_code ignored_error;  // The bind reports it.
  std::filesystem::create_directories(directory, ignored_error);
  return ListenOnUnixSocket(directory / kQemuSocketName);
}

}  // namespace

Status RunRelay(const std::filesystem::path& directory) {
  const Result<FileDescriptor> listener = OpenListener(directory);
  if (!listener) return std::unexpected(listener.error());
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  for (const int number : {SIGINT, SIGTERM}) std::signal(number, [](int) { ::_exit(0); });
  spdlog::info("the relay in '{}' is ready", directory.native());
  sd_notify(/*unset_environment=*/0, "READY=1");
  while (true) {
    FileDescriptor socket(::accept4(listener->Get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket.IsValid() && (errno == EINVAL || errno == ENOTSOCK)) {
      return MakeSystemError(errno, "the descriptor from systemd is not a listening socket");
    }
    Result<std::thread> thread =
        socket.IsValid()
            ? StartThread("relay", [directory,
                                    socket = std::move(socket)] { ServeClient(directory, socket); })
            : MakeSystemError(errno, "cannot accept a connection");
    if (thread) {
      thread->detach();
    } else {
      // An exit would disconnect every VM.
      spdlog::warn("{}", thread.error().message);
      std::this_thread::sleep_for(kAcceptRetryInterval);
    }
  }
}

}  // namespace walbd::relay

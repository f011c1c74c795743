#include "hypervisor/relay.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <systemd/sd-bus.h>
#include <systemd/sd-daemon.h>

#include <array>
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

// systemd passes the socket to the relay's next process, unless it is shut down before.
void StoreSocket(const FileDescriptor& socket) {
  const int descriptor = socket.Get();
  sd_pid_notify_with_fds(0, /*unset_environment=*/0, "FDSTORE=1", &descriptor, 1);
}

// Starts the server `bus` on `socket`. These return a negative errno, as sd-bus does.
int StartBus(sd_bus* bus, const FileDescriptor& socket) {
  const int descriptor = ::dup(socket.Get());  // The bus closes it.
  const int result = descriptor < 0 ? -errno : sd_bus_set_fd(bus, descriptor, descriptor);
  return result < 0 ? result : sd_bus_start(bus);
}

// `socket` has authenticated to an earlier process, and sd-bus cannot skip that step. So the bus
// authenticates the other end of a socket pair, and `socket` then replaces its descriptor.
int ResumeBus(sd_bus* bus, const FileDescriptor& socket) {
  using std::string_view_literals::operator""sv;
  constexpr std::string_view kAuthentication = "\0AUTH ANONYMOUS 77\r\nBEGIN\r\n"sv;
  std::array<int, 2> descriptors{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0) return -errno;
  const FileDescriptor server_end(descriptors[0]);
  const FileDescriptor client_end(descriptors[1]);
  if (::write(client_end.Get(), kAuthentication.data(), kAuthentication.size()) < 0) return -errno;
  int result = StartBus(bus, server_end);
  while (result >= 0 && sd_bus_is_ready(bus) <= 0) {
    result = sd_bus_process(bus, nullptr);
    if (result == 0 && sd_bus_is_ready(bus) <= 0) return -EPROTO;
  }
  if (result < 0) return result;
  return ::dup2(socket.Get(), sd_bus_get_fd(bus)) < 0 ? -errno : 0;
}

// One connection of a QEMU. The relay is both the bus and the only helper on it.
class BusConnection {
 public:
  // `socket` outlives the connection.
  BusConnection(std::shared_ptr<RelayProcess> process, const FileDescriptor& socket)
      : process_(std::move(process)), socket_(socket) {}

  // Returns when the connection has ended. With `is_resumed`, an earlier process has served it.
  Status Serve(bool is_resumed) {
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
    if (result >= 0) result = is_resumed ? ResumeBus(bus, socket_) : StartBus(bus, socket_);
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
    if (method == "Hello") StoreSocket(connection.socket_);  // It follows the authentication.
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
  const FileDescriptor& socket_;
  std::optional<std::string> token_;  // From `GetAll` until `Save`.
};

void ServeClient(const std::filesystem::path& directory, const FileDescriptor& socket,
                 bool is_resumed) {
  const uint32_t process_id = GetPeerProcessId(socket);
  Result<std::shared_ptr<RelayProcess>> process = RelayProcess::Open(directory, process_id);
  const Status served = process ? BusConnection(std::move(*process), socket).Serve(is_resumed)
                                : std::unexpected(process.error());
  if (!served) spdlog::warn("process {} is not served: {}", process_id, served.error().message);
  ::shutdown(socket.Get(), SHUT_RDWR);
}

Status StartClientThread(const std::filesystem::path& directory, FileDescriptor socket,
                         bool is_resumed) {
  Result<std::thread> thread =
      StartThread("relay", [directory, socket = std::move(socket), is_resumed] {
        ServeClient(directory, socket, is_resumed);
      });
  if (!thread) return std::unexpected(std::move(thread.error()));
  thread->detach();
  return {};
}

// Serves the connections that systemd has stored. Returns its listening socket, which is invalid
// if it has passed none.
FileDescriptor ResumeStoredConnections(const std::filesystem::path& directory) {
  FileDescriptor listener;
  const int descriptor_count = sd_listen_fds(/*unset_environment=*/1);
  for (int index = 0; index < descriptor_count; ++index) {
    FileDescriptor socket(SD_LISTEN_FDS_START + index);
    if (sd_is_socket(socket.Get(), AF_UNIX, SOCK_STREAM, /*listening=*/0) <= 0) {
      listener = std::move(socket);
    } else if (Status started = StartClientThread(directory, std::move(socket), true); !started) {
      spdlog::warn("{}", started.error().message);
    }
  }
  return listener;
}

Result<FileDescriptor> OpenListener(const std::filesystem::path& directory) {
  if (FileDescriptor listener = ResumeStoredConnections(directory); listener.IsValid()) {
    return listener;
  }
  std::error_code ignored_error;  // The bind reports it.
  std::filesystem::create_directories(directory, ignored_error);
  return ListenOnUnixSocket(directory / kQemuSocketName);
}

}  // namespace

Status RunRelay(const std::filesystem::path& directory) {
  std::signal(SIGHUP, SIG_IGN);
  std::signal(SIGPIPE, SIG_IGN);
  const Result<FileDescriptor> listener = OpenListener(directory);
  if (!listener) return std::unexpected(listener.error());
  for (const int number : {SIGINT, SIGTERM}) std::signal(number, [](int) { ::_exit(0); });
  spdlog::info("the relay in '{}' is ready", directory.native());
  sd_notify(/*unset_environment=*/0, "READY=1");
  while (true) {
    FileDescriptor socket(::accept4(listener->Get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket.IsValid() && (errno == EINVAL || errno == ENOTSOCK)) {
      return MakeSystemError(errno, "the descriptor from systemd is not a listening socket");
    }
    const Status started =
        socket.IsValid() ? StartClientThread(directory, std::move(socket), /*is_resumed=*/false)
                         : MakeSystemError(errno, "cannot accept a connection");
    if (!started) {
      // Without systemd, an exit would disconnect every VM.
      spdlog::warn("{}", started.error().message);
      std::this_thread::sleep_for(kAcceptRetryInterval);
    }
  }
}

}  // namespace walbd::relay

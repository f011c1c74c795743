#include "hypervisor/domain_setup.h"

#include <sys/mman.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <vector>

#include "config/shell_quoting.h"
#include "hypervisor/domain_xml.h"
#include "hypervisor/unix_socket.h"
#include "hypervisor/vmstate_object.h"
#include "io/system_error.h"

namespace walbd {
namespace {

class Virsh {
 public:
  explicit Virsh(std::string connection_uri) : connection_uri_(std::move(connection_uri)) {}

  // Returns the standard output. virsh prints its errors to this process's standard error.
  Result<std::string> Run(const std::vector<std::string>& arguments) const {
    std::string command = "virsh --quiet";
    if (!connection_uri_.empty()) command += " --connect " + QuoteShellWord(connection_uri_);
    for (const std::string& argument : arguments) command += " " + QuoteShellWord(argument);
    std::signal(SIGCHLD, SIG_DFL);  // If it is ignored, the kernel discards the exit code.
    FILE* pipe = ::popen(command.c_str(), "re");
    if (pipe == nullptr) return MakeSystemError(errno, "cannot run virsh");
    std::string output;
    std::array<char, 4 * kKiB> chunk{};
    while (const size_t size = std::fread(chunk.data(), 1, chunk.size(), pipe)) {
      output.append(chunk.data(), size);
    }
    if (::pclose(pipe) == 0) return output;
    return MakeError(ErrorCode::kIo, "`virsh {}` has failed", arguments.front());
  }

  Result<bool> IsListed(const std::string& uuid, const std::vector<std::string>& command) const {
    const Result<std::string> list = Run(command);
    if (!list) return std::unexpected(list.error());
    return list->contains(uuid);
  }

  Status ExecuteQmp(const std::string& uuid, const char* name, nlohmann::json arguments) const {
    const nlohmann::json request = {{"execute", name}, {"arguments", std::move(arguments)}};
    const Result<std::string> reply = Run({"qemu-monitor-command", uuid, request.dump()});
    if (!reply) return std::unexpected(reply.error());
    if (nlohmann::json::parse(*reply, nullptr, /*allow_exceptions=*/false).contains("return")) {
      return {};
    }
    return MakeError(ErrorCode::kConflict, "QEMU has refused {}: {}", name,
                     reply->substr(0, reply->find('\n')));
  }

 private:
  std::string connection_uri_;
};

Status ConnectRunningDomain(const Virsh& virsh, const std::string& uuid,
                            const std::string& address) {
  // It fails if QEMU has no such object. Any other cause fails the next command too.
  std::ignore = virsh.ExecuteQmp(uuid, "object-del", {{"id", kVmstateId}});
  Status added = virsh.ExecuteQmp(uuid, "object-add",
                                  {{"qom-type", "dbus-vmstate"},
                                   {"id", kVmstateId},
                                   {"addr", address},
                                   {"id-list", kVmstateId}});
  if (!added) return added;
  const Result<std::string> marked =
      virsh.Run({"metadata", uuid, kMarkerNamespace, "--live", "--key", kVmstateId, "--set",
                 FormatVmstateMarker(address)});
  return marked ? Status() : std::unexpected(marked.error());
}

Status EditPersistentDomain(const Virsh& virsh, const std::string& uuid,
                            const std::string& address) {
  Result<std::string> xml = virsh.Run({"dumpxml", uuid, "--inactive", "--security-info"});
  if (xml) xml = AddVmstateObject(*xml, address);
  if (!xml) return std::unexpected(xml.error());
  if (xml->empty()) return {};
  const FileDescriptor file(::memfd_create("domain.xml", 0));  // virsh inherits it.
  if (!file.IsValid() || ::write(file.Get(), xml->data(), xml->size()) != std::ssize(*xml)) {
    return MakeSystemError(errno, "cannot write the domain's XML");
  }
  const auto defined = virsh.Run({"define", fmt::format("/proc/self/fd/{}", file.Get())});
  return defined ? Status() : std::unexpected(defined.error());
}

}  // namespace

Status EnableVmstate(const std::string& connection_uri, const std::string& domain,
                     const std::filesystem::path& relay_directory) {
  // Without the relay, the domain would lose its object, or fail at its next start.
  if (const auto socket = ConnectToUnixSocket(relay_directory / relay::kQemuSocketName); !socket) {
    return MakeError(ErrorCode::kUnavailable,
                     "{}; start the relay with `systemctl start walbd-vmstate-relay.socket`",
                     socket.error().message);
  }
  const Virsh virsh(connection_uri);
  const Result<std::string> uuid_line = virsh.Run({"domuuid", "--domain", domain});
  if (!uuid_line) return std::unexpected(uuid_line.error());
  const std::string uuid = uuid_line->substr(0, uuid_line->find('\n'));
  const Result<bool> is_running = virsh.IsListed(uuid, {"list", "--uuid"});
  if (!is_running) return std::unexpected(is_running.error());
  const auto is_persistent = virsh.IsListed(uuid, {"list", "--uuid", "--all", "--persistent"});
  if (!is_persistent) return std::unexpected(is_persistent.error());

  const std::string address = FormatRelayAddress(relay_directory);
  Status status = *is_running ? ConnectRunningDomain(virsh, uuid, address) : Status();
  if (status && *is_persistent) status = EditPersistentDomain(virsh, uuid, address);
  return status;
}

}  // namespace walbd

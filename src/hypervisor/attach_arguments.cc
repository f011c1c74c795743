#include "hypervisor/attach_arguments.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/units.h"
#include "config/shell_quoting.h"
#include "gateway/disk_serial.h"
#include "gateway/nbd/server.h"
#include "hypervisor/vmstate_object.h"

namespace walbd {
namespace {

// Some releases of QEMU, such as 10.0.13, give the guest this size whatever the property says.
constexpr int kQueueSize = 1024;
// This release added `reconnect-ms` to sockets, and 10.2 removed `reconnect`.
constexpr QemuVersion kReconnectMillisecondsVersion{9, 2};
// From this release, threads always have names, and `debug-threads` is deprecated.
constexpr QemuVersion kThreadNamesVersion{11, 0};
// After this long without a connection, QEMU's NBD client fails the guest's requests.
constexpr int kNbdReconnectDelaySeconds = 365 * 24 * 3600;

std::string EscapeQemuValue(const std::string& text) {
  return absl::StrReplaceAll(text, {{",", ",,"}});
}

// A parser replaces literal white space in an attribute with spaces.
std::string EscapeXmlAttribute(const std::string& text) {
  return absl::StrReplaceAll(text, {{"&", "&amp;"},
                                    {"<", "&lt;"},
                                    {"'", "&apos;"},
                                    {"\t", "&#9;"},
                                    {"\n", "&#10;"},
                                    {"\r", "&#13;"}});
}

std::vector<std::string> MakeVhostUserArguments(const DiskAttachment& disk,
                                                QemuVersion qemu_version) {
  return {"-chardev",
          fmt::format(
              "socket,id=walbd-{},path={},{}", disk.volume_name,
              EscapeQemuValue(disk.address.unix_path),
              qemu_version < kReconnectMillisecondsVersion ? "reconnect=1" : "reconnect-ms=1000"),
          "-device",
          fmt::format("vhost-user-blk-pci,id=walbd-{0},chardev=walbd-{0},queue-size={1}",
                      disk.volume_name, kQueueSize)};
}

std::vector<std::string> MakeNbdArguments(const DiskAttachment& disk) {
  const Address& address = disk.address;
  const std::string server =
      address.IsUnix() ? "server.type=unix,server.path=" + EscapeQemuValue(address.unix_path)
                       : fmt::format("server.type=inet,server.host={},server.port={}",
                                     EscapeQemuValue(address.host), address.port);
  // A node name has at most 31 characters.
  const std::string node_name = fmt::format("walbd-{:016x}", disk.volume_id);
  return {"-blockdev",
          fmt::format("driver=nbd,node-name={},{},export={},reconnect-delay={},{}", node_name,
                      server, disk.GetExportName(), kNbdReconnectDelaySeconds,
                      disk.IsReadOnly() ? "read-only=on" : "discard=unmap"),
          "-device",
          fmt::format("virtio-blk-pci,id=walbd-{},drive={},serial={},physical_block_size={},"
                      "write-cache=off",
                      disk.volume_name, node_name, MakeDiskSerial(disk.volume_name), kBlockSize)};
}

}  // namespace

std::string DiskAttachment::GetExportName() const {
  return ExportName{.volume_name = volume_name,
                    .access = access,
                    .volume_id = has_id_in_name ? volume_id : 0,
                    .attachment_name = attachment_name,
                    .attachment_id = front_end == FrontEnd::kNbd ? attachment_id : 0}
      .Format();
}

std::vector<std::string> MakeQemuArguments(const DiskAttachment& disk, uint64_t memory_bytes,
                                           QemuVersion qemu_version) {
  std::vector<std::string> words = disk.front_end == FrontEnd::kNbd
                                       ? MakeNbdArguments(disk)
                                       : MakeVhostUserArguments(disk, qemu_version);
  if (memory_bytes != 0) {
    // A gateway that runs as another user detects post-copy by a thread's name. QEMU merges this
    // option with any other -name.
    if (qemu_version < kThreadNamesVersion) {
      words.insert(words.begin(), {"-name", "debug-threads=on"});
    }
    const uint64_t memory_mib = DivideRoundingUp(memory_bytes, kMiB);
    words.insert(words.begin(),
                 {"-m", fmt::format("{}M", memory_mib), "-object",
                  fmt::format("memory-backend-memfd,id=memory,size={}M,share=on", memory_mib),
                  "-machine", "memory-backend=memory"});
  }
  return words;
}

std::string FormatQemuArguments(const DiskAttachment& disk, uint64_t memory_bytes,
                                QemuVersion qemu_version) {
  std::vector<std::string> words = MakeQemuArguments(disk, memory_bytes, qemu_version);
  std::ranges::transform(words, words.begin(), QuoteShellWord);
  return fmt::format("{}\n", fmt::join(words, " "));
}

std::string FormatVmstateArguments(const std::string& relay_address) {
  return "-object " + QuoteShellWord(FormatVmstateObject(relay_address));
}

std::string FormatLibvirtDisk(const DiskAttachment& disk, const std::string& target_device) {
  const std::string path = EscapeXmlAttribute(disk.address.unix_path);
  const std::string target = EscapeXmlAttribute(target_device);
  if (disk.front_end == FrontEnd::kVhostUser) {
    return fmt::format(R"(<disk type='vhostuser' device='disk'>
  <driver name='qemu' type='raw' queue_size='{}'/>
  <source type='unix' path='{}'>
    <reconnect enabled='yes' timeout='1'/>
  </source>
  <target dev='{}' bus='virtio'/>
</disk>
)",
                       kQueueSize, path, target);
  }
  const std::string host =
      disk.address.IsUnix() ? fmt::format("transport='unix' socket='{}'", path)
                            : fmt::format("name='{}' port='{}'",
                                          EscapeXmlAttribute(disk.address.host), disk.address.port);
  return fmt::format(R"(<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='directsync' discard='unmap'/>
  <source protocol='nbd' name='{}'>
    <host {}/>
    <reconnect delay='{}'/>
  </source>
  <blockio logical_block_size='512' physical_block_size='{}'/>
  <serial>{}</serial>
  <target dev='{}' bus='virtio'/>{}
</disk>
)",
                     disk.GetExportName(), host, kNbdReconnectDelaySeconds, kBlockSize,
                     MakeDiskSerial(disk.volume_name), target,
                     disk.IsReadOnly() ? "\n  <readonly/>" : "");
}

Result<Address> FindNbdAddress(const GatewayRecord& gateway, const DiskAttachment& disk) {
  std::optional<Address> loopback_address;
  for (const std::string& text : gateway.nbd_addresses) {
    Result<Address> address = ParseAddress(text);
    if (address && address->IsUnix()) return address;
    if (address && address->IsLoopback() && !loopback_address) loopback_address = *address;
  }
  if (loopback_address && (!disk.has_id_in_name || !disk.attachment_name.empty()))
    return *loopback_address;
  return MakeError(ErrorCode::kNotFound,
                   "gateway '{}' has no Unix socket for NBD, which it needs to tell VMs apart; add "
                   "\"unix:PATH\" to its `listen`",
                   gateway.name);
}

std::string FormatNbdUri(const std::string& address, const std::string& volume_name) {
  const std::string socket_path = ParseAddress(address).value_or(Address()).unix_path;
  if (socket_path.empty()) {
    return fmt::format("{}://{}/{}", nbd::RequiresTls(address) ? "nbds" : "nbd", address,
                       volume_name);
  }
  std::string uri = fmt::format("nbd+unix:///{}?socket=", volume_name);
  for (const char character : socket_path) {
    if (absl::ascii_isalnum(character) || std::string_view("/-._~").contains(character)) {
      uri += character;
    } else {
      uri += fmt::format("%{:02X}", static_cast<uint8_t>(character));
    }
  }
  return uri;
}

}  // namespace walbd

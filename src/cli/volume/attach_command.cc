#include "cli/volume/attach_command.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <thread>

#include "admin/attachment_id.h"
#include "cli/cluster_command.h"
#include "cli/volume/commands.h"
#include "config/config_text.h"
#include "config/files.h"
#include "gateway/vhost_user/socket_directory.h"
#include "hypervisor/domain_xml.h"
#include "hypervisor/vmstate_object.h"
#include "io/clock.h"

namespace walbd {
namespace {

constexpr Duration kSocketTimeout = 10s;
// A smaller --memory was meant in MiB, which is the default unit of QEMU's -m.
constexpr uint64_t kMinMemoryBytes = 2 * kMiB;

struct AttachArguments {
  std::string name;
  std::string gateway_name;
  std::string front_end = "vhost-user";
  std::string format = "qemu";
  std::string target_device = "vdb";
  std::string qemu_version;
  uint64_t memory_bytes = 0;
  ExportAccess access = ExportAccess::kReadWrite;
  std::string attachment_name;
  bool prints_vmstate = false;
};

Result<std::string> CreateExportSocket(const GatewayRecord& gateway,
                                       const std::string& export_name) {
  if (gateway.vhost_user_directory.empty()) {
    return MakeError(
        ErrorCode::kUnsupported,
        "gateway '{}' has no vhost_user_directory configured; set it, or pass --front-end nbd",
        gateway.name);
  }
  const auto path = vhost_user::GetSocketPath(gateway.vhost_user_directory, export_name);
  if (!path) return std::unexpected(path.error());
  const Status created = RequestVhostUserSocket(*path, gateway.name);
  if (!created) return std::unexpected(created.error());
  return path->native();
}

// QEMU does not start if the object's socket is missing.
Result<std::string> FindRelayAddress(const GatewayRecord& gateway) {
  if (gateway.relay_directory.empty()) {
    return MakeError(ErrorCode::kUnsupported, "gateway '{}' has no relay_directory; upgrade it",
                     gateway.name);
  }
  const auto path = std::filesystem::path(gateway.relay_directory) / relay::kQemuSocketName;
  if (std::error_code error; std::filesystem::is_socket(path, error)) {
    return FormatRelayAddress(gateway.relay_directory);
  }
  return MakeError(ErrorCode::kUnavailable,
                   "no relay has created '{}' on this host; start `walbd vmstate-relay`",
                   path.native());
}

Result<std::string> FindRelayAddress(ClusterClient& client, const AttachArguments& arguments) {
  Catalog catalog(client.GetAccess().metadata);
  const auto layout = client.GetLoop().RunTask(catalog.LookUpVolume(arguments.name));
  if (!layout) return std::unexpected(layout.error());
  const Result<GatewayRecord> gateway = client.FindGateway(arguments.gateway_name, *layout);
  if (!gateway) return std::unexpected(gateway.error());
  return FindRelayAddress(*gateway);
}

Status PrintVmstateObject(ClusterClient& client, const AttachArguments& arguments) {
  const Result<std::string> address = FindRelayAddress(client, arguments);
  if (!address) return std::unexpected(address.error());
  const std::string element = FormatVmstateElement(*address);
  PrintResult({{"qemu_arguments", Json::array({"-object", FormatVmstateObject(*address)})},
               {"libvirt_xml", element}},
              arguments.format == "libvirt" ? element : FormatVmstateArguments(*address) + "\n");
  return {};
}

Result<Address> FindAddress(const GatewayRecord& gateway, const DiskAttachment& disk) {
  if (disk.front_end == FrontEnd::kVhostUser) {
    const Result<std::string> path = CreateExportSocket(gateway, disk.GetExportName());
    if (!path) return std::unexpected(path.error());
    return Address{.unix_path = *path};
  }
  return FindNbdAddress(gateway, disk);
}

QemuVersion ChooseQemuVersion(const AttachArguments& arguments) {
  if (arguments.front_end == "nbd") return {};  // Its arguments suit every version.
  const std::optional<QemuVersion> version = arguments.qemu_version.empty()
                                                 ? DetectQemuVersion()
                                                 : ParseQemuVersion(arguments.qemu_version);
  if (!version) {
    fmt::print(stderr,
               "note: QEMU was not found in $PATH; for 10.2 or later, pass --qemu-version\n");
  }
  return version.value_or(QemuVersion{});
}

Status RunAttachArguments(ClusterClient& client, const AttachArguments& arguments) {
  if (arguments.prints_vmstate) return PrintVmstateObject(client, arguments);
  const FrontEnd front_end = arguments.front_end == "nbd" ? FrontEnd::kNbd : FrontEnd::kVhostUser;
  const Result<DiskAttachment> disk =
      PrepareAttachment(client, arguments.name, arguments.gateway_name, front_end, arguments.access,
                        arguments.attachment_name);
  if (!disk) return std::unexpected(disk.error());
  if (front_end == FrontEnd::kVhostUser && disk->has_id_in_name && disk->attachment_name.empty()) {
    Status linked = vhost_user::LinkSocketWithoutId(
        std::filesystem::path(disk->address.unix_path).parent_path(),
        {disk->volume_name, disk->access, disk->volume_id});
    if (!linked) return linked;
  }
  const bool is_libvirt = arguments.format == "libvirt";
  const QemuVersion qemu_version =
      is_libvirt && !IsJsonOutput() ? QemuVersion() : ChooseQemuVersion(arguments);
  std::vector<std::string> words = MakeQemuArguments(*disk, arguments.memory_bytes, qemu_version);
  std::string line = FormatQemuArguments(*disk, arguments.memory_bytes, qemu_version);
  if (!is_libvirt && arguments.memory_bytes != 0) {
    if (const Result<std::string> address = FindRelayAddress(client, arguments)) {
      words.insert(words.begin(), {"-object", FormatVmstateObject(*address)});
      line.insert(0, FormatVmstateArguments(*address) + " ");
    } else {
      fmt::print(stderr, "note: this VM cannot migrate or be saved: {}\n", address.error().message);
    }
  }
  const std::string element = FormatLibvirtDisk(*disk, arguments.target_device);
  const Address& address = disk->address;
  PrintResult({{"export_name", disk->GetExportName()},
               {"address", address.IsUnix() ? "unix:" + address.unix_path
                                            : FormatHostPort(address.host, address.port)},
               {"qemu_arguments", words},
               {"libvirt_xml", element}},
              is_libvirt ? element : line);
  if (front_end == FrontEnd::kVhostUser && (is_libvirt || arguments.memory_bytes == 0)) {
    fmt::print(stderr, "note: vhost-user needs shared guest memory: {}\n",
               is_libvirt ? "<memoryBacking><source type='memfd'/><access mode='shared'/>"
                            "</memoryBacking>"
                          : "--memory SIZE adds the arguments for it");
  } else if (is_libvirt) {
    fmt::print(stderr,
               "note: libvirt before 9.2 ignores <reconnect> on an NBD disk, and a gateway restart "
               "then fails the guest's I/O\n");
  }
  return {};
}

}  // namespace

void AddAttachCommand(CommandLine& command_line, CLI::App& volume) {
  auto arguments = std::make_shared<AttachArguments>();
  CLI::App& command = *volume.add_subcommand(
      "attach-args", "Print the QEMU arguments or libvirt XML for a volume, on the VM's host");
  SetClusterAction(command_line, command, arguments, RunAttachArguments);
  AddVolumeName(command, arguments->name);
  command.add_option("--front-end", arguments->front_end, "Protocol between QEMU and the gateway")
      ->check(CLI::IsMember({"vhost-user", "nbd"}))
      ->capture_default_str();
  command.add_option("--format", arguments->format, "Output format")
      ->check(CLI::IsMember({"qemu", "libvirt"}))
      ->capture_default_str();
  command.add_option("--gateway", arguments->gateway_name,
                     "Gateway name (default: the configuration's own, or a running one)");
  AddAccessFlags(command, arguments->access);
  AddAttachmentOption(command, arguments->attachment_name);
  AddSizeOption(command, "--memory", arguments->memory_bytes,
                "For qemu: also print this much shared memory, such as 4G, and the vmstate object");
  command
      .add_flag("--vmstate", arguments->prints_vmstate,
                "Print only the object that a VM needs once, to migrate or be saved")
      ->excludes("--memory");
  SetUsageCheck(command, [arguments]() -> Status {
    if (arguments->memory_bytes == 0 || arguments->memory_bytes >= kMinMemoryBytes) return {};
    return MakeError(ErrorCode::kInvalidArgument,
                     "--memory: {} bytes is too little; add a unit, as in 4G",
                     arguments->memory_bytes);
  });
  command
      .add_option("--qemu-version", arguments->qemu_version,
                  "For qemu: its version, such as 10.2 (default: that of the installed QEMU)")
      ->check([](const std::string& text) {
        return ParseQemuVersion(text) ? "" : "expected MAJOR.MINOR, such as 10.2";
      });
  command.add_option("--target", arguments->target_device, "For libvirt: the disk's device name")
      ->capture_default_str();
}

Status RequestVhostUserSocket(const std::filesystem::path& path, const std::string& gateway_name) {
  if (::mknod(path.c_str(), S_IFREG | S_IRUSR | S_IWUSR, 0) != 0 && errno != EEXIST) {
    return MakeFileError("create", path);
  }
  const TimePoint deadline = ReadClock() + kSocketTimeout;
  for (std::error_code error; !std::filesystem::is_socket(path, error);) {
    if (ReadClock() > deadline) {
      return MakeError(ErrorCode::kTimeout,
                       "'{}' has not become a socket within {} s: is gateway '{}' running on this "
                       "host?",
                       path.native(), kSocketTimeout / 1s, gateway_name);
    }
    std::this_thread::sleep_for(1ms);
  }
  return {};
}

void AddAccessFlags(CLI::App& command, ExportAccess& access) {
  command.add_flag_callback(
      "--read-only", [&access] { access = std::max(access, ExportAccess::kReadOnly); },
      "Refuse writes. The volume must not be attached to a VM that may write");
  command.add_flag_callback(
      "--live", [&access] { access = ExportAccess::kLive; },
      "Refuse writes, and read beside a VM on its gateway. A copy is then inconsistent");
}

void AddAttachmentOption(CLI::App& command, std::string& attachment_name) {
  command.add_option("--attachment", attachment_name, "Use this name of `walbd attachment create`")
      ->excludes("--live")
      ->check([](const std::string& text) {
        const Status valid = ValidateName("attachment", text);
        return valid ? std::string() : valid.error().message;
      });
}

Result<DiskAttachment> PrepareAttachment(ClusterClient& client, const std::string& volume_name,
                                         const std::string& gateway_name, FrontEnd front_end,
                                         ExportAccess access, const std::string& attachment_name) {
  Catalog catalog(client.GetAccess().metadata);
  const Result<VolumeLayout> layout = client.GetLoop().RunTask(catalog.LookUpVolume(volume_name));
  if (!layout) return std::unexpected(layout.error());
  const Result<GatewayRecord> gateway = client.FindGateway(gateway_name, *layout);
  if (!gateway) return std::unexpected(gateway.error());
  if (layout->settings.is_read_only) access = std::max(access, ExportAccess::kReadOnly);
  DiskAttachment disk{.volume_name = volume_name,
                      .volume_id = layout->volume_id,
                      .access = access,
                      .has_id_in_name = true,
                      .front_end = front_end,
                      .attachment_name = attachment_name};
  const Result<uint64_t> id = client.Run(FindExportedAttachmentId, volume_name, attachment_name);
  if (!id) return std::unexpected(id.error());
  disk.attachment_id = *id;
  // The gateway then ties the name to the id when the VM first connects.
  if (front_end == FrontEnd::kVhostUser && attachment_name.empty() &&
      !vhost_user::GetSocketPath(gateway->vhost_user_directory, disk.GetExportName())) {
    disk.has_id_in_name = false;
  }
  const Result<Address> address = FindAddress(*gateway, disk);
  if (!address) return std::unexpected(address.error());
  disk.address = *address;
  return disk;
}

}  // namespace walbd

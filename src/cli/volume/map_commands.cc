// `walbd volume map`, `unmap` and `list-mapped`.

#include <fcntl.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <cerrno>
#include <fstream>
#include <thread>

#include "admin/attachment_id.h"
#include "admin/fencing_check.h"
#include "admin/visible_status.h"
#include "cli/cluster_command.h"
#include "cli/text_table.h"
#include "cli/volume/commands.h"
#include "config/files.h"
#include "host_device/device_keeper.h"
#include "io/address.h"
#include "io/clock.h"

namespace walbd {
namespace {

using host_device::KernelDevice;
using host_device::MappingLock;

constexpr Duration kMapTimeout = 30s;
constexpr Duration kLastCloseTimeout = 5s;  // udev opens a device briefly after each change.
// Followed by the host's boot id, so that no later boot has the name of a fenced device.
constexpr std::string_view kOwnAttachmentPrefix = "map-";

struct MapArguments {
  std::string name;
  std::string gateway_name;
  std::string attachment_name;
  uint32_t sector_bytes = 512;
  bool is_read_only = false;
  bool stays_in_foreground = false;
  bool is_forced = false;
  bool requires_fencing = false;
};

Result<std::string> MakeOwnAttachmentName() {
  constexpr const char* kBootIdPath = "/proc/sys/kernel/random/boot_id";
  std::string boot_id;
  if (std::ifstream(kBootIdPath) >> boot_id) return std::string(kOwnAttachmentPrefix) + boot_id;
  return MakeFileError("read", kBootIdPath);
}

host_device::WaitPredicate MakeMapDeadline() {
  return [deadline = ReadClock() + kMapTimeout] { return ReadClock() < deadline; };
}

Result<std::string> FindSocketPath(const GatewayRecord& gateway) {
  for (const std::string& text : gateway.nbd_addresses) {
    const Result<Address> address = ParseAddress(text);
    if (address && address->IsUnix()) return address->unix_path;
  }
  return MakeError(ErrorCode::kNotFound,
                   "gateway '{}' has no Unix socket for NBD; add \"unix:PATH\" to its `listen`",
                   gateway.name);
}

// The socket has the same path on every host, but only the holder's gateway admits its client.
Status CheckHolderIsLocal(const Holder& holder, const host_device::ExportAddress& own_address) {
  ExportName name = ExportName::Parse(own_address.export_name).value_or(ExportName());
  name.attachment_name = holder.name;
  name.access = holder.is_read_only ? ExportAccess::kReadOnly : ExportAccess::kReadWrite;
  const Result<host_device::NbdConnection> connection =
      host_device::OpenExport({own_address.socket_path, name.Format()}, MakeMapDeadline());
  if (connection) return {};
  return MakeError(ErrorCode::kConflict,
                   "volume {} has the attachment {} at gateway {}, which may be another host's: {}",
                   name.volume_name, holder.name, holder.gateway_name, connection.error().message);
}

// Also ends the attachments that `volume map` made at that gateway before its host rebooted.
Status CreateOwnAttachment(ClusterClient& client, const VolumeStatus& volume,
                           const CreateAttachmentCommand& attachment,
                           const host_device::ExportAddress& address) {
  const std::string& volume_name = volume.record.layout.name;
  for (const Holder& holder : volume.ownership.ListHolders()) {
    if (holder.gateway_name != attachment.gateway_name ||
        !holder.name.starts_with(kOwnAttachmentPrefix) ||
        holder.name.size() != attachment.name.size() ||
        (holder.name == attachment.name && holder.is_read_only == attachment.is_read_only)) {
      continue;
    }
    Status deleted = CheckHolderIsLocal(holder, address);
    if (deleted) deleted = client.Execute(DeleteAttachmentOperation{volume_name, holder.name});
    if (!deleted) return deleted;
  }
  const Result<VolumeLayout> layout =
      client.Execute(CreateAttachmentOperation{volume_name, attachment});
  return layout ? Status() : std::unexpected(layout.error());
}

struct MapTarget {
  host_device::ExportAddress address;
  std::optional<CreateAttachmentCommand> own_attachment;  // Absent with --attachment.
};

Result<MapTarget> FindMapTarget(ClusterClient& client, const MapArguments& arguments,
                                const VolumeLayout& layout) {
  const Result<GatewayRecord> gateway = client.FindGateway(arguments.gateway_name, layout);
  if (!gateway) return std::unexpected(gateway.error());
  const Result<std::string> socket_path = FindSocketPath(*gateway);
  if (!socket_path) return std::unexpected(socket_path.error());
  const bool is_own = arguments.attachment_name.empty();
  const Result<std::string> name = is_own ? MakeOwnAttachmentName() : arguments.attachment_name;
  if (!name) return std::unexpected(name.error());
  const bool is_read_only = arguments.is_read_only || layout.settings.is_read_only;
  const ExportName export_name{
      .volume_name = layout.name,
      .access = is_read_only ? ExportAccess::kReadOnly : ExportAccess::kReadWrite,
      .volume_id = layout.volume_id,
      .attachment_name = *name};
  MapTarget target{{*socket_path, export_name.Format()}};
  if (is_own) target.own_attachment = {*name, gateway->name, is_read_only};
  return target;
}

// Adds the attachment's id to `address`, so that a fenced device never reconnects, with its
// outdated cache, to a later attachment of that name.
Result<host_device::NbdConnection> OpenAttachment(ClusterClient& client,
                                                  host_device::ExportAddress& address) {
  ExportName name = ExportName::Parse(address.export_name).value_or(ExportName());
  std::optional<host_device::NbdConnection> connection_without_id;
  while (true) {
    const Result<uint64_t> id =
        client.Run(FindExportedAttachmentId, name.volume_name, name.attachment_name);
    if (!id) return std::unexpected(id.error());
    if (*id == 0 && connection_without_id) return std::move(*connection_without_id);
    connection_without_id.reset();
    name.attachment_id = *id;
    address.export_name = name.Format();
    Result<host_device::NbdConnection> connection =
        host_device::OpenExport(address, MakeMapDeadline());
    if (!connection || *id != 0) return connection;
    // The gateway has waited for a quorum, which may show the id now.
    connection_without_id = std::move(*connection);
  }
}

// Sets `socket` to the device's connection.
Result<KernelDevice> CreateDevice(ClusterClient& client, const MapArguments& arguments,
                                  const VolumeStatus& volume, const MapTarget& target,
                                  FileDescriptor& socket) {
  if (target.own_attachment) {
    const Status created =
        CreateOwnAttachment(client, volume, *target.own_attachment, target.address);
    if (!created) return std::unexpected(created.error());
  }
  host_device::ExportAddress address = target.address;
  Result<host_device::NbdConnection> connection = OpenAttachment(client, address);
  Result<KernelDevice> device =
      connection ? KernelDevice::Create(address.export_name, *connection, arguments.sector_bytes)
                 : std::unexpected(connection.error());
  if (device) {
    socket = std::move(connection->socket);
  } else if (target.own_attachment && !client.Execute(DeleteAttachmentOperation{
                                          arguments.name, target.own_attachment->name})) {
    device.error().message +=
        fmt::format("; run `walbd volume unmap {}` to end its attachment", arguments.name);
  }
  return device;
}

Status CheckDeviceCluster(const Config& config, const KernelDevice& device) {
  const ExportName name = device.ParseExportName();
  const uint64_t cluster_id =
      host_device::FindMappedCluster(name.volume_name, name.volume_id).value_or(config.cluster_id);
  if (cluster_id == config.cluster_id) return {};
  return MakeError(ErrorCode::kConflict, "{} has volume {} of cluster {}, and {} is for cluster {}",
                   device.GetPath(), name.volume_name, FormatId(cluster_id), config.path.string(),
                   FormatId(config.cluster_id));
}

// An existing device never gets a new attachment. It may have been fenced, and its cache outdated.
Status RefreshDevice(const KernelDevice& device, const MapTarget& target,
                     const VolumeStatus& volume) {
  const std::string& name = volume.record.layout.name;
  ExportName name_without_id = device.ParseExportName();
  name_without_id.attachment_id = 0;
  if (name_without_id.Format() != target.address.export_name) {
    return MakeError(ErrorCode::kConflict,
                     "{} already has the export {}; run `walbd volume unmap {}` first",
                     device.GetPath(), device.export_name, name);
  }
  if (volume.health != Health::kUnavailable &&
      !HasNamedAttachment(volume, device.ParseExportName())) {
    return MakeError(ErrorCode::kConflict,
                     "{} has lost volume {}; run `walbd volume unmap {} --force`", device.GetPath(),
                     name, name);
  }
  // The call also cancels what an interrupted `unmap` has requested.
  if (Status connected = device.SetDisconnectOnClose(false); !connected) {
    if (connected.error().code != ErrorCode::kNotFound) return connected;
    return MakeError(ErrorCode::kConflict,
                     "{} was unmapped, but is still open; unmount or close it first",
                     device.GetPath());
  }
  return device.Grow(volume.record.layout.size_bytes);
}

// Returns nothing if another process keeps the device connected.
Result<std::optional<host_device::Mapping>> MapVolume(const Config& config,
                                                      const MapArguments& arguments) {
  if (Status loaded = host_device::CheckDriverIsLoaded(); !loaded)
    return std::unexpected(loaded.error());
  if (!config.gateway && arguments.gateway_name.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} has no [gateway] section; name this host's gateway with --gateway",
                     config.path.string());
  }
  const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Connect(config);
  if (!client) return std::unexpected(client.error());
  Result<MappingLock> lock = MappingLock::Open(arguments.name);
  if (!lock) return std::unexpected(lock.error());
  const bool has_lock = lock->TryAcquire();
  const Result<VolumeStatus> volume = (*client)->Run(GetVisibleVolumeStatus, arguments.name);
  if (!volume) return std::unexpected(volume.error());
  const Result<MapTarget> target = FindMapTarget(**client, arguments, volume->record.layout);
  if (!target) return std::unexpected(target.error());
  FileDescriptor socket;
  Result<KernelDevice> device = MakeError(
      ErrorCode::kConflict, "another command is mapping or unmapping volume {}", arguments.name);
  if (const std::optional<KernelDevice> existing = KernelDevice::Find(arguments.name)) {
    Status refreshed = CheckDeviceCluster(config, *existing);
    if (refreshed) refreshed = RefreshDevice(*existing, *target, *volume);
    device = refreshed ? Result<KernelDevice>(*existing) : std::unexpected(refreshed.error());
  } else if (has_lock) {
    const Status recorded = host_device::RecordMappedCluster(
        arguments.name, volume->record.layout.volume_id, config.cluster_id);
    if (!recorded) return std::unexpected(recorded.error());
    device = CreateDevice(**client, arguments, *volume, *target, socket);
  }
  if (!device)
    return std::unexpected((*client)->AddRoleHint(std::unexpected(device.error())).error());
  PrintResult({{"device", device->GetPath()},
               {"export_name", device->export_name},
               {"size_bytes", device->ReadSize()}},
              device->GetPath() + "\n");
  std::fflush(GetResultStream());
  if (!has_lock) return std::nullopt;
  return host_device::Mapping{*device, target->address.socket_path, std::move(socket),
                              std::move(*lock)};
}

Status RunMap(const Config& config, const MapArguments& arguments) {
  Result<std::optional<host_device::Mapping>> result = MapVolume(config, arguments);
  if (!result) return std::unexpected(result.error());
  std::optional<host_device::Mapping>& mapping = *result;
  if (!mapping) return {};
  if (!arguments.stays_in_foreground) return host_device::StartKeeperProcess(std::move(*mapping));
  sd_notify(/*unset_environment=*/0, "READY=1");
  host_device::KeepDeviceConnected(std::move(*mapping));
  return {};
}

// The descriptor keeps others from mounting the device.
Result<FileDescriptor> ClaimAndFlush(const KernelDevice& device) {
  FileDescriptor file(::open(device.GetPath().c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
  if (!file.IsValid() && errno == EBUSY) {
    return MakeError(
        ErrorCode::kConflict,
        "{} is mounted or in use; --force fails its I/O, and loses what is not written yet",
        device.GetPath());
  }
  if (!file.IsValid() || ::fsync(file.Get()) != 0) return MakeFileError("flush", device.GetPath());
  return file;
}

// Leaves the device connected, and fails with kConflict, if another process keeps it open.
Status RemoveUnusedDevice(const KernelDevice& device) {
  Result<FileDescriptor> claim = ClaimAndFlush(device);
  if (!claim) return std::unexpected(claim.error());
  if (Status requested = device.SetDisconnectOnClose(true); !requested)
    return requested.error().code == ErrorCode::kNotFound ? Status() : requested;
  claim = FileDescriptor();
  const TimePoint deadline = ReadClock() + kLastCloseTimeout;
  while (device.Exists() && ReadClock() < deadline) std::this_thread::sleep_for(10ms);
  if (!device.Exists() || !device.SetDisconnectOnClose(false)) return {};
  return MakeError(ErrorCode::kConflict, "another process has {} open; --force fails its I/O",
                   device.GetPath());
}

Status RequireFencing(const Config& config, const KernelDevice& device) {
  const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Connect(config);
  if (!client) return std::unexpected(client.error());
  const Result<bool> is_fenced = (*client)->Run(IsAttachmentFenced, device.ParseExportName());
  if (!is_fenced) return std::unexpected(is_fenced.error());
  if (*is_fenced) return {};
  return MakeError(ErrorCode::kConflict, "no quorum of replicas reports that {} is fenced",
                   device.GetPath());
}

// Only the record can tell whether an interrupted `map` or `unmap` has left one.
Status DeleteOwnAttachment(const Config& config, const std::string& volume_name,
                           const std::string& attachment_name) {
  const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Connect(config);
  if (!client) return std::unexpected(client.error());
  const Result<VolumeStatus> volume = (*client)->Run(GetVolumeStatus, volume_name);
  if (!volume)
    return volume.error().code == ErrorCode::kNotFound ? Status() : std::unexpected(volume.error());
  if (volume->health != Health::kUnavailable &&
      std::ranges::count(volume->ownership.ListHolders(), attachment_name, &Holder::name) == 0)
    return {};
  return (*client)->AddRoleHint(
      (*client)->Execute(DeleteAttachmentOperation{volume_name, attachment_name}));
}

Status RunUnmap(const Config& config, const MapArguments& arguments) {
  const Result<std::string> own_name = MakeOwnAttachmentName();
  if (!own_name) return std::unexpected(own_name.error());
  const Result<MappingLock> lock = MappingLock::Open(arguments.name);
  if (!lock) return std::unexpected(lock.error());
  const std::optional<KernelDevice> device = KernelDevice::Find(arguments.name);
  Status status = device ? CheckDeviceCluster(config, *device) : Status();
  if (!status) return status;
  if (device && arguments.requires_fencing) status = RequireFencing(config, *device);
  if (device && !arguments.is_forced) status = RemoveUnusedDevice(*device);
  if (status) status = lock->AcquireFromHolder();
  if (!status) return status;
  if (const std::optional<KernelDevice> remaining = KernelDevice::Find(arguments.name)) {
    const bool is_same = remaining == device;
    if (arguments.is_forced && (is_same || !arguments.requires_fencing)) {
      status = remaining->Disconnect();
    } else if (!is_same || remaining->SetDisconnectOnClose(false)) {
      status = MakeError(ErrorCode::kConflict,
                         "volume {0} was mapped again meanwhile; run `walbd volume map {0}` or "
                         "`unmap` again",
                         arguments.name);
    }
  }
  if (status && (!device || device->ParseExportName().attachment_name == *own_name)) {
    status = DeleteOwnAttachment(config, arguments.name, *own_name);
  }
  if (!status) return status;
  PrintResult({{"name", arguments.name}}, fmt::format("Volume {} is not mapped\n", arguments.name));
  return {};
}

Status ListMappedVolumes() {
  Json elements = Json::array();
  std::vector<TableRow> rows{{"DEVICE", "VOLUME", "SIZE", "ACCESS", "ATTACHMENT"}};
  for (const KernelDevice& device : KernelDevice::List()) {
    const ExportName name = device.ParseExportName();
    const uint64_t size_bytes = device.ReadSize();
    elements.push_back({{"device", device.GetPath()},
                        {"name", name.volume_name},
                        {"size_bytes", size_bytes},
                        {"read_only", name.IsReadOnly()},
                        {"attachment", name.attachment_name}});
    rows.push_back({device.GetPath(), name.volume_name, FormatSize(size_bytes),
                    name.IsReadOnly() ? "read-only" : "writable", name.attachment_name});
  }
  PrintResult(elements, FormatTable(rows));
  return {};
}

}  // namespace

void AddMapCommands(CommandLine& command_line, CLI::App& volume) {
  auto arguments = std::make_shared<MapArguments>();
  CLI::App& map = *volume.add_subcommand("map", "Make a volume a block device of this host");
  CLI::App& unmap = *volume.add_subcommand("unmap", "Remove a volume's block device");
  command_line.SetConfiguredAction(
      map, [arguments](const Config& config) { return RunMap(config, *arguments); });
  command_line.SetConfiguredAction(
      unmap, [arguments](const Config& config) { return RunUnmap(config, *arguments); });
  command_line.SetAction(*volume.add_subcommand("list-mapped", "List this host's block devices"),
                         ListMappedVolumes);
  for (CLI::App* command : {&map, &unmap}) AddVolumeName(*command, arguments->name);
  map.add_option("--gateway", arguments->gateway_name,
                 "This host's gateway (default: the configuration's own)")
      ->type_name("GATEWAY");
  AddNameOption(map, "--attachment", arguments->attachment_name, "attachment",
                "Use this existing attachment, instead of creating one");
  map.add_flag("--read-only", arguments->is_read_only, "Share the volume with other readers");
  map.add_option("--sector-size", arguments->sector_bytes, "Logical sector size in bytes")
      ->check(CLI::IsMember({512U, 4096U}))
      ->capture_default_str();
  map.add_flag("--foreground", arguments->stays_in_foreground,
               "Keep the device connected from this process, until it is unmapped");
  unmap.add_flag("--force", arguments->is_forced,
                 "Also if it is mounted or open, or cannot be flushed. Its I/O fails");
  unmap
      .add_flag("--if-fenced", arguments->requires_fencing,
                "Only if its attachment or its volume is known to be deleted")
      ->needs("--force");
}

}  // namespace walbd

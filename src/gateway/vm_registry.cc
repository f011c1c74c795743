#include "gateway/vm_registry.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

namespace walbd {
namespace {

// QEMU waits at most 16 s between two attempts to reconnect an NBD disk, and a refusal takes 2 s.
constexpr Duration kMaxNbdRetryInterval = 20s;
constexpr Duration kFencedReconnectTimeout = 10s;
constexpr Duration kFencedReconnectPollInterval = 10ms;
// QEMU accepts any size at a reconnect, and fails to open a new disk within 1 GiB of INT64_MAX.
constexpr uint64_t kFencedSizeBytes = (uint64_t{1} << 63) - kBlockSize;

// Whether a VM that opens `name` holds the volume, by itself or by a named attachment.
bool HasHolder(const ExportName& name) {
  return name.access != ExportAccess::kLive && name.snapshot_name.empty();
}

// Returns the advice for a disk that the VM has unplugged, and may be adding again.
std::string DescribeReplug(const ProcessState& state, ExportName name) {
  for (name.disk_number = 1; name.disk_number != 0; ++name.disk_number) {
    if (FindDisk(state, name) != nullptr) continue;
    return fmt::format("; to add the volume as a new disk instead, use the export name '{}'",
                       name.Format());
  }
  return "";
}

// A fenced disk is in use during each of its reconnects, and no new disk can replace it then.
// Resumes when `process` has no such disk of `volume_id`, or after kFencedReconnectTimeout.
Task<> WaitForFencedReconnect(EventLoop& loop, const VmProcess& process, uint64_t volume_id) {
  const auto is_reconnecting = [volume_id](const std::shared_ptr<VmDisk>& disk) {
    return disk->saved->GetName().volume_id == volume_id && IsPlugged(*disk) &&
           disk->has_lost_volume && disk->use_count > 0;
  };
  const TimePoint deadline = loop.GetTime() + kFencedReconnectTimeout;
  while (std::ranges::any_of(process.disks, is_reconnecting) && loop.GetTime() < deadline) {
    co_await Sleep(loop, kFencedReconnectPollInterval);
  }
}

}  // namespace

Task<Result<ExportInfo>> VmRegistry::GetInfo(ExportClient client) {
  const Result<ExportName> name = ExportName::Parse(client.export_name);
  const bool is_vm = name && IsVm(client, *name).value_or(false);
  const DiskPointer disk = FindVmDisk(client);
  if (disk) client.export_name = disk->saved->GetName().Format();
  // The first Attach of such a disk has the token's versions, and may wait at the catalog gate
  // with its guest stopped. So the handshake passes it too, while a migration's source still runs.
  const bool is_new_incoming_device =
      is_vm && client.is_vhost_user && !disk &&
      monitor_.ReadCommandLine(client.process_id).value_or(CommandLine()).is_incoming;
  Result<ExportInfo> info = co_await router_.GetInfo(std::move(client));
  if (info && is_new_incoming_device) {
    Result<VolumeLayout> layout = co_await router_.PassCatalogGate(info->layout);
    if (!layout) co_return std::unexpected(std::move(layout.error()));
    info->layout = std::move(*layout);
  }
  if (info) info->has_single_connection |= is_vm;
  if (info && disk) disk->layout = info->layout;
  co_return info;
}

Task<Result<std::unique_ptr<ExportHandle>>> VmRegistry::Open(ExportClient client) {
  Result<ExportName> name = ExportName::Parse(client.export_name);
  if (!name) co_return std::unexpected(std::move(name.error()));
  const Result<bool> is_vm = IsVm(client, *name);
  if (!is_vm) co_return std::unexpected(is_vm.error());
  if (*is_vm) co_return co_await OpenForVm(std::move(client), std::move(*name));
  const std::unique_ptr<ExportHandle> holder_handle = co_await ResumeHolderSession(*name);
  Result<std::unique_ptr<ExportHandle>> handle = co_await router_.Open(std::move(client));
  if (Status allowed = handle ? CheckNamedClient(*name, (*handle)->GetInfo(), nullptr) : Status();
      !allowed) {
    co_return std::unexpected(std::move(allowed.error()));
  }
  co_return handle;
}

// A new disk must be refused, and looks like a reconnect except that QEMU does not retry it. If
// its user does, the size makes it fail.
std::optional<FencedExport> VmRegistry::AdmitFencedVm(const ExportClient& client) {
  const DiskPointer disk = FindVmDisk(client);
  if (!disk || !disk->has_lost_volume || !IsPlugged(*disk)) return std::nullopt;
  const bool is_superseded = disk->saved->IsSuperseded();
  if (!is_superseded && std::exchange(disk->nbd_retry_deadline, std::nullopt) < loop_.GetTime()) {
    disk->nbd_retry_deadline = loop_.GetTime() + kMaxNbdRetryInterval;
    return std::nullopt;
  }
  return FencedExport{.info = {.size_bytes = kFencedSizeBytes,
                               .is_read_only = disk->saved->GetState().is_read_only,
                               .has_single_connection = true},
                      .fails_requests = is_superseded};
}

// The token does not cover a live disk, but its device stores to guest memory too.
Result<std::unique_ptr<DeviceRecord>> VmRegistry::OpenDeviceRecord(const ExportClient& client) {
  const ExportName name = ExportName::Parse(client.export_name).value();
  const Result<ProcessPointer> process = OpenProcess(client.process_id);
  if (!process &&
      (process.error().code == ErrorCode::kUnavailable || FindProcess(client.process_id))) {
    return std::unexpected(process.error());
  }
  const bool has_own_holder = HasHolder(name) && name.attachment_name.empty();
  return CreateDeviceRecord(
      process ? (*process)->file : nullptr, GetDeviceKey(name),
      {.may_migrate = process && (has_own_holder || UpdateRelayState(**process)),
       .is_qemu = monitor_.ReadCommandLine(client.process_id).value_or(CommandLine()).is_emulator});
}

Status VmRegistry::AddDevice(const ExportClient& client, const ExportInfo& info) {
  ExportName name = ExportName::Parse(client.export_name).value();
  if (const Result<bool> is_vm = IsVm(client, name); !is_vm || !*is_vm) {
    return is_vm ? Status() : std::unexpected(is_vm.error());
  }
  const Result<ProcessPointer> process = OpenProcess(client.process_id);
  if (!process) return std::unexpected(process.error());
  name.volume_id = info.layout.volume_id;
  // Open handles a disk that exists, and waits for one that conflicts.
  if (FindVmDisk(**process, name)) return {};
  const Result<DiskPointer> disk = PlugDisk(**process, client, name, info);
  return disk || disk.error().code == ErrorCode::kConflict ? Status()
                                                           : std::unexpected(disk.error());
}

bool VmRegistry::AttachesWhileStopped(const ExportClient& client) const {
  const DiskPointer disk = FindVmDisk(client);
  if (!disk) return false;
  if (disk->saved->GetState().origin != GuestOrigin::kIncoming || disk->saved->IsNamed()) {
    return IsPresumedHolder(*disk);
  }
  return disk->layout && HasUnverifiedHandover(*disk->layout);
}

void VmRegistry::OnDisconnected(const ExportClient& client, Disconnection disconnection) {
  const DiskPointer disk = FindVmDisk(client);
  if (!disk) return;
  disk->refusal.clear();
  OnDisconnected(*disk, disconnection);
}

Result<bool> VmRegistry::IsVm(const ExportClient& client, const ExportName& name) const {
  if (!HasHolder(name)) return false;
  // A named attachment also serves a client whose process is unknown.
  const bool needs_process =
      name.attachment_name.empty() && (client.is_vhost_user || name.volume_id != 0);
  if (needs_process || FindVmDisk(client)) return true;
  Result<CommandLine> command_line = monitor_.ReadCommandLine(client.process_id);
  if (command_line && !name.attachment_name.empty()) {
    const Result<VmIdentity> vm = monitor_.Identify(client.process_id);
    if (!vm) command_line = std::unexpected(vm.error());
  }
  if (command_line) return command_line->is_emulator || client.is_vhost_user;
  if (command_line.error().code != ErrorCode::kUnavailable) return false;
  return std::unexpected(command_line.error());
}

// A name without an id stands for the volume that the VM has last opened by that name.
VmRegistry::DiskPointer VmRegistry::FindVmDisk(const VmProcess& process, const ExportName& name) {
  for (const DiskPointer& disk : std::views::reverse(process.disks)) {
    const ExportName& own = disk->saved->GetName();
    if (own.volume_name == name.volume_name && own.access == name.access &&
        own.disk_number == name.disk_number && own.attachment_name == name.attachment_name &&
        own.attachment_id == name.attachment_id &&
        (name.volume_id == 0 || name.volume_id == own.volume_id)) {
      return disk;
    }
  }
  return nullptr;
}

VmRegistry::DiskPointer VmRegistry::FindVmDisk(const ExportClient& client) const {
  const Result<ExportName> name = ExportName::Parse(client.export_name);
  const ProcessPointer process = name ? FindProcess(client.process_id) : nullptr;
  return process ? FindVmDisk(*process, *name) : nullptr;
}

Result<VmRegistry::DiskPointer> VmRegistry::PlugDisk(VmProcess& process, const ExportClient& client,
                                                     const ExportName& name,
                                                     const ExportInfo& info) {
  DiskPointer disk = FindVmDisk(process, name);
  if (disk && IsPlugged(*disk)) return disk;
  ClearIncomingAfterArrival(process);
  if (!disk && client.is_vhost_user && process.file->GetState().is_incoming &&
      (name.attachment_name.empty() || UpdateRelayState(process))) {
    if (Status detectable = monitor_.CheckPostCopyIsDetectable(process.vm.process_id);
        !detectable) {
      return std::unexpected(std::move(detectable.error()));
    }
  }
  if (!disk && !name.attachment_name.empty()) return PlugNamedDisk(process, client, name, info);
  // The record names the process and not the disk, so only a disk without caches may take over.
  DiskPointer replaced_disk;
  for (const DiskPointer& other : process.disks) {
    const DiskState state = other->saved->GetState();
    if (state.IsNamed()) continue;
    // A socket's path without the id is a link, which may lead to a new volume at a reconnect.
    if (client.is_vhost_user && state.is_vhost_user && state.plug_state == PlugState::kPlugged &&
        state.name.volume_name == name.volume_name) {
      if (const Status same = CheckVolumeId(info.layout, state.name.volume_id); !same) {
        other->refusal = same.error().message;
        return MakeError(ErrorCode::kConflict, "{}", other->refusal);
      }
    }
    if (other == disk || state.name.volume_id != name.volume_id ||
        state.plug_state == PlugState::kUnplugged) {
      continue;
    }
    if (disk || name.disk_number == 0 || other->use_count > 0 || other->is_leave_running ||
        (state.is_read_only != info.is_read_only && !other->has_lost_volume)) {
      return MakeError(ErrorCode::kConflict, "process {} already has volume {} as its disk '{}'",
                       process.vm.process_id, name.volume_name, state.name.Format());
    }
    replaced_disk = other;
  }
  if (Status verifiable = disk ? Status() : CheckTokenCanArrive(process, info.layout);
      !verifiable) {
    return std::unexpected(std::move(verifiable.error()));
  }
  const bool has_id = ExportName::Parse(client.export_name).value().volume_id != 0;
  Status saved = process.file->Update(SaveMode::kDurable, [&](ProcessState& state) {
    if (replaced_disk) {
      FindDisk(state, replaced_disk->saved->GetName())->plug_state = PlugState::kUnplugged;
    }
    if (DiskState* known = FindDisk(state, name)) {
      known->plug_state = PlugState::kPlugged;
      known->is_vhost_user = client.is_vhost_user;
      return;
    }
    using enum GuestOrigin;
    const GuestOrigin lost_origin = has_id ? kLostNamedById : kLost;
    state.disks.push_back(
        {.name = name,
         .is_read_only = info.is_read_only,
         .is_vhost_user = client.is_vhost_user,
         .origin = state.has_lost_disks ? lost_origin : (state.is_incoming ? kIncoming : kKnown),
         .guest = {.attachment_id = loop_.GenerateRandom() | 1}});
  });
  if (!saved) return std::unexpected(std::move(saved.error()));
  if (replaced_disk) replaced_disk->refusal.clear();
  if (!disk) disk = AddVmDisk(process, name);
  disk->layout = info.layout;
  return disk;
}

Task<Result<std::unique_ptr<ExportHandle>>> VmRegistry::OpenForVm(ExportClient client,
                                                                  ExportName name) {
  const Result<ProcessPointer> opened_process = OpenProcess(client.process_id);
  if (!opened_process) co_return std::unexpected(opened_process.error());
  VmProcess& process = **opened_process;
  const auto is_leaving = [&](const DiskPointer& disk) {
    return disk->saved->GetName().volume_name == name.volume_name && IsLeaving(process, *disk);
  };
  while (std::ranges::any_of(process.disks, is_leaving)) co_await disk_left_.Wait();

  DiskPointer disk = FindVmDisk(process, name);
  std::optional<Use> use;
  if (disk) use.emplace(*this, disk);
  if (disk) name = disk->saved->GetName();
  name.is_single = false;
  std::optional<VolumeLayout> known_layout = disk ? disk->layout : std::nullopt;
  const Result<VolumeLayout> layout = co_await router_.LookUpLayout(name, std::move(known_layout));
  if (!layout) {
    if (disk) disk->has_lost_volume = IsVolumeLost(layout.error());
    if (disk) disk->refusal = layout.error().message;
    co_return std::unexpected(layout.error());
  }
  if (!disk && name.disk_number != 0) {
    co_await WaitForFencedReconnect(loop_, process, layout->volume_id);
  }
  if (process.has_exited || std::ranges::any_of(process.disks, is_leaving)) {
    co_return MakeError(ErrorCode::kConflict, "process {} is leaving volume {}",
                        process.vm.process_id, name.volume_name);
  }
  name.volume_id = layout->volume_id;
  const bool was_unplugged = disk && !IsPlugged(*disk);
  Result<DiskPointer> plugged = PlugDisk(process, client, name, DescribeExport(*layout, name));
  if (!plugged) co_return std::unexpected(std::move(plugged.error()));
  disk = *plugged;
  use.emplace(*this, disk);
  // Only QEMU shows in its command line that its guest has run elsewhere.
  Status saved = disk->saved->Update(SaveMode::kRequired, [&](DiskState& state) {
    if (client.has_completed_requests && state.origin == GuestOrigin::kKnown &&
        !state.HasUsedVolume() && !state.IsNamed()) {
      state.origin = GuestOrigin::kIncoming;
    }
  });
  if (!saved) co_return std::unexpected(std::move(saved.error()));

  Result<std::unique_ptr<ExportHandle>> handle = co_await Attach(
      disk, *layout, /*is_exclusive=*/!client.is_vhost_user || disk->saved->IsNamed());
  if (handle) {
    disk->join_handle.reset();
    ++disk->use_count;
    (*handle)->SetCloseHandler([this, disk](Disconnection disconnection) {
      --disk->use_count;
      OnDisconnected(*disk, disconnection);
    });
    co_return handle;
  }
  const DiskState state = disk->saved->GetState();
  if (was_unplugged && disk->has_lost_volume) {
    handle.error().message += DescribeReplug(process.file->GetState(), name);
  }
  // QEMU does not retry the first open of an NBD disk.
  if (!client.is_vhost_user && (state.origin == GuestOrigin::kKnown || state.IsNamed()) &&
      !state.HasUsedVolume()) {
    use.reset();
    OnDisconnected(*disk, Disconnection::kUnplugged);
  } else {
    disk->refusal = handle.error().message;
  }
  co_return handle;
}

Task<Result<std::unique_ptr<ExportHandle>>> VmRegistry::Attach(DiskPointer disk,
                                                               VolumeLayout layout,
                                                               bool is_exclusive) {
  if (disk->saved->GetState().origin == GuestOrigin::kLoaded && HasUnverifiedHandover(layout)) {
    AcceptLoadedGuest(*disk);
    // The session of a named attachment holds its requests from the token's arrival until this
    // call.
    if (disk->saved->IsNamed()) {
      std::ignore = co_await router_.LoadGuest(disk->saved->GetName().volume_name,
                                               disk->saved->GetSessionKey(), disk->saved);
    }
  }
  const DiskState initial_state = disk->saved->GetState();
  ExportRouter::OpenRequest request{
      .layout = layout,
      .session = disk->saved->GetSessionKey().clients,
      .access = {.is_read_only = initial_state.is_read_only, .is_exclusive = is_exclusive},
      .guest = disk->saved,
      .is_resumed = initial_state.HasUsedVolume()};
  Result<std::unique_ptr<ExportHandle>> handle = co_await router_.OpenSession(std::move(request));
  if (handle) {
    Status admitted =
        initial_state.IsNamed() ? BindNamedDisk(*disk, (*handle)->GetInfo()) : Status();
    if (admitted) admitted = co_await CheckLoadedGuest(disk);
    if (!admitted) handle = std::unexpected(std::move(admitted.error()));
  }
  disk->has_lost_volume = !handle && IsVolumeLost(handle.error());
  if (!handle) co_return handle;
  disk->layout = std::move(layout);
  // QEMU itself reads an NBD disk before `Load`. A vhost-user request is always the guest's.
  if (const DiskState state = disk->saved->GetState();
      state.is_vhost_user && state.origin == GuestOrigin::kIncoming && !state.IsNamed()) {
    co_return MakeError(
        ErrorCode::kConflict,
        "the guest was migrated or restored without a record of using volume {0}, so the gateway "
        "cannot check that its state is current; if you know that it is, run `walbd volume "
        "handover "
        "start {0} --to {1} --unverified`",
        state.name.volume_name, options_.gateway_name);
  }
  disk->refusal.clear();
  co_return handle;
}

// QEMU reconnects an NBD disk only for a request of its guest.
Task<std::unique_ptr<ExportHandle>> VmRegistry::ResumeHolderSession(ExportName name) {
  if (!name.snapshot_name.empty()) co_return nullptr;
  std::vector<DiskPointer> disks;
  for (const ProcessPointer& process : processes_) {
    if (process->has_exited || !name.attachment_name.empty()) continue;
    std::ranges::copy_if(process->disks, std::back_inserter(disks), [&](const DiskPointer& disk) {
      return disk->saved->GetName().volume_name == name.volume_name && IsPresumedHolder(*disk) &&
             (name.access == ExportAccess::kLive || disk->saved->GetState().is_read_only);
    });
  }
  if (disks.empty()) co_return nullptr;
  const Result<VolumeLayout> layout = co_await router_.LookUpLayout(name);
  if (!layout || !DescribeExport(*layout, name).is_read_only) co_return nullptr;
  for (const DiskPointer& disk : disks) {
    if (router_.HasAttachedSession(*layout)) break;
    if (disk->saved->GetName().volume_id != layout->volume_id || disk->is_leave_running ||
        !IsPresumedHolder(*disk)) {
      continue;
    }
    const Use use(*this, disk);
    Result<std::unique_ptr<ExportHandle>> handle = co_await Attach(disk, *layout);
    if (handle) co_return std::move(*handle);
  }
  co_return nullptr;
}

void VmRegistry::OnDisconnected(VmDisk& disk, Disconnection disconnection) {
  update_timer_.Defer();
  if (disconnection == Disconnection::kInterrupted) {
    disk.was_interrupted = true;
  } else if (disk.use_count == 0 && IsPlugged(disk)) {
    disk.refusal.clear();
    std::ignore = disk.saved->Update(
        SaveMode::kBestEffort, [](DiskState& state) { state.plug_state = PlugState::kLeaving; });
  }
}

}  // namespace walbd

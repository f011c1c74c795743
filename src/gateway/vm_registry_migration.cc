#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <cerrno>
#include <functional>
#include <tuple>
#include <utility>

#include "gateway/guest_token.h"
#include "gateway/relay_protocol.h"
#include "gateway/vm_registry.h"
#include "io/file_descriptor.h"

namespace walbd {

bool VmRegistry::UpdateRelayState(const VmProcess& process) const {
  if (options_.relay_directory.empty()) return false;
  const std::filesystem::path path =
      relay::GetLockPath(options_.relay_directory, process.vm.process_id);
  const FileDescriptor lock(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  if (!lock.IsValid() || ::flock(lock.Get(), LOCK_SH | LOCK_NB) == 0 || errno != EWOULDBLOCK) {
    return false;
  }
  std::ignore = process.file->Update(SaveMode::kBestEffort,
                                     [](ProcessState& state) { state.has_used_relay = true; });
  return true;
}

std::filesystem::path VmRegistry::GetTokenPath(uint32_t process_id) const {
  if (options_.relay_directory.empty()) return {};
  return relay::GetTokenPath(options_.relay_directory, process_id);
}

bool VmRegistry::HasUnverifiedHandover(const VolumeLayout& layout) const {
  const Handover handover = layout.settings.handover.value_or(Handover());
  return handover.is_unverified && handover.destination_name == options_.gateway_name;
}

Status VmRegistry::CheckTokenCanArrive(const VmProcess& process, const VolumeLayout& layout) const {
  if (!process.file->GetState().is_incoming || UpdateRelayState(process) ||
      HasUnverifiedHandover(layout)) {
    return {};
  }
  return MakeError(
      ErrorCode::kPermissionDenied,
      "process {} receives a migrated or restored guest, but has no dbus-vmstate object that is "
      "connected to the relay of gateway {}, so the guest's state cannot be checked; run `walbd "
      "domain enable-vmstate DOMAIN` at the source, or give both QEMUs the output of `walbd volume "
      "attach-args --vmstate`",
      process.vm.process_id, options_.gateway_name);
}

// Unless the process has used the relay, the file may be that of an earlier process with its id.
Status VmRegistry::ApplyStoredToken(const ProcessPointer& process) {
  if (!UpdateRelayState(*process) && !process->file->GetState().has_used_relay) return {};
  const std::filesystem::path path = GetTokenPath(process->vm.process_id);
  const Result<std::string> token = ReadStateFile(path);
  if (!token) {
    return token.error().code == ErrorCode::kNotFound ? Status() : std::unexpected(token.error());
  }
  // The file remains if the gateway stops before it removes it.
  const uint64_t token_hash = std::hash<std::string>()(*token) | 1;
  const ProcessState previous_state = process->file->GetState();
  if (previous_state.token_hash != token_hash) {
    Status saved = process->file->Update(SaveMode::kRequired, [&](ProcessState& state) {
      process->load_status = ApplyToken(state, *token);
      state.token_hash = token_hash;
    });
    if (!saved) return saved;
    update_timer_.Defer();
    for (const DiskPointer& disk : process->disks) {
      const DiskState state = disk->saved->GetState();
      if (FindDisk(previous_state, state.name)->plug_state != PlugState::kPlugged) continue;
      if (previous_state.is_incoming || state != *FindDisk(previous_state, state.name)) {
        join_tasks_.Spawn(Join(process, disk));
      }
    }
  }
  ::unlink(path.c_str());
  return {};
}

// An outage fails nothing here, because the disk's next open joins too.
Task<> VmRegistry::Join(ProcessPointer process, DiskPointer disk) {
  const Use use(*this, disk);
  const DiskState state = disk->saved->GetState();
  ++process->running_join_count;
  Status status = co_await router_.LoadGuest(state.name.volume_name, disk->saved->GetSessionKey());
  // A guest that has never used the volume may be a second VM that waits for it.
  const bool needs_volume = state.plug_state == PlugState::kPlugged &&
                            (state.HasUsedVolume() || state.origin == GuestOrigin::kIncoming);
  if (status && needs_volume) {
    Result<VolumeLayout> layout = disk->layout.value_or(VolumeLayout());
    if (!disk->layout) layout = co_await router_.LookUpLayout(state.name);
    Result<std::unique_ptr<ExportHandle>> handle;
    if (layout) handle = co_await Attach(disk, *layout);
    if (!layout || !handle) status = std::unexpected(layout ? handle.error() : layout.error());
    if (status && disk->use_count == 1) disk->join_handle = std::move(*handle);
  }
  if (!status && (IsRefusal(status.error()) || status.error().code == ErrorCode::kNotFound) &&
      process->load_status) {
    process->load_status = std::move(status);
  }
  --process->running_join_count;
  join_finished_.NotifyAll();
}

Task<Status> VmRegistry::LoadToken(uint32_t process_id) {
  const Result<ProcessPointer> opened_process = OpenProcess(process_id);
  if (!opened_process) {
    // The token stays in its file, and every open of the process fails until it is applied.
    spdlog::warn("deferring the check of process {}: {}", process_id,
                 opened_process.error().message);
    co_return Status();
  }
  const VmProcess& process = **opened_process;
  const TimePoint deadline = loop_.GetTime() + relay::kLoadTimeout;
  while (process.running_join_count > 0 && process.load_status && loop_.GetTime() < deadline) {
    co_await join_finished_.Wait(deadline - loop_.GetTime());
  }
  co_return process.load_status;
}

Task<Result<std::string>> VmRegistry::SaveToken(uint32_t process_id) {
  const Result<ProcessPointer> opened_process = OpenProcess(process_id);
  if (!opened_process) {
    if (opened_process.error().code == ErrorCode::kUnavailable || FindProcess(process_id)) {
      co_return std::unexpected(opened_process.error());
    }
    co_return MakeToken({});  // The process can use only named attachments.
  }
  const VmProcess& process = **opened_process;
  ProcessState state = process.file->GetState();
  if (Status complete = CheckGuestIsComplete(state); !complete) {
    // The refusal ends this migration, and the next one sends all memory again.
    std::ignore = process.file->Update(SaveMode::kBestEffort, [](ProcessState& saved_state) {
      for (auto& [name, device] : saved_state.devices) device.has_lost_dirty_log = false;
    });
    co_return std::unexpected(std::move(complete.error()));
  }
  for (const DiskPointer& disk : std::vector(process.disks)) {
    DiskState* token_disk = FindDisk(state, disk->saved->GetName());
    std::optional<GuestState> guest =
        co_await router_.SaveGuest(token_disk->name.volume_name, disk->saved->GetSessionKey());
    *token_disk = disk->saved->GetState();
    if (guest && token_disk->plug_state != PlugState::kUnplugged) {
      token_disk->guest = std::move(*guest);
    }
  }
  co_return MakeToken(state);
}

}  // namespace walbd

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <functional>
#include <tuple>
#include <utility>

#include "gateway/guest_token.h"
#include "gateway/relay_protocol.h"
#include "gateway/vm_registry.h"
#include "io/file_descriptor.h"

namespace walbd {
namespace {

// The guest is stopped meanwhile, and the relay waits for 20 s.
constexpr Duration kSavePreparationTimeout = 5s;
constexpr Duration kRevertCheckTimeout = 15s;

// Returns nothing, and cancels `task`, if that has not finished at `deadline`.
template <typename T>
Task<std::optional<T>> RunWithDeadline(EventLoop& loop, Task<T> task, TimePoint deadline) {
  std::optional<T> result;
  Condition finished(loop);
  TaskGroup group;
  group.Spawn([](Task<T> inner, std::optional<T>& value, Condition& condition) -> Task<> {
    value = co_await std::move(inner);
    condition.NotifyAll();
  }(std::move(task), result, finished));
  if (!result) co_await finished.Wait(std::max(deadline - loop.GetTime(), Duration::zero()));
  co_return result;
}

// Every load of one snapshot has the same token, but the relay creates a new file for each.
uint64_t HashTokenFile(const std::filesystem::path& path, const std::string& token) {
  struct stat file{};
  ::stat(path.c_str(), &file);
  return std::hash<std::string>()(fmt::format("{} {} {} {}", file.st_ino, file.st_mtim.tv_sec,
                                              file.st_mtim.tv_nsec, token)) |
         1;
}

}  // namespace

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

// A destination has the object in its command line, so a process that got it through its monitor
// has
// `-incoming` from an earlier migration. Only a guest starts a queue. A later token is checked too.
void VmRegistry::ClearIncomingAfterArrival(VmProcess& process) const {
  const ProcessState current = process.file->GetState();
  if (!current.is_incoming || !UpdateRelayState(process)) return;
  const auto has_started = [](const auto& entry) {
    return entry.second.has_running_queues || entry.second.stop_count > 0;
  };
  const Result<CommandLine> command_line = monitor_.ReadCommandLine(process.vm.process_id);
  if (std::ranges::any_of(current.devices, has_started) ||
      (command_line && command_line->lacks_vmstate_object)) {
    std::ignore = process.file->Update(SaveMode::kBestEffort,
                                       [](ProcessState& state) { state.is_incoming = false; });
  }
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
  const uint64_t token_hash = HashTokenFile(path, *token);
  if (process->file->GetState().token_hash != token_hash) {
    Status saved = process->file->Update(SaveMode::kRequired, [&](ProcessState& state) {
      process->has_loaded_snapshot = !state.is_incoming;
      process->load_status = ApplyToken(state, *token);
      state.token_hash = token_hash;
    });
    if (!saved) return saved;
    update_timer_.Defer();
    StartJoins(process);
  }
  ::unlink(path.c_str());
  return {};
}

void VmRegistry::StartJoins(const ProcessPointer& process) {
  for (const DiskPointer& disk : std::vector(process->disks)) {
    if (disk->saved->GetState().plug_state != PlugState::kUnplugged && !disk->is_leave_running) {
      join_tasks_.Spawn(Join(process, disk));
    }
  }
}

Task<> VmRegistry::Join(ProcessPointer process, DiskPointer disk) {
  const Use use(*this, disk);
  const DiskState state = disk->saved->GetState();
  ++process->running_join_count;
  Status status;
  if (state.origin != GuestOrigin::kLoaded) {
    status = co_await router_.LoadGuest(state.name.volume_name, disk->saved->GetSessionKey(),
                                        disk->saved);
  } else if (const ImageReader reader = MakeImageReader(disk);
             reader && process->has_loaded_snapshot) {
    // `loadvm` reverts a qcow2 image together with the guest, by writing the volume.
    const std::optional<bool> is_reverted = co_await RunWithDeadline(
        loop_, IsImageAtSnapshot(reader), loop_.GetTime() + kRevertCheckTimeout);
    if (is_reverted.value_or(false)) {
      AcceptLoadedGuest(*disk);
      status = co_await router_.LoadGuest(state.name.volume_name, disk->saved->GetSessionKey(),
                                          disk->saved);
    }
  }
  // A guest that has never used the volume may be a second VM that waits for it.
  const bool needs_volume = state.plug_state == PlugState::kPlugged &&
                            (state.HasUsedVolume() || (state.origin != GuestOrigin::kKnown &&
                                                       state.origin != GuestOrigin::kLoaded));
  if (status && needs_volume) {
    Result<std::unique_ptr<ExportHandle>> handle = co_await LookUpAndAttach(disk);
    if (!handle) status = std::unexpected(handle.error());
    if (status && disk->use_count == 1) disk->join_handle = std::move(*handle);
  }
  if (!status &&
      (process->load_status || process->load_status.error().code == ErrorCode::kUnavailable)) {
    if (!IsRefusal(status.error()) && status.error().code != ErrorCode::kNotFound) {
      status.error().code = ErrorCode::kUnavailable;
    }
    process->load_status = std::move(status);
  }
  --process->running_join_count;
  join_finished_.NotifyAll();
}

Task<Result<std::unique_ptr<ExportHandle>>> VmRegistry::LookUpAndAttach(DiskPointer disk) {
  Result<VolumeLayout> layout = disk->layout.value_or(VolumeLayout());
  // An unverified handover admits any loaded guest, and may have ended since the disk's last open.
  const bool needs_lookup =
      !disk->layout ||
      (disk->saved->GetState().origin == GuestOrigin::kLoaded && HasUnverifiedHandover(*layout));
  if (needs_lookup) layout = co_await router_.LookUpLayout(disk->saved->GetName());
  if (!layout) co_return std::unexpected(std::move(layout.error()));
  co_return co_await Attach(disk, std::move(*layout));
}

// The session makes the origin kKnown when it admits the guest.
Task<Status> VmRegistry::CheckLoadedGuest(DiskPointer disk) {
  const std::shared_ptr<SavedDisk> saved = disk->saved;
  const auto is_unchecked = [&saved] { return saved->GetState().origin == GuestOrigin::kLoaded; };
  if (!is_unchecked()) co_return Status();
  const std::string& volume_name = saved->GetName().volume_name;
  const Status status = co_await router_.LoadGuest(volume_name, saved->GetSessionKey(), saved);
  // Each refusal ends the session, which the readers of a named attachment share.
  if (!status && status.error().code == ErrorCode::kPermissionDenied && saved->IsNamed()) {
    std::ignore = saved->Update(SaveMode::kBestEffort,
                                [](DiskState& state) { state.origin = GuestOrigin::kLost; });
  }
  if (!status || !is_unchecked()) co_return status;
  co_return MakeError(ErrorCode::kUnavailable,
                      "the check of the guest's version of volume {} was interrupted", volume_name);
}

// The guest's outdated versions stay, so only a process that is a holder continues.
void VmRegistry::AcceptLoadedGuest(VmDisk& disk) {
  std::ignore = disk.saved->Update(SaveMode::kBestEffort, [](DiskState& state) {
    if (state.origin == GuestOrigin::kLoaded) state.origin = GuestOrigin::kKnown;
  });
}

ImageReader VmRegistry::MakeImageReader(const DiskPointer& disk) {
  const DiskState state = disk->saved->GetState();
  if (state.is_vhost_user || state.is_read_only) return nullptr;
  return [this, saved = disk->saved](uint64_t offset, uint64_t size) {
    return router_.ReadVolume(saved->GetName().volume_name, saved->GetSessionKey(), offset, size);
  };
}

Task<Status> VmRegistry::LoadToken(uint32_t process_id) {
  const Result<ProcessPointer> opened_process = OpenProcess(process_id);
  if (!opened_process) {
    if (opened_process.error().code != ErrorCode::kUnavailable && !FindProcess(process_id)) {
      co_return Status();  // The process can use only named attachments.
    }
    // The token stays in its file, and every open of the process fails until it is applied.
    co_return MakeError(ErrorCode::kUnavailable, "{}", opened_process.error().message);
  }
  VmProcess& process = **opened_process;
  const auto is_refused = [&process] {
    return !process.load_status && process.load_status.error().code != ErrorCode::kUnavailable;
  };
  // The joins have failed, or belonged to an earlier gateway process.
  if (process.running_join_count == 0 && !is_refused()) {
    process.load_status = {};
    StartJoins(*opened_process);
  }
  const TimePoint deadline = loop_.GetTime() + relay::kLoadTimeout;
  while (process.running_join_count > 0 && !is_refused()) {
    if (loop_.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "a volume has no quorum, or etcd is unreachable");
    }
    co_await join_finished_.Wait(deadline - loop_.GetTime());
  }
  co_return process.load_status;
}

// Only a session knows the present version, which a command may have changed without a write.
Task<Status> VmRegistry::PrepareSave(DiskPointer disk, TimePoint deadline,
                                     std::unique_ptr<ExportHandle>& handle) {
  const DiskState state = disk->saved->GetState();
  if (!IsPresumedHolder(*disk) || state.origin == GuestOrigin::kLoaded) co_return Status();
  const Use use(*this, disk);
  auto attached = co_await RunWithDeadline(loop_, LookUpAndAttach(disk), deadline);
  if (!attached || !*attached) {
    if (!state.IsNamed() || disk->has_lost_volume) co_return Status();
    co_return MakeError(
        ErrorCode::kUnavailable, "the gateway cannot read the version of volume {}: {}",
        state.name.volume_name, attached ? attached->error().message : "it has no quorum");
  }
  handle = std::move(**attached);
  const ImageReader reader = MakeImageReader(disk);
  if (!reader || handle->GetInfo().layout.settings.handover.value_or(Handover()).is_unverified) {
    co_return Status();
  }
  const std::optional<bool> is_open =
      co_await RunWithDeadline(loop_, NeedsWritesToClose(reader), deadline);
  if (!is_open.value_or(false)) co_return Status();
  co_return MakeError(
      ErrorCode::kConflict,
      "volume {0} has a qcow2 image with lazy refcounts or a persistent bitmap, which QEMU will "
      "write after it has saved the guest, so that state would be outdated at once; use QEMU 10, "
      "remove those features from the image, or run `walbd volume handover start {0} --to "
      "DESTINATION --unverified` first",
      state.name.volume_name);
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
  // An earlier gateway process may have been unable to record the loss of a dirty log too.
  if (Status saved = state.devices.empty() ? Status() : process.file->RequireSavedState(); !saved) {
    co_return std::unexpected(std::move(saved.error()));
  }
  if (Status complete = CheckGuestIsComplete(state); !complete) {
    // The refusal ends this migration, and the next one sends all memory again.
    std::ignore = process.file->Update(SaveMode::kBestEffort, [](ProcessState& saved_state) {
      for (auto& [name, device] : saved_state.devices) device.has_lost_dirty_log = false;
    });
    co_return std::unexpected(std::move(complete.error()));
  }
  const std::vector<DiskPointer> disks = process.disks;
  std::vector<std::unique_ptr<ExportHandle>> handles(disks.size());
  const TimePoint deadline = loop_.GetTime() + kSavePreparationTimeout;
  for (size_t index = 0; index < disks.size(); ++index) {
    Status prepared = co_await PrepareSave(disks[index], deadline, handles[index]);
    if (!prepared) co_return std::unexpected(std::move(prepared.error()));
  }
  for (size_t index = 0; index < disks.size(); ++index) {
    const SavedDisk& disk = *disks[index]->saved;
    std::optional<GuestState> guest;
    // The session of a named attachment may belong to a later one than the disk's.
    if (handles[index] || !disk.IsNamed()) {
      guest = co_await router_.SaveGuest(disk.GetName().volume_name, disk.GetSessionKey());
    }
    DiskState& token_disk = *FindDisk(state, disk.GetName()) = disk.GetState();
    if (guest && token_disk.plug_state != PlugState::kUnplugged &&
        token_disk.origin != GuestOrigin::kLoaded) {
      token_disk.guest = std::move(*guest);
    }
  }
  co_return MakeToken(state);
}

}  // namespace walbd

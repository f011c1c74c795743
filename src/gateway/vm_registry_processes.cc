#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/backoff.h"
#include "gateway/vm_registry.h"

namespace walbd {
namespace {

constexpr Backoff kLeaveBackoff(100ms, 10s);

std::unexpected<Error> RefuseUnidentifiedVm(const Error& error) {
  if (error.code == ErrorCode::kUnavailable) return std::unexpected(error);
  return MakeError(ErrorCode::kPermissionDenied,
                   "the gateway cannot identify this VM: {}; give it the export name of a named "
                   "attachment, from `walbd attachment create`",
                   error.message);
}

}  // namespace

VmRegistry::VmRegistry(EventLoop& loop, ExportRouter& router, ProcessMonitor& monitor,
                       Options options, const ProcessDirectory& content)
    : loop_(loop),
      router_(router),
      monitor_(monitor),
      options_(std::move(options)),
      creator_start_(content.creator_start) {
  for (const ProcessState& state : content.processes) AddProcess(state);
}

VmRegistry::ProcessPointer VmRegistry::FindProcess(uint32_t process_id) const {
  const Result<VmIdentity> vm = monitor_.Identify(process_id);
  const auto process = std::ranges::find_if(processes_, [&](const ProcessPointer& candidate) {
    return vm && MayBeSameProcess(candidate->vm, *vm);
  });
  return process != processes_.end() ? *process : nullptr;
}

Result<VmRegistry::ProcessPointer> VmRegistry::OpenProcess(uint32_t process_id) {
  const Result<VmIdentity> vm = monitor_.Identify(process_id);
  if (!vm) return RefuseUnidentifiedVm(vm.error());
  const auto known = std::ranges::find_if(processes_, [&](const ProcessPointer& candidate) {
    return MayBeSameProcess(candidate->vm, *vm);
  });
  ProcessPointer process = known != processes_.end() ? *known : nullptr;
  if (!process) {
    const Result<CommandLine> command_line = monitor_.ReadCommandLine(process_id);
    if (!command_line) return RefuseUnidentifiedVm(command_line.error());
    const bool has_lost_disks =
        command_line->is_emulator && monitor_.IsOlderThan(*vm, creator_start_);
    process = AddProcess({.vm = *vm,
                          .is_incoming = command_line->is_incoming && !has_lost_disks,
                          .has_lost_disks = has_lost_disks});
  }
  if (Status applied = ApplyStoredToken(process); !applied) return std::unexpected(applied.error());
  return process;
}

VmRegistry::ProcessPointer VmRegistry::AddProcess(const ProcessState& state) {
  const VmIdentity vm = state.vm;
  auto file =
      std::make_shared<ProcessFile>(GetProcessFilePath(options_.directory, vm),
                                    monitor_.HasExited(vm) ? "" : options_.relay_directory, state);
  VmProcess& process = *processes_.emplace_back(std::make_shared<VmProcess>(vm, std::move(file)));
  process.exit_watch = monitor_.WatchExit(vm, [this, &process] {
    process.has_exited = true;
    update_timer_.Defer();
    process.exit_watch.reset();
  });
  process.has_exited = monitor_.HasExited(vm);
  const ProcessState saved_state = process.file->GetState();
  for (const DiskState& disk : saved_state.disks) {
    AddVmDisk(process, disk.name)->was_interrupted = true;
    if (process.exit_watch || process.has_exited || disk.IsNamed()) continue;
    spdlog::warn(
        "volume {0}: cannot tell when process {1} exits, for example because it ran on another "
        "host; if it has exited and `walbd volume info {0}` still lists it, run `walbd volume "
        "detach {0} --from {2} --force`",
        disk.name.volume_name, vm.process_id, options_.gateway_name);
  }
  update_timer_.Defer();
  return processes_.back();
}

VmRegistry::DiskPointer VmRegistry::AddVmDisk(VmProcess& process, const ExportName& name) {
  return process.disks.emplace_back(std::make_shared<VmDisk>(
      std::make_shared<SavedDisk>(process.file, name, GetTokenPath(process.vm.process_id))));
}

bool VmRegistry::IsLeaving(const VmProcess& process, const VmDisk& disk) {
  return disk.use_count == 0 &&
         (process.has_exited || disk.saved->GetState().plug_state == PlugState::kLeaving);
}

void VmRegistry::Update() {
  for (const ProcessPointer& process : std::vector(processes_)) {
    for (const DiskPointer& disk : std::vector(process->disks)) {
      if (IsLeaving(*process, *disk) && !std::exchange(disk->is_leave_running, true)) {
        leave_tasks_.Spawn(Leave(process, disk));
      }
    }
    if (!process->has_exited || !process->disks.empty()) continue;
    process->file->Remove();
    std::erase(processes_, process);
  }
}

bool VmRegistry::HasReader(uint64_t volume_id) const {
  return std::ranges::any_of(processes_, [volume_id](const ProcessPointer& process) {
    return !process->has_exited &&
           std::ranges::any_of(process->disks, [volume_id](const DiskPointer& disk) {
             const SavedDisk& saved = *disk->saved;
             return saved.GetName().volume_id == volume_id && !saved.IsNamed() &&
                    saved.GetState().is_read_only && IsPresumedHolder(*disk);
           });
  });
}

Task<> VmRegistry::Leave(ProcessPointer process, DiskPointer disk) {
  const ExportName name = disk->saved->GetName();
  disk->join_handle.reset();
  disk->refusal.clear();
  std::string logged_message;
  // A named attachment holds its volume until it is deleted.
  for (Backoff backoff = kLeaveBackoff;
       !disk->saved->IsNamed() && disk->saved->GetState().plug_state != PlugState::kUnplugged;
       co_await Sleep(loop_, backoff.TakeDelay())) {
    disk->saved->SetLastReader(disk->saved->GetState().is_read_only && !HasReader(name.volume_id));
    const Status status = co_await router_.EndAttachment(
        name.volume_name, disk->saved->GetSessionKey(), disk->saved, disk->layout);
    if (status) break;
    if (std::exchange(logged_message, status.error().message) != status.error().message) {
      spdlog::warn("volume {}: cannot end the attachment of process {}: {}", name.volume_name,
                   process->vm.process_id, logged_message);
    }
  }
  const DiskState left_disk = disk->saved->GetState();
  const bool may_reconnect = !process->has_exited && !left_disk.IsNamed() &&
                             (left_disk.origin == GuestOrigin::kLost ||
                              (disk->was_interrupted && left_disk.HasUsedVolume()));
  std::ignore = process->file->Update(SaveMode::kBestEffort, [&](ProcessState& state) {
    FindDisk(state, name)->plug_state = PlugState::kUnplugged;
    if (left_disk.is_vhost_user) state.devices.erase(GetDeviceKey(name));
    if (may_reconnect) return;
    std::erase_if(state.disks, [&](const DiskState& candidate) { return candidate.name == name; });
  });
  if (!may_reconnect) std::erase(process->disks, disk);
  disk->is_leave_running = false;
  disk_left_.NotifyAll();
  update_timer_.Defer();
}

Task<> VmRegistry::WaitForLeavingDisks(Duration timeout) {
  const auto has_leaving_disk = [](const ProcessPointer& process) {
    return std::ranges::any_of(process->disks,
                               [&](const DiskPointer& disk) { return IsLeaving(*process, *disk); });
  };
  const TimePoint deadline = loop_.GetTime() + timeout;
  while (std::ranges::any_of(processes_, has_leaving_disk) && loop_.GetTime() < deadline) {
    co_await disk_left_.Wait(deadline - loop_.GetTime());
  }
}

void VmRegistry::ReleaseHandles() {
  join_tasks_.CancelAll();
  for (const ProcessPointer& process : processes_) {
    for (const DiskPointer& disk : process->disks) disk->join_handle.reset();
  }
}

VmRegistry::Report VmRegistry::CollectReport() {
  Report report;
  const auto add_vm = [](std::vector<WaitingVm>& vms, const VmProcess& process, const VmDisk& disk,
                         std::string reason) {
    const ExportName& name = disk.saved->GetName();
    if (vms.size() == kMaxWaitingVmCount) return;
    vms.push_back({name.volume_name, name.volume_id, process.vm.process_id, std::move(reason)});
  };
  for (const ProcessPointer& process : processes_) {
    if (process->has_exited) continue;
    std::ignore = ApplyStoredToken(process);
    report.has_failed_save |= !process->file->RetryFailedSave();
    const bool has_lost_relay =
        !UpdateRelayState(*process) && process->file->GetState().has_used_relay;
    for (const DiskPointer& disk : process->disks) {
      if (!disk->refusal.empty()) add_vm(report.waiting_vms, *process, *disk, disk->refusal);
      if (!has_lost_relay || disk->saved->GetState().plug_state != PlugState::kPlugged) continue;
      add_vm(report.unmigratable_vms, *process, *disk,
             "its dbus-vmstate object has lost its connection to the relay; `walbd domain "
             "enable-vmstate DOMAIN` connects it again");
    }
  }
  return report;
}

}  // namespace walbd

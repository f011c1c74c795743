#include "gateway/vm_tracker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/backoff.h"
#include "gateway/vm_admission.h"
#include "writer/ownership_policy.h"

namespace walbd {
namespace {

constexpr Backoff kEndBackoff(100ms, 10s);
constexpr Duration kSaveRetryInterval = 1s;
// How long a release waits for CheckUnsyncedLog. A destination takes the volume after 2 s.
constexpr Duration kLogCheckTimeout = 1s;
constexpr Duration kLogCheckPollInterval = 5ms;
constexpr Backoff kMemoryCheckBackoff(2ms, 200ms);
// A source whose gateway runs and has a quorum commits the report of its switchover sooner.
constexpr Duration kSwitchoverReportTimeout = 2s;
// QEMU waits at most 16 s between two attempts to reconnect an NBD disk, and a refusal takes 2 s.
constexpr Duration kMaxNbdRetryInterval = 20s;
// QEMU accepts any size at a reconnect, and fails to open a new disk within 1 GiB of INT64_MAX.
constexpr uint64_t kFlushOnlySizeBytes = (uint64_t{1} << 63) - kBlockSize;

// Returns 0 if no handover is open.
uint64_t GetHandoverGeneration(const VolumeLayout& layout) {
  return layout.settings.handover ? layout.settings.handover->generation : 0;
}

bool IsVolumeLost(const Error& error) {
  return IsRefusal(error) || error.code == ErrorCode::kNotFound;
}

}  // namespace

struct VmTracker::Entry {
  enum class Unplug : uint8_t { kNone, kPresumed, kCertain };
  enum class Interruption : uint8_t { kNone, kVhostUserOnly, kAnyFrontEnd };

  bool IsOver() const { return use_count == 0 && (has_exited || unplug != Unplug::kNone); }
  // Whether the VM runs, and is not known to have unplugged the disk or lost the volume.
  bool MayReconnect() const {
    return exit_watch && !has_exited && unplug == Unplug::kNone && !unplug_timer &&
           !disk.is_released && !has_lost_volume;
  }

  VmDisk disk;
  size_t use_count = 0;  // Of running opens, handles and connections.
  bool has_exited = false;
  Unplug unplug = Unplug::kNone;  // kPresumed once `unplug_timer` has expired.
  bool is_ending = false;
  bool has_outdated_destination = false;  // The last connection had kInterruptedAfterResume.
  // A connection has closed without an unplug. A later connection may be a reconnect or another
  // disk, so its unplug does not prove that the first disk is gone.
  Interruption interruption = Interruption::kNone;
  std::string refusal;                          // Why the last open failed. Empty if it succeeded.
  bool has_lost_volume = false;                 // The last open was refused, or found no volume.
  std::optional<TimePoint> nbd_retry_deadline;  // Set by a refusal that the client has received.
  std::optional<VolumeLayout> layout;           // Of the last attach, for a release without etcd.
  std::unique_ptr<Watch> exit_watch;
  std::optional<Timer> unplug_timer;
  // Both are set at the VM's first vhost-user reconnect after a restart of the gateway.
  std::shared_ptr<vhost_user::DirtyLogGroup> log_group;
  uint64_t reconnect_handover_generation = 0;
  bool is_checking_log = false;  // CheckUnsyncedLog waits for a quorum.
  bool was_recorded_before_restart = false;
  // Set on a vhost-user disk whose record CheckIncomingMemory reads.
  std::shared_ptr<vhost_user::DirtyLogGroup> incoming_log_group;
  // Set by FindDisksWithoutSource, and read on any thread.
  const std::shared_ptr<std::atomic<bool>> has_no_source = std::make_shared<std::atomic<bool>>();
};

// Counts a running open, which may be cancelled.
class VmTracker::Use {
 public:
  Use(VmTracker& tracker, Entry& entry) : tracker_(tracker), entry_(entry) {
    ++entry_.use_count;
    entry_.unplug = Entry::Unplug::kNone;
    entry_.disk.is_unplugged = entry_.has_outdated_destination = false;
    entry_.unplug_timer.reset();
  }
  Use(const Use&) = delete;
  Use& operator=(const Use&) = delete;
  ~Use() {
    --entry_.use_count;
    tracker_.update_timer_.Defer();
  }

 private:
  VmTracker& tracker_;
  Entry& entry_;
};

VmTracker::VmTracker(EventLoop& loop, ExportRouter& router, ProcessMonitor& processes,
                     Options options)
    : loop_(loop), router_(router), processes_(processes), options_(std::move(options)) {
  if (Result<VmList> list = LoadVmList(options_.list_path)) {
    saved_disks_ = std::move(list->disks);
    list_creator_start_ = list->creator_start;
    has_saved_list_ = true;
  } else {
    list_creator_start_ = processes_.GetGatewayStart();
    std::error_code ignored_error;
    has_started_without_list_ = !std::filesystem::exists(options_.list_path, ignored_error);
    if (list.error().code != ErrorCode::kNotFound) {
      spdlog::warn("starting with an empty list of VMs: {}", list.error().message);
    }
  }
  // The last gateway may have failed to save `has_attached`.
  for (const VmDisk& disk : saved_disks_) {
    const std::shared_ptr<Entry> entry = AddEntry(disk);
    entry->interruption = Entry::Interruption::kAnyFrontEnd;
    entry->was_recorded_before_restart = disk.is_recorded;
    if (disk.is_unplugged) entry->unplug = Entry::Unplug::kCertain;
  }
  PublishReadOnlyVms();
  requires_saved_list_ = options_.creates_list;
  if (requires_saved_list_) save_timer_.Defer();
}

VmTracker::~VmTracker() = default;

Task<Result<ExportInfo>> VmTracker::GetInfo(ExportClient client) {
  Result<ExportName> name = ExportName::Parse(client.export_name);
  const Result<VmIdentity> vm = processes_.Identify(client.process_id);
  if (client.is_vhost_user && !vm && vm.error().code == ErrorCode::kUnavailable) {
    co_return std::unexpected(vm.error());
  }
  if (!name || !vm) co_return co_await router_.GetInfo(std::move(client));
  std::shared_ptr<Entry> entry = FindEntry(*vm, *name);
  if (entry) {
    entry->unplug_timer.reset();
    const VmDisk& disk = entry->disk;
    const bool may_be_replaced = name->volume_id != 0 && (disk.is_released || !disk.has_attached);
    if (!may_be_replaced) name->volume_id = disk.volume_id;
  }
  // A cached layout may lack the open handover.
  const bool is_new_device = !entry && client.is_vhost_user && !name->IsReadOnly();
  const Result<VolumeLayout> layout =
      co_await router_.LookUpLayout(*name, /*may_be_cached=*/!is_new_device);
  if (!layout) co_return std::unexpected(layout.error());
  if (is_new_device) {
    const Status listed = co_await ListAtHandshake(*vm, *layout);
    if (!listed) co_return std::unexpected(listed.error());
  } else if (client.is_vhost_user && !has_saved_list_) {
    // Without a list, the next gateway process assumes that this device has attached.
    requires_saved_list_ = true;
    co_await WaitUntilSaved();
  }
  ExportInfo info = DescribeExport(*layout, name->IsReadOnly());
  entry = FindEntry(*vm, *name);
  if (entry && !entry->disk.has_attached && !name->IsReadOnly()) {
    info.has_open_handover &= entry->disk.handover_generation == GetHandoverGeneration(*layout);
  }
  co_return info;
}

Task<Result<std::unique_ptr<ExportHandle>>> VmTracker::Open(ExportClient client) {
  Result<ExportName> name = ExportName::Parse(client.export_name);
  const Result<bool> is_vm = name ? IsVm(client, *name) : false;
  if (!is_vm) co_return std::unexpected(is_vm.error());
  if (*is_vm) co_return co_await OpenForVm(std::move(client), std::move(*name));
  std::unique_ptr<ExportHandle> owner_handle;
  if (name && name->access == ExportAccess::kLive) {
    owner_handle = co_await ResumeOwnerSession(*name);
  }
  if (name) client.read_only_vm_volume_id = FindReadOnlyVmVolumeId(name->volume_name);
  co_return co_await router_.Open(std::move(client));
}

uint64_t VmTracker::FindReadOnlyVmVolumeId(const std::string& volume_name) const {
  uint64_t volume_id = 0;  // The last entry decides: an earlier one may be of a deleted volume.
  for (const std::shared_ptr<Entry>& entry : entries_) {
    const VmDisk& disk = entry->disk;
    if (disk.volume_name == volume_name && disk.last_writer_session_id && entry->MayReconnect()) {
      volume_id = disk.volume_id;
    }
  }
  return volume_id;
}

// QEMU reconnects an NBD disk only for a request of its guest.
Task<std::unique_ptr<ExportHandle>> VmTracker::ResumeOwnerSession(ExportName live_name) {
  const auto is_owner = [&](const std::shared_ptr<Entry>& entry) {
    const VmDisk& disk = entry->disk;
    return disk.volume_name == live_name.volume_name && disk.has_attached && disk.is_recorded &&
           !disk.export_names.empty() && entry->MayReconnect() &&
           entry->interruption == Entry::Interruption::kAnyFrontEnd;
  };
  if (std::ranges::none_of(entries_, is_owner)) co_return nullptr;
  const Result<VolumeLayout> layout = co_await router_.LookUpLayout(live_name);
  if (!layout || router_.HasAttachedSession(*layout)) co_return nullptr;
  std::shared_ptr<Entry> entry;
  for (const std::shared_ptr<Entry>& candidate : entries_) {
    if (is_owner(candidate) && candidate->disk.volume_id == layout->volume_id) entry = candidate;
  }
  if (!entry) co_return nullptr;
  const ExportClient client{*entry->disk.export_names.begin(), entry->disk.vm.process_id};
  const Result<ExportName> name = ExportName::Parse(client.export_name);
  if (!name) co_return nullptr;
  const Use use(*this, *entry);
  Result<std::unique_ptr<ExportHandle>> handle = co_await Attach(entry, *layout, client, *name);
  if (handle) {
    entry->layout = *layout;
    co_return std::move(*handle);
  }
  if (handle.error().code != ErrorCode::kPermissionDenied) co_return nullptr;
  entry->has_lost_volume = true;
  co_return co_await ResumeOwnerSession(std::move(live_name));  // Its successor may be listed too.
}

// A new disk must be refused, and looks like a reconnect except that QEMU does not retry it. If
// its user does, the size makes it fail.
std::optional<ExportInfo> VmTracker::AdmitForFlushes(const ExportClient& client) {
  const std::shared_ptr<Entry> entry = FindEntry(client);
  if (!entry || !entry->has_lost_volume || !entry->disk.has_attached || entry->disk.is_released ||
      !entry->disk.export_names.contains(client.export_name)) {
    return std::nullopt;
  }
  if (std::exchange(entry->nbd_retry_deadline, std::nullopt) >= loop_.GetTime()) {
    return ExportInfo{.size_bytes = kFlushOnlySizeBytes, .is_read_only = entry->disk.is_read_only};
  }
  entry->nbd_retry_deadline = loop_.GetTime() + kMaxNbdRetryInterval;
  return std::nullopt;
}

bool VmTracker::HasAttachment(const ExportClient& client) const {
  if (const std::shared_ptr<Entry> entry = FindEntry(client)) {
    const VmDisk& disk = entry->disk;
    // The last gateway process listed this destination, and stopped before it was recorded.
    // QEMU 7.2 reconnects a stopped device without a handshake.
    const bool is_interrupted_destination =
        disk.is_incoming && !disk.has_attached && disk.handover_generation != 0 &&
        entry->interruption == Entry::Interruption::kAnyFrontEnd;
    return (disk.is_recorded || is_interrupted_destination) && !entry->IsOver();
  }
  // Release 0.1 kept no list, and may have served this VM.
  const Result<VmIdentity> vm = processes_.Identify(client.process_id);
  return has_started_without_list_ && vm && processes_.IsOlderThanGateway(*vm);
}

bool VmTracker::HasLostPages(uint32_t process_id) const {
  const Result<VmIdentity> vm = processes_.Identify(process_id);
  return vm && HasDiskWithLostPages(*vm);
}

bool VmTracker::HasDiskWithLostPages(const VmIdentity& vm) const {
  return std::ranges::any_of(entries_, [&](const std::shared_ptr<Entry>& entry) {
    return entry->disk.has_lost_pages && MayBeSameProcess(entry->disk.vm, vm);
  });
}

void VmTracker::OnDisconnected(const ExportClient& client, Disconnection disconnection) {
  if (const std::shared_ptr<Entry> entry = FindEntry(client)) {
    OnDisconnected(*entry, client.is_vhost_user, disconnection);
  }
}

Task<> VmTracker::WaitForEndingAttachments(Duration timeout) {
  const TimePoint deadline = loop_.GetTime() + timeout;
  while (std::ranges::any_of(entries_, &Entry::IsOver) && loop_.GetTime() < deadline) {
    co_await entry_removed_.Wait(deadline - loop_.GetTime());
  }
  Save();
}

Result<bool> VmTracker::IsVm(const ExportClient& client, const ExportName& name) const {
  if (name.access == ExportAccess::kLive) return false;
  if (client.is_vhost_user || name.volume_id != 0) return true;
  const Result<VmIdentity> vm = processes_.Identify(client.process_id);
  if (!vm && vm.error().code == ErrorCode::kUnavailable) return std::unexpected(vm.error());
  if (vm && FindEntry(*vm, name)) return true;
  return processes_.IsEmulator(client.process_id);
}

std::shared_ptr<VmTracker::Entry> VmTracker::FindEntry(const VmIdentity& vm,
                                                       const ExportName& name) const {
  if (name.access == ExportAccess::kLive) return nullptr;
  const auto entry = std::ranges::find_if(entries_, [&](const std::shared_ptr<Entry>& candidate) {
    const VmDisk& disk = candidate->disk;
    return MayBeSameProcess(disk.vm, vm) && disk.volume_name == name.volume_name &&
           disk.is_read_only == name.IsReadOnly();
  });
  return entry != entries_.end() ? *entry : nullptr;
}

std::shared_ptr<VmTracker::Entry> VmTracker::FindEntry(const ExportClient& client) const {
  const Result<ExportName> name = ExportName::Parse(client.export_name);
  const Result<VmIdentity> vm = processes_.Identify(client.process_id);
  return name && vm ? FindEntry(*vm, *name) : nullptr;
}

std::shared_ptr<VmTracker::Entry> VmTracker::AddEntry(VmDisk disk) {
  Entry& entry = *entries_.emplace_back(std::make_shared<Entry>(std::move(disk)));
  entry.exit_watch = processes_.WatchExit(entry.disk.vm, [this, &entry] {
    entry.has_exited = true;
    update_timer_.Defer();
    entry.exit_watch.reset();
  });
  entry.has_exited = processes_.HasExited(entry.disk.vm);
  if (!entry.exit_watch && !entry.has_exited) {
    spdlog::warn(
        "volume {0}: cannot tell when process {1} exits, for example because it ran on another "
        "host; if it has, run `walbd volume detach {0} --force`",
        entry.disk.volume_name, entry.disk.vm.process_id);
  }
  update_timer_.Defer();
  return entries_.back();
}

void VmTracker::RemoveEntry(Entry& entry) {
  entry.exit_watch.reset();
  entry.unplug_timer.reset();
  SetRefusal(entry, "");
  std::erase_if(entries_, [&](const auto& candidate) { return candidate.get() == &entry; });
  entry_removed_.NotifyAll();
  save_timer_.Defer();
}

Task<Result<std::unique_ptr<ExportHandle>>> VmTracker::OpenForVm(ExportClient client,
                                                                 ExportName name) {
  const Result<VmIdentity> vm = processes_.Identify(client.process_id);
  if (!vm) co_return std::unexpected(vm.error());
  if (client.has_lost_pages) RecordLostPages(*vm);
  std::shared_ptr<Entry> entry;
  while ((entry = FindEntry(*vm, name)) && entry->is_ending) co_await entry_removed_.Wait();
  std::optional<Use> use;
  if (entry) use.emplace(*this, *entry);
  const bool is_new_device = !entry && client.is_vhost_user && !name.IsReadOnly();
  Result<VolumeLayout> layout =
      co_await router_.LookUpLayout(name, /*may_be_cached=*/!is_new_device);
  if (layout && entry) {
    if (IsNewDisk(entry->disk, client, name)) {
      entry->disk = ReplaceDisk(entry->disk, layout->volume_id);
      entry->interruption = Entry::Interruption::kNone;
    }
    if (Status same = CheckVolumeId(*layout, entry->disk.volume_id); !same) {
      layout = std::unexpected(std::move(same.error()));
    }
  }
  if (!layout) {
    if (entry) {
      entry->has_lost_volume = IsVolumeLost(layout.error());
      SetRefusal(*entry, layout.error().message);
    }
    co_return std::unexpected(std::move(layout.error()));
  }
  if (!entry) {
    // Another connection of the VM may have listed the disk meanwhile.
    if (FindEntry(*vm, name)) co_return co_await OpenForVm(std::move(client), std::move(name));
    Result<VmDisk> disk = MakeDisk(*vm, *layout, name);
    if (!disk) co_return std::unexpected(std::move(disk.error()));
    const Result<bool> is_missing = IsMissingFromList(*disk, client, name);
    if (!is_missing) co_return std::unexpected(is_missing.error());
    if (*is_missing) *disk = RestoreDisk(std::move(*disk), *layout, client, name);
    entry = AddEntry(std::move(*disk));
    // An earlier gateway may have served the VM, and failed to save that in the list.
    if (processes_.IsOlderThanGateway(*vm)) {
      using enum Entry::Interruption;
      entry->interruption = client.is_vhost_user ? kVhostUserOnly : kAnyFrontEnd;
    }
    use.emplace(*this, *entry);
  }
  entry->disk.was_migrated |= client.has_completed_requests && !entry->disk.has_attached;
  entry->disk.has_lost_pages = client.has_lost_pages || HasDiskWithLostPages(*vm);

  Result<std::unique_ptr<ExportHandle>> handle = co_await Attach(entry, *layout, client, name);
  const VmDisk& disk = entry->disk;
  if (!handle && IsRefusal(handle.error())) {
    handle.error().message += DescribeRemedy(
        disk, client, name,
        processes_.HasStartedWithVolume(vm->process_id, disk.volume_name).value_or(true));
  }
  entry->has_lost_volume = !handle && IsVolumeLost(handle.error());
  if (handle) {
    entry->layout = std::move(*layout);
    SetRefusal(*entry, "");
  } else if (client.is_vhost_user || disk.has_attached) {
    SetRefusal(*entry, handle.error().message);
  } else if (IsRefusal(handle.error()) && entry->use_count == 1 &&
             disk.outdated_export_names.empty() && (!disk.is_incoming || !disk.is_replugged)) {
    RemoveEntry(*entry);  // QEMU does not retry the first open of an NBD disk.
  }
  co_return handle;
}

Task<Result<std::unique_ptr<ExportHandle>>> VmTracker::Attach(std::shared_ptr<Entry> entry,
                                                              VolumeLayout layout,
                                                              ExportClient client,
                                                              ExportName name) {
  VmDisk& disk = entry->disk;
  if (client.is_vhost_user && disk.has_attached && !entry->log_group &&
      entry->interruption == Entry::Interruption::kAnyFrontEnd) {
    entry->log_group = options_.get_log_group(client.process_id);
    entry->reconnect_handover_generation = GetHandoverGeneration(layout);
    if (entry->reconnect_handover_generation != 0) {
      ShareLogGroupWithNbdDisks(*entry);
      tasks_.Spawn(CheckUnsyncedLog(entry, layout));
    }
  }
  if (IsNumberedDisk(client, name)) disk.export_names.insert(client.export_name);
  co_await WaitUntilSaved();
  if (Status current = CheckDiskIsCurrent(disk, client); !current) {
    co_return std::unexpected(std::move(current.error()));
  }
  if (Status listed = CheckListed(disk, client, name); !listed) {
    co_return std::unexpected(std::move(listed.error()));
  }
  const bool is_reader = disk.is_read_only || disk.last_writer_session_id ||
                         (layout.settings.is_read_only && !disk.has_attached);
  if (Status alone = is_reader ? Status() : CheckNoReadOnlyDestination(disk, layout); !alone) {
    co_return std::unexpected(std::move(alone.error()));
  }
  ExportRouter::OpenRequest request{
      .layout = layout, .session = {.is_read_only = is_reader}, .is_read_only = is_reader};
  request.is_resumed = disk.has_attached;
  if (!is_reader) {
    request.session.vm = disk.vm;
    request.vm_conditions = GetVmConditions(disk, client);
    RequireMemoryCheck(disk, client.is_vhost_user);
    request.vm_conditions.may_write = MakeWriteCondition(*entry, client.is_vhost_user);
    request.on_attachment_recorded = [this, observer = std::weak_ptr(entry)] {
      if (const std::shared_ptr<Entry> owner = observer.lock()) {
        owner->disk.is_recorded = true;
        if (!owner->disk.known_writer_session_id) tasks_.Spawn(ReadWriterSessionId(owner));
      }
      save_timer_.Defer();
    };
  }
  Result<std::unique_ptr<ExportHandle>> handle = co_await router_.OpenSession(std::move(request));
  if (!handle) {
    // A refused guest that runs and was not migrated is no destination.
    if (IsRefusal(handle.error()) && client.has_started_queues && !disk.was_migrated) {
      disk.handover_generation = 0;
    }
    save_timer_.Defer();
    co_return handle;
  }
  // The id is 0 if the volume has no record, or has never had a writer.
  if (is_reader && IsIncomingReader(disk, client) &&
      (*handle)->GetInfo().last_writer_session_id != 0) {
    const Status admitted = co_await CheckReaderHandover(disk, std::move(layout));
    if (!admitted) co_return std::unexpected(admitted.error());
  }
  // A new disk may have replaced this one meanwhile, and attached the session that they share.
  if (Status current = CheckDiskIsCurrent(disk, client); !current) {
    co_return std::unexpected(std::move(current.error()));
  }
  const ExportInfo info = (*handle)->GetInfo();
  if (const uint64_t writer_id = info.last_writer_session_id; is_reader) {
    if (disk.last_writer_session_id.value_or(writer_id) != writer_id) {
      co_return MakeError(ErrorCode::kPermissionDenied,
                          "volume {} has had a writer since process {} read it, or a forced "
                          "recovery; restart the VM",
                          disk.volume_name, disk.vm.process_id);
    }
    disk.last_writer_session_id = writer_id;
  } else if (!client.is_vhost_user) {
    disk.duplicate_count = std::max(disk.duplicate_count, info.writable_connection_count);
  }
  if (!client.is_vhost_user) disk.export_names.insert(client.export_name);
  disk.known_writer_session_id.reset();
  if (info.is_attachment_recorded) disk.known_writer_session_id = info.last_writer_session_id;
  if (!disk.has_attached) {
    disk.is_unrecorded_destination =
        disk.handover_generation != 0 && info.has_open_handover && info.last_writer_session_id == 0;
  }
  disk.has_attached = true;
  disk.is_released = false;
  co_await WaitUntilSaved();
  ++entry->use_count;
  (*handle)->SetCloseHandler([this, is_vhost_user = client.is_vhost_user,
                              observer = std::weak_ptr(entry)](Disconnection disconnection) {
    const std::shared_ptr<Entry> owner = observer.lock();  // A used entry stays listed.
    --owner->use_count;
    OnDisconnected(*owner, is_vhost_user, disconnection);
  });
  co_return handle;
}

Result<VmDisk> VmTracker::MakeDisk(const VmIdentity& vm, const VolumeLayout& layout,
                                   const ExportName& name) const {
  VmDisk disk{vm, layout.name, layout.volume_id, name.IsReadOnly()};
  const Result<DiskOrigin> origin =
      processes_.GetDiskOrigin(vm.process_id, layout.name, name.disk_number);
  if (!origin) return std::unexpected(origin.error());
  if (*origin != DiskOrigin::kNew) disk.handover_generation = GetHandoverGeneration(layout);
  disk.is_incoming = *origin == DiskOrigin::kIncoming;
  return disk;
}

Result<bool> VmTracker::IsMissingFromList(const VmDisk& disk, const ExportClient& client,
                                          const ExportName& name) const {
  if (!processes_.IsOlderThan(disk.vm, list_creator_start_)) return false;
  // A hot plug has the same bytes as the reconnect of a disk that was hot-plugged earlier.
  if (!client.is_vhost_user && !IsNumberedDisk(client, name)) {
    return processes_.IsEmulator(disk.vm.process_id);
  }
  return processes_.HasStartedWithVolume(disk.vm.process_id, disk.volume_name);
}

Task<Status> VmTracker::ListAtHandshake(VmIdentity vm, VolumeLayout layout) {
  Result<VmDisk> disk = MakeDisk(vm, layout, {layout.name});
  if (!disk) co_return std::unexpected(std::move(disk.error()));
  // After a takeover, an attach at the handshake would only be refused and reported.
  if (disk->handover_generation != 0 && options_.read_ownership) {
    const std::optional<OwnershipRecord> record = co_await options_.read_ownership(layout);
    if (record && record->HasCompletedHandover(layout.settings)) disk->handover_generation = 0;
  }
  if (FindEntry(vm, {layout.name})) co_return Status();
  AddEntry(std::move(*disk));
  co_await WaitUntilSaved();
  co_return Status();
}

Status VmTracker::CheckListed(const VmDisk& disk, const ExportClient& client,
                              const ExportName& name) const {
  const bool is_numbered = IsNumberedDisk(client, name);
  const auto is_same_disk = [&](const VmDisk& saved) {
    return saved.vm == disk.vm && saved.volume_id == disk.volume_id &&
           (!is_numbered || saved.export_names.contains(client.export_name));
  };
  if (std::ranges::any_of(saved_disks_, is_same_disk)) return {};
  if (!is_numbered && (name.volume_id != 0 || disk.has_attached ||
                       (has_started_without_list_ && processes_.IsOlderThanGateway(disk.vm)))) {
    return {};
  }
  return MakeError(
      ErrorCode::kPermissionDenied,
      "the gateway cannot save its list of VMs: {}; fix that, or start the VM with the "
      "output of `walbd volume attach-args {}`",
      save_error_, disk.volume_name);
}

Status VmTracker::CheckNoReadOnlyDestination(const VmDisk& disk, const VolumeLayout& layout) const {
  const uint64_t generation = GetHandoverGeneration(layout);
  if (generation == 0 || disk.has_attached) return {};
  const auto reader = std::ranges::find_if(entries_, [&](const std::shared_ptr<Entry>& entry) {
    const VmDisk& other = entry->disk;
    return other.volume_id == disk.volume_id && other.last_writer_session_id &&
           other.handover_generation == generation && entry->use_count > 0;
  });
  if (reader == entries_.end()) return {};
  return MakeError(ErrorCode::kConflict,
                   "volume {} is being handed over to read-only VM process {}; stop that VM first",
                   disk.volume_name, (*reader)->disk.vm.process_id);
}

Task<Status> VmTracker::CheckReaderHandover(const VmDisk& disk, VolumeLayout layout) {
  const uint64_t generation = GetHandoverGeneration(layout);
  if (!layout.settings.IsHandoverDestination(options_.gateway_name) ||
      disk.handover_generation != generation) {
    co_return RefuseMigratedGuest(layout.name, options_.gateway_name);
  }
  if (!options_.read_ownership) co_return Status();
  std::optional<OwnershipRecord> record = co_await options_.read_ownership(layout);
  if (!record) co_return MakeError(ErrorCode::kUnavailable, "volume {} has no quorum", layout.name);
  const bool has_had_writer = record->HasCompletedHandover(layout.settings) ||
                              record->outdated_handover_generation == generation;
  co_return has_had_writer ? RefuseMigratedGuest(layout.name, options_.gateway_name) : Status();
}

Task<> VmTracker::ReadWriterSessionId(std::shared_ptr<Entry> entry) {
  if (!options_.read_ownership || !entry->layout) co_return;
  const std::optional<OwnershipRecord> record = co_await options_.read_ownership(*entry->layout);
  if (!record || record->attachment != Attachment{options_.gateway_name, entry->disk.vm}) co_return;
  entry->disk.known_writer_session_id = record->last_writer_session_id;
  save_timer_.Defer();
}

void VmTracker::RecordLostPages(const VmIdentity& vm, bool ends_vhost_user_sessions) {
  for (const std::shared_ptr<Entry>& entry : entries_) {
    VmDisk& disk = entry->disk;
    if (!MayBeSameProcess(disk.vm, vm) || std::exchange(disk.has_lost_pages, true)) continue;
    save_timer_.Defer();
    if ((disk.export_names.empty() && !ends_vhost_user_sessions) || disk.is_read_only) continue;
    router_.AbortSession({.volume_name = disk.volume_name, .volume_id = disk.volume_id}, disk.vm,
                         {ErrorCode::kPermissionDenied, "the VM's guest memory may be incomplete"});
  }
}

// An idle NBD disk may never reconnect, but its destination has the same guest memory.
void VmTracker::ShareLogGroupWithNbdDisks(const Entry& vhost_user_entry) {
  for (const std::shared_ptr<Entry>& entry : entries_) {
    const VmDisk& disk = entry->disk;
    if (!MayBeSameProcess(disk.vm, vhost_user_entry.disk.vm) || entry->log_group) continue;
    if (disk.export_names.empty() || disk.is_read_only) continue;
    entry->log_group = vhost_user_entry.log_group;
    tasks_.Spawn(RecordReconnectHandover(entry));
  }
}

Task<> VmTracker::RecordReconnectHandover(std::shared_ptr<Entry> entry) {
  const ExportName name{.volume_name = entry->disk.volume_name, .volume_id = entry->disk.volume_id};
  const Result<VolumeLayout> layout = co_await router_.LookUpLayout(name);
  if (layout) entry->reconnect_handover_generation = GetHandoverGeneration(*layout);
}

Task<> VmTracker::CheckUnsyncedLog(std::shared_ptr<Entry> entry, VolumeLayout layout) {
  if (!options_.read_ownership || !entry->log_group || entry->disk.is_read_only) co_return;
  entry->is_checking_log = true;
  for (Backoff backoff = kEndBackoff;; co_await Sleep(loop_, backoff.TakeDelay())) {
    const std::optional<OwnershipRecord> record = co_await options_.read_ownership(layout);
    if (record && record->HasUnsyncedLog(entry->reconnect_handover_generation)) {
      entry->log_group->MarkUnsyncedDisk();
    }
    if (record || std::ranges::count(entries_, entry) == 0) break;
    if (entry->layout) layout = *entry->layout;
  }
  entry->is_checking_log = false;
}

WriteCondition VmTracker::MakeWriteCondition(const Entry& disk_entry, bool is_vhost_user) const {
  const VmDisk& disk = disk_entry.disk;
  std::shared_ptr<vhost_user::DirtyLogGroup> group = options_.get_log_group(disk.vm.process_id);
  if (!group) return nullptr;
  if (is_vhost_user) return [group](TimePoint) { return group->PollMemoryCheck(); };
  const bool awaits_reconnect = std::ranges::any_of(entries_, [&](const auto& entry) {
    const VmDisk& other = entry->disk;
    return &other != &disk && MayBeSameProcess(other.vm, disk.vm) && other.is_incoming &&
           other.export_names.empty() && !other.is_released &&
           entry->interruption != Entry::Interruption::kNone;
  });
  // QEMU does not reconnect a device while its main thread waits for the write, as in `stop`.
  const TimePoint deadline = loop_.GetTime() + kReconnectTimeout;
  return [group = std::move(group), awaits_reconnect, deadline,
          has_no_source = disk_entry.has_no_source](TimePoint now) {
    const bool may_be_block_migration = *has_no_source && !group->HasStartedQueue();
    return group->MayGuestWrite(/*requires_queue_start=*/awaits_reconnect && now < deadline) &&
           (may_be_block_migration || group->PollMemoryCheck());
  };
}

void VmTracker::RequireMemoryCheck(const VmDisk& disk, bool is_vhost_user) {
  const std::shared_ptr<vhost_user::DirtyLogGroup> group =
      options_.get_log_group(disk.vm.process_id);
  if (!group || !options_.read_ownership) return;
  for (const std::shared_ptr<Entry>& entry : entries_) {
    const VmDisk& other = entry->disk;
    const bool is_vhost_user_disk = &other == &disk ? is_vhost_user : other.export_names.empty();
    if (!MayBeSameProcess(other.vm, disk.vm) || !is_vhost_user_disk || !other.is_incoming ||
        other.handover_generation == 0 || other.is_read_only || other.is_released) {
      continue;
    }
    entry->incoming_log_group = group;
    group->RequireMemoryCheck([this, &loop = loop_, vm = disk.vm, observer = lifetime_.Observe(),
                               weak_group = std::weak_ptr(group)] {
      dynamic_cast<UringLoop&>(loop).Post([this, vm, observer, group = weak_group.lock()] {
        if (!observer.expired()) tasks_.Spawn(CheckIncomingMemory(vm, group));
      });
    });
  }
}

Task<> VmTracker::CheckIncomingMemory(VmIdentity vm,
                                      std::shared_ptr<vhost_user::DirtyLogGroup> group) {
  for (const std::shared_ptr<Entry>& entry : std::vector(entries_)) {
    if (entry->incoming_log_group != group) continue;
    const VmDisk& disk = entry->disk;
    SourceLogState state = SourceLogState::kUnknown;
    TimePoint report_deadline = TimePoint::max();
    for (Backoff backoff = kMemoryCheckBackoff;; co_await Sleep(loop_, backoff.TakeDelay())) {
      state = co_await ReadSourceLogState(entry);
      if (state == SourceLogState::kUnsynced && !group->HasStartedQueue()) {
        co_await FindDisksWithoutSource(vm);
      }
      if (group->IsMemoryVerified() || group->HasLostPages()) co_return;
      if (state == SourceLogState::kUnknown) report_deadline = TimePoint::max();
      if (state == SourceLogState::kUnsynced && report_deadline == TimePoint::max()) {
        report_deadline = loop_.GetTime() + kSwitchoverReportTimeout;
      }
      // QEMU starts no queue while it waits for a write of its own, as to a qcow2 image.
      if (loop_.GetTime() >= report_deadline && state == SourceLogState::kUnsynced) {
        if (group->HasStartedQueue()) state = SourceLogState::kLost;
        report_deadline = loop_.GetTime() + kSwitchoverReportTimeout;
        spdlog::warn(
            "volume {}: the writes of process {} wait, because its source has not reported the end "
            "of its pre-copy",
            disk.volume_name, vm.process_id);
      }
      if (state == SourceLogState::kSynced || state == SourceLogState::kLost) break;
      if (processes_.HasExited(vm)) co_return;
    }
    if (state == SourceLogState::kSynced) continue;
    spdlog::warn(
        "volume {}: refusing every disk of process {}, whose migration may have lost pages; boot "
        "that guest in a new QEMU",
        disk.volume_name, vm.process_id);
    group->MarkLostPages();
    RecordLostPages(vm, /*ends_vhost_user_sessions=*/true);
    co_return;
  }
  group->MarkMemoryVerified();
}

Task<> VmTracker::FindDisksWithoutSource(VmIdentity vm) {
  for (const std::shared_ptr<Entry>& entry : std::vector(entries_)) {
    const VmDisk& disk = entry->disk;
    if (!MayBeSameProcess(disk.vm, vm) || disk.export_names.empty() || disk.is_read_only ||
        !entry->layout || *entry->has_no_source) {
      continue;
    }
    const std::optional<OwnershipRecord> record = co_await options_.read_ownership(*entry->layout);
    // The end of a source's attachment promotes the destination in the same record.
    if (record && !record->attachment) *entry->has_no_source = true;
  }
}

Task<VmTracker::SourceLogState> VmTracker::ReadSourceLogState(std::shared_ptr<Entry> entry) {
  const VmDisk& disk = entry->disk;
  const ExportName name{.volume_name = disk.volume_name, .volume_id = disk.volume_id};
  std::optional<OwnershipRecord> record;
  if (entry->layout) record = co_await options_.read_ownership(*entry->layout);
  if (!record) {
    const Result<VolumeLayout> layout = co_await router_.LookUpLayout(name);
    // The record of a deleted volume, or of one without a grant, stays unreadable.
    if (!layout && IsVolumeLost(layout.error())) co_return SourceLogState::kSynced;
    if (layout) record = co_await options_.read_ownership(*layout);
  }
  if (!record) co_return SourceLogState::kUnknown;
  const uint64_t generation = disk.handover_generation;
  // The release that fences a destination also clears the mark.
  if (!disk.is_recorded && std::ranges::count(record->fenced_vms, disk.vm) > 0) {
    co_return SourceLogState::kLost;
  }
  if (generation == 0 || record->outdated_handover_generation != generation) {
    co_return SourceLogState::kSynced;
  }
  if (record->HasUnsyncedLog(generation)) co_return SourceLogState::kUnsynced;
  const bool is_owner = record->attachment && record->attachment->vm == disk.vm;
  co_return is_owner ? SourceLogState::kLost : SourceLogState::kSynced;
}

void VmTracker::SetRefusal(Entry& entry, const std::string& reason) {
  if (std::exchange(entry.refusal, reason) != reason) PublishWaitingVms();
}

void VmTracker::OnDisconnected(Entry& entry, bool is_vhost_user, Disconnection disconnection) {
  using enum Entry::Interruption;
  update_timer_.Defer();
  entry.has_outdated_destination = disconnection == Disconnection::kInterruptedAfterResume;
  if (disconnection != Disconnection::kUnplugged) {
    entry.interruption =
        std::max(entry.interruption, is_vhost_user ? kVhostUserOnly : kAnyFrontEnd);
  }
  if (disconnection == Disconnection::kUnplugged && entry.disk.duplicate_count > 0) {
    --entry.disk.duplicate_count;
    save_timer_.Defer();
    return;
  }
  if (entry.use_count > 0) return;
  if (disconnection == Disconnection::kUnplugged) entry.unplug = Entry::Unplug::kCertain;
  if (disconnection != Disconnection::kUnpluggedUnlessReconnected) return;
  entry.unplug_timer.emplace(loop_, [this, &entry] {
    if (entry.unplug == Entry::Unplug::kNone) entry.unplug = Entry::Unplug::kPresumed;
    update_timer_.Defer();
  });
  entry.unplug_timer->Start(kReconnectTimeout);
}

void VmTracker::Update() {
  for (const std::shared_ptr<Entry>& entry : std::vector(entries_)) {
    if (entry->IsOver() && !std::exchange(entry->is_ending, true)) {
      tasks_.Spawn(EndAttachment(entry));
    }
  }
}

Task<> VmTracker::EndAttachment(std::shared_ptr<Entry> entry) {
  const VmDisk& disk = entry->disk;
  spdlog::info("volume {}: process {} has {}", disk.volume_name, disk.vm.process_id,
               entry->has_exited ? "exited" : "unplugged the disk");
  SetRefusal(*entry, "");
  entry->disk.is_unplugged = !entry->has_exited;
  save_timer_.Defer();
  const ExportName name{.volume_name = disk.volume_name, .volume_id = disk.volume_id};
  const auto is_checking_log = [&](const std::shared_ptr<Entry>& other) {
    return other->is_checking_log && other->log_group == entry->log_group;
  };
  const TimePoint deadline = loop_.GetTime() + kLogCheckTimeout;
  while (std::ranges::any_of(entries_, is_checking_log) && loop_.GetTime() < deadline) {
    co_await Sleep(loop_, kLogCheckPollInterval);
  }
  // Without a ring, the guest's memory could be neither sent again nor marked as incomplete.
  VmConditions conditions;
  // A QEMU that exits cleanly disconnects its NBD disks first.
  const bool may_be_exit = entry->has_exited || !disk.export_names.empty();
  if (may_be_exit && entry->reconnect_handover_generation != 0 && entry->log_group &&
      entry->log_group->HasOnlyResetDevices()) {
    conditions.fenced_handover_generation = entry->reconnect_handover_generation;
    spdlog::warn(
        "volume {}: fencing any destination of process {}, whose migration may have lost pages in "
        "the gateway's restart; boot that guest in a new QEMU",
        disk.volume_name, disk.vm.process_id);
  } else if (entry->has_exited && entry->log_group && !entry->log_group->HasStartedQueue()) {
    conditions.fenced_handover_generation = kUnsyncedHandoverGeneration;
  } else if (entry->was_recorded_before_restart && disk.export_names.empty() &&
             !(entry->log_group && entry->log_group->HasStoppedQueue())) {
    conditions.fenced_handover_generation = kUnverifiedHandoverGeneration;
  }
  if (entry->has_outdated_destination) {
    conditions.fenced_handover_generation = kAnyHandoverGeneration;
    spdlog::warn("volume {}: fencing any destination of process {}, which has resumed and written",
                 disk.volume_name, disk.vm.process_id);
  }
  std::string logged_message;
  for (Backoff backoff = kEndBackoff; !disk.is_read_only;) {
    const Status status = co_await router_.EndAttachment(name, disk.vm, entry->layout, conditions);
    if (status) break;
    if (std::exchange(logged_message, status.error().message) != status.error().message) {
      spdlog::warn("volume {}: cannot end the attachment of process {}: {}", disk.volume_name,
                   disk.vm.process_id, logged_message);
    }
    co_await Sleep(loop_, backoff.TakeDelay());
  }
  RemoveEntry(*entry);
  if (entry->has_exited) co_return;
  // Unlisted, a later NBD disk of the same volume would count as the incoming one.
  const bool was_incoming = disk.is_incoming && !disk.export_names.empty();
  if (entry->interruption == Entry::Interruption::kNone && disk.outdated_export_names.empty() &&
      !was_incoming) {
    co_return;
  }
  VmDisk released_disk = disk;
  released_disk.is_released = disk.has_attached;
  released_disk.is_recorded = released_disk.is_unplugged = false;
  if (entry->interruption != Entry::Interruption::kAnyFrontEnd) released_disk.export_names.clear();
  AddEntry(std::move(released_disk))->interruption = entry->interruption;
}

Task<> VmTracker::WaitUntilSaved() {
  save_timer_.Defer();
  co_await saved_.Wait();
}

void VmTracker::Save() {
  saved_.NotifyAll();
  PublishReadOnlyVms();
  std::vector<VmDisk> disks(entries_.size());
  std::ranges::transform(entries_, disks.begin(), &Entry::disk);
  const bool must_create_list = requires_saved_list_ && !has_saved_list_;
  if (disks == saved_disks_ && save_error_.empty() && !must_create_list) return;
  // A full disk must not stop the running VMs.
  const Status status = SaveVmList(options_.list_path, {disks, list_creator_start_});
  if (status) {
    saved_disks_ = std::move(disks);
    has_saved_list_ = true;
  } else {
    loop_.CountEvent("gateway.vm_list_not_saved");
    save_timer_.Start(kSaveRetryInterval);
  }
  const std::string error = status ? "" : status.error().message;
  if (std::exchange(save_error_, error) == error) return;
  if (!status) spdlog::warn("the list of VMs is not saved: {}", error);
  options_.on_save_state_changed(!status);
}

void VmTracker::PublishReadOnlyVms() {
  std::vector<ReadOnlyVm> vms;
  for (const std::shared_ptr<Entry>& entry : entries_) {
    const VmDisk& disk = entry->disk;
    if (!disk.last_writer_session_id || disk.is_released || entry->IsOver()) continue;
    vms.push_back({disk.volume_id, disk.handover_generation});
  }
  options_.on_read_only_vms_listed(std::move(vms));
}

void VmTracker::PublishWaitingVms() {
  std::vector<WaitingVm> waiting_vms;
  for (const std::shared_ptr<Entry>& entry : entries_) {
    if (entry->refusal.empty() || waiting_vms.size() == kMaxWaitingVmCount) continue;
    const VmDisk& disk = entry->disk;
    waiting_vms.push_back({disk.volume_name, disk.volume_id, disk.vm.process_id, entry->refusal});
  }
  options_.on_waiting_changed(std::move(waiting_vms));
}

}  // namespace walbd

#include "gateway/vm_process.h"

#include <tuple>
#include <utility>

namespace walbd {
namespace {

// `device_key` is from GetDeviceKey. Fails if the device has a disk that its guest has used.
Status OutdateDisk(ProcessState& state, const std::string& device_key) {
  for (DiskState& disk : state.disks) {
    if (!disk.is_vhost_user || disk.plug_state != PlugState::kPlugged || !disk.HasUsedVolume() ||
        GetDeviceKey(disk.name) != device_key) {
      continue;
    }
    disk.guest.versions = {kUnknownVersion};
    disk.origin = GuestOrigin::kLoaded;
    return MakeError(ErrorCode::kPermissionDenied,
                     "process {} has loaded a state that was saved without the dbus-vmstate object",
                     state.vm.process_id);
  }
  return {};
}

class SavedDevice final : public DeviceRecord {
 public:
  SavedDevice(std::shared_ptr<ProcessFile> file, std::string key, DeviceTraits traits)
      : file_(std::move(file)), key_(std::move(key)), traits_(traits) {}
  SavedDevice(const SavedDevice&) = delete;
  SavedDevice& operator=(const SavedDevice&) = delete;
  ~SavedDevice() override {
    if (has_dirty_log_) Update([](ProcessState&, DeviceState& device) { device.EndConnection(); });
  }

  void SetQueuesRunning(bool are_running) override {
    Update([&](const ProcessState& state, DeviceState& device) {
      device.has_running_queues = are_running;
      if (are_running) return;
      ++device.stop_count;
      device.stopped_token_hash = state.token_hash;
    });
  }

  void SetDirtyLogEnabled(bool is_enabled) override {
    const bool had_dirty_log = std::exchange(has_dirty_log_, is_enabled);
    Update([&](ProcessState&, DeviceState& device) {
      if (!had_dirty_log) device.EndConnection();  // The previous one may still be closing.
      device.has_dirty_log = is_enabled;
      device.has_lost_dirty_log &= is_enabled;
    });
  }

  // Before the first stop, the guest is the process's first one, which the disk's origin covers.
  Status CheckLoadedGuest() override {
    Status status;
    Update([&](ProcessState& state, const DeviceState& device) {
      if (traits_.is_qemu && device.stop_count > 0 &&
          device.stopped_token_hash == state.token_hash) {
        status = OutdateDisk(state, key_);
      }
    });
    return status;
  }

  bool MayMigrate() const override { return traits_.may_migrate; }

 private:
  void Update(absl::FunctionRef<void(ProcessState&, DeviceState&)> change) {
    if (!file_) return;
    std::ignore = file_->Update(SaveMode::kBestEffort, [&](ProcessState& state) {
      const DeviceState unknown_device{.has_lost_dirty_log = state.has_lost_disks};
      change(state, state.devices.try_emplace(key_, unknown_device).first->second);
    });
  }

  const std::shared_ptr<ProcessFile> file_;
  const std::string key_;
  const DeviceTraits traits_;
  bool has_dirty_log_ = false;
};

}  // namespace

std::unique_ptr<DeviceRecord> CreateDeviceRecord(std::shared_ptr<ProcessFile> file, std::string key,
                                                 DeviceTraits traits) {
  return std::make_unique<SavedDevice>(std::move(file), std::move(key), traits);
}

SavedDisk::SavedDisk(std::shared_ptr<ProcessFile> file, const ExportName& name,
                     std::filesystem::path token_path)
    : file_(std::move(file)), token_path_(std::move(token_path)), vm_(file_->GetState().vm) {
  const ProcessState state = file_->GetState();
  const DiskState* disk = FindDisk(state, name);
  WALBD_CHECK(disk != nullptr);
  removed_state_ = *disk;
  removed_state_.plug_state = PlugState::kUnplugged;
  removed_state_.origin = GuestOrigin::kLost;
}

DiskState SavedDisk::GetState() const {
  const ProcessState state = file_->GetState();
  const DiskState* disk = FindDisk(state, GetName());
  return disk != nullptr ? *disk : removed_state_;
}

Status SavedDisk::Update(SaveMode mode, absl::FunctionRef<void(DiskState&)> change) {
  return file_->Update(mode, [&](ProcessState& state) {
    if (DiskState* disk = FindDisk(state, GetName())) change(*disk);
  });
}

SessionKey SavedDisk::GetSessionKey() const {
  if (IsNamed()) return {GetName().volume_id, {.attachment_name = GetName().attachment_name}};
  return {GetName().volume_id,
          {.vm = vm_,
           .disk_number = GetName().disk_number,
           .is_read_only = removed_state_.is_read_only}};
}

HolderRequest SavedDisk::GetRequest() const {
  requested_token_hash_ = file_->GetState().token_hash;
  DiskState disk = GetState();
  return {.vm = vm_,
          .is_read_only = disk.is_read_only,
          .guest = std::move(disk.guest),
          .origin = disk.origin,
          .is_last_reader = is_last_reader_};
}

Status SavedDisk::SaveGuest(GuestState guest) {
  // An old version in the file can only cause a refusal, but a guest without one counts as current.
  const SaveMode mode = GetState().HasUsedVolume() ? SaveMode::kBestEffort : SaveMode::kRequired;
  const Status status = file_->Update(mode, [&](ProcessState& state) {
    DiskState* disk = FindDisk(state, GetName());
    if (disk == nullptr) return;
    // The session describes the previous guest until it has requested the loaded one.
    if (disk->origin == GuestOrigin::kLoaded && state.token_hash != requested_token_hash_) return;
    disk->guest = std::move(guest);
    disk->origin = GuestOrigin::kKnown;
  });
  return mode == SaveMode::kRequired ? status : Status();
}

// The registry saves the token's content before it removes the token's file.
bool SavedDisk::HasTokenArrived() const {
  // A disk that has left must not delay the other clients of a named attachment.
  if (GetState().plug_state == PlugState::kUnplugged) return false;
  return ::access(token_path_.c_str(), F_OK) == 0 || file_->GetState().token_hash != 0;
}

void SavedDisk::RecordRefusal(RefusalReason reason) {
  if (reason == RefusalReason::kSuperseded) is_superseded_ = true;
}

}  // namespace walbd

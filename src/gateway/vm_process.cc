#include "gateway/vm_process.h"

#include <tuple>
#include <utility>

namespace walbd {
namespace {

class SavedDevice final : public DeviceRecord {
 public:
  SavedDevice(std::shared_ptr<ProcessFile> file, std::string key, bool may_migrate)
      : file_(std::move(file)), key_(std::move(key)), may_migrate_(may_migrate) {}
  SavedDevice(const SavedDevice&) = delete;
  SavedDevice& operator=(const SavedDevice&) = delete;
  ~SavedDevice() override {
    if (!has_dirty_log_) return;
    std::ignore = Update(false, [](DeviceState& device) { device.EndConnection(); });
  }

  Status SetQueuesRunning(bool are_running) override {
    return Update(are_running,
                  [&](DeviceState& device) { device.has_running_queues = are_running; });
  }

  Status SetDirtyLogEnabled(bool is_enabled) override {
    const bool had_dirty_log = std::exchange(has_dirty_log_, is_enabled);
    return Update(is_enabled, [&](DeviceState& device) {
      if (!had_dirty_log) device.EndConnection();  // The previous one may still be closing.
      device.has_dirty_log = is_enabled;
      device.has_lost_dirty_log &= is_enabled;
    });
  }

  bool MayMigrate() const override { return may_migrate_; }

 private:
  // If a change without `is_required` is not saved, the next gateway only refuses a migration.
  Status Update(bool is_required, absl::FunctionRef<void(DeviceState&)> change) {
    if (!file_) return {};
    const Status status = file_->Update(
        is_required ? SaveMode::kRequired : SaveMode::kBestEffort, [&](ProcessState& state) {
          const DeviceState unknown_device{.has_lost_dirty_log = state.has_lost_disks};
          change(state.devices.try_emplace(key_, unknown_device).first->second);
        });
    return is_required ? status : Status();
  }

  const std::shared_ptr<ProcessFile> file_;
  const std::string key_;
  const bool may_migrate_;
  bool has_dirty_log_ = false;
};

}  // namespace

std::unique_ptr<DeviceRecord> CreateDeviceRecord(std::shared_ptr<ProcessFile> file, std::string key,
                                                 bool may_migrate) {
  return std::make_unique<SavedDevice>(std::move(file), std::move(key), may_migrate);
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
  return {GetName().volume_id,
          {.vm = vm_,
           .disk_number = GetName().disk_number,
           .is_read_only = removed_state_.is_read_only}};
}

HolderRequest SavedDisk::GetRequest() const {
  DiskState disk = GetState();
  return {.vm = vm_,
          .is_read_only = disk.is_read_only,
          .guest = std::move(disk.guest),
          .origin = disk.origin};
}

Status SavedDisk::SaveGuest(GuestState guest) {
  return Update(SaveMode::kRequired, [&](DiskState& disk) {
    disk.guest = std::move(guest);
    disk.origin = GuestOrigin::kKnown;
  });
}

// The registry saves the token's content before it removes the token's file.
bool SavedDisk::HasTokenArrived() const {
  return ::access(token_path_.c_str(), F_OK) == 0 || file_->GetState().token_hash != 0;
}

void SavedDisk::RecordRefusal(RefusalReason reason) {
  if (reason == RefusalReason::kSuperseded) is_superseded_ = true;
}

}  // namespace walbd

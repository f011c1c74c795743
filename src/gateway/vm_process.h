#pragma once

// The objects of VmRegistry that stand for one VM process and for each of its disks.

#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/device_record.h"
#include "gateway/export_router.h"
#include "gateway/guest_record.h"
#include "gateway/process_file.h"
#include "io/uring_loop.h"

namespace walbd {

// One disk in a ProcessFile.
class SavedDisk final : public GuestRecord {
 public:
  // `file` has the disk `name`. `token_path` is empty if the gateway has no relay.
  SavedDisk(std::shared_ptr<ProcessFile> file, const ExportName& name,
            std::filesystem::path token_path);

  // A disk that the file no longer has is kUnplugged, and its origin is kLost.
  DiskState GetState() const;
  Status Update(SaveMode mode, absl::FunctionRef<void(DiskState&)> change);
  const ExportName& GetName() const { return removed_state_.name; }
  bool IsNamed() const { return removed_state_.IsNamed(); }
  SessionKey GetSessionKey() const;
  // Whether another process of the same guest has written the volume.
  bool IsSuperseded() const { return is_superseded_; }
  // See HolderRequest.
  void SetLastReader(bool is_last_reader) { is_last_reader_ = is_last_reader; }

  HolderRequest GetRequest() const override;
  Status SaveGuest(GuestState guest) override;
  bool HasTokenArrived() const override;
  void RecordRefusal(RefusalReason reason) override;

 private:
  const std::shared_ptr<ProcessFile> file_;
  const std::filesystem::path token_path_;
  const VmIdentity vm_;
  DiskState removed_state_;
  std::atomic<bool> is_superseded_ = false;
  std::atomic<bool> is_last_reader_ = false;
  mutable std::atomic<uint64_t> requested_token_hash_ = 0;  // As of the last GetRequest.
};

struct DeviceTraits {
  bool may_migrate = false;  // See DeviceRecord.
  bool is_qemu = false;      // Only QEMU is known to replace its in-flight region at a reset alone.
};

// `file` may be null, for a client whose process is unknown.
std::unique_ptr<DeviceRecord> CreateDeviceRecord(std::shared_ptr<ProcessFile> file, std::string key,
                                                 DeviceTraits traits);

struct VmDisk {
  std::shared_ptr<SavedDisk> saved;
  // A connection has closed without an unplug. A later connection may be a reconnect or another
  // disk, so its unplug does not prove that the first disk is gone.
  bool was_interrupted = false;
  size_t use_count = 0;  // Of running opens, handles and connections.
  bool is_leave_running = false;
  std::string refusal;                          // Why its requests wait. Empty if they do not.
  bool has_lost_volume = false;                 // The last open was denied, or found no volume.
  std::optional<TimePoint> nbd_retry_deadline;  // Set by a refusal that the client has received.
  std::optional<VolumeLayout> layout;           // The last one seen, for use without etcd.
  std::unique_ptr<ExportHandle> join_handle;    // Keeps the session of `Load` for the first open.
};

struct VmProcess {
  VmIdentity vm;
  std::shared_ptr<ProcessFile> file;
  std::vector<std::shared_ptr<VmDisk>> disks;  // One for each disk of `file`.
  std::unique_ptr<Watch> exit_watch;
  bool has_exited = false;
  size_t running_join_count = 0;
  // This gateway process has applied the last token, which is of a snapshot and not of `-incoming`.
  bool has_loaded_snapshot = false;
  Status load_status;  // Of the last token. kUnavailable means that its joins must be repeated.
};

inline bool IsVolumeLost(const Error& error) {
  return error.code == ErrorCode::kPermissionDenied || error.code == ErrorCode::kNotFound;
}

inline bool IsPlugged(const VmDisk& disk) {
  return disk.saved->GetState().plug_state == PlugState::kPlugged;
}

// Whether the volume's record should name the disk's VM or its named attachment.
inline bool IsPresumedHolder(const VmDisk& disk) {
  const DiskState state = disk.saved->GetState();
  return state.plug_state == PlugState::kPlugged && !disk.has_lost_volume &&
         (state.HasUsedVolume() || state.origin == GuestOrigin::kLostNamedById);
}

}  // namespace walbd

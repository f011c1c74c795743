#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/export_router.h"
#include "gateway/process_monitor.h"
#include "gateway/vhost_user/dirty_log_group.h"
#include "gateway/vm_list.h"
#include "io/lifetime.h"
#include "metadata/records.h"

namespace walbd {

// Recognizes the clients that are virtual machines, opens their volumes under their identity, and
// ends their attachments. Other clients pass through to the router.
//
// Invariants (P7):
//   - A VmDisk is saved before its attach, and again with `has_attached` before its first request.
//   - While a disk is listed, its VM reaches no other volume by that name.
//   - A vhost-user guest that another process has served, and an incoming NBD disk, attach only
//     under the handover that was open when they first connected.
//   - A disk that a lost list may have had attaches only if the record names its VM or no writer.
//   - An attachment ends only when its VM has no connection to the volume, and has provably exited
//     or has unplugged the disk.
//   - If the VM may still have a disconnected disk after an unplug, it stays listed. That disk
//     attaches again only if the volume has had no other writer.
class VmTracker final : public ExportProvider {
 public:
  // How long a VM has to reconnect after Disconnection::kUnpluggedUnlessReconnected. QEMU, with
  // the arguments of `volume attach-args`, tries every second.
  static constexpr Duration kReconnectTimeout = 3s;

  struct Options {
    std::filesystem::path list_path;
    std::string gateway_name;
    // Creates a missing list at once. No gateway of release 0.1, which keeps none, may follow.
    bool creates_list = false;
    // Called when the set of VMs that were refused at their last attempt changes.
    std::function<void(std::vector<WaitingVm>)> on_waiting_changed;
    // Called with the running VMs that have attached read-only, at least whenever they change.
    std::function<void(std::vector<ReadOnlyVm>)> on_read_only_vms_listed = [](const auto&) {};
    // Called when saving the list starts or stops failing.
    std::function<void(bool is_failing)> on_save_state_changed = [](bool) {};
    // Optional. Returns the replicas' record, if a quorum answers.
    std::function<Task<std::optional<OwnershipRecord>>(VolumeLayout)> read_ownership;
    // Returns the group of a process's vhost-user devices, or null without that front end.
    std::function<std::shared_ptr<vhost_user::DirtyLogGroup>(uint32_t process_id)> get_log_group =
        [](uint32_t) { return nullptr; };
  };

  // `router` and `processes` outlive the tracker, which starts with the disks in the list.
  VmTracker(EventLoop& loop, ExportRouter& router, ProcessMonitor& processes, Options options);
  ~VmTracker() override;

  Task<Result<std::vector<std::string>>> ListNames() override { return router_.ListNames(); }
  Task<Result<ExportInfo>> GetInfo(ExportClient client) override;
  Task<Result<std::unique_ptr<ExportHandle>>> Open(ExportClient client) override;
  std::optional<ExportInfo> AdmitForFlushes(const ExportClient& client) override;
  bool HasAttachment(const ExportClient& client) const override;
  bool HasLostPages(uint32_t process_id) const override;
  void OnDisconnected(const ExportClient& client, Disconnection disconnection) override;

  // Resumes when the attachments of the VMs that are gone have ended, or after `timeout`.
  Task<> WaitForEndingAttachments(Duration timeout);

 private:
  struct Entry;
  class Use;
  // What the record of an incoming disk shows about the dirty log of its source.
  enum class SourceLogState : uint8_t { kSynced, kUnknown, kUnsynced, kLost };

  Result<bool> IsVm(const ExportClient& client, const ExportName& name) const;
  // Both return null if the disk is not listed, and ignore the volume id in the export name.
  std::shared_ptr<Entry> FindEntry(const VmIdentity& vm, const ExportName& name) const;
  std::shared_ptr<Entry> FindEntry(const ExportClient& client) const;
  std::shared_ptr<Entry> AddEntry(VmDisk disk);
  void RemoveEntry(Entry& entry);

  // See ExportClient::read_only_vm_volume_id.
  uint64_t FindReadOnlyVmVolumeId(const std::string& volume_name) const;
  // Starts the session of the disconnected NBD VM that has the volume of `live_name`, as its own
  // reconnect would. Returns null if the volume has a session or no such VM, or if that is refused.
  Task<std::unique_ptr<ExportHandle>> ResumeOwnerSession(ExportName live_name);
  Task<Result<std::unique_ptr<ExportHandle>>> OpenForVm(ExportClient client, ExportName name);
  Task<Result<std::unique_ptr<ExportHandle>>> Attach(std::shared_ptr<Entry> entry,
                                                     VolumeLayout layout, ExportClient client,
                                                     ExportName name);
  // Returns the entry of a disk that connects for the first time.
  Result<VmDisk> MakeDisk(const VmIdentity& vm, const VolumeLayout& layout,
                          const ExportName& name) const;
  // Whether `disk` counts as having attached before the list was created.
  Result<bool> IsMissingFromList(const VmDisk& disk, const ExportClient& client,
                                 const ExportName& name) const;
  void ShareLogGroupWithNbdDisks(const Entry& vhost_user_entry);
  Task<> RecordReconnectHandover(std::shared_ptr<Entry> entry);
  // Marks the disk's log group if the record has an unsynced log, for the VM's other disks.
  Task<> CheckUnsyncedLog(std::shared_ptr<Entry> entry, VolumeLayout layout);
  // Lists a vhost-user device before it can receive a migration, so that no later handover admits
  // its guest.
  Task<Status> ListAtHandshake(VmIdentity vm, VolumeLayout layout);
  // Fails if only the unsaved list would keep the new VM from another volume of the same name,
  // or would show that a numbered export name has been used.
  Status CheckListed(const VmDisk& disk, const ExportClient& client, const ExportName& name) const;
  // Fails if a connected read-only VM is the destination of the open handover. The record omits it.
  Status CheckNoReadOnlyDestination(const VmDisk& disk, const VolumeLayout& layout) const;
  // Fails unless the handover of `disk`, a migrated or restored reader, is open and has had no
  // writer. Readers share a session, so its attach cannot decide that.
  Task<Status> CheckReaderHandover(const VmDisk& disk, VolumeLayout layout);
  // A handover's destination becomes the owner after its Attach, so only the record has its
  // session.
  Task<> ReadWriterSessionId(std::shared_ptr<Entry> entry);
  // Marks every disk of `vm`, and ends the sessions of its writable NBD disks.
  void RecordLostPages(const VmIdentity& vm, bool ends_vhost_user_sessions = false);
  bool HasDiskWithLostPages(const VmIdentity& vm) const;
  // Returns the condition that holds the writes of a disk while a vhost-user device of its VM, or
  // that device's record, may yet show lost pages. It may be null.
  WriteCondition MakeWriteCondition(const Entry& disk_entry, bool is_vhost_user) const;
  // Holds the writes of `disk`'s VM for CheckIncomingMemory, if that VM has an incoming vhost-user
  // disk.
  void RequireMemoryCheck(const VmDisk& disk, bool is_vhost_user);
  // Runs at the guest's first request, and so after its migration. Ends when the guest's memory is
  // verified, when it is marked as incomplete, or when the VM has exited.
  Task<> CheckIncomingMemory(VmIdentity vm, std::shared_ptr<vhost_user::DirtyLogGroup> group);
  // A migration that copies a local disk writes such an NBD disk during pre-copy, and cannot reach
  // its switchover while those writes wait.
  Task<> FindDisksWithoutSource(VmIdentity vm);
  Task<SourceLogState> ReadSourceLogState(std::shared_ptr<Entry> entry);
  void SetRefusal(Entry& entry, const std::string& reason);
  void OnDisconnected(Entry& entry, bool is_vhost_user, Disconnection disconnection);
  // Starts EndAttachment for each unused entry whose VM has exited or has unplugged the disk.
  void Update();
  Task<> EndAttachment(std::shared_ptr<Entry> entry);

  // Resumes when the list has the current state. The changes of one iteration share one write.
  Task<> WaitUntilSaved();
  void Save();
  void PublishWaitingVms();
  void PublishReadOnlyVms();

  EventLoop& loop_;
  ExportRouter& router_;
  ProcessMonitor& processes_;
  Options options_;
  std::vector<std::shared_ptr<Entry>> entries_;
  std::vector<VmDisk> saved_disks_;
  ProcessStart list_creator_start_;  // See VmList.
  bool has_started_without_list_ = false;
  bool has_saved_list_ = false;       // The list was loaded, or has been saved since.
  bool requires_saved_list_ = false;  // Save creates the list even if it is empty.
  std::string save_error_;            // Empty if the last write of the list succeeded.
  Condition entry_removed_{loop_};
  Condition saved_{loop_};
  Timer update_timer_{loop_, [this] { Update(); }};
  Timer save_timer_{loop_, [this] { Save(); }};
  Lifetime lifetime_;
  TaskGroup tasks_;
};

}  // namespace walbd

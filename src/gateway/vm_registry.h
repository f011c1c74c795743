#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "gateway/guest_image.h"
#include "gateway/process_directory.h"
#include "gateway/vm_process.h"
#include "metadata/waiting_vm.h"

namespace walbd {

// Recognizes the clients that are virtual machines, opens their volumes with their guests' saved
// versions, and makes them leave. Other clients pass through to the router. vm_registry.cc has the
// front ends' side, vm_registry_migration.cc the relay's, vm_registry_processes.cc the start and
// the end of a process, and vm_registry_named.cc the disks that are named attachments.
//
// Invariants (P7):
//   - A disk is in its process's file before its first attach.
//   - While a disk is in that file, its VM reaches no other volume by a name without an id.
//   - A token that the relay has stored is applied before the next open of its process.
//   - A loaded guest is served only after its versions have been compared with the volumes'.
//   - A named disk opens only the attachment that it opened first, and is its only writer.
//   - A disk leaves only when it has no connection, and its VM has provably exited or unplugged it.
//   - If the VM may still have a disconnected disk after an unplug, the file keeps its version.
class VmRegistry final : public ExportProvider {
 public:
  struct Options {
    std::filesystem::path directory;        // See process_directory.h.
    std::filesystem::path relay_directory;  // Empty if the gateway has no relay.
    std::string gateway_name;
  };

  struct Report {
    std::vector<WaitingVm> waiting_vms;
    std::vector<WaitingVm> unmigratable_vms;  // They have lost their connection to the relay.
    bool has_failed_save = false;
  };

  // `router` and `monitor` outlive the registry. `content` is that of `options.directory`.
  VmRegistry(EventLoop& loop, ExportRouter& router, ProcessMonitor& monitor, Options options,
             const ProcessDirectory& content);

  Task<Result<std::vector<std::string>>> ListNames() override { return router_.ListNames(); }
  Task<Result<ExportInfo>> GetInfo(ExportClient client) override;
  Task<Result<std::unique_ptr<ExportHandle>>> Open(ExportClient client) override;
  std::optional<FencedExport> AdmitFencedVm(const ExportClient& client) override;
  Result<std::unique_ptr<DeviceRecord>> OpenDeviceRecord(const ExportClient& client) override;
  Status AddDevice(const ExportClient& client, const ExportInfo& info) override;
  bool AttachesWhileStopped(const ExportClient& client) const override;
  void OnDisconnected(const ExportClient& client, Disconnection disconnection) override;

  // The two requests of relay_protocol.h.
  Task<Result<std::string>> SaveToken(uint32_t process_id);
  // Fails with kUnavailable if the guest is neither refused nor the holder of all its volumes yet.
  Task<Status> LoadToken(uint32_t process_id);

  // Also repeats the failed writes of process files, and applies the tokens that the relay has
  // stored without a request, so that an idle guest joins too.
  Report CollectReport();
  // Releases the sessions that have no client. No request may follow.
  void ReleaseHandles();
  // Resumes when the disks of the VMs that are gone have left, or after `timeout`.
  Task<> WaitForLeavingDisks(Duration timeout);

 private:
  using ProcessPointer = std::shared_ptr<VmProcess>;
  using DiskPointer = std::shared_ptr<VmDisk>;
  class Use;

  Result<bool> IsVm(const ExportClient& client, const ExportName& name) const;
  // These return null if there is none.
  ProcessPointer FindProcess(uint32_t process_id) const;
  static DiskPointer FindVmDisk(const VmProcess& process, const ExportName& name);
  DiskPointer FindVmDisk(const ExportClient& client) const;
  // Adds the process if it is new, and applies its stored token.
  Result<ProcessPointer> OpenProcess(uint32_t process_id);
  ProcessPointer AddProcess(const ProcessState& state);
  // Returns the disk `name`, which has a volume id, as the one kPlugged disk of its volume.
  Result<DiskPointer> PlugDisk(VmProcess& process, const ExportClient& client,
                               const ExportName& name, const ExportInfo& info);
  DiskPointer AddVmDisk(VmProcess& process, const ExportName& name);

  DiskPointer PlugNamedDisk(VmProcess& process, const ExportClient& client, const ExportName& name,
                            const ExportInfo& info);
  // `info` of these two is that of an attached session. `own_disk` may be null.
  Status BindNamedDisk(VmDisk& disk, const ExportInfo& info);
  Status CheckNamedClient(const ExportName& name, const ExportInfo& info,
                          const VmDisk* own_disk) const;

  Task<Result<std::unique_ptr<ExportHandle>>> OpenForVm(ExportClient client, ExportName name);
  Task<Result<std::unique_ptr<ExportHandle>>> Attach(DiskPointer disk, VolumeLayout layout,
                                                     bool is_exclusive = false);
  // Starts the session of a disconnected VM that the plain client `name` would read beside, as the
  // VM's own reconnect would. Returns null if the volume has a session or no such VM.
  Task<std::unique_ptr<ExportHandle>> ResumeHolderSession(ExportName name);
  void OnDisconnected(VmDisk& disk, Disconnection disconnection);
  // Starts Leave for each disk that IsLeaving, and removes the processes that are gone.
  void Update();
  static bool IsLeaving(const VmProcess& process, const VmDisk& disk);
  // Whether a running VM has used the volume as a read-only disk, and still has it.
  bool HasReader(uint64_t volume_id) const;
  Task<> Leave(ProcessPointer process, DiskPointer disk);

  // Returns whether `process` is connected to the relay, and records that it has been.
  bool UpdateRelayState(const VmProcess& process) const;
  std::filesystem::path GetTokenPath(uint32_t process_id) const;
  void ClearIncomingAfterArrival(VmProcess& process) const;
  // Fails if `process` is incoming, and neither a token nor the operator can vouch for its guest.
  Status CheckTokenCanArrive(const VmProcess& process, const VolumeLayout& layout) const;
  bool HasUnverifiedHandover(const VolumeLayout& layout) const;
  // Fails only if the token cannot be read or its content cannot be saved.
  Status ApplyStoredToken(const ProcessPointer& process);
  void StartJoins(const ProcessPointer& process);
  Task<> Join(ProcessPointer process, DiskPointer disk);
  Task<Result<std::unique_ptr<ExportHandle>>> LookUpAndAttach(DiskPointer disk);
  // If the origin of `disk` is kLoaded, makes its session compare the guest's versions.
  Task<Status> CheckLoadedGuest(DiskPointer disk);
  static void AcceptLoadedGuest(VmDisk& disk);
  // Attaches `disk` if it should be a holder. Fails if a token could not cover it.
  Task<Status> PrepareSave(DiskPointer disk, TimePoint deadline,
                           std::unique_ptr<ExportHandle>& handle);
  // Returns a reader that uses the disk's session, or null if QEMU cannot write an image there.
  ImageReader MakeImageReader(const DiskPointer& disk);

  EventLoop& loop_;
  ExportRouter& router_;
  ProcessMonitor& monitor_;
  const Options options_;
  const ProcessStart creator_start_;  // See ProcessDirectory.
  std::vector<ProcessPointer> processes_;
  Condition disk_left_{loop_};
  Condition join_finished_{loop_};
  Timer update_timer_{loop_, [this] { Update(); }};
  TaskGroup leave_tasks_;
  TaskGroup join_tasks_;
};

// Counts a running open or join, which may be cancelled.
class VmRegistry::Use {
 public:
  Use(VmRegistry& registry, DiskPointer disk) : registry_(registry), disk_(std::move(disk)) {
    ++disk_->use_count;
  }
  Use(const Use&) = delete;
  Use& operator=(const Use&) = delete;
  ~Use() {
    --disk_->use_count;
    registry_.update_timer_.Defer();
  }

 private:
  VmRegistry& registry_;
  const DiskPointer disk_;
};

}  // namespace walbd

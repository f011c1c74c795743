#pragma once

#include <memory>
#include <optional>
#include <string>

#include "tests/sim/cluster/cluster.h"

namespace walbd::sim {

class VirtualMachine;

struct VirtualMachineOptions {
  WorkloadOptions workload;
  uint64_t request_count = 0;  // That each new session starts with.
  bool is_read_only = false;
  bool is_incoming = false;  // It only reads until Load.
  // It is the client of a named attachment, which an orchestrator creates first and deletes after
  // the client's exit.
  bool is_named = false;
  // Of a named attachment, or of an incoming VM under an unverified handover.
  const VirtualMachine* predecessor = nullptr;
  Duration reconnect_delay = 100ms;
  Duration save_latency = 1ms;  // Of the gateway's state file.
};

// What a migration stream or a saved state holds of one disk.
struct SavedGuest {
  GuestState state;
  AttachmentHistory::VmIndex index = 0;
  bool is_read_only = false;
};

// A VM with one disk. Like QEMU, it outlives its gateway's process, and connects again after every
// refusal or loss of its session. It also does what its gateway does for it: it keeps its guest's
// state, gives that to its sessions, and ends its attachment after it has exited.
class VirtualMachine {
 public:
  VirtualMachine(Cluster& cluster, GatewayHost& gateway, CheckedVolume& volume,
                 const VirtualMachineOptions& options = {});
  VirtualMachine(const VirtualMachine&) = delete;
  VirtualMachine& operator=(const VirtualMachine&) = delete;
  ~VirtualMachine();

  GatewayHost& GetGateway() const { return gateway_; }
  CheckedVolume& GetVolume() const { return volume_; }
  const VirtualMachineOptions& GetOptions() const { return options_; }
  // Its newest session, which may have ended. Null before the first.
  Client* GetClient() const { return client_; }
  bool IsAttached() const { return client_ != nullptr && client_->session.IsAttached(); }
  bool IsRunning() const { return volume_.attachments.IsRunning(index_); }
  bool IsEntitled() const { return volume_.attachments.IsEntitled(index_); }
  bool IsReleased() const { return is_released_; }
  // Why its last session stopped, or why its named attachment was not created.
  const std::optional<Error>& GetLastError() const { return last_error_; }

  void Resume() { SetPaused(is_incoming_); }
  // Pauses the guest until Resume. Returns nothing while a request is outstanding, the gateway does
  // not run, or the gateway does not have the guest's state.
  std::optional<SavedGuest> TrySave();
  // Gives an incoming VM its guest, and resumes it.
  void Load(const SavedGuest& guest);
  // The gateway loses its state of the VM, and the VM's session ends.
  void LoseGatewayState(GuestOrigin origin);
  // Its gateway begins to end the attachment after `release_delay`. With `keeps_session`, the
  // client of a named attachment continues its requests beyond the deletion.
  void Exit(Duration release_delay = {}, bool keeps_session = false);

 private:
  void SetPaused(bool is_paused);
  void Update();
  void UpdateNamedAttachment();
  void Connect();
  std::unique_ptr<Attachment> Attach(Attachment::Callbacks callbacks);
  void BeginSave(GuestState guest, Callback<Status> done);
  void FinishSave();

  Cluster& cluster_;
  GatewayHost& gateway_;
  CheckedVolume& volume_;
  const VirtualMachineOptions options_;
  const AttachmentHistory::VmIndex index_;
  HolderRequest saved_request_;  // What the gateway has on its disk.
  GuestState unsaved_guest_;
  Callback<Status> on_saved_;  // Set while the gateway writes `unsaved_guest_`.
  Client* client_ = nullptr;
  std::optional<Error> last_error_;
  bool is_incoming_;
  bool is_paused_;
  bool is_created_;            // False until a named attachment exists.
  bool is_releasing_ = false;  // Through `client_` or `command_`.
  bool is_released_ = false;
  std::unique_ptr<Attachment> command_;  // Creates or deletes the named attachment.
  Timer update_timer_;
  std::optional<Timer> save_timer_;  // Of the gateway's process.
};

}  // namespace walbd::sim

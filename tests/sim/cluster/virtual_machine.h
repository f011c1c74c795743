#pragma once

#include <optional>

#include "tests/sim/cluster/cluster.h"

namespace walbd::sim {

struct VirtualMachineOptions {
  WorkloadOptions workload;
  uint64_t request_count = 0;  // That each new session starts with.
  // Whether its gateway knows that a connection is not its first, as with vhost-user.
  bool reports_resumption = false;
  SwitchoverRule switchover_rule = SwitchoverRule::kNone;
  Duration reconnect_delay = 100ms;
};

// A VM with one disk. Like QEMU, it outlives its gateway's process, and connects again after every
// refusal or loss of its session. It also does what its gateway does for it: it gives its sessions
// its identity, and ends its attachment after it has exited.
class VirtualMachine {
 public:
  VirtualMachine(Cluster& cluster, GatewayHost& gateway, CheckedVolume& volume,
                 const VirtualMachineOptions& options = {});
  VirtualMachine(const VirtualMachine&) = delete;
  VirtualMachine& operator=(const VirtualMachine&) = delete;
  ~VirtualMachine();

  GatewayHost& GetGateway() const { return gateway_; }
  CheckedVolume& GetVolume() const { return volume_; }
  // Its newest session, which may have ended. Null before the first.
  Client* GetClient() const { return client_; }
  bool IsAttached() const { return client_ != nullptr && client_->session.IsAttached(); }
  bool IsRunning() const { return volume_.attachments.IsRunning(index_); }
  bool IsEntitled() const { return volume_.attachments.IsEntitled(index_); }
  bool IsReleased() const { return is_released_; }
  // Why its last session stopped.
  const std::optional<Error>& GetLastError() const { return last_error_; }

  // Its gateway begins to end the attachment after `release_delay`.
  void Exit(Duration release_delay = {});

 private:
  void Update();
  void Connect();
  std::unique_ptr<Attachment> Attach(Attachment::Callbacks callbacks);

  Cluster& cluster_;
  GatewayHost& gateway_;
  CheckedVolume& volume_;
  const VirtualMachineOptions options_;
  const AttachmentHistory::VmIndex index_;
  Client* client_ = nullptr;
  std::optional<Error> last_error_;
  bool has_attached_ = false;
  bool is_releasing_ = false;  // Through `client_`.
  bool is_released_ = false;
  Timer update_timer_;
};

}  // namespace walbd::sim

#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "writer/ownership_policy.h"
#include "writer/writer.h"

namespace walbd {

// A DirectWriter does not call `save_guest`, nor the callbacks about client connections.
struct DirectWriterOptions : WriterOptions {
  std::optional<VolumeVersion> new_version;  // For the first epoch of a VM, which has saved it.
  // Optional. An error stops the session unless it has committed an epoch. It gets the record on
  // which the first epoch would be based, unless the session itself has proposed that record.
  std::function<Status(const VolumeLayout&, const OwnershipRecord&)> check_precondition;
  // The next two are optional, and must not destroy the writer.
  // A VM's write waits for AllowWrites. It runs repeatedly.
  std::move_only_function<void() const> on_version_needed;
  std::move_only_function<void() const> on_epoch_committed;  // GetDecision has changed.
};

// A session that serves requests only in its own epoch. It has no standby.
class DirectWriter : public Writer {
 public:
  static std::unique_ptr<DirectWriter> Create(StoreClient& client, DirectWriterOptions options);

  // Valid after on_attached. The writer takes no requests unless the decision has `keeps_epoch`.
  virtual const OwnershipDecision& GetDecision() const = 0;
  // Whether on_stopped has reported the claims or the epoch of another client, and no refusal.
  virtual bool HasYieldedToClient() const = 0;
  // Commits `version`, which the VM has saved, and then sends the waiting writes.
  virtual void AllowWrites(VolumeVersion version) = 0;
  // Later writes wait for AllowWrites, even if an earlier call has not taken effect yet.
  virtual void GiveUpVersion() = 0;
};

// Returns the holders of `record` at `gateway_name` for which `is_vm_gone`, which may be null,
// holds.
std::vector<VmIdentity> ListExitedVms(const OwnershipRecord& record,
                                      const std::string& gateway_name,
                                      const VmExitPredicate& is_vm_gone);

}  // namespace walbd

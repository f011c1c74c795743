#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "tests/sim/checker/block_history.h"

namespace walbd::sim {

// Checks P7 for one volume, from what its VMs observe and its operator commands. It knows nothing
// of ownership records. A returned error describes a broken promise.
//
// A VM *has had* the volume once it has attached or a write of it is acknowledged. It is
// *displaced* when another client's later write is acknowledged. A displaced VM never reaches the
// volume again, and a running VM is displaced or refused for good only after a command.
class AttachmentHistory {
 public:
  using VmIndex = size_t;

  // Returns a time for the `begin_time` of a session, a request or a command.
  LogicalTime AdvanceTime() { return ++now_; }

  // P7 covers the sessions and writes that begin after the stores have format version 2. The
  // default is that they have had it from the start.
  void SuspendRecords() { records_start_time_ = kNever; }
  void StartRecords() { records_start_time_ = std::min(records_start_time_, ++now_); }

  VmIndex StartVm(std::string gateway_name);
  void StopVm(VmIndex vm) { vms_[vm].is_running = false; }
  bool IsRunning(VmIndex vm) const { return vms_[vm].is_running; }
  // Whether the VM has had the volume, and no command may have taken it since.
  bool IsEntitled(VmIndex vm) const;

  // `vm` is absent for a plain client. A session that may be in standby has not had the volume.
  Status RecordAttach(std::optional<VmIndex> vm, LogicalTime begin_time, bool may_be_standby);
  Status RecordRead(std::optional<VmIndex> vm, LogicalTime begin_time) const;
  LogicalTime BeginWrite(std::optional<VmIndex> vm, uint64_t write_id = 0);
  Status AcknowledgeWrite(std::optional<VmIndex> vm, LogicalTime begin_time);
  Status RecordFinalRefusal(VmIndex vm) const;

  // These enclose a takeover, a forced detach or a forced recovery, whether it succeeds or not. One
  // runs at a time.
  void BeginRevocation() { revocation_end_time_ = kNever; }
  void EndRevocation() { revocation_end_time_ = ++now_; }
  // A forced recovery continues from a replica whose newest write is `write_id`, or 0 for none. Its
  // record may lack each attach and each displacement since that write began, but no earlier one.
  void RollBackTo(uint64_t write_id);
  // Precedes the command that may open a handover.
  void BeginHandover(std::string gateway_name) { destination_name_ = std::move(gateway_name); }
  // Follows the success of the command that ends it.
  void EndHandover(LogicalTime begin_time);

 private:
  struct Vm {
    std::string gateway_name;
    bool is_running = true;
    LogicalTime standby_time = kNever;    // When it first attached beside an earlier client.
    LogicalTime first_use_time = kNever;  // Since when it has had the volume.
    LogicalTime confirmed_time = 0;       // It still had the volume after this time.
    LogicalTime handover_end_time = 0;    // Of the last handover that may have taken the volume.
    LogicalTime displaced_time = kNever;
  };

  void ConfirmUse(Vm& vm, LogicalTime begin_time);
  Status CheckNotDisplaced(std::optional<VmIndex> vm, LogicalTime begin_time,
                           std::string_view action) const;

  LogicalTime now_ = 0;
  LogicalTime records_start_time_ = 0;
  LogicalTime first_attach_time_ = kNever;
  LogicalTime revocation_end_time_ = 0;
  std::optional<std::string> destination_name_;
  std::map<uint64_t, LogicalTime> write_begin_times_;  // By write id.
  std::vector<Vm> vms_;
};

}  // namespace walbd::sim

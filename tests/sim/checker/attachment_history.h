#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "tests/sim/checker/block_history.h"

namespace walbd::sim {

// Checks P7 for one volume, from what its VMs observe and its operator commands. It knows nothing
// of ownership records or versions. A returned error describes a broken promise.
//
// A VM is a process, a saved state, or the client of a named attachment. It *has used* the volume
// once it has attached, or if its state comes from a VM that had. A write is *unknown* to it if the
// write began after that first use, and is neither its own nor part of the state that it loaded.
//
// A VM is *displaced* when an unknown write is acknowledged, and then never reaches the volume
// again. A running VM is displaced or refused for good only after a command, or after an unknown
// write of another process of its guest.
class AttachmentHistory {
 public:
  using VmIndex = size_t;

  // Returns a time for the `begin_time` of a session, a request or a command.
  LogicalTime AdvanceTime() { return ++now_; }

  // A read-only VM keeps writers out only if it attaches after the stores have format version 4.
  // The default is that they have had it from the start.
  void SuspendReaderRecords() { reader_records_time_ = kNever; }
  void StartReaderRecords() { reader_records_time_ = std::min(reader_records_time_, ++now_); }

  // P7 does not cover an incoming VM until LoadState.
  VmIndex StartVm(bool is_read_only = false, bool is_incoming = false);
  // The new VM may miss any write of `predecessor`, and its own write displaces `predecessor`.
  VmIndex StartSuccessor(VmIndex predecessor, bool is_read_only = false);
  void StopVm(VmIndex vm) { vms_[vm].is_running = false; }
  // Returns a VM that does not run. `vm` has no outstanding request in a session.
  VmIndex SaveState(VmIndex vm);
  void LoadState(VmIndex vm, VmIndex state);

  bool IsRunning(VmIndex vm) const { return vms_[vm].is_running; }
  // Whether the VM has attached, and nothing may have taken the volume from it since.
  bool IsEntitled(VmIndex vm) const;
  // Whether the VM may attach without fencing the earlier sessions.
  bool MayShareVolume(VmIndex vm) const;

  // `vm` is absent for a plain client.
  Status RecordAttach(std::optional<VmIndex> vm, LogicalTime begin_time);
  // The read has returned data of the write `write_id`, or 0 if that is unknown.
  Status RecordRead(std::optional<VmIndex> vm, LogicalTime begin_time, uint64_t write_id = 0) const;
  LogicalTime BeginWrite(std::optional<VmIndex> vm, uint64_t write_id = 0);
  Status AcknowledgeWrite(std::optional<VmIndex> vm, LogicalTime begin_time);
  // `is_called_outdated` is true if the refusal claims that the guest's state is outdated.
  Status RecordFinalRefusal(VmIndex vm, bool is_called_outdated = false) const;
  // The deletion of the VM's named attachment has succeeded.
  void RecordDeletion(VmIndex vm);

  // These enclose a takeover, a forced detach or a forced recovery, whether it succeeds or not. One
  // runs at a time.
  void BeginRevocation() { revocation_end_time_ = kNever; }
  void EndRevocation(bool has_succeeded = true) {
    revocation_end_time_ = ++now_;
    has_revocation_failed_ = !has_succeeded;
  }
  // These enclose the attach of a plain client with WriterOptions::expects_writes, which may
  // outdate a saved state as a write does.
  void BeginWritingAttach() { ++writing_attach_count_; }
  void EndWritingAttach() {
    --writing_attach_count_;
    last_plain_write_time_ = ++now_;
  }
  // A forced recovery continues from a replica whose newest write is `write_id`, or 0 for none. Its
  // record may lack each attach and each displacement since that write began, but no earlier one.
  void RollBackTo(uint64_t write_id);

 private:
  struct Vm {
    VmIndex guest = 0;  // The first process of its guest.
    bool is_running = true;
    bool is_read_only = false;
    LogicalTime load_time = 0;  // P7 covers the requests that begin later.
    // It knows the writes of each of these VMs that began before the given time.
    std::map<VmIndex, LogicalTime> ancestors;
    LogicalTime first_use_time = kNever;
    LogicalTime confirmed_time = 0;  // It still had the volume after this time.
    LogicalTime current_time = 0;    // Its guest still had the volume after this time.
    LogicalTime last_write_time = 0;
    LogicalTime displaced_time = kNever;
    // If RecordDeletion set `displaced_time`, the `last_write_time` of that moment. Otherwise 0.
    LogicalTime write_time_at_deletion = 0;
  };

  struct Write {
    std::optional<VmIndex> vm;
    LogicalTime begin_time = 0;
  };

  bool IsUnknown(VmIndex vm, const Write& write) const;
  // Returns the begin time of the last write of `writer` that may have outdated `vm`, or 0.
  static LogicalTime GetLastEffectiveWriteTime(const Vm& writer, const Vm& vm);
  // Whether a write that `vm` does not know may have begun to take the volume.
  bool MayBeOutdated(VmIndex vm, bool counts_other_guests) const;
  void ConfirmUse(Vm& vm, LogicalTime begin_time, bool proves_possession = true);
  Status CheckNotDisplaced(std::optional<VmIndex> vm, LogicalTime begin_time,
                           std::string_view action) const;

  LogicalTime now_ = 0;
  LogicalTime reader_records_time_ = 0;
  LogicalTime revocation_end_time_ = 0;
  bool has_revocation_failed_ = false;
  LogicalTime last_plain_write_time_ = 0;
  size_t writing_attach_count_ = 0;
  std::map<uint64_t, Write> writes_;  // By write id.
  std::vector<Vm> vms_;
};

}  // namespace walbd::sim

#include "tests/sim/checker/attachment_history.h"

#include <algorithm>
#include <utility>

namespace walbd::sim {

AttachmentHistory::VmIndex AttachmentHistory::StartVm(bool is_read_only, bool is_incoming) {
  vms_.push_back(
      {.guest = vms_.size(), .is_read_only = is_read_only, .load_time = is_incoming ? kNever : 0});
  return vms_.size() - 1;
}

AttachmentHistory::VmIndex AttachmentHistory::StartSuccessor(VmIndex predecessor,
                                                             bool is_read_only) {
  const VmIndex vm = StartVm(is_read_only);
  vms_[vm].guest = vms_[predecessor].guest;
  vms_[vm].ancestors[predecessor] = kNever;
  return vm;
}

AttachmentHistory::VmIndex AttachmentHistory::SaveState(VmIndex vm) {
  Vm state = vms_[vm];
  state.is_running = false;
  state.ancestors[vm] = ++now_;
  state.confirmed_time = state.last_write_time = 0;
  vms_.push_back(std::move(state));
  return vms_.size() - 1;
}

void AttachmentHistory::LoadState(VmIndex vm, VmIndex state) {
  const bool is_running = vms_[vm].is_running;
  vms_[vm] = vms_[state];
  vms_[vm].is_running = is_running;
  vms_[vm].load_time = ++now_;
}

bool AttachmentHistory::IsUnknown(VmIndex vm, const Write& write) const {
  const Vm& state = vms_[vm];
  if (write.vm == vm || write.begin_time < state.first_use_time) return false;
  const auto ancestor = write.vm ? state.ancestors.find(*write.vm) : state.ancestors.end();
  return ancestor == state.ancestors.end() || write.begin_time > ancestor->second;
}

// A deletion does not undo a write that was never acknowledged. That write cannot have outdated a
// guest that still had the volume after the deletion.
LogicalTime AttachmentHistory::GetLastEffectiveWriteTime(const Vm& writer, const Vm& vm) {
  if (writer.displaced_time == kNever) return writer.last_write_time;
  return vm.current_time < writer.displaced_time ? writer.write_time_at_deletion : 0;
}

bool AttachmentHistory::MayBeOutdated(VmIndex vm, bool counts_other_guests) const {
  if (vms_[vm].displaced_time != kNever) return true;
  if (counts_other_guests &&
      (writing_attach_count_ > 0 || IsUnknown(vm, {.begin_time = last_plain_write_time_}))) {
    return true;
  }
  for (VmIndex other = 0; other < vms_.size(); ++other) {
    const Vm& writer = vms_[other];
    const bool is_same_guest = writer.guest == vms_[vm].guest;
    const LogicalTime write_time = GetLastEffectiveWriteTime(writer, vms_[vm]);
    if (other == vm || write_time == 0) continue;
    // The write of another process of the guest may have waited since before the first use.
    const auto ancestor = vms_[vm].ancestors.find(other);
    const bool is_loaded = ancestor != vms_[vm].ancestors.end() && write_time <= ancestor->second;
    if (is_same_guest ? !is_loaded : counts_other_guests && IsUnknown(vm, {other, write_time}))
      return true;
  }
  return false;
}

bool AttachmentHistory::IsEntitled(VmIndex vm) const {
  return vms_[vm].is_running && vms_[vm].confirmed_time > revocation_end_time_ &&
         !MayBeOutdated(vm, /*counts_other_guests=*/false);
}

bool AttachmentHistory::MayShareVolume(VmIndex vm) const {
  const Vm& state = vms_[vm];
  return state.is_read_only || state.load_time != 0 ||
         std::ranges::count(vms_, state.guest, &Vm::guest) > 1;
}

Status AttachmentHistory::RecordAttach(std::optional<VmIndex> vm, LogicalTime begin_time) {
  ++now_;
  if (!vm) return {};
  // A VM beside another one may attach without an epoch, which leaves a failed command undecided.
  const bool is_confirmed = !has_revocation_failed_ || !MayShareVolume(*vm);
  ConfirmUse(vms_[*vm], begin_time, is_confirmed);
  return CheckNotDisplaced(vm, begin_time, "attached");
}

Status AttachmentHistory::RecordRead(std::optional<VmIndex> vm, LogicalTime begin_time,
                                     uint64_t write_id) const {
  const auto write = write_id == 0 ? writes_.end() : writes_.find(write_id);
  if (vm && begin_time > vms_[*vm].load_time && write != writes_.end() &&
      IsUnknown(*vm, write->second)) {
    return MakeError(ErrorCode::kConflict, "P7: VM {} read write {} of another client", *vm,
                     write_id);
  }
  return CheckNotDisplaced(vm, begin_time, "read");
}

LogicalTime AttachmentHistory::BeginWrite(std::optional<VmIndex> vm, uint64_t write_id) {
  writes_[write_id] = {vm, ++now_};
  return (vm ? vms_[*vm].last_write_time : last_plain_write_time_) = now_;
}

Status AttachmentHistory::AcknowledgeWrite(std::optional<VmIndex> vm, LogicalTime begin_time) {
  ++now_;
  if (Status allowed = CheckNotDisplaced(vm, begin_time, "wrote"); !allowed) return allowed;
  if (vm) ConfirmUse(vms_[*vm], begin_time);
  std::vector<VmIndex> displaced_vms;
  for (VmIndex other = 0; other < vms_.size(); ++other) {
    if (vms_[other].displaced_time != kNever || !IsUnknown(other, {vm, begin_time})) continue;
    displaced_vms.push_back(other);
    if (!IsEntitled(other)) continue;
    return MakeError(ErrorCode::kConflict, "P7: {} wrote while VM {} had the volume",
                     vm ? fmt::format("VM {}", *vm) : "a plain client", other);
  }
  for (const VmIndex other : displaced_vms) vms_[other].displaced_time = now_;
  return {};
}

Status AttachmentHistory::RecordFinalRefusal(VmIndex vm, bool is_called_outdated) const {
  if (IsEntitled(vm)) {
    return MakeError(ErrorCode::kConflict, "P7: VM {} lost the volume without a command", vm);
  }
  if (is_called_outdated && vms_[vm].is_running && vms_[vm].current_time > revocation_end_time_ &&
      !MayBeOutdated(vm, /*counts_other_guests=*/true)) {
    return MakeError(ErrorCode::kConflict, "P7: VM {} has missed no write, and was refused", vm);
  }
  return {};
}

void AttachmentHistory::RecordDeletion(VmIndex vm) {
  ++now_;
  if (vms_[vm].displaced_time != kNever) return;
  vms_[vm].displaced_time = now_;
  vms_[vm].write_time_at_deletion = vms_[vm].last_write_time;
}

void AttachmentHistory::RollBackTo(uint64_t write_id) {
  const LogicalTime kept_time = write_id == 0 ? 0 : writes_.at(write_id).begin_time;
  for (Vm& vm : vms_) {
    for (LogicalTime* time : {&vm.first_use_time, &vm.displaced_time}) {
      if (*time > kept_time) *time = kNever;
    }
    if (vm.displaced_time == kNever) vm.write_time_at_deletion = 0;
  }
}

void AttachmentHistory::ConfirmUse(Vm& vm, LogicalTime begin_time, bool proves_possession) {
  if (begin_time < vm.load_time) return;
  vm.first_use_time = std::min(vm.first_use_time, now_);
  if (!proves_possession || (vm.is_read_only && begin_time < reader_records_time_)) return;
  vm.confirmed_time = std::max(vm.confirmed_time, begin_time);
  vm.current_time = std::max(vm.current_time, begin_time);
}

Status AttachmentHistory::CheckNotDisplaced(std::optional<VmIndex> vm, LogicalTime begin_time,
                                            std::string_view action) const {
  if (!vm || begin_time < std::max(vms_[*vm].displaced_time, vms_[*vm].load_time)) return {};
  return MakeError(ErrorCode::kConflict, "P7: VM {} {} after another client had written", *vm,
                   action);
}

}  // namespace walbd::sim

#include "tests/sim/checker/attachment_history.h"

#include <algorithm>
#include <utility>

namespace walbd::sim {

AttachmentHistory::VmIndex AttachmentHistory::StartVm(std::string gateway_name) {
  vms_.push_back({.gateway_name = std::move(gateway_name)});
  return vms_.size() - 1;
}

bool AttachmentHistory::IsEntitled(VmIndex vm) const {
  const Vm& state = vms_[vm];
  return state.is_running &&
         state.confirmed_time > std::max(revocation_end_time_, state.handover_end_time);
}

Status AttachmentHistory::RecordAttach(std::optional<VmIndex> vm, LogicalTime begin_time,
                                       bool may_be_standby) {
  ++now_;
  if (!may_be_standby) first_attach_time_ = std::min(first_attach_time_, now_);
  if (!vm) return {};
  if (!may_be_standby) {
    ConfirmUse(vms_[*vm], begin_time);
  } else if (std::max(first_attach_time_, records_start_time_) < begin_time) {
    vms_[*vm].standby_time = std::min(vms_[*vm].standby_time, now_);
  }
  return CheckNotDisplaced(vm, begin_time, "attached");
}

Status AttachmentHistory::RecordRead(std::optional<VmIndex> vm, LogicalTime begin_time) const {
  return CheckNotDisplaced(vm, begin_time, "read");
}

LogicalTime AttachmentHistory::BeginWrite(std::optional<VmIndex> vm, uint64_t write_id) {
  if (vm && vms_[*vm].gateway_name == destination_name_) {
    for (Vm& other : vms_) {
      if (&other != &vms_[*vm]) other.handover_end_time = kNever;
    }
  }
  return write_begin_times_[write_id] = ++now_;
}

Status AttachmentHistory::AcknowledgeWrite(std::optional<VmIndex> vm, LogicalTime begin_time) {
  ++now_;
  if (Status allowed = CheckNotDisplaced(vm, begin_time, "wrote"); !allowed) return allowed;
  if (vm) ConfirmUse(vms_[*vm], begin_time);
  for (VmIndex other = 0; other < vms_.size(); ++other) {
    if (other == vm || vms_[other].first_use_time > begin_time) continue;
    vms_[other].displaced_time = std::min(vms_[other].displaced_time, now_);
    if (!IsEntitled(other)) continue;
    return MakeError(ErrorCode::kConflict, "P7: {} wrote while VM {} had the volume",
                     vm ? fmt::format("VM {}", *vm) : "a plain client", other);
  }
  return {};
}

Status AttachmentHistory::RecordFinalRefusal(VmIndex vm) const {
  if (!IsEntitled(vm)) return {};
  return MakeError(ErrorCode::kConflict, "P7: VM {} lost the volume without a command", vm);
}

void AttachmentHistory::RollBackTo(uint64_t write_id) {
  const LogicalTime kept_time = write_id == 0 ? 0 : write_begin_times_.at(write_id);
  for (Vm& vm : vms_) {
    for (LogicalTime* time : {&vm.standby_time, &vm.first_use_time, &vm.displaced_time}) {
      if (*time > kept_time) *time = kNever;
    }
  }
}

// A destination that does not get the volume now has seen it, and must never get it.
void AttachmentHistory::EndHandover(LogicalTime begin_time) {
  ++now_;
  for (Vm& vm : vms_) {
    vm.handover_end_time = std::min(vm.handover_end_time, now_);
    if (vm.standby_time < begin_time) vm.first_use_time = std::min(vm.first_use_time, now_);
  }
  destination_name_.reset();
}

void AttachmentHistory::ConfirmUse(Vm& vm, LogicalTime begin_time) {
  if (begin_time < records_start_time_) return;
  vm.first_use_time = std::min(vm.first_use_time, now_);
  vm.confirmed_time = std::max(vm.confirmed_time, begin_time);
}

Status AttachmentHistory::CheckNotDisplaced(std::optional<VmIndex> vm, LogicalTime begin_time,
                                            std::string_view action) const {
  if (!vm || begin_time < vms_[*vm].displaced_time) return {};
  return MakeError(ErrorCode::kConflict, "P7: VM {} {} after another client had written", *vm,
                   action);
}

}  // namespace walbd::sim

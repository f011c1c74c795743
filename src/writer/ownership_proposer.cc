#include "writer/ownership_proposer.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "protocol/recovery_epoch.h"
#include "writer/direct_writer.h"

namespace walbd {
namespace {

bool CanSaveRecord(const MemberSession& member) {
  return member.HasPromised() && member.GetPromise().can_save_ownership;
}

bool HasReportedRecord(const MemberSession& member) {
  return member.IsRejectedFor(RejectionReason::kStaleEpoch) ||
         member.IsRejectedFor(RejectionReason::kOwned);
}

uint64_t CountTrailingEpochStarts(const AttachReply& promise) {
  const EpochHistory epochs = GetFullHistory(promise);
  uint64_t count = 0;
  for (const EpochRecord& epoch : std::views::reverse(epochs)) {
    if (epoch.first_seq + count == promise.last_position.seq) ++count;
  }
  return count;
}

}  // namespace

OwnershipProposer::OwnershipProposer(EventLoop& loop, WriterOptions& options,
                                     const MemberSessions& members)
    : options_(options),
      members_(members),
      session_{.id = GenerateSessionId(options, loop.GenerateRandom())},
      recorded_timer_(loop, [this] { std::exchange(options_.on_attachment_recorded, nullptr)(); }) {
}

bool OwnershipProposer::HasProbeQuorum() const { return HasQuorum(HasReportedRecord); }

Result<OwnershipDecision> OwnershipProposer::DecideFromProbes() {
  OwnershipRecord record;
  EpochRecord last_epoch;
  for (const auto& member : members_) {
    if (!HasReportedRecord(*member)) continue;
    const Rejection& rejection = *member->GetRejection();
    record.KeepNewer(rejection.ownership);
    if (rejection.last_epoch.epoch > last_epoch.epoch) last_epoch = rejection.last_epoch;
  }
  OwnershipState state{.last_session_id = last_epoch.session_id};
  state.may_be_uncommitted = !HasQuorum([&](const MemberSession& member) {
    return HasReportedRecord(member) && member.GetRejection()->ownership.epoch == record.epoch;
  });
  if (record.epoch != 0) state.record = std::move(record);
  return DecideOwnership(options_, session_, state);
}

Status OwnershipProposer::CheckWritesAllowed() {
  WriterOptions options = DeriveOptions(options_, options_.mode, options_.purpose);
  options.is_read_only = false;
  OwnershipState state{.last_session_id = session_.id};
  if (record_.epoch != 0) state.record = record_;
  const Result<OwnershipDecision> decision = DecideOwnership(options, session_, state);
  return decision ? Status() : std::unexpected(decision.error());
}

bool OwnershipProposer::AreFormatVersionsMixed() const {
  return std::ranges::any_of(members_, [](const auto& member) { return CanSaveRecord(*member); }) &&
         !HasQuorum(CanSaveRecord);
}

bool OwnershipProposer::CanCreateVmRecord() const {
  return options_.vm && record_.epoch == 0 && HasQuorum(CanSaveRecord);
}

Result<OwnershipDecision> OwnershipProposer::DecideFromPromises(const AttachReply& adopted,
                                                                uint64_t epoch) {
  OwnershipRecord record;
  proof_ = {};
  for (const auto& member : members_) {
    if (!member->HasPromised() || member->GetPromise().ownership.epoch <= record.epoch) continue;
    record = member->GetPromise().ownership;
    proof_ = member->GetPromise().ownership_proof;
  }
  // A survivor of release 0.2 only sets `may_have_lost_writes`. For another, this changes nothing.
  if (record.epoch != 0 && HasForcedRecoveryBetween(record.epoch, epoch) &&
      (adopted.epochs.empty() ||
       options_.layout.generation >= adopted.epochs.back().generation + kGenerationGap)) {
    record.ApplyForcedRecovery(epoch / kEpochsPerGeneration);
  }
  OwnershipState state{
      .last_session_id = adopted.epochs.empty() ? 0 : adopted.epochs.back().session_id,
      .last_seq = adopted.last_position.seq,
      .trailing_epoch_start_count = CountTrailingEpochStarts(adopted)};
  state.may_be_uncommitted = !HasQuorum([&](const MemberSession& member) {
    return member.HasPromised() && member.GetPromise().ownership.epoch == record.epoch;
  });
  if (record.epoch != 0 || HasQuorum(CanSaveRecord)) state.record = std::move(record);
  return DecideOwnership(options_, session_, state);
}

void OwnershipProposer::Propose(const OwnershipDecision& decision, uint64_t epoch) {
  record_ = decision.state.record.value_or(OwnershipRecord());
  if (decision.state.record) record_.epoch = epoch;
}

void OwnershipProposer::OnCommitted() {
  session_.has_attached = true;
  if (options_.on_attachment_recorded && IsRecordedVm(options_, record_)) recorded_timer_.Defer();
}

bool OwnershipProposer::HasQuorum(
    absl::FunctionRef<bool(const MemberSession&)> includes_member) const {
  return options_.layout.HasQuorum([&](size_t index) { return includes_member(*members_[index]); });
}

}  // namespace walbd

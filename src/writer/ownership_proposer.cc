#include "writer/ownership_proposer.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

// A gateway of release 0.3 takes the higher bits of a session id for the tag of a handover.
constexpr uint64_t kSessionIdLimit = uint64_t{1} << 44;

bool HasUndoneResize(const MemberSession& member, const VolumeLayout& layout) {
  const Rejection* rejection = member.GetRejection();
  if (rejection == nullptr) return false;
  const std::optional<VolumeLayout>& reported = rejection->layout;
  return reported && reported->generation >= layout.generation &&
         reported->size_bytes < layout.size_bytes;
}

}  // namespace

OwnershipProposer::OwnershipProposer(EventLoop& loop, const VolumeLayout& layout,
                                     const MemberSessions& members,
                                     const DirectWriterOptions& options)
    : loop_(loop),
      layout_(layout),
      members_(members),
      options_(options),
      session_{.id = loop.GenerateRandom() % kSessionIdLimit | 1,
               .gateway_name = options.owner_name,
               .is_maintenance = options.mode == AttachMode::kMaintenance,
               .holder = options.holder,
               .command = options.command,
               .rollback_id = options.rollback_id,
               .new_version = options.new_version},
      generates_versions_(options.command || (options.expects_writes && !IsVm())) {
  const std::optional<Handover>& handover = layout.settings.handover;
  if (options.mode == AttachMode::kForced && handover &&
      handover->destination_name == options.owner_name) {
    session_.handover_generation = handover->generation;
  }
}

bool OwnershipProposer::MayHaveOtherReaders(bool follows_other_writer) const {
  return session_.holder && (follows_other_writer || proposal_.record.ListHolders().size() > 1);
}

void OwnershipProposer::RequestWrites(std::optional<VolumeVersion> version) {
  session_.new_version = version;
  generates_versions_ = !IsVm();
}

void OwnershipProposer::GiveUpVersion() {
  session_.own_version = session_.new_version = {};
  generates_versions_ = false;
}

bool OwnershipProposer::MayForce() const {
  return session_.handover_generation == 0 ||
         session_.handover_generation == layout_.settings.handover.value_or(Handover()).generation;
}

Status OwnershipProposer::CheckRejections() const {
  if (!HasQuorum([](const MemberSession& member) {
        return !member.IsRejectedFor(RejectionReason::kNotGranted);
      })) {
    return MakeError(
        ErrorCode::kPermissionDenied,
        "volume {0} is not granted to gateway {1}; run: walbd volume grant {0} --to {1}",
        layout_.name, options_.owner_name);
  }
  // The stop of a LeaveCommand would count as its completion.
  const bool has_clients = !session_.is_maintenance && !(options_.command && options_.holder);
  // Clients may have requests beyond the members' size, so only a new session can use their layout.
  if (has_clients && !HasQuorum([this](const MemberSession& member) {
        return !HasUndoneResize(member, layout_);
      })) {
    return MakeError(ErrorCode::kConflict,
                     "the resize of volume {} to {} bytes was undone, as by a restore of etcd",
                     layout_.name, layout_.size_bytes);
  }
  return {};
}

OwnershipResult OwnershipProposer::Decide(OwnershipState state) {
  const bool is_own_record =
      state.record.epoch != 0 && state.record.epoch == proposal_.record.epoch;
  if (options_.check_precondition && !session_.has_attached && !is_own_record) {
    const Status holds = options_.check_precondition(layout_, state.record);
    if (!holds) return std::unexpected(Refusal{RefusalReason::kInUse, holds.error()});
  }
  state.exited_vms = ListExitedVms(state.record, session_.gateway_name, options_.is_vm_gone);
  if (session_.holder) std::erase(state.exited_vms, session_.holder->vm);
  if (generates_versions_) {
    session_.new_version = GenerateVersion(loop_, state.is_format_4 || state.record.attachments);
  }
  return DecideOwnership(layout_, session_, state);
}

Result<Attacher::Plan> OwnershipProposer::MakePlan(const OwnershipResult& result,
                                                   bool is_refusal_final) {
  if (result) {
    return Attacher::Plan{result->contention_rule, result->needs_epoch, result->last_session_id};
  }
  if (!is_refusal_final) return Attacher::Plan();
  loop_.CountEvent(layout_.settings.handover ? "writer.handed_over" : "writer.refused_by_record");
  refusal_reason_ = result.error().reason;
  return std::unexpected(result.error().error);
}

Result<Attacher::Plan> OwnershipProposer::DecideFromProbes(bool has_quorum) {
  OwnershipState state;
  uint64_t last_epoch = 0;
  for (const auto& member : members_) {
    if (!member->HasAnsweredProbe()) continue;
    const Rejection& rejection = *member->GetRejection();
    state.record.KeepNewer(rejection.ownership);
    state.is_format_4 |= rejection.accepts_holders;
    if (rejection.last_epoch.epoch <= last_epoch) continue;
    last_epoch = rejection.last_epoch.epoch;
    state.last_session_id = rejection.last_epoch.session_id;
  }
  state.may_be_uncommitted = !HasQuorum([&state](const MemberSession& member) {
    return member.HasAnsweredProbe() &&
           member.GetRejection()->ownership.epoch == state.record.epoch;
  });
  probed_record_ = state.record;
  return MakePlan(Decide(std::move(state)), has_quorum);
}

Result<Attacher::Plan> OwnershipProposer::DecideFromPromises(uint64_t last_session_id,
                                                             uint64_t epoch) {
  OwnershipState state{.last_session_id = last_session_id};
  if (!session_.has_attached && last_session_id != 0 && last_session_id != session_.id) {
    previous_session_id_ = last_session_id;
  }
  proof_ = {};
  for (const auto& member : members_) {
    if (!member->HasPromised()) continue;
    const AttachReply& promise = member->GetPromise();
    state.is_format_4 |= promise.accepts_holders;
    if (promise.ownership.epoch <= state.record.epoch) continue;
    state.record = promise.ownership;
    proof_ = promise.ownership_proof;
  }
  state.may_be_uncommitted = !HasQuorum([&state](const MemberSession& member) {
    return member.HasPromised() && member.GetPromise().ownership.epoch == state.record.epoch;
  });
  probed_record_ = state.record;
  const OwnershipResult result = Decide(std::move(state));
  if (result) {
    proposal_ = *result;
    proposal_.record.epoch = epoch;
  }
  return MakePlan(result, /*is_refusal_final=*/true);
}

Status OwnershipProposer::CheckRecord(const OwnershipRecord& record) {
  if (record.epoch == 0 || !session_.holder) return {};
  const Result<Attacher::Plan> plan = MakePlan(Decide({.record = record}), true);
  return plan ? Status() : std::unexpected(plan.error());
}

void OwnershipProposer::CompleteFollowRequest(FollowRequest& request) const {
  request.ownership = proposal_.record;
  request.ownership_proof = proof_;
}

// A session does not know whether its certificate is confined, so this only explains a timeout.
bool OwnershipProposer::MayMembersIgnoreRecord() const {
  const bool is_administrative = session_.command && !session_.holder;
  if (session_.is_maintenance || is_administrative) return false;
  return std::ranges::any_of(members_, [this](const auto& member) {
    return member->HasPromised() &&
           !MayGatewayWriteRecord(layout_.settings, member->GetPromise().ownership,
                                  session_.gateway_name, proposal_.record);
  });
}

void OwnershipProposer::OnSkipped() { decision_ = {.record = probed_record_}; }

void OwnershipProposer::OnCommitted() {
  decision_ = proposal_;
  session_.has_attached = decision_.keeps_epoch || session_.command;
  const Attachments attachments = decision_.record.GetAttachments();
  // GiveUpVersion may have run since the proposal.
  const bool has_version = generates_versions_ || attachments.version == session_.own_version ||
                           attachments.version == session_.new_version;
  session_.own_version = session_.new_version = {};
  if (decision_.may_write && has_version) session_.own_version = attachments.version;
  if (!session_.holder) return;
  // The session has now used the volume, whatever it knew before.
  HolderRequest& request = *session_.holder;
  const Holder* own = FindOwnHolder(attachments, session_.gateway_name, request);
  if (own != nullptr) request.guest.attachment_id = own->attachment_id;
  request.guest.versions = {attachments.version};
  request.origin = GuestOrigin::kKnown;
}

bool OwnershipProposer::HasQuorum(
    absl::FunctionRef<bool(const MemberSession&)> includes_member) const {
  return layout_.HasQuorum([&](size_t index) { return includes_member(*members_[index]); });
}

}  // namespace walbd

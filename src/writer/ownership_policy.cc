#include "writer/ownership_policy.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/codec.h"
#include "protocol/attachment_text.h"

namespace walbd {
namespace {

using Admission = std::expected<void, Refusal>;

template <typename... Arguments>
std::unexpected<Refusal> Refuse(RefusalReason reason, fmt::format_string<Arguments...> format,
                                Arguments&&... arguments) {
  const bool is_temporary =
      reason == RefusalReason::kInUse || reason == RefusalReason::kFormatTooOld;
  return std::unexpected(
      Refusal{reason,
              {is_temporary ? ErrorCode::kConflict : ErrorCode::kPermissionDenied,
               fmt::format(format, std::forward<Arguments>(arguments)...)}});
}

bool HasVersion(const GuestState& guest, VolumeVersion version) {
  return std::ranges::count(guest.versions, version) > 0;
}

bool IsCurrent(const GuestState& guest, VolumeVersion version) {
  return guest.versions.empty() || HasVersion(guest, version);
}

// The remaining room is for the holders that cannot stay unrecorded.
bool IsNearlyFull(const OwnershipRecord& record) {
  constexpr size_t kReservedSize = 512;
  return record.attachments && record.attachments->holders.size() > 1 &&
         GetEncodedSize(record) > kMaxEncodedOwnershipSize - kReservedSize;
}

const Holder* FindReaderGroup(const Attachments& attachments, const std::string& gateway_name) {
  const auto found = std::ranges::find_if(attachments.holders, [&](const Holder& holder) {
    return holder.IsReaderGroup() && holder.gateway_name == gateway_name;
  });
  return found == attachments.holders.end() ? nullptr : &*found;
}

// Applies the rules to one session.
class Decider {
 public:
  Decider(const VolumeLayout& layout, const OwnershipSession& session, const OwnershipState& state)
      : settings_(layout.settings),
        name_(layout.name),
        session_(session),
        state_(state),
        is_format_4_(state.is_format_4 || state.record.attachments),
        decision_{.record = state.record, .last_session_id = state.last_session_id} {
    if (record_.epoch == 0) record_.legacy.has_unrecorded_client = state.last_session_id != 0;
    attachments_ = record_.GetAttachments();
  }

  OwnershipResult Decide() {
    const std::vector<Holder> previous_holders = holders_;
    RemoveHolders([this](const Holder& holder) {
      return holder.vm && std::ranges::count(state_.exited_vms, *holder.vm) > 0;
    });
    if (Admission admitted = Admit(); !admitted) return std::unexpected(admitted.error());
    const bool has_moved =
        previous_holders.empty() || !FindHolder([&](const Holder& holder) {
          return holder.vm == previous_holders[0].vm && holder.name == previous_holders[0].name;
        }) ||
        holders_.size() < previous_holders.size();
    if (has_moved && !holders_.empty() && !FindHolder(IsNotAtDestination())) CompleteHandover();
    record_.SetAttachments(attachments_, is_format_4_);
    if (decision_.keeps_epoch && !session_.is_maintenance) {
      decision_.last_session_id = session_.id;
      record_.legacy.has_had_read_only_vm = is_unrecorded_reader_;
    }
    if (GetEncodedSize(record_) > kMaxEncodedOwnershipSize) {
      return Refuse(RefusalReason::kInUse, "volume {} has {} holders, and no room for another",
                    name_, previous_holders.size());
    }
    return std::move(decision_);
  }

 private:
  const Holder* FindHolder(const auto& predicate) const {
    const auto found = std::ranges::find_if(holders_, predicate);
    return found == holders_.end() ? nullptr : &*found;
  }
  const Holder* FindNamedHolder(const std::string& name) const {
    return FindHolder([&](const Holder& holder) { return !holder.vm && holder.name == name; });
  }
  const Holder* FindOwn() const {
    return session_.holder ? FindOwnHolder(attachments_, session_.gateway_name, *session_.holder)
                           : nullptr;
  }
  std::function<bool(const Holder&)> IsNotAtDestination() const {
    return [this](const Holder& holder) {
      return !settings_.IsHandoverDestination(holder.gateway_name);
    };
  }
  // Returns a holder that keeps `candidate` out, or null.
  const Holder* FindConflict(const Holder& candidate) const {
    return FindHolder([&](const Holder& holder) {
      return holder.attachment_id != candidate.attachment_id &&
             holder.attachment_id != candidate.predecessor_id &&
             !(holder.is_read_only && candidate.is_read_only);
    });
  }

  // Returns whether it removed any. A successor whose predecessor is gone becomes a plain holder.
  bool RemoveHolders(const auto& predicate) {
    if (std::erase_if(holders_, predicate) == 0) return false;
    for (Holder& successor : holders_) {
      const auto is_predecessor = [&successor](const Holder& holder) {
        return &holder != &successor && holder.attachment_id == successor.predecessor_id;
      };
      if (FindHolder(is_predecessor)) continue;
      successor.predecessor_id = 0;
      successor.waits_for_predecessor = false;
    }
    return true;
  }

  void CompleteHandover() {
    if (settings_.handover) record_.completed_handover_generation = settings_.handover->generation;
  }

  void CommitNewVersion() {
    attachments_.version = session_.new_version.value_or(VolumeVersion());
    WALBD_CHECK(!attachments_.version.IsUnwritten());
  }

  Admission Admit() {
    if (session_.command) {
      // A command that attaches again must not affect the holders that have joined since.
      if (session_.has_attached) return {};
      return std::visit([this](const auto& command) { return Apply(command); }, *session_.command);
    }
    decision_.keeps_epoch = true;
    if (session_.is_maintenance) return {};
    return session_.holder ? AdmitHolder(*session_.holder) : AdmitPlainClient();
  }

  Admission AdmitPlainClient() {
    if (!holders_.empty()) return RefuseFor(holders_.front());
    if (Admission allowed = CheckGateway(session_.gateway_name); !allowed) return allowed;
    if (settings_.handover && settings_.handover->generation == session_.handover_generation) {
      CompleteHandover();
    }
    AdmitWrites(Holder());
    return {};
  }

  Admission AdmitHolder(const HolderRequest& request) {
    if (Admission allowed = CheckRollback(); !allowed) return allowed;
    if (FindOwn() != nullptr) return Resume(request);
    if (!request.vm) {
      return Refuse(RefusalReason::kUnknownName,
                    "volume {} has no attachment {} at gateway {}: it was never created, or was "
                    "deleted, fenced or replaced by its successor",
                    name_, request.name, session_.gateway_name);
    }
    const Holder candidate{.attachment_id = request.guest.attachment_id,
                           .gateway_name = session_.gateway_name,
                           .is_read_only = request.is_read_only,
                           .vm = request.vm};
    if (request.origin == GuestOrigin::kIncoming) return AdmitIncomingVm(candidate);
    if (Admission current = CheckGuestIsCurrent(request); !current) return current;
    // A writer keeps its version across a join, unless the version has left its process.
    const Holder* writer = FindHolder([](const Holder& holder) { return !holder.is_read_only; });
    if (writer != nullptr && request.guest.versions.empty()) return RefuseFor(*writer);
    return Join(candidate);
  }

  Admission CheckGuestIsCurrent(const HolderRequest& request) const {
    if (request.origin == GuestOrigin::kLost ||
        (request.origin == GuestOrigin::kLostNamedById && !attachments_.version.IsUnwritten())) {
      return Refuse(RefusalReason::kUnknownGuest,
                    "gateway {} has lost its state of this VM, and cannot tell whether volume {} "
                    "has been written since the guest last used it; stop the VM and start it again",
                    session_.gateway_name, name_);
    }
    const GuestState& guest = request.guest;
    if (IsCurrent(guest, attachments_.version) &&
        !record_.IsFencedWithoutVersion(request.vm.value_or(VmIdentity()))) {
      return {};
    }
    const Holder* successor = FindHolder(
        [&guest](const Holder& holder) { return holder.attachment_id == guest.attachment_id; });
    if (successor != nullptr) {
      return Refuse(RefusalReason::kSuperseded,
                    "volume {} has been written by another process of the same guest, on {}, so "
                    "this VM's state is outdated; stop this VM",
                    name_, FormatHolder(*successor));
    }
    return Refuse(RefusalReason::kOutdated,
                  "volume {} has been written by another client, taken over, detached by force or "
                  "recovered since this guest last used it, so the guest's state is outdated; stop "
                  "the VM, and boot the guest again",
                  name_);
  }

  // The guest's version is unknown, but every guest is current on an unwritten volume.
  Admission AdmitIncomingVm(Holder candidate) {
    if (!is_format_4_) return RefuseForFormat("a migrated or restored guest");
    const bool is_unverified =
        HasUnverifiedAdmission(settings_, attachments_, session_.gateway_name);
    if (const Holder* source = FindConflict(candidate); source != nullptr && is_unverified) {
      candidate.predecessor_id = source->attachment_id;
      candidate.waits_for_predecessor = true;
    }
    if ((is_unverified || attachments_.version.IsUnwritten()) && Join(candidate)) {
      if (is_unverified) {
        attachments_.unverified_handover_generation =
            settings_.handover.value_or(Handover()).generation;
      }
    } else {
      decision_.needs_epoch = decision_.keeps_epoch = false;
    }
    return {};
  }

  Admission Join(const Holder& candidate) {
    if (const Holder* holder = FindConflict(candidate)) return RefuseFor(*holder);
    const bool is_migration = FindHolder([&candidate](const Holder& holder) {
      return holder.attachment_id == candidate.attachment_id;
    });
    if (Admission allowed = CheckGateway(candidate.gateway_name, is_migration); !allowed) {
      return allowed;
    }
    if (!is_format_4_) {
      if (!candidate.vm) return RefuseForFormat("a named attachment");
      if (!holders_.empty()) return RefuseForFormat("a migration");
      is_unrecorded_reader_ = candidate.is_read_only;
    }
    if (is_unrecorded_reader_) {
      if (record_.legacy.has_had_read_only_vm) decision_.contention_rule = ContentionRule::kSkip;
      return {};
    }
    if (candidate.vm && candidate.is_read_only && JoinReaderGroup(is_migration)) return {};
    // Only the claims show whether a volume without holders has a client.
    if (!holders_.empty() || (candidate.is_read_only && record_.legacy.has_had_read_only_vm)) {
      decision_.contention_rule = ContentionRule::kDisplace;
    }
    holders_.push_back(candidate);
    if (!session_.command) AdmitRequests(candidate);
    return {};
  }

  // Returns false if the reader gets an entry of its own instead.
  bool JoinReaderGroup(bool is_migration) {
    if (holders_.size() < 2 || GetEncodedSize(record_) <= kMaxEncodedOwnershipSize / 2)
      return false;
    if (FindReaderGroup(attachments_, session_.gateway_name) != nullptr) {
      decision_.needs_epoch = state_.may_be_uncommitted;
    } else if (!IsNearlyFull(record_)) {
      holders_.push_back({.attachment_id = session_.id,
                          .gateway_name = session_.gateway_name,
                          .is_read_only = true,
                          .name = std::string(kReaderGroupName)});
    } else if (is_migration) {
      return false;
    } else {
      decision_.needs_epoch = false;
    }
    decision_.keeps_epoch = false;
    decision_.contention_rule = ContentionRule::kDisplace;
    return true;
  }

  Admission Resume(const HolderRequest& request) {
    Holder& own = holders_[FindOwn() - holders_.data()];
    if (request.origin == GuestOrigin::kLoaded) {
      if (!IsCurrent(request.guest, attachments_.version)) {
        return Refuse(RefusalReason::kOutdated,
                      "volume {} has been written since the guest's state was saved, or that state "
                      "has no version of it, so the state is outdated; boot the guest again",
                      name_);
      }
      // A successor now has a guest, which its predecessor's next write outdates.
      if (!own.vm) own.predecessor_id = 0;
    }
    // The state of an unverified VM has arrived, and shows that it runs its predecessor's guest.
    if (own.waits_for_predecessor && own.predecessor_id == request.guest.attachment_id) {
      own.attachment_id = own.predecessor_id;
      own.waits_for_predecessor = false;
    }
    const bool is_read_only = own.is_read_only;
    decision_.contention_rule = ContentionRule::kWait;
    AdmitRequests(Holder(own));
    if (decision_.contention_rule == ContentionRule::kDisplace || session_.has_attached) return {};
    const bool is_recorded = !state_.may_be_uncommitted && attachments_ == record_.GetAttachments();
    if (!decision_.keeps_epoch) {
      decision_.needs_epoch = !is_recorded;
      decision_.contention_rule = ContentionRule::kDisplace;
    } else if (is_read_only) {
      decision_.contention_rule = is_recorded ? ContentionRule::kSkip : ContentionRule::kDisplace;
    }
    return {};
  }

  // `own` is no element of `holders_`, because the write rule changes that.
  void AdmitRequests(const Holder& own) {
    decision_.keeps_epoch = session_.has_attached || MayKeepEpoch(holders_, own);
    if (!own.is_read_only && !own.waits_for_predecessor) AdmitWrites(own);
  }

  void AdmitWrites(const Holder& own) {
    const auto is_outdated_by_write = [&own](const Holder& holder) {
      return holder != own && holder.predecessor_id != own.attachment_id;
    };
    if (session_.own_version != attachments_.version || FindHolder(is_outdated_by_write)) {
      if (!session_.new_version || (!is_format_4_ && session_.new_version->high != 0)) return;
      if (holders_.size() > 1) decision_.contention_rule = ContentionRule::kDisplace;
      RemoveHolders(is_outdated_by_write);
      CommitNewVersion();
    }
    decision_.keeps_epoch = decision_.may_write = true;
  }

  Admission CheckRollback() const {
    if (!settings_.rollback || settings_.rollback->id == session_.rollback_id) return {};
    // Such a client has come after the rollback's session, which therefore never confirms it.
    if (!settings_.rollback->IsConfirmed() && (session_.has_attached || !holders_.empty()))
      return {};
    return Refuse(RefusalReason::kInUse, "volume {} is being rolled back", name_);
  }

  // Whether a rollback, a handover or a detach keeps a client of `gateway_name` out that is no
  // holder.
  Admission CheckGateway(const std::string& gateway_name, bool is_migration = false) const {
    if (Admission allowed = CheckRollback(); !allowed) return allowed;
    // The destination of a takeover waits for the end of the rollback.
    if (settings_.rollback && settings_.rollback->id == session_.rollback_id) return {};
    if (!is_migration && record_.HasCompletedHandover(settings_) &&
        !settings_.IsHandoverDestination(gateway_name)) {
      return Refuse(
          RefusalReason::kInUse,
          "volume {} was handed over to {}; `walbd volume handover end` ends the handover", name_,
          settings_.handover.value_or(Handover()).destination_name);
    }
    if (session_.has_attached || !settings_.IsBeingDetached(gateway_name)) return {};
    return Refuse(RefusalReason::kInUse,
                  "volume {0} is being detached from gateway {1}; `walbd volume grant {0} --to "
                  "{1}` cancels that",
                  name_, gateway_name);
  }

  Admission Apply(const LeaveCommand& /*command*/) {
    const Holder* group = FindReaderGroup(attachments_, session_.gateway_name);
    if (group == nullptr || !session_.holder.value_or(HolderRequest()).is_last_reader) {
      return RemoveWithoutVersion(FindOwn());
    }
    RemoveHolders([copy = *group](const Holder& holder) { return holder == copy; });
    Admission removed = RemoveWithoutVersion(FindOwn());
    decision_.contention_rule = ContentionRule::kDisplace;
    return removed;
  }

  // A named attachment cannot join again, so it is fenced without a new version.
  Admission Apply(const DeleteAttachmentCommand& command) {
    return RemoveWithoutVersion(FindNamedHolder(command.name));
  }

  Admission RemoveWithoutVersion(const Holder* removed) {
    if (removed != nullptr) {
      RemoveHolders([copy = *removed](const Holder& holder) { return holder == copy; });
      decision_.contention_rule = ContentionRule::kDisplace;
    } else {
      // The record may be that of an interrupted removal, or a replica outside the quorum may have
      // that of an unfinished join. The epoch of any session decides between them.
      decision_.contention_rule =
          state_.may_be_uncommitted ? ContentionRule::kWait : ContentionRule::kSkip;
    }
    return {};
  }

  Admission Apply(const TakeoverCommand& /*command*/) {
    const bool spares_destination =
        FindHolder(IsNotAtDestination()) || record_.HasCompletedHandover(settings_);
    Fence(
        [&](const Holder& holder) { return !spares_destination || IsNotAtDestination()(holder); });
    CompleteHandover();
    return {};
  }

  Admission Apply(const ForcedDetachCommand& command) {
    const auto is_fenced = [&command](const Holder& holder) {
      return command.gateway_name.value_or(holder.gateway_name) == holder.gateway_name;
    };
    const auto is_writer = [](const Holder& holder) { return !holder.is_read_only; };
    if (command.gateway_name && record_.attachments && !FindHolder(is_writer)) {
      FenceReaders(is_fenced);
    }
    Fence(is_fenced);
    return {};
  }

  // A new version would outdate the guests of the other gateways, although nothing has written.
  void FenceReaders(const auto& is_fenced) {
    std::vector<VmIdentity> vms;
    for (const Holder& holder : holders_) {
      if (holder.vm && is_fenced(holder)) vms.push_back(*holder.vm);
    }
    record_.FenceWithoutVersion(vms);
    RemoveHolders(is_fenced);
  }

  void Fence(const auto& is_fenced) {
    const std::optional<LegacyDestination>& destination = record_.legacy.destination;
    if (RemoveHolders(is_fenced) ||
        (destination && is_fenced(Holder{.gateway_name = destination->attachment.gateway_name}))) {
      CommitNewVersion();
    }
    // The record omits plain clients. A new `last_session_id` in the log stops such a client.
    if (holders_.empty()) decision_.last_session_id = session_.id;
    decision_.contention_rule = ContentionRule::kDisplace;
  }

  Admission Apply(const CreateAttachmentCommand& command) {
    if (const Holder* existing = FindNamedHolder(command.name)) {
      if (existing->gateway_name != command.gateway_name ||
          existing->is_read_only != command.is_read_only) {
        return Refuse(RefusalReason::kInUse,
                      "volume {} already has a {} attachment {} at gateway {}", name_,
                      existing->is_read_only ? "read-only" : "writable", command.name,
                      existing->gateway_name);
      }
      decision_.needs_epoch = state_.may_be_uncommitted;
      decision_.contention_rule = ContentionRule::kDisplace;
      return {};
    }
    const Holder* predecessor = FindNamedHolder(command.predecessor_name);
    if (holders_.empty()) decision_.last_session_id = session_.id;
    return Join({.attachment_id = session_.id,
                 .gateway_name = command.gateway_name,
                 .is_read_only = command.is_read_only,
                 .name = command.name,
                 .predecessor_id = predecessor != nullptr ? predecessor->attachment_id : 0});
  }

  std::unexpected<Refusal> RefuseFor(const Holder& holder) const {
    if (holder.IsNamedAttachment()) {
      return Refuse(RefusalReason::kInUse,
                    "volume {} is attached by {}; once its client has stopped, `walbd attachment "
                    "delete` ends that attachment",
                    name_, FormatHolder(holder));
    }
    if (!session_.holder) {
      return Refuse(RefusalReason::kInUse,
                    "volume {} is attached by {}; stop that VM, or read its disk on that gateway "
                    "with `--live`",
                    name_, FormatHolder(holder));
    }
    return Refuse(RefusalReason::kInUse,
                  "volume {} is attached by {}; stop that VM, or run `walbd volume takeover` if "
                  "its host has failed",
                  name_, FormatHolder(holder));
  }

  std::unexpected<Refusal> RefuseForFormat(std::string_view subject) const {
    return Refuse(RefusalReason::kFormatTooOld,
                  "volume {}: {} needs format version 4, and the cluster has not switched to it; "
                  "finish the upgrade (see `walbd status`)",
                  name_, subject);
  }

  const VolumeSettings& settings_;
  const std::string& name_;
  const OwnershipSession& session_;
  const OwnershipState& state_;
  const bool is_format_4_;
  OwnershipDecision decision_;
  OwnershipRecord& record_ = decision_.record;  // It gets `attachments_` at the end.
  Attachments attachments_;
  std::vector<Holder>& holders_ = attachments_.holders;
  bool is_unrecorded_reader_ = false;
};

}  // namespace

OwnershipResult DecideOwnership(const VolumeLayout& layout, const OwnershipSession& session,
                                const OwnershipState& state) {
  return Decider(layout, session, state).Decide();
}

// A session that has seen its named attachment does not continue under a later one of that name.
const Holder* FindOwnHolder(const Attachments& attachments, const std::string& gateway_name,
                            const HolderRequest& request) {
  const auto found = std::ranges::find_if(attachments.holders, [&](const Holder& holder) {
    const uint64_t known_id = request.guest.attachment_id;
    return holder.gateway_name == gateway_name && holder.vm == request.vm &&
           (request.vm ||
            (holder.name == request.name && (known_id == 0 || known_id == holder.attachment_id)));
  });
  return found == attachments.holders.end() ? nullptr : &*found;
}

bool IsUnrecordedReader(const OwnershipRecord& record, const std::string& gateway_name,
                        const HolderRequest& request) {
  return request.vm && request.is_read_only && !record.IsFencedWithoutVersion(*request.vm) &&
         (record.legacy.has_had_read_only_vm || IsNearlyFull(record) ||
          (record.attachments && FindReaderGroup(*record.attachments, gateway_name) != nullptr)) &&
         HasVersion(request.guest, record.GetVersion());
}

bool MayKeepEpoch(const std::vector<Holder>& holders, const Holder& own) {
  return std::ranges::all_of(holders, [&own](const Holder& holder) {
    return holder == own || (holder.is_read_only && own.is_read_only);
  });
}

bool HasUnverifiedAdmission(const VolumeSettings& settings, const Attachments& attachments,
                            const std::string& gateway_name) {
  const Handover handover = settings.handover.value_or(Handover());
  return handover.is_unverified && handover.destination_name == gateway_name &&
         handover.generation != attachments.unverified_handover_generation;
}

}  // namespace walbd

#pragma once

// Decides which session may use a volume, and how its epoch changes the ownership record (P7). The
// functions have no effects: OwnershipProposer supplies what a quorum reports, and Attacher commits
// the decision.
//
//   Join   A VM becomes a holder if its guest has no version or the current one, and no holder of
//          another attachment conflicts. Only two readers do not conflict. Any holder excludes
//          plain clients.
//   Write  A session writes only under a version that it has committed itself, and only while no
//          holder but its successors is beside it. Committing a version removes the other holders.
//   Read   A holder has therefore missed no write, and may read for as long as it is one.
//   Load   A holder that loads another guest state needs the current version, as a joining VM does.
//   Leave  A VM stops being a holder by LeaveCommand, or when its gateway has proof of its exit.
//   Force  A command that fences a holder commits a version, so that the holder cannot join again.
//          If it fences only one gateway's readers, it lists them instead, and outdates no guest.
//
// A guest's state leaves its process only through Writer::SaveGuest, which makes the session give
// up its version. So no write happens under a version that another process knows.

#include <cstdint>
#include <expected>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/attachment.h"
#include "protocol/layout.h"
#include "writer/contention_rule.h"
#include "writer/ownership_request.h"

namespace walbd {

// A session has `holder`, `command`, both (LeaveCommand), or neither (a plain client).
struct OwnershipSession {
  uint64_t id = 0;
  std::string gateway_name;
  bool is_maintenance = false;
  std::optional<HolderRequest> holder;
  std::optional<OwnershipCommand> command;
  // Of the handover under which a plain client takes the volume by force, or 0.
  uint64_t handover_generation = 0;
  uint64_t rollback_id = 0;   // See WriterOptions.
  bool has_attached = false;  // The session has committed an epoch, and no other client has since.
  std::optional<VolumeVersion>
      own_version;  // The session has committed it, and may write under it.
  // Unknown to every other process. The session commits it if it writes or fences, and has no
  // usable `own_version`. A VM has saved it.
  std::optional<VolumeVersion> new_version;
};

struct OwnershipState {
  OwnershipRecord record;        // Its epoch is 0 if the volume has none yet.
  uint64_t last_session_id = 0;  // Of the last client session, as the log names it.
  // No quorum has reported `record`, so another quorum may still adopt an older one.
  bool may_be_uncommitted = false;
  bool is_format_4 = false;            // A member's store has switched, and so has the cluster.
  std::vector<VmIdentity> exited_vms;  // Holders at the session's gateway.
};

struct OwnershipDecision {
  OwnershipRecord record;        // For the session's epoch, which the caller fills in.
  uint64_t last_session_id = 0;  // For the epoch's start entry.
  ContentionRule contention_rule = ContentionRule::kRefuse;
  bool needs_epoch = true;   // False if the session changes nothing, and would not keep the epoch.
  bool keeps_epoch = false;  // The session serves requests in the epoch. Otherwise it releases it.
  bool may_write = false;    // In the epoch, under the version of `record`.
};

struct Refusal {
  RefusalReason reason = RefusalReason::kNone;
  Error error;
};

using OwnershipResult = std::expected<OwnershipDecision, Refusal>;

OwnershipResult DecideOwnership(const VolumeLayout& layout, const OwnershipSession& session,
                                const OwnershipState& state);

// Returns the holder of `attachments` that `request` at `gateway_name` stands for, or null.
const Holder* FindOwnHolder(const Attachments& attachments, const std::string& gateway_name,
                            const HolderRequest& request);

// Returns whether `request` is a reader that has no entry of its own in `record`, and whose guest
// is current. Once a record is half full, the reader group of `gateway_name` keeps writers out for
// it. A full record, or one of format version 3, keeps none out, but the reader notices their
// version.
bool IsUnrecordedReader(const OwnershipRecord& record, const std::string& gateway_name,
                        const HolderRequest& request);

// Whether `own` keeps an epoch beside `holders` without having written. Two holders that did so
// while one of them may write would wait for each other.
bool MayKeepEpoch(const std::vector<Holder>& holders, const Holder& own);

// Whether the open handover can still admit an incoming VM at `gateway_name` without its version.
bool HasUnverifiedAdmission(const VolumeSettings& settings, const Attachments& attachments,
                            const std::string& gateway_name);

}  // namespace walbd

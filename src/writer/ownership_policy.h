#pragma once

// Decides which session may have a volume, and how its attach changes the ownership record (P7).
// The functions have no effects. Attacher supplies what a quorum reports, and commits the decision.
//
// - While the record names a VM, only that VM attaches as a client.
// - The record ends by the VM's release, by proof at its gateway that it has exited, or by an
//   operator's command. A VM that loses it while it runs is fenced, and never attaches again.
// - Under an open handover, one VM at the destination registers, and takes the record with its
//   first write or when the source ends. If the handover ends first, only the latter remains, and a
//   write of the source fences that VM. So it does after a switchover or a waiting write.
// - A migrated or restored guest attaches in no other way, nor after a new plain writer.

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "protocol/attachment.h"
#include "writer/writer.h"

namespace walbd {

// A WriterOptions::fenced_handover_generation that matches every destination.
inline constexpr uint64_t kAnyHandoverGeneration = UINT64_MAX;
// One that matches a destination whose source has an unsynced log.
inline constexpr uint64_t kUnsyncedHandoverGeneration = UINT64_MAX - 1;
// One that matches none, and keeps the mark of an unsynced log for the promoted destination. Only
// its gateway sees whether the guest's rings have been reset.
inline constexpr uint64_t kUnverifiedHandoverGeneration = UINT64_MAX - 2;

// What a session does about replicas that another client session has claimed.
enum class ContentionRule : uint8_t {
  kRefuse,    // The session stops with kConflict.
  kWait,      // The record names the session's VM, so the other claim is temporary.
  kDisplace,  // The session attaches with AttachMode::kForced.
  kSkip,      // The other session's attach has made this one unnecessary.
};

struct OwnershipState {
  // Absent while the stores have format version 1. Its epoch is 0 for the volume's first record.
  std::optional<OwnershipRecord> record;
  uint64_t last_session_id = 0;             // Of the last client session, as the log names it.
  std::optional<uint64_t> last_seq;         // Of the adopted log. Absent in the probe phase.
  uint64_t trailing_epoch_start_count = 0;  // That log ends with at least this many epoch starts.
  // No quorum has reported `record`, so another quorum may still adopt an older one.
  bool may_be_uncommitted = false;
};

struct OwnershipDecision {
  OwnershipState state;  // For the session's epoch.
  ContentionRule contention_rule = ContentionRule::kRefuse;
  bool needs_attach = true;  // False if the session has nothing to change.
};

struct SessionState {
  uint64_t id = 0;
  bool has_attached = false;  // The session has committed an epoch, and no other client has since.
};

// Fails with kConflict if the session may not have the volume now, and with kPermissionDenied if
// its VM never may. `options` is non-const only for the call of `is_vm_gone`.
Result<OwnershipDecision> DecideOwnership(WriterOptions& options, SessionState session,
                                          const OwnershipState& state);

// Returns the error for a migrated or restored guest that has no usable handover.
Status RefuseMigratedGuest(std::string_view volume_name, std::string_view gateway_name);

// Whether `record` gives the volume to the VM of `options`.
bool IsRecordedVm(const WriterOptions& options, const OwnershipRecord& record);

// The id of a kForced session of a handover's destination carries a tag of that handover. So the
// log shows that the destination has taken the volume, even without an ownership record.
uint64_t GenerateSessionId(const WriterOptions& options, uint64_t random_bits);
// Whether `session_id` carries the tag of a handover that is no longer open.
bool HasExpiredHandoverTag(const VolumeSettings& settings, uint64_t session_id);

}  // namespace walbd

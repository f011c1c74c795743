#pragma once

#include <cstdint>

#include "protocol/log_entry.h"

namespace walbd {

struct LogMatch {
  enum class Kind : uint8_t {
    kProven,    // The logs are equal up to `seq`, which is at least the replica's commit seq.
    kUnproven,  // The writer lists no epoch as early as the commit seq, which is `seq`.
    kConflict,  // The writer's log lacks an entry that the replica has committed.
  };

  Kind kind = Kind::kConflict;
  uint64_t seq = 0;  // The last one that the replica keeps.

  bool operator==(const LogMatch&) const = default;
};

// Compares a replica's log with that of a writer, which has `writer_epochs`.
//
// Two logs that have an entry of the same epoch at the same seq are equal up to it. If the logs
// have no listed epoch in common, the replica keeps at most its committed entries. That loses
// nothing: the first epoch that the writer lists is either committed, on a quorum that this replica
// is not part of, or the first of the volume.
LogMatch MatchLogs(const EpochHistory& replica_epochs, uint64_t last_seq, uint64_t commit_seq,
                   const EpochHistory& writer_epochs);

// Whether one of `committed_epochs`, which need not be consecutive, shows that their log lacks the
// entry at `commit_seq` of a log with `replica_epochs`.
bool ConflictsWithEpochs(const EpochHistory& replica_epochs, uint64_t commit_seq,
                         const EpochHistory& committed_epochs);

// Returns the record of the epoch that contains `seq`, or zeros if none is listed.
EpochRecord FindEpoch(const EpochHistory& epochs, uint64_t seq);

}  // namespace walbd

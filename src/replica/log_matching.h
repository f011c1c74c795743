#pragma once

#include <cstdint>
#include <optional>

#include "protocol/log_entry.h"

namespace walbd {

// Returns the last seq that a replica keeps when it follows a writer whose log has `writer_epochs`,
// or nullopt if that log conflicts with an entry up to the replica's `commit_seq`.
//
// Two logs that have an entry of the same epoch at the same seq are equal up to it. If the logs
// have no listed epoch in common, the replica keeps only its committed entries. That loses nothing:
// the first epoch that the writer lists is either committed, on a quorum that this replica is not
// part of, or the first of the volume.
std::optional<uint64_t> FindMatchSeq(const EpochHistory& replica_epochs, uint64_t last_seq,
                                     uint64_t commit_seq, const EpochHistory& writer_epochs);

// Returns the record of the epoch that contains `seq`, or zeros if none is listed.
EpochRecord FindEpoch(const EpochHistory& epochs, uint64_t seq);

}  // namespace walbd

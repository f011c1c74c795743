#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/task.h"
#include "protocol/attachment.h"
#include "protocol/layout.h"
#include "protocol/store_client.h"

// Reads a volume that another session owns, without an epoch and without delaying that session.
//
// Every write that was acknowledged, or seen by a reader, is in the log of a member of any quorum.
// So a replica that has committed the highest seq in a quorum's logs returns that write or a newer
// one (P2, P3). Only members that follow a writer count, because it has checked their logs.

namespace walbd {

struct QuorumSample {
  // The seq that a read must wait for. Absent unless a quorum follows a writer.
  std::optional<uint64_t> barrier_seq;
  std::vector<Member> sources;               // The voters. Those that follow a writer come first.
  std::optional<VolumeLayout> newer_layout;  // Valid. It excludes the other results.
  std::optional<OwnershipRecord> ownership;  // The newest, if a quorum has answered.
  bool has_client_session = false;           // A member that has answered is claimed by a client.
  // The end of the highest log, if a quorum has answered and that entry is committed.
  std::optional<LogPosition> idle_position;
};

// Asks every member for its status, and returns once the replies decide the result.
Task<QuorumSample> SampleQuorum(StoreClient& client, VolumeLayout layout);

// Whether no quorum is left beside the members that have a smaller layout of the generation of
// `layout` or a later one. A restore of etcd causes that if it undoes a resize.
Task<bool> IsResizeUndone(StoreClient& client, VolumeLayout layout);

// `sample` has a barrier, and was requested after the read arrived. Fails with kCorruption if a
// block is damaged on every source. After kUnavailable, the caller tries again with a new sample.
// The blocks that are holes are appended to `holes`.
Task<Result<Buffer>> ReadAfterBarrier(StoreClient& client, QuorumSample sample, uint64_t offset,
                                      uint64_t size, std::vector<BlockRange>& holes);

}  // namespace walbd

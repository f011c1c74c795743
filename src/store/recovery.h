#pragma once

#include "store/store_core.h"

namespace walbd {

struct RecoveryResult {
  ShardFindings shard;
  StoreFindings store;
};

// Rebuilds a shard in memory from its checkpoints and journal. It writes only what repeats
// existing metadata, and zeros over foreign signatures, so a crash during recovery changes nothing.
// It waits for the recoveries of the other shards, so the caller reports an error to them through
// FlushMonitor::Fail.
//
//   The next batch has  It is known durable          A sector is unwritten  Otherwise
//   a damaged payload   apply it, marked as damaged  end (a torn write)     end, with kLastBatch
//   no valid header     end, with kDurableBatch      end (a torn write)     end, with kLastBatch
//
// In the last column, a batch is kept if the correction of single bytes makes it whole. A batch
// from before format version 4 has no stamps that show an unwritten sector. It is kept if its
// parity makes it whole, and otherwise counts as torn.
//
// A read error is no evidence of a torn write: ending before a batch with an unreadable block,
// or before a damaged one whose successor may be unreadable, always gives kDurableBatch.
Task<Result<RecoveryResult>> RecoverStore(StoreCore& core);

}  // namespace walbd

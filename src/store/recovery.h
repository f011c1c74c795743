#pragma once

#include "store/store_core.h"

namespace walbd {

struct RecoveryResult {
  JournalState state;           // At the end of the journal.
  bool has_lost_batch = false;  // The journal may have continued durably beyond that end.
  bool has_read_error = false;  // The result might differ if every block could be read.
};

// Rebuilds the store in memory from its checkpoints and journal. It writes only what repeats
// existing metadata, and zeros over foreign signatures, so a crash during recovery changes nothing.
//
//   The next batch has     A later header proves it durable    Otherwise (a torn write)
//   a damaged payload      apply it, marked as damaged         end before it
//   no valid header        end, with has_lost_batch            end
//
// A batch that may be torn is kept if the correction of single bytes or its parity makes it whole.
// A read error is no evidence of a torn write: ending before a batch with an unreadable block,
// or before a damaged one whose successor may be unreadable, always sets has_lost_batch.
Task<Result<RecoveryResult>> RecoverStore(StoreCore& core);

}  // namespace walbd

#pragma once

#include "store/store_core.h"

namespace walbd {

struct RecoveryResult {
  JournalState state;            // At the end of the journal.
  bool has_lost_header = false;  // The journal continued durably beyond that end.
};

// Rebuilds the store in memory from its checkpoints and journal. It writes only what repeats
// existing metadata, so a crash during recovery changes nothing.
//
//   The next batch                       A later header has a higher durable_position   Action
//   is valid                             -                                              apply it
//   has a payload that fails a checksum  yes: damage                                    apply it as
//   damaged has a payload that fails a checksum  no: a torn write                               end
//   before it has no valid header                  yes: damage end; has_lost_header has no valid
//   header                  no                                             end
Task<Result<RecoveryResult>> RecoverStore(StoreCore& core);

}  // namespace walbd

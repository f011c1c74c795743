#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "store/checksum_table.h"
#include "store/replica_record.h"

namespace walbd {

// Replaces the CRC32Cs that the checksum table has from before kIntegrityFormatVersion with block
// hashes. Reads supply the hashes, and the next flush round records them.
class HashBackfill {
 public:
  // A block that was read from the block region and matched `checksum`.
  struct Block {
    std::shared_ptr<ReplicaRecord> replica;
    uint32_t block = 0;
    uint32_t checksum = 0;
    uint32_t hash = 0;
  };

  // The handler runs when the first block is pending.
  void SetPendingHandler(Callback<> on_pending) { on_pending_ = std::move(on_pending); }
  // Drops `block` if too many are pending. A later read adds it again.
  void Add(Block block);
  bool IsEmpty() const { return blocks_.empty(); }
  // Returns the updates of the blocks that have not changed since they were read. They must precede
  // the other updates of their round.
  std::vector<ChecksumUpdate> TakeUpdates(const ChecksumTable& table);

 private:
  std::vector<Block> blocks_;
  Callback<> on_pending_ = [] {};
};

}  // namespace walbd

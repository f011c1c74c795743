#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "store/checksum_table.h"
#include "store/replica_record.h"

namespace walbd {

// Has the next flush round record new checksums for blocks that it does not write: the hashes of
// blocks from before kIntegrityFormatVersion, and the checksums that a damaged page has lost.
class ChecksumRewriter {
 public:
  struct Block {
    std::shared_ptr<ReplicaRecord> replica;
    uint64_t block = 0;
    uint32_t old_checksum = 0;
    uint32_t new_checksum = 0;
  };

  // The handler runs when the first block is pending.
  void SetPendingHandler(Callback<> on_pending) { on_pending_ = std::move(on_pending); }
  bool HasRoom(size_t block_count) const;
  Task<> WaitForRoom(EventLoop& loop, size_t block_count) const;
  // Needs HasRoom.
  void Add(Block block);
  bool IsEmpty() const { return blocks_.empty(); }
  // Returns the updates of the blocks that have not changed since they were added. They must
  // precede the other updates of their round.
  std::vector<ChecksumUpdate> TakeUpdates(const ChecksumTable& table);

 private:
  std::vector<Block> blocks_;
  Callback<> on_pending_ = [] {};
};

}  // namespace walbd

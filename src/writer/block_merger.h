#pragma once

#include <cstdint>
#include <vector>

#include "io/event_loop.h"
#include "protocol/log_entry.h"

namespace walbd {

// How long a read is retried after every replica has reported one of its blocks as damaged. A
// replica also reports a transient read error as damage.
inline constexpr Duration kDamageRetryPeriod = 2s;

// Collects the intact blocks of several replicas' replies to one read.
class BlockMerger {
 public:
  // `output` is zeroed, and has the size of the read's blocks.
  explicit BlockMerger(Buffer output);

  // Copies the missing blocks that are intact in `data`, which has passed IsValidBlockData.
  void AddReply(const BlockData& data);

  // The ascending indexes of the blocks that were damaged in every reply.
  const std::vector<uint32_t>& GetMissingIndexes() const { return missing_indexes_; }
  const Buffer& GetOutput() const { return output_; }
  // Appends the blocks that are holes to `holes`. The read starts at `first_block`.
  void AppendHoles(uint64_t first_block, std::vector<BlockRange>& holes) const;

 private:
  Buffer output_;
  std::vector<uint32_t> missing_indexes_;
  std::vector<bool> has_data_;
};

}  // namespace walbd

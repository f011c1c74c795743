#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>

#include "protocol/admin_messages.h"

namespace walbd {

// Records which blocks of a range are written.
class WriteWatch {
 public:
  // `blocks` has at most kMaxReadBlocks blocks.
  explicit WriteWatch(BlockRange blocks) : blocks_(blocks) {}

  void RecordWrite(BlockRange written) {
    const uint64_t end_block = std::min(written.GetEnd(), blocks_.GetEnd());
    for (uint64_t block = std::max(written.first, blocks_.first); block < end_block; ++block)
      is_written_.set(block - blocks_.first);
  }
  bool IsWritten(uint64_t block) const { return is_written_.test(block - blocks_.first); }

 private:
  BlockRange blocks_;
  std::bitset<kMaxReadBlocks> is_written_;
};

}  // namespace walbd

#include "writer/block_merger.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/checksum.h"
#include "protocol/block_ranges.h"

namespace walbd {

BlockMerger::BlockMerger(Buffer output)
    : output_(std::move(output)),
      missing_indexes_(output_.size() / kBlockSize),
      has_data_(missing_indexes_.size()) {
  std::iota(missing_indexes_.begin(), missing_indexes_.end(), 0);
}

void BlockMerger::AddReply(const BlockData& data) {
  const uint8_t* input = data.payload.data();
  for (size_t index = 0; index < data.checksums.size(); ++index) {
    if (data.checksums[index] == kHoleChecksum) continue;
    if (std::ranges::binary_search(missing_indexes_, index)) {
      std::copy_n(input, kBlockSize, output_.data() + index * kBlockSize);
      has_data_[index] = true;
    }
    input += kBlockSize;
  }
  std::erase_if(missing_indexes_, [&data](uint32_t index) {
    return !std::ranges::binary_search(data.damaged_indexes, index);
  });
}

void BlockMerger::AppendHoles(uint64_t first_block, std::vector<BlockRange>& holes) const {
  for (size_t index = 0; index < has_data_.size(); ++index) {
    if (!has_data_[index]) AppendBlock(holes, first_block + index);
  }
}

}  // namespace walbd

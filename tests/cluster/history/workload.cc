#include "tests/cluster/history/workload.h"

#include <algorithm>

#include "base/units.h"

namespace walbd::history {

Workload::Workload(uint64_t block_count, uint32_t read_percent, bool has_whole_blocks_only,
                   uint64_t seed)
    : half_block_count_(block_count / 2),
      read_percent_(read_percent),
      has_whole_blocks_only_(has_whole_blocks_only),
      random_(seed),
      sequential_block_(DrawBelow(half_block_count_)) {}

Request Workload::ChooseRequest() {
  if (DrawBelow(100) < read_percent_) {
    if (write_count_ == 0 || DrawBelow(3) != 0) return ChooseRange(RequestType::kRead);
    Request request = recent_writes_[DrawBelow(std::min(write_count_, recent_writes_.size()))];
    request.type = RequestType::kRead;
    return request;
  }
  Request request;
  if (DrawBelow(32) == 0) {
    const uint64_t block = half_block_count_ + sequential_block_++ % half_block_count_;
    request = {RequestType::kWrite, block * kSectorsPerBlock, kSectorsPerBlock};
  } else {
    request = ChooseRange(DrawBelow(25) == 0 ? RequestType::kWriteZeroes : RequestType::kWrite);
  }
  recent_writes_[write_count_++ % recent_writes_.size()] = request;
  return request;
}

Request Workload::ChooseRange(RequestType type) {
  const uint64_t block = DrawBelow(DrawBelow(4) == 0 ? kHotBlockCount : half_block_count_);
  Request request{type, block * kSectorsPerBlock, kSectorsPerBlock};
  const uint64_t shape = DrawBelow(100);
  if (shape < 12) {  // Parts of one to three blocks.
    request.first_sector += DrawBelow(kSectorsPerBlock);
    request.sector_count = 1 + DrawBelow(12);
  } else if (shape < 20) {  // A database page.
    request.sector_count *= 2 + DrawBelow(3);
  } else if (shape < 21) {
    request.sector_count = 1 + DrawBelow(kMaxRequestSectors);
  }
  if (has_whole_blocks_only_) {
    request.first_sector = block * kSectorsPerBlock;
    request.sector_count = RoundUp(request.sector_count, kSectorsPerBlock);
  }
  return request;
}

}  // namespace walbd::history

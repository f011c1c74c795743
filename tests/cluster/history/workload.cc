#include "tests/cluster/history/workload.h"

#include <algorithm>

#include "base/units.h"

namespace walbd::history {

Workload::Workload(uint64_t block_count, const WorkloadOptions& options, uint64_t seed)
    : half_block_count_(block_count / 2),
      options_(options),
      random_(seed),
      sequential_block_(DrawBelow(half_block_count_)) {}

Request Workload::ChooseRequest() {
  if (options_.has_all_commands && DrawBelow(20) == 0) return ChooseRareRequest();
  if (DrawBelow(100) < options_.read_percent) {
    if (write_count_ == 0 || DrawBelow(3) != 0) return ChooseRange(RequestType::kRead);
    Request request = recent_writes_[DrawBelow(std::min(write_count_, recent_writes_.size()))];
    request.type = RequestType::kRead;
    return request;
  }
  Request request;
  if (DrawBelow(options_.sequential_period) == 0) {
    const uint64_t block = half_block_count_ + sequential_block_++ % half_block_count_;
    request = {RequestType::kWrite, block * kSectorsPerBlock, kSectorsPerBlock};
  } else {
    request = ChooseRange(DrawBelow(25) == 0 ? RequestType::kWriteZeroes : RequestType::kWrite);
  }
  recent_writes_[write_count_++ % recent_writes_.size()] = request;
  return request;
}

Request Workload::ChooseRareRequest() {
  const bool is_read = DrawBelow(100) < options_.read_percent;
  Request request = ChooseRange(is_read ? RequestType::kFindHoles : RequestType::kDiscard);
  const uint64_t shape = DrawBelow(200);
  if (shape > 4) return request;
  uint64_t max_sector_count = kMaxDiscardSectors;
  if (shape > 0) {
    request.type = is_read ? RequestType::kRead : RequestType::kWrite;
    max_sector_count = kMaxPayloadSectors;
  }
  const uint64_t max_block_count =
      std::min(max_sector_count / kSectorsPerBlock,
               half_block_count_ - request.first_sector / kSectorsPerBlock);
  request.sector_count = (1 + DrawBelow(max_block_count)) * kSectorsPerBlock;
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
    request.sector_count = 1 + DrawBelow(kMediumRequestSectors);
  }
  if (options_.has_whole_blocks_only) {
    request.first_sector = block * kSectorsPerBlock;
    request.sector_count = RoundUp(request.sector_count, kSectorsPerBlock);
  }
  return request;
}

}  // namespace walbd::history

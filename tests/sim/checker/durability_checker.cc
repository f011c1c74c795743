#include "tests/sim/checker/durability_checker.h"

#include <bit>

namespace walbd::sim {

void DurabilityChecker::RecordDurableBlock(size_t node_index, const uint8_t* bytes) {
  node_masks_by_tag_[ReadContentTag(bytes)] |= uint32_t{1} << node_index;
}

Status DurabilityChecker::CheckAcknowledgedWrite(uint64_t write_id, CellRange cells) const {
  for (uint64_t block = cells.GetFirstBlock(); block < cells.GetEndBlock(); ++block) {
    // A writer may merge partial writes of a block before it replicates them.
    if (cells.ClipToBlock(block).GetSize() < kBlockSize) continue;
    const auto found = node_masks_by_tag_.find(MakeContentTag(write_id, block));
    const int node_count = found == node_masks_by_tag_.end() ? 0 : std::popcount(found->second);
    if (node_count < 2) {
      return MakeError(ErrorCode::kIo,
                       "P1: write {} was acknowledged while its block {} was durable on {} nodes",
                       write_id, block, node_count);
    }
  }
  return {};
}

}  // namespace walbd::sim

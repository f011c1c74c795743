#include "tests/sim/checker/durability_checker.h"

#include "io/device.h"

namespace walbd::sim {

void DurabilityChecker::RecordDurableBlock(size_t node_index, const uint8_t* bytes) {
  for (const uint8_t* sector = bytes; sector < bytes + kBlockSize; sector += kMinSectorSize) {
    if (!IsBlockStart(sector)) continue;
    DurableCopies& copies =
        copies_by_tag_.try_emplace(ReadContentTag(sector), DurableCopies{node_index}).first->second;
    if (copies.first_node_index != node_index) copies.has_second_node = true;
  }
}

Status DurabilityChecker::CheckAcknowledgedWrite(uint64_t write_id, CellRange cells) const {
  for (uint64_t block = cells.GetFirstBlock(); block < cells.GetEndBlock(); ++block) {
    // A writer may merge partial writes of a block before it replicates them.
    if (cells.ClipToBlock(block).GetSize() < kBlockSize) continue;
    const auto found = copies_by_tag_.find(MakeContentTag(write_id, block));
    if (found == copies_by_tag_.end() || !found->second.has_second_node) {
      return MakeError(ErrorCode::kIo,
                       "P1: write {} was acknowledged while its block {} was durable on {} nodes",
                       write_id, block, found == copies_by_tag_.end() ? 0 : 1);
    }
  }
  return {};
}

}  // namespace walbd::sim

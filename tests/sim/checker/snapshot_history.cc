#include "tests/sim/checker/snapshot_history.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace walbd::sim {

Status SnapshotHistory::RecordBlock(const VolumeHistory& volume, uint64_t block, ByteSpan data) {
  std::array<uint64_t, kCellsPerBlock> cells{};
  if (Status valid = IdentifyCells(CellRange::FromBlocks(block), data, cells); !valid) return valid;
  const auto known_cells = std::span(contents_).subspan(block * kCellsPerBlock, kCellsPerBlock);
  if (is_known_.at(block)) {
    if (std::ranges::equal(cells, known_cells)) return {};
    return MakeError(ErrorCode::kCorruption,
                     "P9: block {} of a snapshot has changed from the writes {} to {}", block,
                     known_cells, cells);
  }
  std::ranges::copy(cells, known_cells.begin());
  is_known_[block] = true;
  ++known_count_;
  if (!IsFullyRead()) return {};
  const Status status = volume.GetWriteLog().CheckSnapshot(contents_, begin_time_, end_time_);
  if (status) return {};
  return MakeError(ErrorCode::kCorruption, "P9: in a snapshot, {}", status.error().message);
}

Status SnapshotHistory::CheckChanges(const SnapshotHistory& newer,
                                     std::span<const BlockRange> changed) const {
  for (uint64_t cell = 0; cell < newer.contents_.size(); ++cell) {
    const uint64_t block = cell / kCellsPerBlock;
    const uint64_t content = cell < contents_.size() ? contents_[cell] : kZeroContent;
    const auto has_block = [block](const BlockRange& range) { return range.Contains(block); };
    if (content == newer.contents_[cell] || std::ranges::any_of(changed, has_block)) continue;
    return MakeError(ErrorCode::kCorruption,
                     "P9: two snapshots differ in block {}, which is not listed as changed", block);
  }
  return {};
}

}  // namespace walbd::sim

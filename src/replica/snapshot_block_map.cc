#include "replica/snapshot_block_map.h"

#include <iterator>

#include "protocol/admin_messages.h"
#include "protocol/block_ranges.h"

namespace walbd {
namespace {

constexpr size_t kMaxBlocksPerSnapshot = 4096;

}  // namespace

bool SnapshotBlockMap::AddBlock(uint64_t snapshot_id, uint64_t block) {
  absl::btree_set<uint64_t>& blocks = blocks_[snapshot_id];
  if (blocks.size() == kMaxBlocksPerSnapshot) return blocks.contains(block);
  blocks.insert(block);
  return true;
}

void SnapshotBlockMap::RemoveBlock(uint64_t snapshot_id, uint64_t block) {
  const auto position = blocks_.find(snapshot_id);
  if (position == blocks_.end()) return;
  position->second.erase(block);
  if (position->second.empty()) blocks_.erase(position);
}

SnapshotBlockMap::Batch SnapshotBlockMap::SelectBatch(EventLoop& loop) {
  const auto next = blocks_.upper_bound(last_snapshot_id_);
  const auto& [snapshot_id, blocks] = *(next == blocks_.end() ? blocks_.begin() : next);
  last_snapshot_id_ = snapshot_id;
  Batch batch{snapshot_id};
  auto position = std::next(
      blocks.begin(), blocks.size() > kMaxReadBlocks ? loop.GenerateRandom() % blocks.size() : 0);
  for (size_t count = 0; count < kMaxReadBlocks && position != blocks.end(); ++count)
    AppendBlock(batch.ranges, *position++);
  return batch;
}

}  // namespace walbd

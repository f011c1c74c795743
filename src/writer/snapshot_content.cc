#include "writer/snapshot_content.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/zero_check.h"
#include "protocol/block_ranges.h"
#include "protocol/block_reader.h"

namespace walbd {

SnapshotContent::SnapshotContent(StoreClient& client, VolumeLayout layout, uint64_t snapshot_id,
                                 AncestorAccess access,
                                 const SnapshotSource::FailureHandler& on_failure)
    : layout_(std::move(layout)),
      source_(client, snapshot_id, layout_.members, on_failure),
      ancestors_(client, layout_, std::move(access), on_failure) {}

void SnapshotContent::SetMembers(std::vector<Member> members) {
  layout_.members = members;
  source_.SetMembers(std::move(members));
}

// A block of zeros becomes a hole, so that a clone's discards stay discards in a backup.
Task<Result<BlockData>> SnapshotContent::ReadBlocks(std::vector<BlockRange> ranges,
                                                    ReadPriority priority) {
  Result<BlockData> data = co_await source_.ReadBlocks(ranges, priority);
  if (!data || !ancestors_.HasParent()) co_return data;
  const std::vector<uint64_t> blocks = ExpandRanges(ranges);
  const Buffer content = Buffer::AllocateZeroed(blocks.size() * kBlockSize);
  CopyIntactBlocks(*data, content);
  const BlockLocator locate_block = [&](uint64_t block) {
    return content.data() + (std::ranges::find(blocks, block) - blocks.begin()) * kBlockSize;
  };
  const Result<bool> is_filled =
      co_await ancestors_.FillHoles(ListHoles(ranges, *data), locate_block, priority);
  if (!is_filled) co_return std::unexpected(is_filled.error());
  size_t size = 0;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const uint8_t* bytes = content.data() + index * kBlockSize;
    uint32_t& checksum = data->checksums[index];
    if (IsAllZero({bytes, kBlockSize})) {
      checksum = kHoleChecksum;
      continue;
    }
    if (checksum == kHoleChecksum) checksum = ComputeBlockChecksum(bytes);
    if (size < index * kBlockSize) std::copy_n(bytes, kBlockSize, content.data() + size);
    size += kBlockSize;
  }
  data->payload = content.Slice(0, size);
  co_return data;
}

Task<Result<BlockList>> SnapshotContent::ListBlocks(uint64_t base_snapshot_id,
                                                    uint64_t first_block) {
  Result<BlockList> own = co_await source_.ListBlocks(base_snapshot_id, first_block);
  if (!own || base_snapshot_id != 0 || !ancestors_.HasParent()) co_return own;
  const Result<BlockList> inherited = co_await ancestors_.ListBlocks(first_block, own->end_block);
  if (!inherited) co_return inherited;
  co_return UniteBlockLists(*own, *inherited);
}

}  // namespace walbd

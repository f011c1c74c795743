#include "store/shard_layout.h"

#include <algorithm>

namespace walbd {
namespace {

// The size of a shard's checkpoint log is a multiple of this, which the scrub reads at a time.
constexpr uint64_t kShardLogAlignment = 256 * kKiB;
constexpr uint64_t kMinShardRingSize = 3 * kMiB;
// The root and the delta pages may take a quarter of a slice without lowering its replica limit.
constexpr uint64_t kMinRingBytesPerReplica = kCheckpointLogBytesPerReplica / 4 * 3;

// A further shard has half of its delta pages in each mirror.
uint64_t GetDeltaSizePerMirror(const Superblock& superblock) {
  return DivideRoundingUp(superblock.GetGroupCount(), 2) * kBlockSize;
}

uint64_t GetShardJournalSize(const Superblock& superblock) {
  return RoundDown(superblock.journal_size / superblock.GetShardCount(), kBlockSize);
}

// A ring as large as the delta pages in a slice is 8 times the mappings of a replica that fills the
// device.
uint64_t GetSliceSize(const Superblock& superblock, uint64_t min_ring_size) {
  const uint64_t delta_size = GetDeltaSizePerMirror(superblock);
  return RoundUp(kBlockSize + delta_size, kShardLogAlignment) +
         RoundUp(std::max(min_ring_size, delta_size), kShardLogAlignment);
}

uint64_t GetExtentSliceSize(const Superblock& superblock) {
  return GetSliceSize(superblock, superblock.further_shard_log_size);
}

// The last extent stays unused, because it may overlap the trailer.
uint64_t CountMetadataExtents(const Superblock& superblock) {
  return 1 + DivideRoundingUp(2 * GetExtentSliceSize(superblock) * superblock.further_shard_count,
                              kExtentSize);
}

// The part of a mirror that the further shards leave.
uint64_t GetFirstShareSize(const Superblock& superblock) {
  return superblock.checkpoint_log_size -
         superblock.further_shard_count * superblock.further_shard_log_size;
}

RingRegion GetSlice(const Superblock& superblock, uint32_t shard_index, size_t mirror) {
  const RingRegion log = superblock.GetCheckpointLog(mirror);
  if (superblock.metadata_extent_count > 0) {
    if (shard_index == 0) return log;
    const uint64_t size = GetExtentSliceSize(superblock);
    const uint64_t slice_index = mirror * superblock.further_shard_count + shard_index - 1;
    return {superblock.GetExtentOffset(superblock.GetDataExtentCount()) + slice_index * size, size};
  }
  const uint64_t first_size = GetFirstShareSize(superblock);
  if (shard_index == 0) return {log.offset, first_size};
  const uint64_t size = superblock.further_shard_log_size;
  return {log.offset + first_size + (shard_index - 1) * size, size};
}

}  // namespace

bool HasValidShardLayout(const Superblock& superblock) {
  const uint32_t extent_count = superblock.metadata_extent_count;
  if (superblock.further_shard_count == 0) return extent_count == 0;
  const uint64_t slice_size = superblock.further_shard_log_size;
  if (superblock.format_version < kFeatureFormatVersion ||
      superblock.further_shard_count >= kMaxShardCount ||
      GetShardJournalSize(superblock) < kMinJournalSize ||
      slice_size % kCheckpointLogBytesPerReplica != 0 || slice_size < kMinShardLogSize ||
      slice_size > superblock.checkpoint_log_size / superblock.GetShardCount()) {
    return false;
  }
  if (extent_count == 0) return slice_size >= GetSliceSize(superblock, kMinShardRingSize);
  return extent_count == CountMetadataExtents(superblock) && extent_count < superblock.extent_count;
}

std::optional<Superblock> PlanShards(const Superblock& superblock, uint64_t replica_count,
                                     uint64_t spare_extent_count, const StoreOptions& options) {
  const uint64_t log_size = superblock.checkpoint_log_size;
  const uint64_t unused_size =
      log_size - std::min(log_size, replica_count * kCheckpointLogBytesPerReplica);
  Superblock planned = superblock;
  for (uint64_t count = std::min<uint64_t>(
           std::min(options.max_shard_count, kMaxShardCount),
           superblock.journal_size / std::max(options.min_shard_journal_size, kMinJournalSize));
       count > 1; --count) {
    planned.further_shard_count = static_cast<uint32_t>(count - 1);
    planned.further_shard_log_size = RoundDown(
        std::min(log_size / count, unused_size / (count - 1)), kCheckpointLogBytesPerReplica);
    planned.metadata_extent_count = 0;
    if (HasValidShardLayout(planned)) return planned;
    planned.metadata_extent_count = static_cast<uint32_t>(CountMetadataExtents(planned));
    if (planned.metadata_extent_count <= spare_extent_count && HasValidShardLayout(planned))
      return planned;
  }
  return std::nullopt;
}

Superblock MakeShardView(const Superblock& superblock, uint32_t shard_index) {
  WALBD_CHECK(!superblock.shard && shard_index < superblock.GetShardCount());
  if (superblock.GetShardCount() == 1) return superblock;
  const uint64_t share_size =
      shard_index == 0 ? GetFirstShareSize(superblock) : superblock.further_shard_log_size;
  const uint64_t delta_size = shard_index == 0 ? 0 : GetDeltaSizePerMirror(superblock);
  const uint64_t slice_size = GetSlice(superblock, shard_index, 0).size;

  Superblock view = superblock;
  view.journal_size = GetShardJournalSize(superblock);
  view.checkpoint_log_size = RoundDown(slice_size - kBlockSize - delta_size, kShardLogAlignment);
  ShardRegions regions{
      .index = shard_index,
      .journal_offset = kHeaderRegionSize + shard_index * view.journal_size,
      .home_pages_offset = superblock.GetChecksumPageOffset(0),
      .max_replica_count = std::min(share_size / kCheckpointLogBytesPerReplica,
                                    view.checkpoint_log_size / kMinRingBytesPerReplica)};
  for (size_t mirror = 0; mirror < regions.root_offsets.size(); ++mirror) {
    const uint64_t offset = GetSlice(superblock, shard_index, mirror).offset;
    regions.root_offsets[mirror] = offset;
    regions.log_offsets[mirror] = offset + slice_size - view.checkpoint_log_size;
  }
  view.shard = regions;
  return view;
}

}  // namespace walbd

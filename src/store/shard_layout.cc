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

}  // namespace

bool HasValidShardLayout(const Superblock& superblock) {
  if (superblock.further_shard_count == 0) return true;
  const uint64_t slice_size = superblock.further_shard_log_size;
  const uint64_t delta_size = GetDeltaSizePerMirror(superblock);
  // `delta_size` is also 8 times the size of the mappings of a replica that fills the device.
  const uint64_t min_slice_size = RoundUp(kBlockSize + delta_size, kShardLogAlignment) +
                                  std::max(kMinShardRingSize, delta_size);
  return superblock.format_version >= kFeatureFormatVersion &&
         superblock.further_shard_count < kMaxShardCount &&
         GetShardJournalSize(superblock) >= kMinJournalSize &&
         slice_size % kCheckpointLogBytesPerReplica == 0 &&
         slice_size >= std::max(kMinShardLogSize, min_slice_size) &&
         slice_size <= superblock.checkpoint_log_size / superblock.GetShardCount();
}

std::optional<Superblock> PlanShards(const Superblock& superblock, uint64_t replica_count,
                                     const StoreOptions& options) {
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
    if (HasValidShardLayout(planned)) return planned;
  }
  return std::nullopt;
}

Superblock MakeShardView(const Superblock& superblock, uint32_t shard_index) {
  WALBD_CHECK(!superblock.shard && shard_index < superblock.GetShardCount());
  if (superblock.GetShardCount() == 1) return superblock;
  const uint64_t further_size = superblock.further_shard_log_size;
  const uint64_t first_size =
      superblock.checkpoint_log_size - superblock.further_shard_count * further_size;
  const uint64_t slice_size = shard_index == 0 ? first_size : further_size;
  const uint64_t slice_start = shard_index == 0 ? 0 : first_size + (shard_index - 1) * further_size;
  const uint64_t delta_size = shard_index == 0 ? 0 : GetDeltaSizePerMirror(superblock);

  Superblock view = superblock;
  view.journal_size = GetShardJournalSize(superblock);
  view.checkpoint_log_size = RoundDown(slice_size - kBlockSize - delta_size, kShardLogAlignment);
  ShardRegions regions{
      .index = shard_index,
      .journal_offset = kHeaderRegionSize + shard_index * view.journal_size,
      .home_pages_offset = superblock.GetChecksumPageOffset(0),
      .max_replica_count = std::min(slice_size / kCheckpointLogBytesPerReplica,
                                    view.checkpoint_log_size / kMinRingBytesPerReplica)};
  for (size_t mirror = 0; mirror < regions.root_offsets.size(); ++mirror) {
    const uint64_t offset = superblock.GetCheckpointLog(mirror).offset + slice_start;
    regions.root_offsets[mirror] = offset;
    regions.log_offsets[mirror] = offset + slice_size - view.checkpoint_log_size;
  }
  view.shard = regions;
  return view;
}

}  // namespace walbd

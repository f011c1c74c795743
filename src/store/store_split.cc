#include "store/store_split.h"

#include <utility>

#include "store/checkpointer.h"
#include "store/sector_stamp.h"
#include "store/shard_layout.h"

namespace walbd {
namespace {

Task<Status> WriteShardMirrors(Device& device, const StoreSplit& split, size_t mirror) {
  for (uint32_t index = 0; index < split.shards.size(); ++index) {
    const StoreSplit::Shard& shard = split.shards[index];
    const Status written =
        co_await StartCheckpointLog(device, MakeShardView(split.superblock, index), mirror,
                                    shard.log_position, shard.full_checkpoint);
    if (!written) co_return written;
  }
  co_return Status();
}

// Recovery must find a stamp where a shard's first batch starts. The old journal is drained.
Task<Status> StampFirstBlocks(Device& device, const StoreSplit& split) {
  for (uint32_t index = 0; index < split.shards.size(); ++index) {
    const Superblock view = MakeShardView(split.superblock, index);
    Buffer block = SectorStamps(view).MakeBlankSectors(0, kBlockSize);
    const Status written = co_await WriteDevice(device, view.GetJournal().offset, std::move(block),
                                                Device::Durability::kOnCompletion);
    if (!written) co_return written;
  }
  co_return Status();
}

}  // namespace

// Every new position is a lap beyond the old ones. The old batches, stamps and checkpoints that
// remain in the new rings therefore count as those of an earlier lap.
Task<StoreSplit> EncodeSplit(StoreCore& core, Superblock superblock, JournalState state) {
  StoreSplit split{.superblock = std::move(superblock)};
  const bool is_stamped =
      state.is_next_sector_stamped && state.position >= state.stamping_end_position;
  for (uint32_t index = 0; index < split.superblock.GetShardCount(); ++index) {
    const Superblock view = MakeShardView(split.superblock, index);
    const uint64_t position =
        RoundUp(state.position + core.superblock.journal_size, view.journal_size);
    const uint64_t progress = index == 0 ? state.position + state.progress_offset : 0;
    Checkpoint checkpoint{
        .is_full = true,
        .journal = {.position = position,
                    .previous_checksum = index,
                    .boot_count = state.boot_count,
                    .progress_offset = progress - position,  // Modulo 2^64.
                    .is_closed = state.is_closed,
                    .is_next_sector_stamped = true,
                    .stamping_end_position = is_stamped ? 0 : position + view.journal_size}};
    if (index == 0) checkpoint.delta_page_versions = core.region.GetChecksums().ListVersions(0);
    const uint64_t log_position =
        RoundUp(core.checkpoints.GetDurablePosition() + core.superblock.checkpoint_log_size,
                view.checkpoint_log_size);
    RecordBuilder builder;
    builder.Append(view.salt, log_position);
    builder.Append(checkpoint);
    if (index == 0) co_await AppendFullReplicas(core, view.checkpoint_log_size, builder);
    BufferList record = co_await builder.Seal(kCheckpointMagic, core.flush_pacer);
    split.shards.push_back({log_position, std::move(record)});
  }
  co_return split;
}

// Until the first superblock is written, the old log has mirror 0. From then on, the new logs have
// mirror 1. A recovery repairs the other mirror in both cases.
Task<Status> WriteSplit(Device& device, const StoreSplit& split) {
  Status status = co_await StampFirstBlocks(device, split);
  if (status) status = co_await WriteShardMirrors(device, split, 1);
  if (status) status = co_await WriteSuperblock(device, split.superblock);
  if (status) status = co_await WriteShardMirrors(device, split, 0);
  co_return status;
}

}  // namespace walbd

#include "tests/sim/cluster/replica_image.h"

#include <algorithm>
#include <iterator>

#include "base/codec.h"
#include "protocol/admin_messages.h"
#include "protocol/format_version.h"
#include "replica/log_matching.h"
#include "replica/replica_metadata.h"
#include "store/store.h"
#include "tests/sim/checker/block_content.h"
#include "tests/sim/runtime/simulation.h"

namespace walbd::sim {
namespace {

Task<std::vector<uint8_t>> ReadContent(ReplicaLog& log, uint64_t block_count) {
  log.Commit(log.GetLastPosition().seq);
  std::vector<uint8_t> content(block_count * kBlockSize);
  const uint64_t end_block = std::min(block_count, log.GetBlockCount());
  for (uint64_t block = 0; block < end_block; block += kMaxReadBlocks) {
    const BlockRange range{block, std::min<uint32_t>(kMaxReadBlocks, end_block - block)};
    Future<BlockData> read;
    log.Read({&range, 1}, read.MakeCallback());
    const BlockData data = co_await read;
    const std::vector<uint8_t> bytes = ExpandHoles(data);
    std::copy_n(bytes.data(), bytes.size(), content.data() + (block * kBlockSize));
  }
  co_return content;
}

}  // namespace

std::vector<ReplicaImage> ReadCompleteReplicas(Disk& disk, const VolumeLayout& layout) {
  Simulation simulation;
  Disk copy(simulation, disk.GetSize());
  copy.RestoreSnapshot(disk.TakeSnapshot());
  Process& process = simulation.CreateProcess("copy");
  const auto shards = simulation.RunTask(Store::OpenAllShards(process, copy.Open(process), {}));
  std::vector<ReplicaLog*> logs;
  for (const auto& shard : shards.value())
    std::ranges::copy(shard->GetReplicas(), std::back_inserter(logs));
  std::vector<ReplicaImage> images;
  for (ReplicaLog* log : logs) {
    ReplicaMetadata metadata;
    WALBD_CHECK(Decode(log->GetMetadata(), metadata));
    if (metadata.layout.volume_id != layout.volume_id) continue;
    LogPosition position = log->GetLastPosition();
    if (const std::optional<ResyncRecord>& resync = metadata.resync) {
      position = {FindEpoch(log->GetEpochs(), log->GetCommitSeq()).epoch, log->GetCommitSeq()};
      const bool has_copied_all = resync->cursor_block >= metadata.layout.GetBlockCount() &&
                                  resync->newest_position <= position &&
                                  shards->front()->GetFormatVersion() >= kFeatureFormatVersion;
      if (!has_copied_all && !resync->HasOnlyLoggedBlocks()) continue;
    }
    images.push_back({metadata.seeded_replica_id.value_or(log->GetReplicaId()), position,
                      simulation.RunTask(ReadContent(*log, layout.GetBlockCount()))});
  }
  return images;
}

std::vector<uint8_t> ExpandHoles(const BlockData& data) {
  std::vector<uint8_t> bytes(data.checksums.size() * kBlockSize);
  size_t payload_offset = 0;
  for (size_t index = 0; index < data.checksums.size(); ++index) {
    if (data.checksums[index] == kHoleChecksum) continue;
    std::copy_n(data.payload.Slice(payload_offset, kBlockSize).data(), kBlockSize,
                bytes.data() + (index * kBlockSize));
    payload_offset += kBlockSize;
  }
  return bytes;
}

std::vector<uint8_t> ExpandHoles(const BlockData& data, uint64_t first_block,
                                 std::span<const uint64_t> inherited_contents) {
  std::vector<uint8_t> bytes = ExpandHoles(data);
  const CellRange cells = CellRange::FromBlocks(first_block, data.checksums.size());
  for (uint64_t cell = cells.begin; cell < std::min(cells.end, inherited_contents.size()); ++cell) {
    if (data.checksums[cell / kCellsPerBlock - first_block] != kHoleChecksum) continue;
    std::ranges::copy(GenerateContent(inherited_contents[cell], {cell, cell + 1}).span(),
                      bytes.data() + CellRange{cells.begin, cell}.GetSize());
  }
  return bytes;
}

}  // namespace walbd::sim

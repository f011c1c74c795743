#include "store/lost_checksum_reporter.h"

#include <utility>

#include "base/checksum.h"

namespace walbd {

LostChecksumReporter::LostChecksumReporter(StoreCore& core)
    : core_(core), pacer_(core.loop, core.statistics) {
  core_.region.GetChecksums().SetLossHandler([this](uint32_t extent) {
    pending_extents_.add(extent);
    if (tasks_.GetTaskCount() == 0) tasks_.Spawn(ReportExtents());
  });
}

// No index maps an extent to its owner, so each pass searches for all pending extents.
Task<> LostChecksumReporter::ReportExtents() {
  while (!pending_extents_.isEmpty()) {
    co_await pacer_.Yield();
    const Roaring lost_extents = std::exchange(pending_extents_, Roaring());
    const auto replicas = core_.replicas;
    for (const auto& replica : replicas) {
      const ExtentMap& extents = replica->extents;
      for (auto index = extents.FindNextIndex(0); index && !replica->is_deleted;
           index = extents.FindNextIndex(*index + 1)) {
        if (lost_extents.contains(extents.Find(*index)->extent))
          co_await ReportExtent(*replica, *index);
        if (pacer_.CountWork(1)) co_await pacer_.Yield();
      }
    }
  }
}

Task<> LostChecksumReporter::ReportExtent(ReplicaRecord& replica, uint32_t logical_index) {
  const uint32_t extent = replica.extents.Find(logical_index)->extent;
  co_await core_.region.GetChecksums().Load(extent);
  pending_extents_.remove(extent);  // The load has added it again.
  const uint64_t first_block = uint64_t{logical_index} * kExtentBlocks;
  if (first_block + kExtentBlocks > replica.settings.block_count)
    co_await core_.checksum_rewriter.WaitForRoom(core_.loop, kExtentBlocks);
  const MappedExtent* mapped = replica.extents.Find(logical_index);
  if (replica.is_deleted || mapped == nullptr || mapped->extent != extent) co_return;
  const ChecksumTable::Checksums checksums = core_.region.GetChecksums().GetKnownChecksums(extent);
  for (uint32_t index = 0; index < kExtentBlocks; ++index) {
    if (checksums[index] != core_.superblock.GetUnknownChecksum()) continue;
    const uint64_t block = first_block + index;
    if (block < replica.settings.block_count) {
      replica.damaged_blocks.push_back(block);
    } else {
      core_.checksum_rewriter.Add(
          {replica.shared_from_this(), block, checksums[index], kHoleChecksum});
    }
  }
  replica.ReportDamagedBlocks();
}

}  // namespace walbd

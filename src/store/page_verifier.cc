#include "store/page_verifier.h"

#include <spdlog/spdlog.h>

namespace walbd {

Task<> PageVerifier::RunVerifyPages(uint64_t first_block, uint64_t end_block, Callback<> done) {
  co_await Sleep(core_.loop, Duration::zero());
  const ExtentMap& extents = replica_.extents;
  for (auto index = extents.FindNextIndex(first_block / kExtentBlocks);
       index && uint64_t{*index} * kExtentBlocks < end_block;
       index = extents.FindNextIndex(*index + 1)) {
    const bool is_intact =
        co_await core_.region.GetChecksums().VerifyPages(extents.Find(*index)->extent);
    if (!is_intact) co_await RewriteChecksums(*index);
  }
  if (!core_.device.HasFailed()) done();
}

// The checkpoint log keeps the updates until a compaction has written the pages.
Task<> PageVerifier::RewriteChecksums(uint32_t logical_index) {
  co_await core_.checksum_rewriter.WaitForRoom(core_.loop, kExtentBlocks);
  const MappedExtent* mapped = replica_.extents.Find(logical_index);
  const ExtentChecksums* checksums =
      mapped == nullptr ? nullptr : core_.region.GetChecksums().Find(mapped->extent);
  if (checksums == nullptr) co_return;
  core_.loop.CountEvent("store.checksum_page_rewritten");
  spdlog::warn("store {:016x} restores the damaged checksum page of extent {} from memory",
               core_.superblock.store_id, mapped->extent);
  core_.region.GetChecksums().MarkFullyUpdated(mapped->extent);
  uint64_t block = uint64_t{logical_index} * kExtentBlocks;
  for (const uint32_t checksum : *checksums)
    core_.checksum_rewriter.Add({replica_.shared_from_this(), block++, checksum, checksum});
}

}  // namespace walbd

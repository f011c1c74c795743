#include "store/checksum_rewriter.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

// Their updates take less than 1/32 of the smallest checkpoint log.
constexpr size_t kMaxPendingBlocks = 8192;
constexpr Duration kRewriterPollInterval = 100ms;

}  // namespace

bool ChecksumRewriter::HasRoom(size_t block_count) const {
  return blocks_.size() + block_count <= kMaxPendingBlocks;
}

Task<> ChecksumRewriter::WaitForRoom(EventLoop& loop, size_t block_count) const {
  while (!HasRoom(block_count)) co_await Sleep(loop, kRewriterPollInterval);
}

void ChecksumRewriter::Add(Block block) {
  blocks_.push_back(std::move(block));
  if (blocks_.size() == 1) on_pending_();
}

std::vector<ChecksumUpdate> ChecksumRewriter::TakeUpdates(const ChecksumTable& table) {
  // A repeated checksum must not undo a change of the same block.
  std::ranges::stable_partition(
      blocks_, [](const Block& block) { return block.old_checksum == block.new_checksum; });
  std::vector<ChecksumUpdate> updates;
  for (const auto& [replica, block, old_checksum, new_checksum] : std::exchange(blocks_, {})) {
    const MappedExtent* mapped = replica->extents.Find(block / kExtentBlocks);
    if (replica->is_deleted || mapped == nullptr) continue;
    const ExtentChecksums* checksums = table.Find(mapped->extent);
    const auto index = static_cast<uint16_t>(block % kExtentBlocks);
    // A later write has stored a hash, even if its block has the same CRC32C.
    if (checksums != nullptr && (*checksums)[index] == old_checksum)
      updates.push_back({mapped->extent, index, 1, new_checksum});
  }
  return updates;
}

}  // namespace walbd

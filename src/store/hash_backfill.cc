#include "store/hash_backfill.h"

#include <utility>

namespace walbd {
namespace {

// Their updates take less than 1/32 of the smallest checkpoint log.
constexpr size_t kMaxPendingBlocks = 8192;

}  // namespace

void HashBackfill::Add(Block block) {
  if (blocks_.size() == kMaxPendingBlocks) return;
  blocks_.push_back(std::move(block));
  if (blocks_.size() == 1) on_pending_();
}

std::vector<ChecksumUpdate> HashBackfill::TakeUpdates(const ChecksumTable& table) {
  std::vector<ChecksumUpdate> updates;
  for (const auto& [replica, block, checksum, hash] : std::exchange(blocks_, {})) {
    const MappedExtent* mapped = replica->extents.Find(block / kExtentBlocks);
    if (replica->is_deleted || mapped == nullptr) continue;
    const ExtentChecksums* checksums = table.Find(mapped->extent);
    const auto index = static_cast<uint16_t>(block % kExtentBlocks);
    // A later write has stored a hash, even if its block has the same CRC32C.
    if (checksums != nullptr && (*checksums)[index] == checksum)
      updates.push_back({mapped->extent, index, 1, hash});
  }
  return updates;
}

}  // namespace walbd

#include "store/checksum_table.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/checksum.h"

namespace walbd {
namespace {

constexpr size_t kSectorSize = 512;
constexpr size_t kSectorCount = kBlockSize / kSectorSize;
constexpr size_t kSectorChecksums = kExtentBlocks / kSectorCount;
constexpr size_t kSectorBodySize = kSectorChecksums * sizeof(uint32_t);
// Stands in for the checksums of a damaged sector. Zeros and almost all other data fail it.
constexpr uint32_t kUnknownChecksum = 1;
constexpr size_t kMaxPageWrites = 8;

void Fill(ChecksumTable::Checksums& checksums, const ChecksumUpdate& update) {
  std::fill_n(checksums.begin() + update.index, update.count, update.checksum);
}

}  // namespace

ChecksumTable::Page& ChecksumTable::GetPage(uint32_t extent) {
  const auto [position, is_new] = pages_.try_emplace(extent);
  if (is_new) position->second.id = ++next_page_id_;
  return position->second;
}

uint32_t ChecksumTable::ComputeSectorChecksum(uint32_t extent, size_t sector,
                                              const uint8_t* bytes) const {
  const auto seed = static_cast<uint32_t>(superblock_.salt + extent * kSectorCount + sector);
  return ComputeCrc32c({bytes, kSectorBodySize}, seed);
}

Task<> ChecksumTable::Load(uint32_t extent) {
  if (Find(extent) != nullptr) co_return;
  const uint64_t page_id = GetPage(extent).id;
  const Buffer block =
      co_await device_.ReadOrZero(superblock_.GetChecksumPageOffset(extent), kBlockSize);
  const auto position = pages_.find(extent);
  if (position == pages_.end() || position->second.id != page_id || position->second.checksums)
    co_return;
  loop_.CountEvent("store.checksum_page_loaded");
  auto checksums = std::make_unique<Checksums>();
  for (size_t sector = 0; sector < kSectorCount; ++sector) {
    const uint8_t* bytes = block.data() + sector * kSectorSize;
    uint32_t* output = checksums->data() + sector * kSectorChecksums;
    uint32_t stored_checksum = 0;
    std::memcpy(&stored_checksum, bytes + kSectorBodySize, sizeof(stored_checksum));
    if (stored_checksum == ComputeSectorChecksum(extent, sector, bytes)) {
      std::memcpy(output, bytes, kSectorBodySize);
    } else {
      loop_.CountEvent("store.checksum_sector_damaged");
      std::fill_n(output, kSectorChecksums, kUnknownChecksum);
    }
  }
  for (const ChecksumUpdate& update : std::exchange(position->second.updates, {}))
    Fill(*checksums, update);
  position->second.checksums = std::move(checksums);
}

void ChecksumTable::Apply(const ChecksumUpdate& update) {
  Page& page = GetPage(update.extent);
  if (!std::exchange(page.is_dirty, true)) dirty_extents_.add(update.extent);
  if (!page.checksums && update.count == kExtentBlocks) {
    page.checksums = std::make_unique<Checksums>();
    page.updates = {};
  }
  page.checksums ? Fill(*page.checksums, update) : page.updates.push_back(update);
}

void ChecksumTable::Remove(uint32_t extent) {
  pages_.erase(extent);
  dirty_extents_.remove(extent);
}

Task<uint64_t> ChecksumTable::WriteDirtyPages() {
  const Roaring extents = dirty_extents_;
  OperationCounter writes;
  uint64_t written_size = 0;
  for (const uint32_t extent : extents) {
    co_await writes.WaitUntilAtMost(kMaxPageWrites - 1);
    if (dirty_extents_.contains(extent)) co_await Load(extent);
    const Checksums* checksums = Find(extent);
    if (checksums == nullptr) continue;
    const Buffer block = Buffer::Allocate(kBlockSize);
    for (size_t sector = 0; sector < kSectorCount; ++sector) {
      uint8_t* bytes = block.data() + sector * kSectorSize;
      std::memcpy(bytes, checksums->data() + sector * kSectorChecksums, kSectorBodySize);
      const uint32_t checksum = ComputeSectorChecksum(extent, sector, bytes);
      std::memcpy(bytes + kSectorBodySize, &checksum, sizeof(checksum));
    }
    GetPage(extent).is_dirty = false;
    dirty_extents_.remove(extent);
    device_.Write(superblock_.GetChecksumPageOffset(extent), {block},
                  Device::Durability::kAfterSync, writes.Start());
    written_size += kBlockSize;
  }
  co_await writes.WaitUntilAtMost(0);
  co_return written_size;
}

}  // namespace walbd

#include "store/foreign_signatures.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "base/zero_check.h"
#include "store/device_io.h"
#include "store/sealed_record.h"

namespace walbd {
namespace {

// Of an MBR, a GPT's protective MBR, FAT and NTFS.
constexpr size_t kBootSignatureOffset = 510;
constexpr std::array<uint8_t, 2> kBootSignature = {0x55, 0xaa};
// md's default superblock is in the second block, and leaves the first unchanged.
constexpr std::array<uint8_t, 4> kMdMagic = {0xfc, 0x4e, 0x2b, 0xa9};
// mkswap writes only the first block, which ends with this.
constexpr std::array<uint8_t, 10> kSwapMagic = {'S', 'W', 'A', 'P', 'S', 'P', 'A', 'C', 'E', '2'};

struct OffsetRange {
  uint64_t start = 0;
  uint64_t end = 0;
};

// Also erases the device's partial block. Returns the number of whole blocks that it wrote.
Task<Result<uint64_t>> ZeroRanges(Device& device, std::vector<OffsetRange> ranges) {
  const Buffer zeros = Buffer::AllocateZeroed(kBlockSize);
  uint64_t block_count = 0;
  for (const OffsetRange range : ranges) {
    if (range.start == range.end) continue;
    const Result<Buffer> content =
        co_await ReadDevice(device, range.start, range.end - range.start);
    for (uint64_t offset = range.start; offset < range.end; offset += kBlockSize) {
      if (content && IsAllZero(content->span().subspan(offset - range.start, kBlockSize))) continue;
      Status written = co_await WriteDevice(device, offset, zeros, Device::Durability::kAfterSync);
      // An unreadable block that needs space is a hole, which has no signature.
      if (!written && !content && written.error().code == ErrorCode::kNoSpace) continue;
      if (!written) co_return std::unexpected(std::move(written.error()));
      ++block_count;
    }
  }
  Status status = device.ErasePartialBlock();
  if (status && block_count > 0) status = co_await SyncDevice(device);
  if (!status) co_return std::unexpected(std::move(status.error()));
  co_return block_count;
}

}  // namespace

Task<bool> HasLaterForeignSignature(Device& device, uint32_t format_version) {
  // The store uses only the first block of this range. A bad sector in it must not stop the store.
  const Result<Buffer> region = co_await ReadDevice(device, 0, kRootOffsets[0]);
  if (!region) co_return false;
  const ByteSpan bytes = region->span();
  const auto has_bytes = [bytes](size_t offset, ByteSpan expected) {
    return std::ranges::equal(bytes.subspan(offset, expected.size()), expected);
  };
  // A partitioning tool keeps the first sector's boot code, and with it the superblock.
  if (has_bytes(kBootSignatureOffset, kBootSignature)) co_return true;
  if (has_bytes(kBlockSize - kSwapMagic.size(), kSwapMagic)) co_return true;
  if (!PeekEnvelope(bytes, kSuperblockMagic, kBlockSize))
    co_return !IsAllZero(bytes.subspan(kBlockSize));
  // Release 0.1 left earlier signatures. A store erases them before it leaves that version.
  co_return format_version >= kExtensibleFormatVersion&& has_bytes(kBlockSize, kMdMagic);
}

Task<Status> EraseSignaturesBeforeFormat(Device& device) {
  std::vector<OffsetRange> ranges = {{kSuperblockOffsets[0] + kBlockSize, kSuperblockOffsets[1]},
                                     {kSuperblockOffsets[1] + kBlockSize, kHeaderRegionSize},
                                     {device.GetSize() - kTrailerSize, device.GetSize()}};
  const Result<uint64_t> block_count = co_await ZeroRanges(device, std::move(ranges));
  if (!block_count) co_return std::unexpected(block_count.error());
  co_return Status();
}

Task<Status> EraseSignaturesInUnusedSpace(Device& device, Superblock superblock,
                                          const ExtentPool& pool) {
  static_assert(kTrailerSize <= kExtentSize, "only the last extent can be in the trailer");
  uint64_t trailer_start = device.GetSize() - kTrailerSize;
  const uint64_t extents_end = superblock.GetExtentOffset(superblock.extent_count);
  if (extents_end > trailer_start && superblock.metadata_extent_count == 0 &&
      !pool.IsFree(superblock.extent_count - 1)) {
    spdlog::warn(
        "store {:016x} has data in its last 2 MiB, so a RAID signature may remain there; if "
        "`wipefs DEVICE` lists one, drain the node and run `walbd node format --force`",
        superblock.store_id);
    trailer_start = extents_end;
  }
  std::vector<OffsetRange> ranges = {{kSuperblockOffsets[0] + kBlockSize, kRootOffsets[0]},
                                     {kRootOffsets[0] + kBlockSize, kSuperblockOffsets[1]},
                                     {trailer_start, device.GetSize()}};
  const Result<uint64_t> block_count = co_await ZeroRanges(device, std::move(ranges));
  if (!block_count) co_return std::unexpected(block_count.error());
  if (*block_count > 0) {
    spdlog::info("store {:016x}: erased {} unused blocks that could hold foreign signatures",
                 superblock.store_id, *block_count);
  }
  co_return Status();
}

}  // namespace walbd

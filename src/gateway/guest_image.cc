#include "gateway/guest_image.h"

#include <algorithm>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace walbd {
namespace {

// A big-endian number in a structure of QEMU's qcow2 specification.
struct Field {
  size_t offset = 0;
  size_t size = 0;
};

constexpr std::string_view kMagic = "QFI\xfb";
constexpr Field kVersion{4, 4};
constexpr Field kL1EntryCount{36, 4};
constexpr Field kL1Offset{40, 8};
constexpr Field kSnapshotCount{60, 4};
constexpr Field kSnapshotTableOffset{64, 8};
constexpr Field kIncompatibleFeatures{72, 8};
constexpr Field kAutoclearFeatures{88, 8};
constexpr Field kHeaderSize{100, 4};
constexpr uint64_t kDirtyFeature = 1;
constexpr uint64_t kBitmapsFeature = 1;

constexpr Field kExtensionType{0, 4};
constexpr Field kExtensionDataSize{4, 4};
constexpr size_t kExtensionHeaderSize = 8;
constexpr uint64_t kBitmapsExtensionType = 0x23852875;
constexpr Field kBitmapDirectorySize{16, 8};
constexpr Field kBitmapDirectoryOffset{24, 8};

constexpr Field kBitmapFlags{12, 4};
constexpr Field kBitmapNameSize{18, 2};
constexpr Field kBitmapExtraSize{20, 4};
constexpr size_t kBitmapHeaderSize = 24;
constexpr uint64_t kBitmapInUseFlag = 1;

constexpr Field kSnapshotL1Offset{0, 8};
constexpr Field kSnapshotL1EntryCount{8, 4};
constexpr Field kSnapshotIdSize{12, 2};
constexpr Field kSnapshotNameSize{14, 2};
constexpr Field kSnapshotExtraSize{36, 4};
constexpr size_t kSnapshotHeaderSize = 40;

constexpr size_t kL1EntrySize = 8;
constexpr uint64_t kL2OffsetMask = 0x00ff'ffff'ffff'fe00;
constexpr size_t kAlignment = 8;
// An L1 table of this size maps 64 TiB with the default cluster size.
constexpr uint64_t kMaxTableSize = kMiB;

// Returns 0 for a field beyond the end of `bytes`.
uint64_t ReadField(std::string_view bytes, Field field) {
  if (bytes.size() < field.offset + field.size) return 0;
  uint64_t value = 0;
  for (const char byte : bytes.substr(field.offset, field.size)) {
    value = (value << 8) | static_cast<uint8_t>(byte);
  }
  return value;
}

void SkipEntry(std::string_view& table, uint64_t entry_size) {
  table.remove_prefix(std::min<uint64_t>(RoundUp(entry_size, kAlignment), table.size()));
}

// Returns the offsets of the L2 tables without trailing zeros, or nothing on a failure.
Task<std::optional<std::vector<uint64_t>>> ReadL1Table(const ImageReader& read_image,
                                                       uint64_t offset, uint64_t entry_count) {
  const uint64_t size = entry_count * kL1EntrySize;
  if (size > kMaxTableSize) co_return std::nullopt;
  const std::string table = co_await read_image(offset, size);
  if (table.size() != size) co_return std::nullopt;
  std::vector<uint64_t> l2_offsets;
  for (size_t entry_offset = 0; entry_offset < size; entry_offset += kL1EntrySize) {
    l2_offsets.push_back(ReadField(table, {entry_offset, kL1EntrySize}) & kL2OffsetMask);
  }
  while (!l2_offsets.empty() && l2_offsets.back() == 0) l2_offsets.pop_back();
  co_return l2_offsets;
}

Task<bool> HasBitmapInUse(const ImageReader& read_image, std::string_view header) {
  if ((ReadField(header, kAutoclearFeatures) & kBitmapsFeature) == 0) co_return false;
  std::string_view extension = header;
  SkipEntry(extension, ReadField(header, kHeaderSize));
  while (ReadField(extension, kExtensionType) != kBitmapsExtensionType) {
    if (ReadField(extension, kExtensionType) == 0) co_return false;
    SkipEntry(extension, kExtensionHeaderSize + ReadField(extension, kExtensionDataSize));
  }
  const std::string directory =
      co_await read_image(ReadField(extension, kBitmapDirectoryOffset),
                          std::min(ReadField(extension, kBitmapDirectorySize), kMaxTableSize));
  for (std::string_view entry = directory; !entry.empty();) {
    if ((ReadField(entry, kBitmapFlags) & kBitmapInUseFlag) != 0) co_return true;
    SkipEntry(entry, kBitmapHeaderSize + ReadField(entry, kBitmapExtraSize) +
                         ReadField(entry, kBitmapNameSize));
  }
  co_return false;
}

}  // namespace

// A snapshot shares its L2 tables with the image, so every write replaces an entry of the L1 table.
Task<bool> IsImageAtSnapshot(ImageReader read_image) {
  const std::string header = co_await read_image(0, kBlockSize);
  uint64_t snapshot_count = ReadField(header, kSnapshotCount);
  if (!header.starts_with(kMagic) || snapshot_count == 0) co_return false;
  const auto active_table = co_await ReadL1Table(read_image, ReadField(header, kL1Offset),
                                                 ReadField(header, kL1EntryCount));
  const std::string snapshots =
      co_await read_image(ReadField(header, kSnapshotTableOffset), kMaxTableSize);
  for (std::string_view entry = snapshots; active_table && snapshot_count > 0 && !entry.empty();
       --snapshot_count) {
    const auto table = co_await ReadL1Table(read_image, ReadField(entry, kSnapshotL1Offset),
                                            ReadField(entry, kSnapshotL1EntryCount));
    if (table == active_table) co_return true;
    SkipEntry(entry, kSnapshotHeaderSize + ReadField(entry, kSnapshotExtraSize) +
                         ReadField(entry, kSnapshotIdSize) + ReadField(entry, kSnapshotNameSize));
  }
  co_return false;
}

Task<bool> NeedsWritesToClose(ImageReader read_image) {
  const std::string header = co_await read_image(0, kBlockSize);
  if (!header.starts_with(kMagic) || ReadField(header, kVersion) < 3) co_return false;
  bool needs_writes = (ReadField(header, kIncompatibleFeatures) & kDirtyFeature) != 0;
  if (!needs_writes) needs_writes = co_await HasBitmapInUse(read_image, header);
  if (!needs_writes) co_return false;
  co_return !co_await IsImageAtSnapshot(read_image);
}

}  // namespace walbd

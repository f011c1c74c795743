#pragma once

// The superblock and the regions that it defines (docs/disk-format.md).

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/task.h"
#include "io/device.h"
#include "store/store.h"

namespace walbd {

inline constexpr uint64_t kSuperblockMagic = 0x4253'6462'6c61'77ULL;  // "walbdSB"
inline constexpr uint64_t kHeaderRegionSize = kMiB;
inline constexpr std::array<uint64_t, 2> kSuperblockOffsets = {0, 512 * kKiB};
inline constexpr std::array<uint64_t, 2> kRootOffsets = {256 * kKiB, 768 * kKiB};

// An extent has as many blocks as one checksum page describes: 127 in each of its 8 sectors.
inline constexpr uint32_t kExtentBlocks = 1016;
inline constexpr uint64_t kExtentSize = kExtentBlocks * kBlockSize;
// The extents that share a delta page.
inline constexpr uint32_t kGroupExtents = 32;

// A region that is addressed by a position that only grows.
struct RingRegion {
  uint64_t offset = 0;
  uint64_t size = 0;
};

// It fits in one sector, so a write of it is atomic.
struct Superblock {
  bool is_formatted = false;  // False while a format is in progress.
  uint64_t cluster_id = 0;
  uint64_t store_id = 0;
  uint64_t salt = 0;  // Secret from guests, so that their data cannot pass for a record.
  uint64_t journal_size = 0;
  uint64_t checkpoint_log_size = 0;
  uint32_t extent_count = 0;
  uint32_t format_version = kFirstFormatVersion;  // Of the store. It is the envelope's version.
  std::vector<std::string> required_features;     // See protocol/required_features.h.

  // Stands in for the checksum of a block whose own is lost. It is secret, so no guest can choose
  // data that matches it.
  uint32_t GetUnknownChecksum() const { return static_cast<uint32_t>(salt >> 32) | 2; }
  // Likewise, for a block whose copy a resync has deferred.
  uint32_t GetDeferredChecksum() const { return GetUnknownChecksum() ^ 1; }
  // The salt of a doubtful block's hash, which therefore fails the ordinary check.
  uint64_t GetDoubtfulSalt() const { return ~salt; }

  RingRegion GetJournal() const { return {kHeaderRegionSize, journal_size}; }
  RingRegion GetCheckpointLog(size_t mirror) const {
    return {kHeaderRegionSize + journal_size + mirror * checkpoint_log_size, checkpoint_log_size};
  }
  uint64_t GetChecksumPageOffset(uint64_t extent) const {
    return GetCheckpointLog(2).offset + extent * kBlockSize;
  }
  uint64_t GetGroupCount() const { return DivideRoundingUp(extent_count, kGroupExtents); }
  uint64_t GetDeltaPageOffset(uint64_t group_index) const {
    return GetChecksumPageOffset(extent_count + group_index);
  }
  uint64_t GetExtentOffset(uint64_t extent) const {
    return GetDeltaPageOffset(GetGroupCount()) + extent * kExtentSize;
  }

  static void VisitFields(auto& self, auto& visit) {
    visit(self.is_formatted, self.cluster_id, self.store_id, self.salt, self.journal_size,
          self.checkpoint_log_size, self.extent_count);
  }
  static void VisitExtensions(auto& self, auto& visit) { visit(200, self.required_features); }
};

Buffer SealSuperblock(const Superblock& superblock);
// Fails as ReadStoreIdentity does.
Task<Result<Superblock>> ReadSuperblock(Device& device);

}  // namespace walbd

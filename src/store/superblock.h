#pragma once

// The superblock and the regions that it defines (docs/disk-format.md).

#include <array>
#include <cstdint>
#include <optional>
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

inline constexpr uint64_t kExtentSize = kExtentBlocks * kBlockSize;
// The extents that share a delta page.
inline constexpr uint32_t kGroupExtents = 32;

// A full checkpoint with every replica's spill at its limit still fits in a quarter of the
// checkpoint log.
inline constexpr uint64_t kCheckpointLogBytesPerReplica = 512 * kKiB;

// A region that is addressed by a position that only grows.
struct RingRegion {
  uint64_t offset = 0;
  uint64_t size = 0;
};

// Where one of several shards has its metadata.
struct ShardRegions {
  uint32_t index = 0;
  uint64_t journal_offset = 0;
  std::array<uint64_t, 2> root_offsets{};  // The delta pages of a further shard follow them.
  std::array<uint64_t, 2> log_offsets{};
  uint64_t home_pages_offset = 0;
  uint64_t max_replica_count = 0;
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
  uint32_t further_shard_count = 0;               // The shards after shard 0.
  uint64_t further_shard_log_size = 0;            // What each of them takes from each mirror.
  // If it is not 0, the further shards have their slices in this many last extents instead.
  uint32_t metadata_extent_count = 0;
  // Set in a shard's view (store/shard_layout.h), which is never stored. The sizes of the journal
  // and of the checkpoint log, and all offsets, are then those of the shard.
  std::optional<ShardRegions> shard;

  uint32_t GetShardCount() const { return further_shard_count + 1; }
  // The extents that replicas may use.
  uint32_t GetDataExtentCount() const { return extent_count - metadata_extent_count; }
  uint32_t GetShardIndex() const { return shard ? shard->index : 0; }
  uint64_t GetMaxReplicaCount() const {
    return shard ? shard->max_replica_count : checkpoint_log_size / kCheckpointLogBytesPerReplica;
  }

  // Stands in for the checksum of a block whose own is lost. It is secret, so no guest can choose
  // data that matches it.
  uint32_t GetUnknownChecksum() const { return static_cast<uint32_t>(salt >> 32) | 2; }
  // Likewise, for a block whose copy a resync has deferred.
  uint32_t GetDeferredChecksum() const { return GetUnknownChecksum() ^ 1; }
  // The salt of a doubtful block's hash, which therefore fails the ordinary check.
  uint64_t GetDoubtfulSalt() const { return ~salt; }

  RingRegion GetJournal() const {
    return {shard ? shard->journal_offset : kHeaderRegionSize, journal_size};
  }
  std::array<uint64_t, 2> GetRootOffsets() const {
    return shard ? shard->root_offsets : kRootOffsets;
  }
  RingRegion GetCheckpointLog(size_t mirror) const {
    return {shard ? shard->log_offsets[mirror]
                  : kHeaderRegionSize + journal_size + mirror * checkpoint_log_size,
            checkpoint_log_size};
  }
  uint64_t GetChecksumPageOffset(uint64_t extent) const {
    return (shard ? shard->home_pages_offset : GetCheckpointLog(2).offset) + extent * kBlockSize;
  }
  uint64_t GetGroupCount() const { return DivideRoundingUp(extent_count, kGroupExtents); }
  uint64_t GetDeltaPageOffset(uint64_t group_index) const {
    if (GetShardIndex() == 0) return GetChecksumPageOffset(extent_count + group_index);
    return GetRootOffsets()[group_index % 2] + (1 + group_index / 2) * kBlockSize;
  }
  uint64_t GetExtentOffset(uint64_t extent) const {
    return GetChecksumPageOffset(extent_count + GetGroupCount()) + extent * kExtentSize;
  }

  static void VisitFields(auto& self, auto& visit) {
    visit(self.is_formatted, self.cluster_id, self.store_id, self.salt, self.journal_size,
          self.checkpoint_log_size, self.extent_count);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(55, self.further_shard_count);
    visit(56, self.further_shard_log_size);
    visit(57, self.metadata_extent_count);
    visit(200, self.required_features);
  }
};

Buffer SealSuperblock(const Superblock& superblock);
// Writes both copies durably, in turn.
Task<Status> WriteSuperblock(Device& device, Superblock superblock);
// Fails as ReadStoreIdentity does.
Task<Result<Superblock>> ReadSuperblock(Device& device);

}  // namespace walbd

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <functional>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"
#include "tests/sim/runtime/random.h"

namespace walbd::sim {

inline constexpr uint64_t kSectorSize = 512;
inline constexpr uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;

// The sparse content of a disk: for each 4 KiB block, its durable version and the unsynced versions
// written since. Versions are immutable, so a copy of the image shares them.
class DiskImage {
 public:
  // Receives the content of each block that is not all zero, as it becomes durable.
  using DurabilityObserver = std::function<void(const uint8_t* bytes)>;

  void SetDurabilityObserver(DurabilityObserver observer) { observer_ = std::move(observer); }
  // Replaces the content and keeps the observer.
  void AssignContent(DiskImage other);

  // Returns the newest version. The pointer is valid until the image next changes.
  const uint8_t* GetBlock(uint64_t index) const;
  bool IsAllocated(uint64_t index) const;
  // Returns the indexes of the allocated blocks in [begin_index, end_index).
  std::vector<uint64_t> ListAllocatedBlocks(uint64_t begin_index, uint64_t end_index) const;
  size_t GetUnsyncedBlockCount() const { return unsynced_indexes_.size(); }

  // The block stays unreadable until it is next written.
  void MarkUnreadable(uint64_t index) { unreadable_indexes_.insert(index); }
  bool IsReadable(uint64_t index) const { return !unreadable_indexes_.contains(index); }

  void WriteBlock(uint64_t index, const uint8_t* bytes, bool is_durable);
  // Deallocates the block. Until a sync, it may revert to an earlier version.
  void DiscardBlock(uint64_t index, Random& random);

  // Identifies the writes so far, for SyncThrough.
  uint64_t GetLastWriteId() const { return last_write_id_; }
  void SyncThrough(uint64_t write_id);
  // Gives each unsynced sector one of its versions, and makes that durable.
  void DropUnsyncedVersions(Random& random);

 private:
  struct Version {
    uint64_t write_id = 0;
    Buffer bytes;  // Empty if all zero.
  };

  struct Block {
    Buffer durable_bytes;
    std::vector<Version> unsynced_versions;
    bool is_allocated = false;
  };

  static Buffer MixVersions(const Block& block, Random& random);
  void SetDurableBytes(Block& block, Buffer bytes);

  DurabilityObserver observer_;
  absl::btree_map<uint64_t, Block> blocks_;
  absl::btree_set<uint64_t> unsynced_indexes_;
  absl::btree_set<uint64_t> unreadable_indexes_;
  uint64_t last_write_id_ = 0;
};

}  // namespace walbd::sim

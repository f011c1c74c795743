#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <roaring/roaring.hh>
#include <span>
#include <vector>

#include "store/snapshot_format.h"

namespace walbd {

// What memory keeps of a delta's index: its blocks, and the page that has the entry of each. That
// takes about 4 bytes a block, as its checksum would. The entries of full pages stay on the device.
class SnapshotIndex {
 public:
  const Roaring& GetBlocks() const { return blocks_; }
  uint64_t GetEntryCount() const { return stored_page_count_ * kIndexPageEntries + tail_.size(); }
  uint32_t GetChecksum() const { return checksum_; }
  // The pages below this one are full, and are read from the device.
  uint64_t GetStoredPageCount() const { return stored_page_count_; }
  // The entries after the stored pages.
  std::span<const PreservedBlock> GetTail() const { return tail_; }

  void AddEntries(std::span<const PreservedBlock> entries);
  // The device has the full pages of the tail.
  void DropFullPages();

  // Returns the page with the last entry for `block`, which is in GetBlocks.
  uint64_t FindPage(uint32_t block);
  // Whether a block has more than one entry.
  bool HasReplacedEntries() const { return has_replaced_entries_; }
  // `page` is a stored page.
  bool IsPageIntact(uint64_t page, ByteSpan bytes) const;

 private:
  // The entries of 4,096 consecutive blocks in 2^20 consecutive pages.
  struct Chunk {
    std::vector<uint32_t> values;  // The low 12 bits of the block, then the low 20 of the page.
    uint32_t sorted_count = 0;     // The rest is sorted by the next lookup.
  };

  Roaring blocks_;
  absl::flat_hash_map<uint64_t, Chunk> chunks_;
  std::vector<uint32_t> page_checksums_;  // The CRC32C of all entries up to the end of each page.
  uint32_t checksum_ = 0;
  bool has_replaced_entries_ = false;
  uint64_t stored_page_count_ = 0;
  std::vector<PreservedBlock> tail_;
};

}  // namespace walbd

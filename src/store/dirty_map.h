#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>

#include "protocol/log_entry.h"

namespace walbd {

// Maps each block of a replica to the newest committed entry that covers it, until that entry is in
// the block region. Uncommitted entries are not listed, so a truncation does not touch it.
class DirtyMap {
 public:
  // Entries are added, and later removed, in the order of their seqs.
  void Add(const LogEntry& entry);
  void Remove(const LogEntry& entry);
  // Returns the entry's seq, or 0 if the block region is current.
  uint64_t Find(uint64_t block) const;

 private:
  struct ZeroRange {
    uint64_t end_block = 0;
    uint64_t seq = 0;
  };

  // Shards keep each rehash short.
  static constexpr size_t kShardCount = 16;

  std::array<absl::flat_hash_map<uint32_t, uint64_t>, kShardCount> writes_;
  absl::btree_map<uint64_t, ZeroRange> zeros_;  // Disjoint, by first block.
};

}  // namespace walbd

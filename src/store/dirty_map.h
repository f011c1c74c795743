#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <vector>

#include "protocol/log_entry.h"

namespace walbd {

// Maps each block of a replica to the newest committed entry that covers it, until that entry is in
// the block region. Uncommitted entries are not listed, so a truncation does not touch it.
class DirtyMap {
 public:
  // Holds the written blocks of all replicas of a store. While the flusher keeps up it is small
  // enough to stay in the processor's cache, which hundreds of separate tables do not.
  class Table {
   public:
    explicit Table(uint64_t journal_size);

   private:
    friend class DirtyMap;

    // Consecutive blocks share a slot. A tag is 0, or a seq's low bits with the top bit set.
    using Tags = std::array<uint32_t, 8>;
    using Shard = absl::flat_hash_map<uint64_t, Tags>;

    size_t GetShardIndex(uint64_t key) const;

    std::vector<Shard> shards_;  // They keep each rehash short.
    uint32_t map_count_ = 0;
  };

  // The owner removes every entry before it destroys the map, unless it destroys `table` too.
  explicit DirtyMap(Table& table) : table_(table), id_(table.map_count_++) {}

  // Entries are added, and later removed, in the order of their seqs. `on_superseded` receives the
  // seq of each write that `entry`, if it is a write, replaces in whole or in part.
  void Add(const LogEntry& entry, absl::FunctionRef<void(uint64_t)> on_superseded);
  void Remove(const LogEntry& entry);
  // Returns the entry's seq, or 0 if the block region is current.
  uint64_t Find(uint64_t block) const;
  void PrefetchSlot(uint64_t block) const;
  bool HasZeros() const { return !zeros_.empty(); }

 private:
  struct ZeroRange {
    uint64_t end_block = 0;
    uint64_t seq = 0;
  };

  uint64_t GetKey(uint64_t block) const;
  uint64_t GetSeq(uint32_t tag) const;
  void AddZero(const LogEntry& entry);
  void RemoveZero(const LogEntry& entry);

  Table& table_;
  const uint32_t id_;
  uint64_t last_seq_ = 0;
  uint64_t removed_seq_ = 0;
  absl::btree_map<uint64_t, ZeroRange> zeros_;  // Disjoint, by first block.
};

}  // namespace walbd

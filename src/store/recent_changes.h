#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <roaring/roaring.hh>
#include <vector>

#include "protocol/log_entry.h"

namespace walbd {

// The newest part of a replica's change record, divided by seq. It is kept in memory only.
//
// The durable record answers every query with all changes since its start. A resync that has missed
// a few seconds of the log needs only those. Segments grow with their age, so that an answer has at
// most about 1.5 times the entries that were asked for.
class RecentChanges {
 public:
  using BlockSets = std::vector<std::shared_ptr<const Roaring>>;

  // Every flushed entry since the last Clear is added, in order, unless `blocks` is empty.
  void Add(uint64_t seq, BlockRange blocks);
  void Clear() { segments_.clear(); }
  // Returns sets that cover the added entries above `after_seq`, or nullopt if the segments start
  // later. The sets stay valid, and may gain the blocks of later entries.
  std::optional<BlockSets> FindBlockSets(uint64_t after_seq) const;

 private:
  struct Segment {
    uint64_t after_seq = 0;
    uint64_t last_seq = 0;
    uint64_t entry_count = 0;
    std::shared_ptr<Roaring> blocks = std::make_shared<Roaring>();
  };

  void MergeSegments();

  std::vector<Segment> segments_;  // The oldest is first.
};

}  // namespace walbd

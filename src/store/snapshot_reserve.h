#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "store/block_region.h"

namespace walbd {

// Keeps free extents for the blocks that a replica's admitted entries will preserve, so that the
// flusher never waits for them. An entry's *charge* is an upper bound of those blocks.
class SnapshotReserve {
 public:
  // Which of the reserved extents an allocation may use. It takes spare extents beyond those.
  enum class Purpose : uint8_t {
    kPreservation,  // All.
    kMerge,         // The working space, so that a merge proceeds on a full store.
    kImport,        // None.
  };

  // Returns false if the store lacks the spare extents for one more entry with `charge`.
  bool TryReserve(BlockRegion& region, uint64_t charge);
  // The entry was admitted by TryReserve, or is being recovered.
  void AddCharge(BlockRegion& region, uint64_t seq, uint64_t charge);
  // The entries after `seq` have left the log.
  void RemoveChargesAfter(uint64_t seq);
  // The entries up to `seq` need no more space. The working space is kept if `has_deltas`.
  void Settle(BlockRegion& region, uint64_t seq, bool has_deltas);
  void ReleaseExtents(BlockRegion& region) { Resize(region, 0); }

  uint64_t GetTotalCharge() const { return total_charge_; }
  uint64_t GetLastChargedSeq() const { return charges_.empty() ? 0 : charges_.back().seq; }

  // Returns fewer than `extent_count` extents if the store is full.
  std::vector<uint32_t> AllocateExtents(BlockRegion& region, uint64_t extent_count,
                                        Purpose purpose);

  // The most extents that a delta takes for `block_count` blocks, with the working space.
  static uint64_t CountMaxExtents(uint64_t block_count);

 private:
  struct Charge {
    uint64_t seq = 0;
    uint64_t block_count = 0;
  };

  // Returns false if it cannot grow.
  bool Resize(BlockRegion& region, uint64_t extent_count);

  std::deque<Charge> charges_;
  uint64_t total_charge_ = 0;
  uint64_t extent_count_ = 0;
  // Recovery has reserved extents that may not be free, for blocks that may be preserved already.
  // The reserve then has no surplus, so each new charge has to grow it, which proves it whole.
  bool is_estimate_ = false;
};

}  // namespace walbd

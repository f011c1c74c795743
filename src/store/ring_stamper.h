#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>

#include "store/device_io.h"
#include "store/sector_stamp.h"

namespace walbd {

// Writes blank sectors ahead of the journal's head for one lap, where the ring has sectors without
// a valid stamp: after the switch to format version 4, and after damage. A batch is written only
// over stamped sectors, so that its unwritten sectors cannot be taken for damage.
class RingStamper {
 public:
  // `on_stamped` runs after each write.
  RingStamper(StoreDevice& device, const Superblock& superblock,
              std::move_only_function<void()> on_stamped)
      : device_(device),
        region_(superblock.GetJournal()),
        stamps_(superblock),
        on_stamped_(std::move(on_stamped)) {}

  // The sectors in [position, end_position) need stamps. Both are multiples of kBlockSize. It is
  // called at most once; until then, all sectors count as stamped.
  void Start(uint64_t position, uint64_t end_position) {
    stamped_position_ = requested_position_ = position;
    end_position_ = end_position;
  }
  // Stamps some distance beyond `head_position`, and only below `free_end_position`.
  void StampAhead(uint64_t head_position, uint64_t free_end_position);

  // Whether the free sectors below `position` have durable stamps.
  bool IsStamped(uint64_t position) const {
    return std::min(position, end_position_) <= stamped_position_;
  }
  uint64_t GetEndPosition() const { return end_position_; }
  // The stamper may have overwritten the ring below this position.
  uint64_t GetRequestedPosition() const { return requested_position_; }

 private:
  StoreDevice& device_;
  const RingRegion region_;
  const SectorStamps stamps_;
  std::move_only_function<void()> on_stamped_;
  uint64_t stamped_position_ = 0;
  uint64_t requested_position_ = 0;
  uint64_t end_position_ = 0;
};

}  // namespace walbd

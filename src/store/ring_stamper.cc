#include "store/ring_stamper.h"

namespace walbd {
namespace {

// Blank sectors replace entries that are retained for peers, so the distance is limited.
constexpr uint64_t kMaxStampDistance = 16 * kMiB;
constexpr uint64_t kStampDistancesPerJournal = 16;
constexpr uint64_t kMaxStampWriteSize = 2 * kMiB;

}  // namespace

void RingStamper::StampAhead(uint64_t head_position, uint64_t free_end_position) {
  if (stamped_position_ >= end_position_ || requested_position_ > stamped_position_) return;
  const uint64_t distance = std::min(kMaxStampDistance, region_.size / kStampDistancesPerJournal);
  if (stamped_position_ >= head_position + distance / 2) return;
  const uint64_t position =
      std::min({RoundUp(head_position + distance, kBlockSize),
                stamped_position_ + kMaxStampWriteSize, free_end_position, end_position_});
  if (position <= stamped_position_) return;
  requested_position_ = position;
  device_.WriteRing(region_, stamped_position_,
                    {stamps_.MakeBlankSectors(stamped_position_, position - stamped_position_)},
                    [this] {
                      stamped_position_ = requested_position_;
                      on_stamped_();
                    });
}

}  // namespace walbd

#pragma once

#include <cstdint>

#include "base/units.h"
#include "protocol/writer_messages.h"

namespace walbd {

// One member's rate for one volume, beside its store's rate for all volumes. Both cover the time up
// to the store's last report, so a member that stops answering does not lower either.
class MemberRate {
 public:
  void AddEntries(uint64_t entry_count) { entry_count_ += entry_count; }
  // Ends a sample.
  void RecordReport(const Progress& progress, TimePoint now);

  // Whether the member's store appends about as much as that of `peer` is known to sustain. A lag
  // then comes from the store's other volumes, and not from a fault.
  bool IsStoreAsFastAs(const MemberRate& peer, TimePoint now) const;
  double GetEntriesPerSecond() const { return seconds_ > 0 ? decayed_entry_count_ / seconds_ : 0; }

 private:
  TimePoint report_time_ = TimePoint::min();
  uint64_t entry_count_ = 0;  // Since `report_time_`.
  // Decaying sums over the samples.
  double decayed_entry_count_ = 0;
  double seconds_ = 0;
  double store_blocks_per_second_ = 0;
  double store_capacity_blocks_per_second_ = 0;
};

}  // namespace walbd

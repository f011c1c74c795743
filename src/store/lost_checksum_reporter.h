#pragma once

#include <cstdint>
#include <roaring/roaring.hh>

#include "store/store_core.h"

namespace walbd {

// Reports every block whose checksum is lost to its replica's observer, so that it is repaired
// while the other copies are intact, and not when the scrub reaches it. A block past the
// replica's end becomes a hole again, because a resize may expose it.
class LostChecksumReporter {
 public:
  explicit LostChecksumReporter(StoreCore& core);

 private:
  Task<> ReportExtents();
  Task<> ReportExtent(ReplicaRecord& replica, uint32_t logical_index);

  StoreCore& core_;
  WorkPacer pacer_;
  Roaring pending_extents_;
  TaskGroup tasks_;
};

}  // namespace walbd

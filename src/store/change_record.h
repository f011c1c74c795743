#pragma once

#include <cstddef>

#include "base/task.h"
#include "store/replica_record.h"
#include "store/work_pacer.h"

namespace walbd {

// If the change record in `base` has more than `range_budget` ranges, rounds them outward to the
// smallest power of two that leaves at most half of that budget, or one range. The record stays a
// superset of the changes. Returns whether it was rounded.
Task<bool> CoarsenChangeRecord(ReplicaRecord::Base& base, size_t range_budget, WorkPacer& pacer);

}  // namespace walbd

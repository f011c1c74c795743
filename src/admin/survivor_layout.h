#pragma once

// The record's settings describe the newest log. A survivor that is behind, or on the other side of
// a fork, has content that only its own layout explains.

#include <span>

#include "controller/admin.h"

namespace walbd {

// Changes the layout of `plan.record` so that it fits the content of `survivor`, whose layout is
// `own_layout`. Adds the snapshots and clones that are lost to `plan`. `records` is the catalog.
void MergeSurvivorLayout(const ReplicaStatus& survivor, const VolumeLayout& own_layout,
                         std::span<const VolumeRecord> records, RecoveryPlan& plan);

}  // namespace walbd

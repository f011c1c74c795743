#pragma once

// The configuration that a seed chooses. Many choices are extreme on purpose, and each seed leaves
// some features out, which reaches states that an even mix of everything does not.

#include "tests/sim/cluster/cluster.h"

namespace walbd::sim {

ClusterOptions GenerateClusterOptions(Random& random);
WorkloadOptions GenerateWorkloadOptions(Random& random);
uint64_t GenerateVolumeBlockCount(Random& random);

// Returns a duration in [minimum, maximum], with each power of two about equally likely.
Duration GenerateLogUniformDuration(Random& random, Duration minimum, Duration maximum);

}  // namespace walbd::sim

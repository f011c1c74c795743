#pragma once

// The loopback ports of a local cluster.

#include <cstdint>

#include "base/result.h"

namespace walbd {

struct PortRange {
  uint32_t first_port = 0;
  uint32_t port_count = 0;
};

// Names the first port on which this user cannot listen, and the cause.
Status CheckPortsAreFree(PortRange range);

// Returns the first of `port_count` consecutive free ports. The search starts at a port that
// `random` selects, so that clusters that are created concurrently or are stopped rarely get the
// same range.
Result<uint32_t> FindFreePorts(uint32_t port_count, uint64_t random);

}  // namespace walbd

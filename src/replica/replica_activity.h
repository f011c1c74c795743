#pragma once

#include <cstdint>
#include <memory>

#include "io/event_loop.h"
#include "protocol/messages.h"

namespace walbd {

// What ActivityMonitor samples.
struct ReplicaActivity {
  uint64_t started_read_count = 0;
  uint64_t completed_read_count = 0;
  uint64_t transferred_block_count = 0;    // Written and read by writers.
  std::unique_ptr<VolumeActivity> report;  // The writer's last one.
  TimePoint report_time;
};

}  // namespace walbd

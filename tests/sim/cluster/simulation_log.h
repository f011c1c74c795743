#pragma once

#include "tests/sim/runtime/simulation.h"

namespace walbd::sim {

// While it exists, log lines carry the simulated time and the running host.
class SimulationLog {
 public:
  explicit SimulationLog(const Simulation& simulation);
  SimulationLog(const SimulationLog&) = delete;
  SimulationLog& operator=(const SimulationLog&) = delete;
  ~SimulationLog();
};

}  // namespace walbd::sim

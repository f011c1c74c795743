#pragma once

// Reduces a cluster's status to what is wrong, and what is being done about it.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "controller/cluster_status.h"
#include "controller/health_summary.h"

namespace walbd {

// How a problem affects VMs although the storage may be healthy. The most severe is last.
enum class VmImpact : uint8_t { kNone, kWaitingOrDisconnected, kRefused };

struct Problem {
  std::string description;
  std::string action;  // What the cluster does by itself, or what the operator must do.
  VmImpact vm_impact = VmImpact::kNone;
};

// Resyncs of returning replicas, replacements and moves.
struct RepairProgress {
  size_t running_count = 0;
  size_t waiting_count = 0;  // Copies that are due and have not started.
  // Assumes the present rate, and that a waiting copy has the mean size of the running ones. Absent
  // while nothing is being copied.
  std::optional<Duration> remaining_time;
};

struct Diagnosis {
  HealthSummary summary;
  std::vector<Problem> problems;  // The most severe first. There is at most one of each kind.
  RepairProgress repair;
};

Diagnosis DiagnoseCluster(const ClusterStatus& cluster);

}  // namespace walbd

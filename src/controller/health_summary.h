#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "base/units.h"
#include "controller/cluster_status.h"

namespace walbd {

// Counts over volumes. Its size does not depend on theirs.
struct HealthSummary {
  void AddVolume(const VolumeStatus& volume);
  size_t CountVolumes(Health health) const { return volume_counts.at(std::to_underlying(health)); }

  std::array<size_t, std::to_underlying(Health::kUnavailable) + 1> volume_counts{};
  // Indexed by MemberCondition.
  std::array<size_t, std::to_underlying(MemberCondition::kStoreLost) + 1> member_counts{};
  size_t single_copy_count = 0;  // Volumes with at most one current replica.
  size_t move_count = 0;
  // Sums over the members that are resyncing.
  uint64_t resync_total_bytes = 0;
  uint64_t resync_remaining_bytes = 0;
  uint64_t resync_bytes_per_second = 0;
};

// What the leading controller found in its last survey, and what it is doing about it.
struct LeaderSummary {
  HealthSummary health;
  TimePoint survey_time;
  bool is_mass_outage = false;
  size_t queued_repair_count = 0;
  size_t running_repair_count = 0;
  size_t failed_repair_count = 0;
};

}  // namespace walbd

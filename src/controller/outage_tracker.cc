#include "controller/outage_tracker.h"

#include <algorithm>
#include <utility>

namespace walbd {

bool IsMassFault(size_t affected_node_count, size_t node_count) {
  return affected_node_count > std::max<size_t>(2, node_count / 5);
}

void OutageTracker::Update(TimePoint now, const std::set<uint64_t>& down_store_ids,
                           size_t down_node_count, size_t node_count) {
  if (is_mass_outage_ && down_node_count < down_node_count_) outages_.clear();
  std::erase_if(outages_,
                [&](const auto& outage) { return !down_store_ids.contains(outage.first); });
  for (const uint64_t store_id : down_store_ids) outages_.try_emplace(store_id, Outage{now, now});
  update_time_ = now;
  down_node_count_ = down_node_count;
  const bool was_mass_outage =
      std::exchange(is_mass_outage_, IsMassFault(down_node_count, node_count));
  if (was_mass_outage || is_mass_outage_) flaps_.Clear();
}

void OutageTracker::RestartTimeouts(const std::set<uint64_t>& store_ids) {
  for (auto& [store_id, outage] : outages_) {
    if (store_ids.contains(store_id)) outage.timeout_start_time = update_time_;
  }
}

Duration OutageTracker::GetRemainingTimeout(uint64_t store_id) const {
  return GetRemainingTime(outages_.at(store_id).timeout_start_time, timeout_);
}

bool OutageTracker::HasTimedOut(uint64_t store_id) const {
  return IsDown(store_id) && GetRemainingTimeout(store_id) == 0s;
}

bool OutageTracker::HasLearnerTimedOut(uint64_t store_id) const {
  const Duration timeout = std::min(timeout_, kMaxLearnerTimeout);
  return IsDown(store_id) && GetRemainingTime(outages_.at(store_id).start_time, timeout) == 0s;
}

Duration OutageTracker::GetRemainingTime(TimePoint start_time, Duration timeout) const {
  const TimePoint deadline =
      start_time + timeout * (is_mass_outage_ ? kMassOutageTimeoutFactor : 1);
  return std::max<Duration>(deadline - update_time_, 0s);
}

}  // namespace walbd

#include "controller/outage_tracker.h"

#include <algorithm>

namespace walbd {

void OutageTracker::Update(TimePoint now, const std::set<uint64_t>& down_store_ids,
                           size_t down_node_count, size_t node_count) {
  if (is_mass_outage_ && down_node_count < down_node_count_) outage_start_times_.clear();
  std::erase_if(outage_start_times_,
                [&](const auto& outage) { return !down_store_ids.contains(outage.first); });
  for (const uint64_t store_id : down_store_ids) outage_start_times_.try_emplace(store_id, now);
  update_time_ = now;
  down_node_count_ = down_node_count;
  is_mass_outage_ = down_node_count > std::max<size_t>(2, node_count / 5);
}

bool OutageTracker::HasTimedOut(uint64_t store_id) const {
  return IsDownLongerThan(store_id, timeout_);
}

bool OutageTracker::HasLearnerTimedOut(uint64_t store_id) const {
  return IsDownLongerThan(store_id, std::min(timeout_, kMaxLearnerTimeout));
}

bool OutageTracker::IsDownLongerThan(uint64_t store_id, Duration duration) const {
  const auto outage = outage_start_times_.find(store_id);
  return outage != outage_start_times_.end() &&
         update_time_ - outage->second >=
             duration * (is_mass_outage_ ? kMassOutageTimeoutFactor : 1);
}

}  // namespace walbd

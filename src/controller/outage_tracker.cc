#include "controller/outage_tracker.h"

#include <algorithm>

namespace walbd {

void OutageTracker::Update(TimePoint now, const std::set<uint64_t>& down_store_ids,
                           size_t down_node_count, size_t node_count) {
  if (is_mass_outage_ && down_node_count < down_node_count_) outages_.clear();
  std::erase_if(outages_,
                [&](const auto& outage) { return !down_store_ids.contains(outage.first); });
  for (const uint64_t store_id : down_store_ids) outages_.try_emplace(store_id, Outage{now, now});
  update_time_ = now;
  down_node_count_ = down_node_count;
  is_mass_outage_ = down_node_count > std::max<size_t>(2, node_count / 5);
}

void OutageTracker::RestartTimeouts(const std::set<uint64_t>& store_ids) {
  for (auto& [store_id, outage] : outages_) {
    if (store_ids.contains(store_id)) outage.timeout_start_time = update_time_;
  }
}

bool OutageTracker::HasTimedOut(uint64_t store_id) const {
  return HasElapsed(store_id, &Outage::timeout_start_time, timeout_);
}

bool OutageTracker::HasLearnerTimedOut(uint64_t store_id) const {
  return HasElapsed(store_id, &Outage::start_time, std::min(timeout_, kMaxLearnerTimeout));
}

bool OutageTracker::HasElapsed(uint64_t store_id, TimePoint Outage::* start,
                               Duration duration) const {
  const auto outage = outages_.find(store_id);
  return outage != outages_.end() &&
         update_time_ - outage->second.*start >=
             duration * (is_mass_outage_ ? kMassOutageTimeoutFactor : 1);
}

}  // namespace walbd

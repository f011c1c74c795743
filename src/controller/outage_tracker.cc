#include "controller/outage_tracker.h"

#include <algorithm>
#include <utility>

namespace walbd {

bool IsMassFault(size_t affected_node_count, size_t node_count) {
  return affected_node_count > std::max<size_t>(2, node_count / 5);
}

void OutageTracker::Update(TimePoint now, const std::set<uint64_t>& down_store_ids,
                           size_t down_node_count, size_t node_count) {
  for (const auto& [store_id, age] : std::exchange(inherited_ages_, {})) {
    const TimePoint start_time =
        now -
        std::min(age, std::chrono::ceil<std::chrono::seconds>(timeout_) * kMassOutageTimeoutFactor);
    outages_.try_emplace(store_id, Outage{start_time, start_time});
  }
  std::erase_if(outages_,
                [&](const auto& outage) { return !down_store_ids.contains(outage.first); });
  for (const uint64_t store_id : down_store_ids) outages_.try_emplace(store_id, Outage{now, now});
  update_time_ = now;
  const bool was_mass_outage =
      std::exchange(is_mass_outage_, IsMassFault(down_node_count, node_count));
  if (was_mass_outage || is_mass_outage_) flaps_.Clear();
  if (!is_mass_outage_) returned_store_ids_.clear();
  for (auto& [store_id, outage] : outages_) outage.has_timed_out = HasTimedOut(store_id);
}

// A store that keeps restarting must not postpone the replacement of the others for good.
void OutageTracker::RecordAnswer(TimePoint now, uint64_t store_id) {
  if (!is_mass_outage_ || !IsDown(store_id) || !returned_store_ids_.insert(store_id).second) return;
  for (auto& [down_store_id, outage] : outages_) {
    if (!outage.has_timed_out) outage = {now, now};
  }
}

OutageAges OutageTracker::GetAges() const {
  OutageAges ages;
  for (const auto& [store_id, outage] : outages_) {
    const auto age =
        std::chrono::floor<std::chrono::seconds>(update_time_ - outage.timeout_start_time);
    if (outage.has_timed_out || age > 0s)
      ages[store_id] = outage.has_timed_out ? kExpiredOutageAge : age;
  }
  return ages;
}

void OutageTracker::RestartTimeouts(const std::set<uint64_t>& store_ids) {
  for (auto& [store_id, outage] : outages_) {
    if (store_ids.contains(store_id)) outage = {outage.start_time, update_time_};
  }
}

Duration OutageTracker::GetRemainingTimeout(uint64_t store_id) const {
  const Outage& outage = outages_.at(store_id);
  return outage.has_timed_out ? 0s : GetRemainingTime(outage.timeout_start_time, timeout_);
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

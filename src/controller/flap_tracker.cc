#include "controller/flap_tracker.h"

#include <algorithm>

#include "controller/assessment.h"
#include "controller/outage_tracker.h"

namespace walbd {
namespace {

// A node counts as unreliable for this multiple of the timeout.
constexpr int kNodeRetentionFactor = 6;

}  // namespace

void FlapTracker::AddVolume(const VolumeStatus& volume, const Topology& topology) {
  for (const MemberStatus& member : volume.members) {
    const uint64_t replica_id = member.member.replica_id;
    const bool is_unreachable = IsUnreachable(member);
    if (!is_unreachable && !histories_.contains(replica_id)) continue;
    const StoreLocation* location = topology.FindStore(member.member.store.store_id);
    if (location == nullptr || location->node_mode.is_in_maintenance) continue;
    History& history =
        histories_.try_emplace(replica_id, member.node_name, survey_time_).first->second;
    const Duration elapsed = survey_time_ - history.survey_time;
    history.deficit = std::clamp(history.deficit + (history.is_current ? -elapsed : elapsed),
                                 Duration::zero(), timeout_);
    if (history.is_current && history.deficit == Duration::zero()) history = {member.node_name};
    if (is_unreachable && !history.is_unreachable) ++history.outage_count;
    history.survey_time = survey_time_;
    history.is_current = member.condition == MemberCondition::kCurrent;
    history.is_unreachable = is_unreachable;
  }
}

void FlapTracker::EndSurvey(size_t node_count) {
  std::erase_if(histories_, [this](const auto& entry) {
    return entry.second.survey_time != survey_time_ || entry.second.outage_count == 0;
  });
  std::set<std::string_view> flapping_node_names;
  for (const auto& [replica_id, history] : histories_) {
    if (history.outage_count > 1) flapping_node_names.insert(history.node_name);
  }
  const bool is_mass_fault = IsMassFault(flapping_node_names.size(), node_count);
  timeout_ = base_timeout_ * (is_mass_fault ? OutageTracker::kMassOutageTimeoutFactor : 1);
  for (auto& [replica_id, history] : histories_) {
    if (history.IsInRepeatedOutage() && history.deficit >= timeout_) history.is_unreliable = true;
    if (history.is_unreliable) unreliable_times_[history.node_name] = survey_time_;
  }
  std::erase_if(unreliable_times_, [this](const auto& entry) {
    return survey_time_ - entry.second >= kNodeRetentionFactor * base_timeout_;
  });
}

bool FlapTracker::IsUnreliable(uint64_t replica_id) const {
  const auto history = histories_.find(replica_id);
  return history != histories_.end() && history->second.is_unreliable;
}

std::set<std::string> FlapTracker::ListUnreliableNodeNames() const {
  std::set<std::string> node_names;
  for (const auto& [node_name, time] : unreliable_times_) node_names.insert(node_name);
  return node_names;
}

std::map<std::string, Duration> FlapTracker::GetRemainingTimeouts() const {
  std::map<std::string, Duration> timeouts;
  for (const auto& [replica_id, history] : histories_) {
    if (!history.IsInRepeatedOutage()) continue;
    const Duration remaining = history.is_unreliable ? 0s : timeout_ - history.deficit;
    Duration& timeout = timeouts.try_emplace(history.node_name, remaining).first->second;
    timeout = std::min(timeout, remaining);
  }
  return timeouts;
}

}  // namespace walbd

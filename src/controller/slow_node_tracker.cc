#include "controller/slow_node_tracker.h"

#include <utility>

#include "controller/outage_tracker.h"

namespace walbd {

void SlowNodeTracker::Update(TimePoint now, const Topology& topology, const Survey& survey) {
  std::set<std::string> node_names;
  std::set<std::string> affected_node_names;
  for (const auto& [store_id, location] : topology.GetStores()) {
    node_names.insert(location.node_name);
    const GetStatusReply* reply = survey.FindReply(store_id);
    if (reply == nullptr) continue;
    for (const ReplicaStatus& replica : reply->replicas) {
      if (replica.overrun_duration_ms > 0) affected_node_names.insert(location.node_name);
      if (HasTimedOut(replica)) report_times_[store_id] = now;
    }
  }
  std::erase_if(report_times_, [&](const auto& report) {
    return now - report.second >= kRetention || topology.FindStore(report.first) == nullptr;
  });
  slow_node_names_.clear();
  for (const auto& [store_id, report_time] : report_times_) {
    const std::string& node_name = topology.FindStore(store_id)->node_name;
    slow_node_names_.insert(node_name);
    if (now - report_time < kOverloadRetention) affected_node_names.insert(node_name);
  }
  placer_ = Placer(topology, survey);
  placer_.MarkSlowNodes(slow_node_names_);
  is_cluster_overloaded_ = IsMassFault(affected_node_names.size(), node_names.size());
}

bool SlowNodeTracker::HasTimedOut(const ReplicaStatus& replica) const {
  return std::cmp_greater(replica.overrun_duration_ms, timeout_ / 1ms);
}

bool SlowNodeTracker::HasSpareNode(const VolumeStatus& volume) const {
  const VolumeLayout& layout = volume.record.layout;
  PlacementRequest request{.size_bytes = layout.size_bytes,
                           .purpose = PlacementPurpose::kAutomaticMove,
                           .device_class = layout.settings.device_class};
  for (const Member& member : layout.members)
    request.peer_store_ids.push_back(member.store.store_id);
  return placer_.CanPlaceReplica(request);
}

}  // namespace walbd

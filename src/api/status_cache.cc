#include "api/status_cache.h"

#include <algorithm>

#include "api/handlers.h"
#include "config/config.h"

namespace walbd::api {
namespace {

constexpr Duration kSummaryLifetime = 1s;

Json FormatStore(const StoreStatus& store) {
  const std::optional<StoreStatistics>& statistics = store.statistics;
  return {{"id", FormatId(store.record.store.store_id)},
          {"state", GetStoreStateName(store)},
          {"device_class", store.record.device_class},
          {"replica_count", store.replica_count},
          {"reservable_bytes", store.record.reservable_bytes},
          {"reserved_bytes", statistics ? Json(statistics->reserved_bytes) : Json()},
          {"allocated_bytes", statistics ? Json(statistics->allocated_bytes) : Json()}};
}

Json FormatNode(const NodeStatus& node) {
  Json stores = Json::array();
  for (const StoreStatus& store : node.stores) stores.push_back(FormatStore(store));
  return {{"name", node.name},
          {"rack", node.rack},
          {"state", GetNodeStateName(node)},
          {"draining", node.mode.is_draining},
          {"maintenance", node.mode.is_in_maintenance},
          {"stores", std::move(stores)}};
}

StatusCache::Summary SummarizeCluster(const ClusterStatus& cluster) {
  Json volume_counts;
  for (const Health health : {Health::kOk, Health::kDegraded, Health::kUnavailable}) {
    volume_counts[std::string(GetHealthName(health))] =
        std::ranges::count(cluster.volumes, health, &VolumeStatus::health);
  }
  Json gateways = Json::array();
  for (const auto& [record, is_live] : cluster.gateways) {
    gateways.push_back({{"name", record.name}, {"state", is_live ? "up" : "down"}});
  }
  Json nodes = Json::array();
  for (const NodeStatus& node : cluster.nodes) nodes.push_back(FormatNode(node));
  Json status = {{"health", GetHealthName(cluster.health)},
                 {"warnings", cluster.warnings},
                 {"controller", cluster.controller_name ? Json(*cluster.controller_name) : Json()},
                 {"volume_counts", std::move(volume_counts)},
                 {"gateways", std::move(gateways)}};
  return {std::move(status), std::move(nodes)};
}

}  // namespace

Task<Result<StatusCache::Summary>> StatusCache::GetSummary() {
  if (refresh_task_.GetTaskCount() == 0 && cluster_.stores.GetLoop().GetTime() >= expiry_time_) {
    refresh_task_.Spawn(Refresh());
  }
  if (refresh_task_.GetTaskCount() > 0) co_await refreshed_.Wait();
  co_return summary_;
}

Task<> StatusCache::Refresh() {
  const Result<ClusterStatus> status = co_await GetClusterStatus(cluster_);
  summary_ = status ? Result<Summary>(SummarizeCluster(*status)) : std::unexpected(status.error());
  expiry_time_ = cluster_.stores.GetLoop().GetTime() + kSummaryLifetime;
  refreshed_.NotifyAll();
}

}  // namespace walbd::api

#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "controller/topology.h"
#include "io/event_loop.h"
#include "metadata/key_value_store.h"
#include "metadata/node_modes.h"
#include "metadata/records.h"

namespace walbd {

// A copy of the node and volume records: one read, then a watch. It may lag behind etcd, which the
// compare-and-swap of every change tolerates. It skips records that it cannot decode, but does not
// load while a node record has a newer version.
class CatalogCache {
 public:
  // `on_nodes_changed` runs when a node registers, changes its record or mode, or loses its lease,
  // and when the catalog becomes unconfirmed or confirmed.
  CatalogCache(EventLoop& loop, KeyValueStore& store,
               std::move_only_function<void()> on_nodes_changed);

  // False until the first read, and from a broken watch until the next read.
  bool IsLoaded() const { return is_loaded_; }
  // Revisions are comparable only within one load, because a restore of etcd lowers them.
  uint64_t GetLoadCount() const { return load_count_; }
  // References and pointers are valid until the caller next suspends.
  const Topology& GetTopology();
  std::vector<std::string> ListNodeNames() const;
  // The revisions of the keys under keys::kUnconfirmed. Empty while the catalog is confirmed.
  const std::map<std::string, Revision>& GetLossReports() const { return loss_reports_; }
  // By key.
  const std::map<std::string, PendingDeletion>& GetPendingDeletions() const {
    return pending_deletions_;
  }
  size_t GetNodeCount() const { return nodes_.size(); }
  const absl::btree_map<std::string, VolumeRecord>& GetVolumes() const { return volumes_; }
  const VolumeRecord* FindVolume(const std::string& name) const;

 private:
  Task<> Run();
  Task<Error> LoadAndWatch();
  void ApplyEvent(const WatchEvent& event);

  EventLoop& loop_;
  KeyValueStore& store_;
  std::move_only_function<void()> on_nodes_changed_;
  bool is_loaded_ = false;
  uint64_t load_count_ = 0;
  std::map<std::string, NodeRecord> nodes_;
  std::set<std::string> live_node_names_;
  NodeModeTable node_modes_;
  std::optional<Topology> topology_;  // Derived from the three above, on demand.
  absl::btree_map<std::string, VolumeRecord> volumes_;
  std::map<std::string, Revision> loss_reports_;
  std::map<std::string, PendingDeletion> pending_deletions_;
  TaskGroup tasks_;
};

}  // namespace walbd

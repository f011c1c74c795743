#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "controller/survey.h"
#include "controller/topology.h"
#include "io/event_loop.h"

namespace walbd {

// Decides which nodes are eligible. Each purpose avoids the nodes that another one excludes.
enum class PlacementPurpose : uint8_t {
  kCreation,       // Excludes draining nodes.
  kRepair,         // Excludes none: a third replica anywhere is better than two.
  kMove,           // Excludes draining nodes and nodes in maintenance.
  kAutomaticMove,  // One that no operator asked for. Also excludes slow nodes.
};

struct PlacementRequest {
  uint64_t size_bytes = 0;
  size_t replica_count = 1;
  // The stores of the replicas that stay. Their nodes are excluded, and their racks are avoided.
  std::vector<uint64_t> peer_store_ids;
  PlacementPurpose purpose = PlacementPurpose::kCreation;
  // The store of the replica that is being replaced. Its node is chosen only if no other is as
  // suitable.
  std::optional<uint64_t> replaced_store_id;
  std::optional<uint64_t> required_store_id;
  // The replaced replica's space is taken over, so only a refusal rules its store out.
  bool reuses_space = false;
  size_t max_shared_rack_count = SIZE_MAX;  // The most peers that may be in the chosen rack.
  // Optional. Among nodes whose failure domains are as suitable, a lower value goes before space.
  std::function<uint32_t(const std::string& node_name)> get_node_activity;
  uint64_t volume_id = 0;    // Of the volume whose data is copied, if any.
  std::string device_class;  // See VolumeSettings.
};

// What a copy of a volume would take: for each field, the most that one of its replicas reports.
struct VolumeUsage {
  uint64_t data_bytes = 0;               // Allocated, with its snapshots.
  uint64_t snapshot_reserved_bytes = 0;  // Beyond the volume's size.
  uint64_t blocks_per_second = 0;
};

// Chooses stores of a device class for replicas: on distinct nodes, then on distinct racks, then
// the least full, with a small penalty for recent I/O. It counts its own choices as reserved space.
// A volume without a class prefers that of its other replicas, and else the stores that have none.
class Placer {
 public:
  Placer() = default;
  // The candidates are the stores that answered `survey`.
  Placer(const Topology& topology, const Survey& survey);

  // Returns voters with fresh replica ids. Fails with kUnavailable if too few nodes are candidates,
  // and with kNoSpace if too few have the space. A failure reserves nothing.
  Result<std::vector<Member>> PlaceReplicas(EventLoop& loop, const PlacementRequest& request);
  // Returns a random id for a new volume on `members`, which PlaceReplicas returned. Its affinity
  // (protocol/volume_affinity.h) names the shards of those stores that have the fewest replicas.
  uint64_t ChooseVolumeId(EventLoop& loop, std::span<const Member> members);
  // Whether PlaceReplicas would find a store for the first replica.
  bool CanPlaceReplica(const PlacementRequest& request) const;
  // Gives back the space of `members`, which PlaceReplicas returned.
  void ReleaseReplicas(std::span<const Member> members, uint64_t size_bytes);
  void ExcludeStore(uint64_t store_id);
  void MarkSlowNodes(const std::set<std::string>& node_names);
  // Requires a store of the topology.
  bool IsOnSlowNode(uint64_t store_id) const { return FindStore(store_id)->is_on_slow_node; }
  bool IsOutOfSpace(uint64_t store_id) const { return FindStore(store_id)->is_out_of_space; }
  const StoreStatistics& GetStatistics(uint64_t store_id) const {
    return FindStore(store_id)->statistics;
  }
  double GetUtilization(uint64_t store_id) const { return FindStore(store_id)->utilization; }
  VolumeUsage GetUsage(uint64_t volume_id) const;
  // Returns the largest size that a store is offered, or nothing if it is not a candidate.
  std::optional<uint64_t> GetFreeBytes(uint64_t store_id) const;

  // The store is not offered the volume for some minutes.
  void RecordStall(uint64_t store_id, uint64_t volume_id, TimePoint now) {
    stall_times_[{store_id, volume_id}] = now;
  }
  // A store may have limits that its statistics do not show.
  // One that has refused a size is not offered that size or a larger one.
  void RecordRefusal(uint64_t store_id, uint64_t size_bytes, TimePoint now);
  // Keeps the recent stalls, and refusals of the stores whose reservations have not shrunk since
  // `previous`.
  void InheritRefusals(const Placer& previous, TimePoint now);

 private:
  struct Store {
    StoreAddress address;
    std::string node_name;
    size_t node_index = 0;
    size_t rack_index = 0;
    NodeMode node_mode;
    std::string device_class;
    bool is_candidate = false;
    bool is_on_slow_node = false;
    bool is_out_of_space = false;  // Its writes wait, so it is chosen last.
    uint64_t reservable_bytes = 0;
    uint64_t reserved_bytes = 0;
    uint64_t surveyed_reserved_bytes = 0;
    uint64_t max_size_bytes = UINT64_MAX;  // Below the smallest size that it has refused.
    TimePoint refusal_time;
    double load_factor = 1;
    double utilization = 0;      // From 0 to 1.
    StoreStatistics statistics;  // Its replicas and allocation include the copies still to be made.

    uint64_t GetFreeBytes(PlacementPurpose purpose) const;
    bool HasRoomForData(uint64_t size_bytes, uint64_t data_bytes) const;
    bool IsAtReplicaLimit() const {
      return statistics.max_replica_count != 0 &&
             statistics.replica_count >= statistics.max_replica_count;
    }
    bool MatchesClass(const PlacementRequest& request) const {
      return request.device_class.empty() || request.device_class == device_class;
    }
    bool IsEligible(PlacementPurpose purpose) const {
      return is_candidate && (purpose == PlacementPurpose::kRepair || !node_mode.is_draining) &&
             (purpose < PlacementPurpose::kMove || !node_mode.is_in_maintenance) &&
             (purpose != PlacementPurpose::kAutomaticMove ||
              (!is_on_slow_node && !is_out_of_space));
    }
  };

  const Store* FindStore(uint64_t store_id) const;
  Store* FindStore(uint64_t store_id);
  std::vector<const Store*> ListPeers(const PlacementRequest& request) const;
  // Returns null if no candidate is on another node than `peers` and has the space.
  const Store* ChooseStore(const PlacementRequest& request, std::span<const Store* const> peers,
                           uint64_t seed) const;
  Error DescribeFailure(const PlacementRequest& request) const;

  std::vector<Store> stores_;  // In ascending order of store id.
  absl::flat_hash_map<uint64_t, VolumeUsage> usage_by_volume_;
  absl::flat_hash_map<uint64_t, VolumeUsage> usage_by_placed_replica_;
  std::map<std::pair<uint64_t, uint64_t>, TimePoint> stall_times_;  // By store id and volume id.
};

// Returns what a replica of `size_bytes` reserves on a store.
uint64_t GetReservationBytes(const StoreStatistics& statistics, uint64_t size_bytes);

// Returns a random id that is not zero.
uint64_t GenerateId(EventLoop& loop);

}  // namespace walbd

#include "controller/placement.h"

#include <algorithm>
#include <map>
#include <random>
#include <set>
#include <tuple>
#include <utility>

#include "protocol/volume_affinity.h"

namespace walbd {
namespace {

// A busy store counts as up to this much fuller than an idle one. A larger weight would let minutes
// of load skew a placement that lasts for years, and rebalancing would undo it.
constexpr double kLoadWeight = 0.04;
// The rate at which a store gets half of that weight.
constexpr double kHalfLoadBlocksPerSecond = 20'000;
constexpr Duration kRefusalLifetime = std::chrono::minutes(5);
// Copies leave this much of an overcommitted store to the writes of its volumes.
constexpr uint64_t kFreeSpacePercent = 5;

uint64_t GetDataBytes(const ReplicaStatus& replica) {
  return replica.allocated_bytes + replica.snapshot_allocated_bytes;
}

}  // namespace

uint64_t GenerateId(EventLoop& loop) { return std::max<uint64_t>(loop.GenerateRandom(), 1); }

Placer::Placer(const Topology& topology, const Survey& survey) {
  for (const auto& [store_id, location] : topology.GetStores()) {
    Store& store = stores_.emplace_back(location.record.store, location.node_name);
    store.node_index = location.node_index;
    store.rack_index = location.rack_index;
    store.node_mode = location.node_mode;
    store.device_class = location.record.device_class;
    const GetStatusReply* reply = survey.FindReply(store_id);
    if (reply == nullptr) continue;
    const StoreStatistics& statistics = reply->statistics;
    store.is_candidate = true;
    store.is_out_of_space = !reply->space_shortage.empty();
    store.reservable_bytes = location.record.reservable_bytes;
    store.reserved_bytes = statistics.reserved_bytes;
    store.surveyed_reserved_bytes = statistics.reserved_bytes;
    const auto rate = static_cast<double>(reply->recent_blocks_per_second);
    store.load_factor += kLoadWeight * rate / (rate + kHalfLoadBlocksPerSecond);
    store.utilization = reply->recent_busy_per_mille / 1000.0;
    store.statistics = statistics;
    for (const ReplicaStatus& replica : reply->replicas) {
      if (replica.state == ReplicaState::kSuspect) continue;
      VolumeUsage& usage = usage_by_volume_[replica.volume_id];
      usage = {std::max(usage.data_bytes, GetDataBytes(replica)),
               std::max(usage.snapshot_reserved_bytes, replica.snapshot_reserved_bytes),
               std::max(usage.blocks_per_second, replica.recent_blocks_per_second)};
    }
  }
  for (Store& store : stores_) {
    if (!store.is_candidate) continue;
    for (const ReplicaStatus& replica : survey.FindReply(store.address.store_id)->replicas) {
      if (replica.state != ReplicaState::kResyncing) continue;
      const VolumeUsage usage = GetUsage(replica.volume_id);
      store.statistics.allocated_bytes += usage.data_bytes - GetDataBytes(replica);
      store.reserved_bytes += usage.snapshot_reserved_bytes - replica.snapshot_reserved_bytes;
    }
  }
}

VolumeUsage Placer::GetUsage(uint64_t volume_id) const {
  const auto entry = usage_by_volume_.find(volume_id);
  return entry == usage_by_volume_.end() ? VolumeUsage() : entry->second;
}

uint64_t GetReservationBytes(const StoreStatistics& statistics, uint64_t size_bytes) {
  const uint64_t extent_bytes = std::max<uint64_t>(statistics.extent_bytes, 1);
  return (DivideRoundingUp(size_bytes, extent_bytes) * extent_bytes) +
         statistics.replica_overhead_bytes;
}

// Only a repair may take what suspect replicas have released, because a forced recovery needs it.
uint64_t Placer::Store::GetFreeBytes(PlacementPurpose purpose) const {
  if (IsAtReplicaLimit()) return 0;
  const uint64_t used_bytes =
      reserved_bytes + statistics.replica_overhead_bytes +
      (purpose == PlacementPurpose::kRepair ? 0 : statistics.released_bytes);
  const uint64_t free_bytes = reservable_bytes - std::min(used_bytes, reservable_bytes);
  return std::min(free_bytes - (free_bytes % std::max<uint64_t>(statistics.extent_bytes, 1)),
                  max_size_bytes);
}

bool Placer::Store::HasRoomForData(uint64_t size_bytes, uint64_t data_bytes) const {
  if (data_bytes == 0 ||
      reserved_bytes + GetReservationBytes(statistics, size_bytes) <= statistics.capacity_bytes) {
    return true;
  }
  const uint64_t overhead_bytes =
      (statistics.replica_count + 1) * statistics.replica_overhead_bytes;
  return statistics.allocated_bytes + data_bytes + overhead_bytes <=
         statistics.capacity_bytes / 100 * (100 - kFreeSpacePercent);
}

Placer::Store* Placer::FindStore(uint64_t store_id) {
  const Store* store = std::as_const(*this).FindStore(store_id);
  return store == nullptr ? nullptr : &stores_[store - stores_.data()];
}

const Placer::Store* Placer::FindStore(uint64_t store_id) const {
  const auto store = std::ranges::lower_bound(
      stores_, store_id, {}, [](const Store& candidate) { return candidate.address.store_id; });
  return store != stores_.end() && store->address.store_id == store_id ? &*store : nullptr;
}

std::vector<const Placer::Store*> Placer::ListPeers(const PlacementRequest& request) const {
  std::vector<const Store*> peers;
  for (const uint64_t store_id : request.peer_store_ids) {
    if (const Store* peer = FindStore(store_id)) peers.push_back(peer);
  }
  return peers;
}

bool Placer::CanPlaceReplica(const PlacementRequest& request) const {
  return ChooseStore(request, ListPeers(request), /*seed=*/1) != nullptr;
}

Result<std::vector<Member>> Placer::PlaceReplicas(EventLoop& loop,
                                                  const PlacementRequest& request) {
  std::vector<const Store*> peers = ListPeers(request);
  std::vector<Member> members;
  while (members.size() < request.replica_count) {
    const Store* store = ChooseStore(request, peers, loop.GenerateRandom());
    if (store == nullptr) {
      ReleaseReplicas(members, request.size_bytes);
      return std::unexpected(DescribeFailure(request));
    }
    peers.push_back(store);
    members.push_back({.replica_id = GenerateId(loop), .store = store->address});
    Store& chosen = *FindStore(store->address.store_id);
    const VolumeUsage usage = GetUsage(request.volume_id);
    chosen.reserved_bytes +=
        GetReservationBytes(chosen.statistics, request.size_bytes) + usage.snapshot_reserved_bytes;
    ++chosen.statistics.replica_count;
    chosen.statistics.allocated_bytes += usage.data_bytes;
    usage_by_placed_replica_[members.back().replica_id] = usage;
  }
  return members;
}

uint64_t Placer::ChooseVolumeId(EventLoop& loop, std::span<const Member> members) {
  const uint64_t random_id = GenerateId(loop);
  std::vector<std::span<uint64_t>> shard_counts;
  for (const Member& member : members) {
    std::vector<uint64_t>& counts =
        FindStore(member.store.store_id)->statistics.shard_replica_counts;
    if (!counts.empty()) shard_counts.emplace_back(counts);
  }
  if (shard_counts.empty()) return random_id;
  const auto get_rank = [&](uint64_t id) {
    uint64_t replica_count = 0;
    for (const auto& counts : shard_counts)
      replica_count += counts[GetPreferredIndex(id, counts.size())];
    return std::tuple(id == 0, replica_count, GetPreferredIndex(id, shard_counts.front().size()));
  };
  uint64_t best_id = random_id;
  for (uint64_t mask = 1; mask < kAffinityCount; ++mask) {
    if (get_rank(random_id ^ mask) < get_rank(best_id)) best_id = random_id ^ mask;
  }
  for (const auto& counts : shard_counts) ++counts[GetPreferredIndex(best_id, counts.size())];
  return best_id;
}

void Placer::ReleaseReplicas(std::span<const Member> members, uint64_t size_bytes) {
  for (const Member& member : members) {
    Store& store = *FindStore(member.store.store_id);
    const VolumeUsage& usage = usage_by_placed_replica_[member.replica_id];
    store.reserved_bytes -=
        GetReservationBytes(store.statistics, size_bytes) + usage.snapshot_reserved_bytes;
    --store.statistics.replica_count;
    store.statistics.allocated_bytes -= usage.data_bytes;
  }
}

void Placer::ExcludeStore(uint64_t store_id) {
  if (Store* store = FindStore(store_id)) store->is_candidate = false;
}

void Placer::MarkSlowNodes(const std::set<std::string>& node_names) {
  for (Store& store : stores_) store.is_on_slow_node = node_names.contains(store.node_name);
}

std::optional<uint64_t> Placer::GetFreeBytes(uint64_t store_id) const {
  const Store* store = FindStore(store_id);
  if (store == nullptr || !store->is_candidate) return std::nullopt;
  return store->GetFreeBytes(PlacementPurpose::kMove);
}

void Placer::RecordRefusal(uint64_t store_id, uint64_t size_bytes, TimePoint now) {
  Store* store = FindStore(store_id);
  if (store == nullptr) return;
  store->max_size_bytes = std::min(store->max_size_bytes, size_bytes - 1);
  store->refusal_time = now;
}

void Placer::InheritRefusals(const Placer& previous, TimePoint now) {
  for (const auto& [key, stall_time] : previous.stall_times_) {
    if (now < stall_time + kRefusalLifetime) stall_times_[key] = stall_time;
  }
  for (const Store& old_store : previous.stores_) {
    Store* store = FindStore(old_store.address.store_id);
    if (store == nullptr || now >= old_store.refusal_time + kRefusalLifetime ||
        store->surveyed_reserved_bytes < old_store.surveyed_reserved_bytes) {
      continue;
    }
    store->max_size_bytes = old_store.max_size_bytes;
    store->refusal_time = old_store.refusal_time;
  }
}

const Placer::Store* Placer::ChooseStore(const PlacementRequest& request,
                                         std::span<const Store* const> peers, uint64_t seed) const {
  std::minstd_rand random(static_cast<uint32_t>(seed));
  const VolumeUsage usage = GetUsage(request.volume_id);
  const uint64_t size_bytes = request.size_bytes + usage.snapshot_reserved_bytes;
  const std::string_view preferred_class =
      peers.empty() ? std::string_view() : peers.front()->device_class;
  const Store* best_store = nullptr;
  const Store* replaced = FindStore(request.replaced_store_id.value_or(0));
  size_t max_shared_rack_count = request.max_shared_rack_count;
  if (request.purpose >= PlacementPurpose::kMove && replaced != nullptr &&
      replaced->node_mode.keeps_racks_distinct) {
    max_shared_rack_count = std::min<size_t>(
        max_shared_rack_count, std::ranges::count(peers, replaced->rack_index, &Store::rack_index));
  }
  std::tuple<bool, bool, size_t, bool, bool, bool, bool, uint32_t, double> best_cost;
  for (const Store& store : stores_) {
    const bool has_room = request.reuses_space
                              ? request.size_bytes <= store.max_size_bytes
                              : size_bytes <= store.GetFreeBytes(request.purpose) &&
                                    store.HasRoomForData(size_bytes, usage.data_bytes);
    if (!store.IsEligible(request.purpose) || !store.MatchesClass(request) || !has_room ||
        stall_times_.contains({store.address.store_id, request.volume_id}) ||
        request.required_store_id.value_or(store.address.store_id) != store.address.store_id) {
      continue;
    }
    bool shares_node = false;
    size_t shared_rack_count = 0;
    for (const Store* peer : peers) {
      shares_node = shares_node || peer->node_index == store.node_index;
      shared_rack_count += peer->rack_index == store.rack_index ? 1 : 0;
    }
    if (shares_node || shared_rack_count > max_shared_rack_count) continue;
    // Up to one more volume of noise. Without it, equally full stores would form the same triples
    // again and again, and only two nodes could rebuild a lost one.
    const double noise = static_cast<double>(random()) / std::minstd_rand::max();
    const double reserved_bytes =
        static_cast<double>(store.reserved_bytes) + (static_cast<double>(size_bytes) * (1 + noise));
    const std::tuple cost(
        store.is_out_of_space, store.node_mode.is_draining, shared_rack_count,
        store.node_mode.is_in_maintenance, store.is_on_slow_node,
        store.device_class != preferred_class,
        replaced != nullptr && replaced->node_index == store.node_index,
        request.get_node_activity ? request.get_node_activity(store.node_name) : 0U,
        reserved_bytes * store.load_factor / static_cast<double>(store.reservable_bytes));
    if (best_store == nullptr || cost < best_cost) {
      best_store = &store;
      best_cost = cost;
    }
  }
  return best_store;
}

Error Placer::DescribeFailure(const PlacementRequest& request) const {
  std::map<size_t, uint64_t> free_bytes_by_node;
  std::set<size_t> peer_nodes;
  std::set<size_t> excluded_nodes;
  std::string limit_note;
  const VolumeUsage usage = GetUsage(request.volume_id);
  const uint64_t size_bytes = request.size_bytes + usage.snapshot_reserved_bytes;
  const std::string class_note =
      request.device_class.empty() ? "" : " of class " + request.device_class;
  for (const Store& store : stores_) {
    if (std::ranges::count(request.peer_store_ids, store.address.store_id) > 0) {
      peer_nodes.insert(store.node_index);
    }
    if (!store.is_candidate || !store.MatchesClass(request)) continue;
    if (!store.IsEligible(request.purpose)) {
      excluded_nodes.insert(store.node_index);
      continue;
    }
    uint64_t& free_bytes = free_bytes_by_node[store.node_index];
    if (peer_nodes.contains(store.node_index)) continue;
    const uint64_t store_free_bytes = store.GetFreeBytes(request.purpose);
    if (store.IsAtReplicaLimit()) {
      limit_note = fmt::format("; a store of {} holds its maximum of {} replicas", store.node_name,
                               store.statistics.max_replica_count);
    } else if (stall_times_.contains({store.address.store_id, request.volume_id})) {
      limit_note = fmt::format("; a copy to {} has recently stalled", store.node_name);
    } else if (size_bytes <= store_free_bytes &&
               !store.HasRoomForData(size_bytes, usage.data_bytes)) {
      limit_note = fmt::format(
          "; {} MiB of data would fill an overcommitted store of {}, whatever its ratio",
          usage.data_bytes / kMiB, store.node_name);
    } else {
      free_bytes = std::max(free_bytes, store_free_bytes);
    }
  }
  std::vector<uint64_t> free_sizes;
  for (const auto& [node_index, free_bytes] : free_bytes_by_node) {
    if (!peer_nodes.contains(node_index)) free_sizes.push_back(free_bytes);
  }
  const std::string note =
      excluded_nodes.empty()
          ? ""
          : fmt::format(" (excluding {} {}draining or in maintenance)", excluded_nodes.size(),
                        request.purpose == PlacementPurpose::kAutomaticMove ? "slow, full, " : "");
  if (free_sizes.size() < request.replica_count) {
    return {ErrorCode::kUnavailable,
            fmt::format("too few nodes have a working store{}: {} needed, {} available{}",
                        class_note, request.replica_count, free_sizes.size(), note)};
  }
  std::ranges::sort(free_sizes, std::greater());
  return {ErrorCode::kNoSpace,
          fmt::format("the cluster is full: {} MiB is needed on each of {} nodes, and at most {} "
                      "MiB fits{}; add stores{} or raise their overcommit ratio{}",
                      DivideRoundingUp(size_bytes, kMiB), request.replica_count,
                      free_sizes[request.replica_count - 1] / kMiB, note, class_note, limit_note)};
}

}  // namespace walbd

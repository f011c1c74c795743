#include "controller/move_planner.h"

#include <algorithm>
#include <set>

#include "controller/device_class.h"

namespace walbd {
namespace {

// Bounds the search in a cluster that racks or volume sizes keep uneven.
constexpr size_t kMaxTriedVolumesPerStore = 16;
// An overcommitted store gives up data above this allocated fraction, to a store that then stays
// kMinReliefGain below it. That margin keeps growing volumes from moving back and forth.
constexpr double kReliefFraction = 0.6;
constexpr double kMinReliefGain = 0.1;
// A store is overloaded above this utilization, if its load is also this far above its class's
// mean.
constexpr double kOverloadUtilization = 0.5;
constexpr double kOverloadRatio = 1.25;
// A move leaves its target below this share of that load, so that varying rates cause no moves.
constexpr double kTargetLoadShare = 0.88;
// A volume with less of a store's load is not worth a copy.
constexpr double kMinMovedLoadShare = 0.005;

using Locations = std::array<const StoreLocation*, kReplicaCount>;

// Counts the members other than `moved` that are in the same failure domain as `location`.
size_t CountSharing(const Locations& members, size_t moved_index, const StoreLocation& location,
                    size_t StoreLocation::* domain) {
  size_t count = 0;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    count += index != moved_index && members[index]->*domain == location.*domain ? 1 : 0;
  }
  return count;
}

size_t CountSharedRacks(const Locations& members, size_t index) {
  return CountSharing(members, index, *members[index], &StoreLocation::rack_index);
}

PlannedMove MakeMove(const VolumeRecord& record, size_t member_index, MoveReason reason) {
  const uint64_t replica_id = record.layout.members[member_index].replica_id;
  return {&record,
          {replica_id, reason},
          MakeReplacementRequest(record.layout, replica_id,
                                 reason == MoveReason::kDrain ? PlacementPurpose::kMove
                                                              : PlacementPurpose::kAutomaticMove)};
}

}  // namespace

PlacementRequest MakeReplacementRequest(const VolumeLayout& layout, uint64_t replica_id,
                                        PlacementPurpose purpose) {
  PlacementRequest request{.size_bytes = layout.size_bytes,
                           .purpose = purpose,
                           .volume_id = layout.volume_id,
                           .device_class = layout.settings.device_class};
  for (const Member& member : layout.members) {
    if (member.replica_id == replica_id) {
      request.replaced_store_id = member.store.store_id;
    } else {
      request.peer_store_ids.push_back(member.store.store_id);
    }
  }
  return request;
}

MovePlanner::MovePlanner(const Topology& topology, const Placer& placer)
    : topology_(topology), placer_(placer) {
  std::set<size_t> node_indexes;
  std::set<size_t> rack_indexes;
  for (const auto& [store_id, location] : topology.GetStores()) {
    const std::optional<uint64_t> free_bytes = placer.GetFreeBytes(store_id);
    if (!free_bytes || location.node_mode != NodeMode() || location.record.reservable_bytes == 0) {
      continue;
    }
    stores_.push_back(
        {.location = &location,
         .replica_overhead_bytes = placer.GetStatistics(store_id).replica_overhead_bytes,
         .free_bytes = *free_bytes,
         .capacity_bytes = placer.GetStatistics(store_id).capacity_bytes,
         .is_eligible = !placer.IsOnSlowNode(store_id) && !placer.IsOutOfSpace(store_id)});
    if (!stores_.back().is_eligible) continue;
    node_indexes.insert(location.node_index);
    rack_indexes.insert(location.rack_index);
  }
  node_count_ = node_indexes.size();
  rack_count_ = rack_indexes.size();
}

MovePlanner::Store* MovePlanner::FindStore(uint64_t store_id) {
  const auto get_id = [](const Store& store) { return store.location->record.store.store_id; };
  const auto store = std::ranges::lower_bound(stores_, store_id, {}, get_id);
  return store != stores_.end() && get_id(*store) == store_id ? &*store : nullptr;
}

void MovePlanner::AddVolume(const VolumeRecord& record, bool is_movable) {
  const std::vector<Member>& members = record.layout.members;
  MovableVolume volume{.record = &record, .usage = placer_.GetUsage(record.layout.volume_id)};
  volume.reserved_bytes = record.layout.size_bytes + volume.usage.snapshot_reserved_bytes;
  for (const Member& member : members) {
    Store* store = FindStore(member.store.store_id);
    if (store == nullptr || (record.move && record.move->replica_id == member.replica_id)) continue;
    store->reserved_bytes += volume.reserved_bytes;
    store->allocated_bytes += volume.usage.data_bytes;
    store->blocks_per_second += volume.usage.blocks_per_second;
    ++store->replica_count;
  }
  if (!is_movable) return;
  WALBD_CHECK(members.size() == kReplicaCount);
  std::optional<size_t> draining_index;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    volume.locations[index] = topology_.FindStore(members[index].store.store_id);
    const NodeMode mode = volume.locations[index]->node_mode;
    if (mode.is_in_maintenance) return;
    if (mode.is_draining) draining_index = index;
  }
  if (draining_index) {
    drain_moves_.push_back(MakeMove(record, *draining_index, MoveReason::kDrain));
    return;
  }
  if (const std::optional<size_t> index = FindMemberOfOtherClass(topology_, record.layout)) {
    class_moves_.push_back(MakeMove(record, *index, MoveReason::kClass));
    return;
  }
  for (const Member& member : members) {
    Store* store = FindStore(member.store.store_id);
    if (store != nullptr) store->volume_indexes.push_back(volumes_.size());
  }
  volumes_.push_back(volume);
}

double MovePlanner::Store::GetAllocatedFraction(uint64_t added_data_bytes) const {
  const uint64_t overhead_bytes =
      (replica_count + (added_data_bytes > 0 ? 1 : 0)) * replica_overhead_bytes;
  return static_cast<double>(allocated_bytes + added_data_bytes + overhead_bytes) /
         static_cast<double>(std::max<uint64_t>(capacity_bytes, 1));
}

bool MovePlanner::Store::MayFillUp(uint64_t added_size_bytes, uint64_t added_data_bytes) const {
  const uint64_t overhead_bytes =
      (replica_count + (added_size_bytes > 0 ? 1 : 0)) * replica_overhead_bytes;
  return reserved_bytes + added_size_bytes + overhead_bytes > capacity_bytes &&
         GetAllocatedFraction(added_data_bytes) > kReliefFraction;
}

bool MovePlanner::CanTakeReplica(const MovableVolume& volume, const Store& source,
                                 const Store& target) {
  const Locations& members = volume.locations;
  const size_t index = std::ranges::find(members, source.location) - members.begin();
  return volume.reserved_bytes <= target.free_bytes &&
         target.location->record.device_class == source.location->record.device_class &&
         CountSharing(members, index, *target.location, &StoreLocation::node_index) == 0 &&
         CountSharing(members, index, *target.location, &StoreLocation::rack_index) <=
             CountSharedRacks(members, index);
}

PlannedMove MovePlanner::CommitBalancingMove(MovableVolume& volume, Store& source, Store& target) {
  const size_t index =
      std::ranges::find(volume.locations, source.location) - volume.locations.begin();
  PlannedMove planned = MakeMove(*volume.record, index, MoveReason::kBalance);
  planned.placement.required_store_id = target.location->record.store.store_id;
  const uint64_t size_bytes = volume.reserved_bytes;
  source.reserved_bytes -= size_bytes;
  source.allocated_bytes -= volume.usage.data_bytes;
  source.blocks_per_second -= volume.usage.blocks_per_second;
  --source.replica_count;
  target.reserved_bytes += size_bytes;
  target.allocated_bytes += volume.usage.data_bytes;
  target.blocks_per_second += volume.usage.blocks_per_second;
  ++target.replica_count;
  target.free_bytes -= size_bytes;
  volume.record = nullptr;
  return planned;
}

std::vector<PlannedMove> MovePlanner::PlanSpaceRelief() {
  std::vector<Store*> sources;
  std::vector<Store*> targets;
  for (Store& store : stores_) {
    if (store.MayFillUp()) sources.push_back(&store);
    if (store.is_eligible) targets.push_back(&store);
  }
  const auto get_fraction = [](const Store* store) { return store->GetAllocatedFraction(); };
  std::vector<PlannedMove> moves;
  if (!sources.empty()) std::ranges::stable_sort(targets, {}, get_fraction);
  while (moves.size() < kMaxPlannedMoves && !sources.empty()) {
    const auto source = std::ranges::max_element(sources, {}, get_fraction);
    std::optional<PlannedMove> planned = PlanReliefMove(**source, targets);
    if (!planned || !(*source)->MayFillUp()) sources.erase(source);
    if (!planned) continue;
    moves.push_back(std::move(*planned));
    std::ranges::stable_sort(targets, {}, get_fraction);
  }
  return moves;
}

// The volume with the most data is tried first, because it needs the fewest moves.
std::optional<PlannedMove> MovePlanner::PlanReliefMove(Store& source,
                                                       std::span<Store* const> targets) {
  std::ranges::stable_sort(source.volume_indexes, std::greater(),
                           [this](size_t index) { return volumes_[index].usage.data_bytes; });
  const double max_fraction = source.GetAllocatedFraction() - kMinReliefGain;
  for (const size_t index : source.volume_indexes) {
    MovableVolume& volume = volumes_[index];
    if (volume.record == nullptr || volume.usage.data_bytes == 0) continue;
    for (Store* target : targets) {
      if (target->GetAllocatedFraction() >= max_fraction) break;
      if (target->GetAllocatedFraction(volume.usage.data_bytes) <= max_fraction &&
          CanTakeReplica(volume, source, *target)) {
        return CommitBalancingMove(volume, source, *target);
      }
    }
  }
  return std::nullopt;
}

std::optional<PlannedMove> MovePlanner::PlanSeparation(const MovableVolume& volume) const {
  const Locations& members = volume.locations;
  for (size_t index = 0; index < kReplicaCount && node_count_ >= kReplicaCount; ++index) {
    if (CountSharing(members, index, *members[index], &StoreLocation::node_index) > 0) {
      return MakeMove(*volume.record, index, MoveReason::kSeparate);
    }
  }
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const size_t shared_count = CountSharedRacks(members, index);
    if (shared_count == 0 || rack_count_ <= kReplicaCount - shared_count) continue;
    PlannedMove planned = MakeMove(*volume.record, index, MoveReason::kSeparate);
    planned.placement.max_shared_rack_count = 0;
    return planned;
  }
  return std::nullopt;
}

std::vector<PlannedMove> MovePlanner::PlanRebalancing(EventLoop& loop, double tolerance) {
  std::vector<PlannedMove> moves;
  // From a random index and within half the budget, so that separations that find no space hold up
  // neither other separations nor balancing.
  const size_t first_index = loop.GenerateRandom() % std::max<size_t>(volumes_.size(), 1);
  for (size_t count = 0; count < volumes_.size() && moves.size() < kMaxPlannedMoves / 2; ++count) {
    MovableVolume& volume = volumes_[(first_index + count) % volumes_.size()];
    std::optional<PlannedMove> planned = PlanSeparation(volume);
    if (!planned) continue;
    moves.push_back(std::move(*planned));
    volume.record = nullptr;
  }

  std::map<std::string, std::vector<Store*>> stores_by_class;
  for (Store& store : stores_) {
    if (store.is_eligible) stores_by_class[store.location->record.device_class].push_back(&store);
  }
  for (const auto& [name, stores] : stores_by_class) PlanLoadRelief(stores, moves);
  for (const auto& [name, stores] : stores_by_class) PlanBalancing(loop, stores, tolerance, moves);
  return moves;
}

// A store's measured utilization lags for minutes behind a move. So it only sets the cost of a
// block for the whole class, which no move changes, and each store is judged by the volumes that it
// has.
void MovePlanner::PlanLoadRelief(std::vector<Store*> stores, std::vector<PlannedMove>& moves) {
  const auto get_load = [](const Store* store) {
    return static_cast<double>(store->blocks_per_second);
  };
  double total_load = 0;
  double total_utilization = 0;
  for (const Store* store : stores) {
    total_load += get_load(store);
    total_utilization += placer_.GetUtilization(store->location->record.store.store_id);
  }
  if (total_utilization == 0) return;
  const double overload =
      total_load * std::max(kOverloadUtilization / total_utilization,
                            kOverloadRatio / static_cast<double>(stores.size()));
  for (Store* store : stores) store->max_blocks_per_second = overload * kTargetLoadShare;
  std::ranges::stable_sort(stores, {}, get_load);
  while (moves.size() < kMaxPlannedMoves && !stores.empty() && get_load(stores.back()) > overload) {
    std::optional<PlannedMove> planned = PlanLoadMove(*stores.back(), stores);
    if (!planned) {
      stores.pop_back();
      continue;
    }
    moves.push_back(std::move(*planned));
    std::ranges::stable_sort(stores, {}, get_load);
  }
}

// The volume with the most load for its data is tried first, because it gives the earliest relief.
std::optional<PlannedMove> MovePlanner::PlanLoadMove(Store& source,
                                                     std::span<Store* const> targets) {
  std::ranges::stable_sort(source.volume_indexes, std::greater(), [this](size_t index) {
    const VolumeUsage& usage = volumes_[index].usage;
    return static_cast<double>(usage.blocks_per_second) /
           static_cast<double>(usage.data_bytes + kGiB);
  });
  const double min_load = kMinMovedLoadShare * static_cast<double>(source.blocks_per_second);
  for (const size_t index : source.volume_indexes) {
    MovableVolume& volume = volumes_[index];
    if (volume.record == nullptr || static_cast<double>(volume.usage.blocks_per_second) < min_load)
      continue;
    for (Store* target : targets) {
      if (!target->CanTakeLoad(volume.usage.blocks_per_second)) break;
      if (!target->MayFillUp(volume.reserved_bytes, volume.usage.data_bytes) &&
          CanTakeReplica(volume, source, *target)) {
        return CommitBalancingMove(volume, source, *target);
      }
    }
  }
  return std::nullopt;
}

void MovePlanner::PlanBalancing(EventLoop& loop, std::vector<Store*> stores, double tolerance,
                                std::vector<PlannedMove>& moves) {
  double total_reserved_bytes = 0;
  double total_reservable_bytes = 0;
  for (const Store* store : stores) {
    total_reserved_bytes += static_cast<double>(store->reserved_bytes);
    total_reservable_bytes += static_cast<double>(store->location->record.reservable_bytes);
  }
  const double mean = total_reserved_bytes / total_reservable_bytes;
  const auto get_fraction = [](const Store* store) { return store->GetReservedFraction(); };
  std::ranges::stable_sort(stores, {}, get_fraction);
  while (moves.size() < kMaxPlannedMoves && !stores.empty()) {
    Store& source = *stores.back();
    // A source that is within the tolerance gives only to stores that are below it.
    const double max_fraction = get_fraction(&source) > mean * (1 + tolerance)
                                    ? get_fraction(&source)
                                    : mean * (1 - tolerance);
    const std::span targets(stores.begin(),
                            std::ranges::lower_bound(stores, max_fraction, {}, get_fraction));
    if (targets.empty()) break;
    std::optional<PlannedMove> planned = PlanBalancingMove(loop, source, targets);
    if (!planned) {
      stores.pop_back();
      continue;
    }
    moves.push_back(std::move(*planned));
    std::ranges::stable_sort(stores, {}, get_fraction);
  }
}

std::optional<PlannedMove> MovePlanner::PlanBalancingMove(EventLoop& loop, Store& source,
                                                          std::span<Store* const> targets) {
  std::vector<size_t>& indexes = source.volume_indexes;
  std::erase_if(indexes, [this](size_t index) { return volumes_[index].record == nullptr; });
  for (size_t count = 0; count < std::min(indexes.size(), kMaxTriedVolumesPerStore); ++count) {
    std::swap(indexes[count], indexes[count + (loop.GenerateRandom() % (indexes.size() - count))]);
    MovableVolume& volume = volumes_[indexes[count]];
    const uint64_t size_bytes = volume.reserved_bytes;
    const double source_fraction = source.GetFraction(source.reserved_bytes - size_bytes);
    for (Store* target : targets) {
      if (target->GetReservedFraction() >= source_fraction) break;
      if (target->GetFraction(target->reserved_bytes + size_bytes) <= source_fraction &&
          !target->MayFillUp(size_bytes, volume.usage.data_bytes) &&
          target->CanTakeLoad(volume.usage.blocks_per_second) &&
          CanTakeReplica(volume, source, *target)) {
        return CommitBalancingMove(volume, source, *target);
      }
    }
  }
  return std::nullopt;
}

}  // namespace walbd

#include "controller/move_planner.h"

#include <algorithm>
#include <set>

namespace walbd {
namespace {

// Bounds the search in a cluster that racks or volume sizes keep uneven.
constexpr size_t kMaxTriedVolumesPerStore = 16;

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
  PlacementRequest request{
      .size_bytes = layout.size_bytes, .purpose = purpose, .volume_id = layout.volume_id};
  for (const Member& member : layout.members) {
    if (member.replica_id == replica_id) {
      request.replaced_store_id = member.store.store_id;
    } else {
      request.peer_store_ids.push_back(member.store.store_id);
    }
  }
  return request;
}

MovePlanner::MovePlanner(const Topology& topology, const Placer& placer) : topology_(topology) {
  std::set<size_t> node_indexes;
  std::set<size_t> rack_indexes;
  for (const auto& [store_id, location] : topology.GetStores()) {
    const std::optional<uint64_t> free_bytes = placer.GetFreeBytes(store_id);
    if (!free_bytes || location.node_mode != NodeMode() || location.record.reservable_bytes == 0 ||
        placer.IsOnSlowNode(store_id) || placer.IsOutOfSpace(store_id)) {
      continue;
    }
    stores_.push_back({.location = &location, .free_bytes = *free_bytes});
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
  for (const Member& member : members) {
    Store* store = FindStore(member.store.store_id);
    if (store == nullptr || (record.move && record.move->replica_id == member.replica_id)) continue;
    store->reserved_bytes += record.layout.size_bytes;
  }
  if (!is_movable) return;
  WALBD_CHECK(members.size() == kReplicaCount);
  MovableVolume volume{.record = &record};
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
  for (const Member& member : members) {
    Store* store = FindStore(member.store.store_id);
    if (store != nullptr) store->volume_indexes.push_back(volumes_.size());
  }
  volumes_.push_back(volume);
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

  double total_reserved_bytes = 0;
  double total_reservable_bytes = 0;
  std::vector<Store*> stores;
  for (Store& store : stores_) {
    total_reserved_bytes += static_cast<double>(store.reserved_bytes);
    total_reservable_bytes += static_cast<double>(store.location->record.reservable_bytes);
    stores.push_back(&store);
  }
  if (stores.empty()) return moves;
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
  return moves;
}

std::optional<PlannedMove> MovePlanner::PlanBalancingMove(EventLoop& loop, Store& source,
                                                          std::span<Store* const> targets) {
  std::vector<size_t>& indexes = source.volume_indexes;
  std::erase_if(indexes, [this](size_t index) { return volumes_[index].record == nullptr; });
  for (size_t count = 0; count < std::min(indexes.size(), kMaxTriedVolumesPerStore); ++count) {
    std::swap(indexes[count], indexes[count + (loop.GenerateRandom() % (indexes.size() - count))]);
    MovableVolume& volume = volumes_[indexes[count]];
    const Locations& members = volume.locations;
    const size_t index = std::ranges::find(members, source.location) - members.begin();
    const uint64_t size_bytes = volume.record->layout.size_bytes;
    const double source_fraction = source.GetFraction(source.reserved_bytes - size_bytes);
    const size_t shared_rack_count = CountSharedRacks(members, index);
    for (Store* target : targets) {
      if (target->GetReservedFraction() >= source_fraction) break;
      const StoreLocation& location = *target->location;
      if (size_bytes > target->free_bytes ||
          target->GetFraction(target->reserved_bytes + size_bytes) > source_fraction ||
          CountSharing(members, index, location, &StoreLocation::node_index) > 0 ||
          CountSharing(members, index, location, &StoreLocation::rack_index) > shared_rack_count) {
        continue;
      }
      PlannedMove planned = MakeMove(*volume.record, index, MoveReason::kBalance);
      planned.placement.required_store_id = location.record.store.store_id;
      source.reserved_bytes -= size_bytes;
      target->reserved_bytes += size_bytes;
      target->free_bytes -= size_bytes;
      volume.record = nullptr;
      return planned;
    }
  }
  return std::nullopt;
}

}  // namespace walbd

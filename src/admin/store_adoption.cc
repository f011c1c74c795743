#include "admin/store_adoption.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "controller/current_record.h"
#include "controller/member_requests.h"
#include "controller/unrecorded_replicas.h"
#include "io/concurrency.h"
#include "metadata/store_holder.h"

namespace walbd {
namespace {

constexpr size_t kMaxConcurrentAdoptions = 16;
// Longer than a survey interval, and than an attach waits for a store that restarted uncleanly.
constexpr Duration kFenceTimeout = 60s;
constexpr Duration kPollInterval = 100ms;

// Fails with kConflict if a node with a lease lists the store as working, or if the store answers
// at `holder`'s address.
Task<Status> CheckHolderIsDown(ClusterAccess cluster, uint64_t store_id, StoreHolder holder) {
  const Result<Topology> topology = co_await ReadTopology(cluster.metadata);
  if (!topology) co_return std::unexpected(topology.error());
  const StoreLocation* location = topology->FindStore(store_id);
  if (location != nullptr && location->is_node_live && location->record.failure.empty()) {
    co_return MakeError(ErrorCode::kConflict,
                        "store {:016x} is held by {}, which is running or whose lease has not "
                        "expired yet; stop it first",
                        store_id,
                        DescribeHolder(location->node_name, location->record.store.address));
  }
  const StoreAddress store = {store_id, holder.claim.address};
  const bool is_answering = co_await IsStoreAnswering(cluster.stores, store);
  if (!is_answering) co_return Status();
  co_return MakeError(ErrorCode::kConflict,
                      "store {:016x} is held by {}, which still answers; stop it first", store_id,
                      DescribeHolder(holder.node_name, store.address));
}

// Takes the next step of the fence. Returns whether it is complete.
Task<Result<bool>> AdvanceFence(ClusterAccess cluster, std::string name, StoreAddress store) {
  const Result<VolumeInspection> inspection = co_await WaitForCurrentRecord(cluster, name);
  if (!inspection) co_return std::unexpected(inspection.error());
  VolumeRecord record = inspection->status.record;
  for (Member& member : record.layout.members) {
    if (member.store.store_id == store.store_id) member.store = store;
  }
  if (record == inspection->status.record) co_return IsLayoutCommitted(inspection->status);
  record.layout.AdvanceMembership();
  const Result<VolumeRecord> updated = co_await CommitVolumeRecord(cluster, std::move(record));
  if (updated || updated.error().code == ErrorCode::kConflict) co_return false;
  co_return std::unexpected(updated.error());
}

// Waits until the volume's client, or the controller's maintenance writer, has committed an entry
// under a layout with `store`'s new address.
Task<Status> FenceVolume(ClusterAccess cluster, std::string name, StoreAddress store) {
  EventLoop& loop = cluster.stores.GetLoop();
  const TimePoint deadline = loop.GetTime() + kFenceTimeout;
  while (loop.GetTime() < deadline) {
    const Result<bool> is_fenced = co_await AdvanceFence(cluster, name, store);
    if (!is_fenced && is_fenced.error().code == ErrorCode::kNotFound) co_return Status();
    if (!is_fenced) co_return std::unexpected(is_fenced.error());
    if (*is_fenced) co_return Status();
    co_await Sleep(loop, kPollInterval);
  }
  co_return MakeError(ErrorCode::kTimeout,
                      "volume {} has not committed its new layout within {} s, which needs a "
                      "running controller",
                      name, kFenceTimeout / 1s);
}

// Fails if a change of the layouts' address would not keep `holder` out.
Status CheckFenceIsEffective(const StoreAdoption& adoption, const StoreHolder& holder) {
  // Such a claim was written by this command, and no node has started under it.
  const bool is_repeated = holder.claim.fenced_replica_id_sum && holder.claim.device_id.empty() &&
                           holder.claim.boot_count > holder.progress.boot_count;
  if (holder.claim.address == adoption.store.address && !is_repeated) {
    return MakeError(ErrorCode::kUnavailable,
                     "the new node has the same address, so writers would keep their "
                     "connections to the old one; advertise another address");
  }
  return {};
}

// Fails if the store has a replica of a volume that `status` omits or has an outdated record of.
Task<Status> CheckVolumesAreListed(ClusterAccess cluster, const ClusterStatus& status,
                                   uint64_t store_id) {
  std::set<uint64_t> store_ids = {store_id};
  const std::vector<std::string> names =
      co_await ListUnrecordedVolumesOnStores(cluster.stores, status, std::move(store_ids));
  if (!names.empty()) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "etcd has no record, or an outdated one, of volumes {}; run `walbd catalog "
                        "rebuild` first",
                        fmt::join(names, ", "));
  }
  Catalog catalog(cluster.metadata);
  const Result<std::vector<VolumeRecord>> records = co_await catalog.ListVolumes();
  if (!records) co_return std::unexpected(records.error());
  const auto is_on_store = [&](const Member& member) { return member.store.store_id == store_id; };
  const auto get_name = [](const VolumeStatus& volume) -> const std::string& {
    return volume.record.layout.name;
  };
  for (const VolumeRecord& record : *records) {
    // A deletion can be canceled, and a creation can complete.
    if (std::ranges::any_of(record.layout.members, is_on_store) &&
        !std::ranges::binary_search(status.volumes, record.layout.name, {}, get_name)) {
      co_return MakeError(ErrorCode::kUnavailable, "volume {} is being created or deleted",
                          record.layout.name);
    }
  }
  co_return Status();
}

// Returns StoreClaim::fenced_replica_id_sum.
Task<Result<std::optional<uint64_t>>> FenceOldHolder(ClusterAccess cluster,
                                                     StoreAdoption adoption) {
  const Result<ClusterStatus> status = co_await GetClusterStatus(cluster);
  if (!status) co_return std::unexpected(status.error());
  if (!adoption.is_forced) {
    const Status listed = co_await CheckVolumesAreListed(cluster, *status, adoption.store.store_id);
    if (!listed) co_return std::unexpected(listed.error());
  }
  std::vector<std::string> names;
  uint64_t replica_id_sum = 0;
  for (const VolumeStatus& volume : status->volumes) {
    bool has_member = false;
    for (const Member& member : volume.record.layout.members) {
      if (member.store.store_id != adoption.store.store_id) continue;
      has_member = true;
      replica_id_sum += member.replica_id;
    }
    if (!has_member) continue;
    const std::string& name = volume.record.layout.name;
    if (volume.health != Health::kUnavailable) {
      names.push_back(name);
    } else if (!adoption.is_forced) {
      co_return MakeError(ErrorCode::kUnavailable, "volume {} is unavailable without the store",
                          name);
    }
  }
  std::vector<Status> results(names.size());
  const IndexedTask fence_volume = [&](size_t index) {
    return AssignResult(FenceVolume(cluster, names[index], adoption.store), results[index]);
  };
  co_await RunConcurrently(cluster.stores.GetLoop(), names.size(), kMaxConcurrentAdoptions,
                           fence_volume);
  for (const Status& result : results) {
    if (!result && !adoption.is_forced) co_return std::unexpected(result.error());
  }
  co_return adoption.is_forced ? std::nullopt : std::optional(replica_id_sum);
}

}  // namespace

Task<Status> AdoptStore(ClusterAccess cluster, StoreAdoption adoption) {
  const uint64_t store_id = adoption.store.store_id;
  if (Status valid = ValidateName("node", adoption.node_name); !valid) co_return valid;
  const Result<StoreHolder> holder = co_await ReadStoreHolder(cluster.metadata, store_id);
  if (!holder) co_return std::unexpected(holder.error());
  if (holder->revision == 0 && !adoption.is_forced) {
    co_return MakeError(ErrorCode::kNotFound,
                        "etcd has no record of store {:016x}; if etcd has lost its data, and no "
                        "other copy of the disk has run since this one, pass --force",
                        store_id);
  }
  Status status = co_await CheckHolderIsDown(cluster, store_id, *holder);
  if (!status) co_return status;
  if (!adoption.is_forced) status = CheckFenceIsEffective(adoption, *holder);
  Result<std::optional<uint64_t>> replica_id_sum;
  if (status) replica_id_sum = co_await FenceOldHolder(cluster, adoption);
  if (!replica_id_sum) status = std::unexpected(replica_id_sum.error());
  if (!status) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "cannot fence {}: {}. If that node is powered off and this disk is its "
                        "own, pass --force; a copy would lose the writes made since it was taken",
                        DescribeHolder(holder->node_name, holder->claim.address),
                        status.error().message);
  }
  status = co_await CheckHolderIsDown(cluster, store_id, *holder);
  if (!status) co_return status;
  const StoreClaim claim = {
      .address = adoption.store.address,
      .boot_count = std::max(holder->claim.boot_count, holder->progress.boot_count) + 1,
      .adoption_count = holder->claim.adoption_count + 1,
      .fenced_replica_id_sum = *replica_id_sum};
  status =
      co_await CommitStoreClaim(cluster.metadata, store_id, *holder, adoption.node_name, claim);
  if (status || status.error().code != ErrorCode::kConflict) co_return status;
  co_return MakeError(ErrorCode::kConflict,
                      "the holder of store {:016x} has changed meanwhile; run the command again",
                      store_id);
}

}  // namespace walbd

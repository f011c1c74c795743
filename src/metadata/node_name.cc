#include "metadata/node_name.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/catalog.h"
#include "metadata/keys.h"
#include "metadata/registration.h"
#include "metadata/store_holder.h"

namespace walbd {
namespace {

constexpr Duration kPollInterval = 250ms;
// etcd expires a lease late, and extends every lease when it elects a leader.
constexpr Duration kLeaseTimeout = kLeaseTimeToLive * 3 / 2;

bool HaveCommonAddress(const NodeRecord& first, const NodeRecord& second) {
  const auto get_address = [](const StoreRecord& store) { return store.store.address; };
  return std::ranges::find_first_of(first.stores, second.stores, {}, get_address, get_address) !=
         first.stores.end();
}

std::unexpected<Error> MakeUsedNameError(const NodeRecord& record, const std::string& address) {
  return MakeError(ErrorCode::kAlreadyExists,
                   "node name {} is used by the running node at {}, so the node at {} may not use "
                   "it; give each node its own node.name",
                   record.name, address, record.stores.front().store.address);
}

// Neither a lease nor an address reveals a holder that is cut off from etcd, or whose configuration
// was copied unchanged.
Task<Status> CheckUnlistedStoresAreDown(KeyValueStore& store, NodeRecord record,
                                        NodeRecord holder) {
  Catalog catalog(store);
  for (const StoreRecord& held : holder.stores) {
    const auto has_held_id = [&](const StoreRecord& own) {
      return own.store.store_id == held.store.store_id;
    };
    if (!held.failure.empty() || std::ranges::any_of(record.stores, has_held_id)) continue;
    const Result<uint64_t> cluster_id = co_await catalog.GetClusterId();
    if (!cluster_id && cluster_id.error().code == ErrorCode::kNotFound) break;
    if (!cluster_id) co_return std::unexpected(cluster_id.error());
    StoreClient client(store.GetLoop(), *cluster_id);
    const bool is_answering = co_await IsStoreAnswering(client, held.store);
    co_await Sleep(store.GetLoop(), Duration::zero());  // `client` outlives its callback.
    if (is_answering) co_return MakeUsedNameError(record, held.store.address);
  }
  co_return Status{};
}

Task<Status> ReadAndCheckNodeName(KeyValueStore& store, NodeRecord record) {
  const Result<KeyValue> entry = co_await store.Get(keys::kNodePrefix + record.name);
  if (!entry) co_return std::unexpected(entry.error());
  if (entry->revision == 0) co_return Status{};
  const Status is_free = co_await CheckNodeName(store, record, *entry);
  if (!is_free) co_return is_free;
  const NodeRecord holder = DecodeRecord<NodeRecord>(*entry).value_or(NodeRecord());
  co_return co_await CheckUnlistedStoresAreDown(store, record, holder);
}

}  // namespace

Task<Status> CheckNodeName(KeyValueStore& store, NodeRecord record, KeyValue entry) {
  const Result<NodeRecord> holder = DecodeRecord<NodeRecord>(entry);
  if (Status supported = CheckRecordVersion(holder); !supported) co_return supported;
  if (!holder || holder->stores.empty() || HaveCommonAddress(record, *holder)) co_return Status{};
  const Result<KeyValue> live_entry = co_await store.Get(keys::kLiveNodePrefix + record.name);
  if (!live_entry) co_return std::unexpected(live_entry.error());
  if (live_entry->revision == 0) co_return Status{};
  co_return MakeUsedNameError(record, holder->stores.front().store.address);
}

Task<Status> CheckNodeAddresses(KeyValueStore& store, NodeRecord record) {
  const Result<KeyValue> entry = co_await store.Get(keys::kNodePrefix + record.name);
  if (!entry) co_return std::unexpected(entry.error());
  if (entry->revision == 0) co_return Status{};
  NodeRecord holder = DecodeRecord<NodeRecord>(*entry).value_or(NodeRecord());
  // A restored record may list a store that has since moved to another node, with its address.
  std::erase_if(holder.stores, [&](const StoreRecord& held) {
    return !HaveCommonAddress(record, {.stores = {held}});
  });
  co_return co_await CheckUnlistedStoresAreDown(store, record, holder);
}

Task<Status> WaitUntilNameIsFree(EventLoop& loop, NameCheck check) {
  std::optional<TimePoint> deadline;
  while (true) {
    const Status status = co_await check();
    if (status) co_return status;
    if (IsTransient(status.error())) {
      deadline.reset();
    } else if (status.error().code != ErrorCode::kAlreadyExists ||
               (deadline && loop.GetTime() >= *deadline)) {
      co_return status;
    } else if (!deadline) {
      spdlog::warn("waiting up to {} s for a lease to end: {}", kLeaseTimeout / 1s,
                   status.error().message);
      deadline = loop.GetTime() + kLeaseTimeout;
    }
    co_await Sleep(loop, kPollInterval);
  }
}

Task<Status> WaitUntilNodeNameIsFree(KeyValueStore& store, NodeRecord record) {
  const NameCheck check_name = [&] { return ReadAndCheckNodeName(store, record); };
  co_return co_await WaitUntilNameIsFree(store.GetLoop(), check_name);
}

}  // namespace walbd

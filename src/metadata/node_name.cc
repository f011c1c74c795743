#include "metadata/node_name.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/keys.h"
#include "metadata/registration.h"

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

Task<Status> ReadAndCheckNodeName(KeyValueStore& store, NodeRecord record) {
  const Result<KeyValue> entry = co_await store.Get(keys::kNodePrefix + record.name);
  if (!entry) co_return std::unexpected(entry.error());
  if (entry->revision == 0) co_return Status{};
  co_return co_await CheckNodeName(store, std::move(record), *entry);
}

}  // namespace

Task<Status> CheckNodeName(KeyValueStore& store, NodeRecord record, KeyValue entry) {
  const Result<NodeRecord> holder = DecodeRecord<NodeRecord>(entry);
  if (Status supported = CheckRecordVersion(holder); !supported) co_return supported;
  if (!holder || holder->stores.empty() || HaveCommonAddress(record, *holder)) co_return Status{};
  const Result<KeyValue> live_entry = co_await store.Get(keys::kLiveNodePrefix + record.name);
  if (!live_entry) co_return std::unexpected(live_entry.error());
  if (live_entry->revision == 0) co_return Status{};
  co_return MakeError(ErrorCode::kAlreadyExists,
                      "node name {} is used by the running node at {}, so the node at {} may not "
                      "use it; give each node its own node.name",
                      record.name, holder->stores.front().store.address,
                      record.stores.front().store.address);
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

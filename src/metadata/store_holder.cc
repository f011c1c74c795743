#include "metadata/store_holder.h"

#include <tuple>
#include <utility>
#include <vector>

#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr Duration kProbeTimeout = 2s;

// Returns an empty address if the record is absent or malformed, or does not list the store.
std::string FindRegisteredAddress(const KeyValue& node_entry, uint64_t store_id) {
  const NodeRecord node = DecodeRecord<NodeRecord>(node_entry).value_or(NodeRecord());
  for (const StoreRecord& store : node.stores) {
    if (store.store.store_id == store_id) return store.store.address;
  }
  return "";
}

}  // namespace

Result<ProgressRecord> DecodeProgressEntry(const KeyValue& entry) {
  return entry.revision == 0 ? ProgressRecord() : DecodeRecord<ProgressRecord>(entry);
}

Task<Result<StoreHolder>> ReadStoreHolder(KeyValueStore& metadata, uint64_t store_id) {
  const Result<KeyValue> publisher = co_await metadata.Get(keys::GetPublisherKey(store_id));
  if (!publisher) co_return std::unexpected(publisher.error());
  StoreHolder holder{.node_name = publisher->value, .revision = publisher->revision};
  if (holder.revision == 0) co_return holder;
  std::vector<std::string> node_keys = {keys::kProgressPrefix + holder.node_name,
                                        keys::kNodePrefix + holder.node_name};
  const Result<std::vector<KeyValue>> entries = co_await metadata.ReadKeys(std::move(node_keys));
  if (!entries) co_return std::unexpected(entries.error());
  Result<ProgressRecord> record = DecodeProgressEntry(entries->at(0));
  if (!record) co_return std::unexpected(record.error());
  holder.progress = record->stores[store_id];
  holder.has_recorded_claim = record->claims.contains(store_id);
  holder.claim = record->claims[store_id];
  if (!holder.has_recorded_claim) {
    holder.claim.address = FindRegisteredAddress(entries->at(1), store_id);
  }
  co_return holder;
}

Task<Status> CommitStoreClaim(KeyValueStore& metadata, uint64_t store_id, StoreHolder previous,
                              std::string node_name, StoreClaim claim) {
  const Result<KeyValue> entry = co_await metadata.Get(keys::kProgressPrefix + node_name);
  if (!entry) co_return std::unexpected(entry.error());
  Result<ProgressRecord> record = DecodeProgressEntry(*entry);
  if (!record) co_return std::unexpected(record.error());
  record->MergeProgress(store_id, previous.progress);
  record->claims[store_id] = std::move(claim);
  const std::string publisher_key = keys::GetPublisherKey(store_id);
  Transaction transaction;
  transaction.comparisons.push_back({publisher_key, previous.revision});
  transaction.comparisons.push_back({entry->key, entry->revision});
  transaction.mutations.push_back({publisher_key, node_name});
  transaction.mutations.push_back({entry->key, EncodeRecord(*record)});
  const Result<Revision> revision = co_await metadata.Commit(std::move(transaction));
  if (!revision) co_return std::unexpected(revision.error());
  co_return Status();
}

bool IsSuperseded(const StoreClaim& claim, const StoreProgress& progress,
                  const StoreHolder& holder) {
  const auto get_rank = [](const StoreClaim& ranked_claim, const StoreProgress& ranked_progress) {
    return std::tuple(ranked_claim.adoption_count, ranked_progress.durable_position,
                      ranked_claim.boot_count);
  };
  // Release 0.1 overwrites the publisher key without a check, so it supersedes nobody.
  return holder.has_recorded_claim &&
         get_rank(holder.claim, holder.progress) >= get_rank(claim, progress);
}

Task<bool> IsStoreAnswering(StoreClient& client, StoreAddress store) {
  if (store.address.empty()) co_return false;
  const GetStatusRequest request = {.replica_ids = std::vector<uint64_t>()};
  const Result<GetStatusReply> reply = co_await client.Call(store, request, kProbeTimeout);
  co_return reply.has_value();
}

std::string DescribeHolder(const std::string& node_name, const std::string& address) {
  return fmt::format("node {}{}{}", node_name, address.empty() ? "" : " at ", address);
}

}  // namespace walbd

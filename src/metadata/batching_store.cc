#include "metadata/batching_store.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <iterator>

#include "metadata/transaction_size.h"

namespace walbd {
namespace {

// More than one, so that a lost request does not delay the next call.
constexpr size_t kMaxRequestsInFlight = 4;

// etcd applies the transaction that exceeds its quota, and then reports kNoSpace.
bool HasUnknownOutcome(const Result<Revision>& revision) {
  return !revision &&
         (IsTransient(revision.error()) || revision.error().code == ErrorCode::kNoSpace);
}

}  // namespace

BatchingStore::BatchingStore(KeyValueStore& store)
    : store_(store), send_timer_(store.GetLoop(), [this] { SendQueuedCalls(); }) {}

Task<Result<KeyValue>> BatchingStore::Get(std::string key) {
  Future<Result<KeyValue>> entry;
  reads_.push_back({std::move(key), entry.MakeCallback()});
  send_timer_.Defer();
  co_return co_await entry;
}

Task<Result<Revision>> BatchingStore::Commit(Transaction transaction) {
  Future<Result<Revision>> revision;
  commits_.push_back({std::move(transaction), revision.MakeCallback()});
  send_timer_.Defer();
  co_return co_await revision;
}

void BatchingStore::SendQueuedCalls() {
  const bool must_drain = std::exchange(must_drain_, false);
  while ((!reads_.empty() || !commits_.empty()) &&
         (must_drain || requests_.GetTaskCount() < kMaxRequestsInFlight)) {
    if (!reads_.empty()) SendReads();
    if (!commits_.empty()) SendCommits();
  }
}

void BatchingStore::SendReads() {
  std::vector<std::string> keys;
  std::vector<Callback<Result<KeyValue>>> callbacks;
  for (; !reads_.empty() && keys.size() < kMaxTransactionSize; reads_.pop_front()) {
    keys.push_back(std::move(reads_.front().key));
    callbacks.push_back(std::move(reads_.front().done));
  }
  requests_.Spawn(RunReads(std::move(keys), std::move(callbacks)));
}

void BatchingStore::SendCommits() {
  Transaction merged;
  size_t byte_count = 0;
  std::vector<PendingCommit> commits;
  absl::flat_hash_set<std::string> mutated_keys;
  const auto has_mutated_key = [&](const auto& element) {
    return mutated_keys.contains(element.key);
  };
  // etcd evaluates all comparisons of a request before its first mutation.
  const auto can_merge = [&](const Transaction& next) {
    return merged.comparisons.size() + next.comparisons.size() <= kMaxTransactionSize &&
           merged.mutations.size() + next.mutations.size() <= kMaxTransactionSize &&
           byte_count + CountBytes(next) <= kMaxTransactionBytes &&
           std::ranges::none_of(next.comparisons, has_mutated_key) &&
           std::ranges::none_of(next.mutations, has_mutated_key);
  };
  while (!commits_.empty() && (commits.empty() || can_merge(commits_.front().transaction))) {
    const Transaction& next = commits.emplace_back(std::move(commits_.front())).transaction;
    commits_.pop_front();
    byte_count += CountBytes(next);
    std::ranges::copy(next.comparisons, std::back_inserter(merged.comparisons));
    std::ranges::copy(next.mutations, std::back_inserter(merged.mutations));
    for (const Mutation& mutation : next.mutations) mutated_keys.insert(mutation.key);
  }
  requests_.Spawn(RunCommits(std::move(merged), std::move(commits)));
}

Task<> BatchingStore::RunReads(std::vector<std::string> keys,
                               std::vector<Callback<Result<KeyValue>>> callbacks) {
  Result<std::vector<KeyValue>> entries = co_await store_.ReadKeys(std::move(keys));
  for (size_t index = 0; index < callbacks.size(); ++index) {
    callbacks[index](entries ? Result<KeyValue>(std::move(entries->at(index)))
                             : std::unexpected(entries.error()));
  }
  OnRequestFinished(!entries);
}

Task<> BatchingStore::RunCommits(Transaction merged, std::vector<PendingCommit> commits) {
  Result<Revision> revision = co_await store_.Commit(std::move(merged));
  const bool is_split = commits.size() > 1 && !revision && !HasUnknownOutcome(revision);
  if (is_split) GetLoop().CountEvent("metadata.batch_split");
  for (PendingCommit& commit : commits) {
    // A definite refusal applied nothing, and one transaction alone may have caused it.
    if (is_split && !HasUnknownOutcome(revision)) {
      revision = co_await store_.Commit(std::move(commit.transaction));
    }
    commit.done(revision);
  }
  OnRequestFinished(HasUnknownOutcome(revision));
}

void BatchingStore::OnRequestFinished(bool has_failed) {
  must_drain_ = must_drain_ || has_failed;
  send_timer_.Defer();
}

}  // namespace walbd

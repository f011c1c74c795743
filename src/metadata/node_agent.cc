#include "metadata/node_agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/catalog.h"
#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr Duration kRetryInterval = 250ms;

}  // namespace

Task<Result<std::optional<StoreProgress>>> WaitForPublishedProgress(EventLoop& loop,
                                                                    KeyValueStore& store,
                                                                    uint64_t store_id) {
  Catalog catalog(store);
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    Result<std::optional<StoreProgress>> progress = co_await catalog.GetPublishedProgress(store_id);
    if (progress || !IsTransient(progress.error())) co_return progress;
    if (is_first_attempt) {
      spdlog::warn("store {:016x} waits for etcd: {}", store_id, progress.error().message);
    }
    co_await Sleep(loop, kRetryInterval);
  }
}

NodeAgent::NodeAgent(EventLoop& loop, KeyValueStore& store, NodeRecord record)
    : loop_(loop),
      store_(store),
      record_(std::move(record)),
      registration_(loop, store, record_),
      changed_(loop) {
  tasks_.Spawn(RunPublisher());
}

bool NodeAgent::MergeProgress(uint64_t store_id, StoreProgress progress) {
  StoreProgress& known = progress_.stores[store_id];
  const StoreProgress merged{std::max(known.boot_count, progress.boot_count),
                             std::max(known.durable_position, progress.durable_position)};
  return std::exchange(known, merged) != merged;
}

void NodeAgent::UpdateProgress(uint64_t store_id, StoreProgress progress) {
  const bool is_new_store = served_store_ids_.insert(store_id).second;
  if (is_new_store) progress_revision_.reset();
  if (!MergeProgress(store_id, progress) && !is_new_store) return;
  ++update_count_;
  changed_.NotifyAll();
}

void NodeAgent::ReportStoreFailure(uint64_t store_id, const Error& error) {
  for (StoreRecord& store : record_.stores) {
    if (store.store.store_id != store_id) continue;
    store.failure = error.message.empty() ? "unknown cause" : error.message;
  }
  registration_.UpdateRecord(record_);
}

void NodeAgent::ReportFormatVersion(uint64_t store_id, uint32_t format_version) {
  for (StoreRecord& store : record_.stores) {
    if (store.store.store_id == store_id) store.format_version = format_version;
  }
  registration_.UpdateRecord(record_);
}

Task<> NodeAgent::WaitUntilPublished() {
  const uint64_t update_count = update_count_;
  while (published_update_count_ < update_count) co_await changed_.Wait();
  co_await registration_.WaitUntilRegistered();
}

Task<Status> NodeAgent::Stop() {
  tasks_.CancelAll();
  Status status;
  // The canceled publication may be applied at any time, and so conflict once.
  for (int attempt = 0; attempt < 2 && published_update_count_ != update_count_; ++attempt) {
    status = co_await PublishProgress();
    if (!status && status.error().code != ErrorCode::kConflict) break;
  }
  if (!status) co_return status;
  co_return co_await registration_.Stop();
}

Task<> NodeAgent::RunPublisher() {
  co_await registration_.WaitUntilRegistered();
  uint64_t registration_count = registration_.GetRegistrationCount();
  bool is_failing = false;
  while (true) {
    if (registration_count != registration_.GetRegistrationCount()) {
      registration_count = registration_.GetRegistrationCount();
      progress_revision_.reset();
      ++update_count_;
    }
    if (published_update_count_ == update_count_) {
      co_await changed_.Wait(kLeaseTimeToLive);
      continue;
    }
    const Status status = co_await PublishProgress();
    if (!status && !is_failing) {
      spdlog::warn("cannot publish store progress, retrying: {}", status.error().message);
    }
    is_failing = !status;
    co_await Sleep(loop_, kPublishInterval);
  }
}

// A compare-and-swap on a merged value, so that a delayed request never moves the key backwards.
Task<Status> NodeAgent::PublishProgress() {
  const std::string key = keys::kProgressPrefix + record_.name;
  std::optional<Revision> expected_revision = std::exchange(progress_revision_, std::nullopt);
  Transaction transaction;
  if (!expected_revision) {
    const Result<KeyValue> entry = co_await store_.Get(key);
    if (!entry) co_return std::unexpected(entry.error());
    expected_revision = entry->revision;
    if (entry->revision != 0) {
      const Result<ProgressRecord> published = DecodeRecord<ProgressRecord>(*entry);
      if (!published) co_return std::unexpected(published.error());
      for (const auto& [store_id, progress] : published->stores) MergeProgress(store_id, progress);
    }
    for (const uint64_t store_id : served_store_ids_) {
      transaction.mutations.push_back({keys::GetPublisherKey(store_id), record_.name});
    }
  }
  const size_t served_store_count = served_store_ids_.size();
  const uint64_t update_count = update_count_;
  transaction.comparisons.push_back({key, *expected_revision});
  transaction.mutations.push_back({key, EncodeRecord(progress_)});
  const Result<Revision> revision = co_await store_.Commit(std::move(transaction));
  if (!revision) co_return std::unexpected(revision.error());
  if (served_store_ids_.size() == served_store_count) progress_revision_ = *revision;
  published_update_count_ = update_count;
  changed_.NotifyAll();
  co_return Status{};
}

}  // namespace walbd

#include "metadata/node_agent.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/keys.h"

namespace walbd {

NodeAgent::NodeAgent(EventLoop& loop, KeyValueStore& store, NodeRecord record,
                     SupersessionHandler on_superseded)
    : loop_(loop),
      store_(store),
      record_(std::move(record)),
      on_superseded_(std::move(on_superseded)),
      changed_(loop),
      registration_(loop, store, record_, [this] { return CheckRecordIsOwn(); }) {
  tasks_.Spawn(RunPublisher());
}

void NodeAgent::UpdateProgress(uint64_t store_id, const StoreProgress& progress,
                               const StoreClaim& claim) {
  if (yielded_store_ids_.contains(store_id)) return;
  const auto [held, is_new_store] = held_stores_.try_emplace(store_id, claim);
  if (std::exchange(held->second.progress, progress) != progress || is_new_store) {
    SchedulePublication();
  }
  if (!is_new_store) return;
  progress_revision_.reset();  // The claim has changed the key.
  tasks_.Spawn(WatchPublisherKey(store_id));
}

void NodeAgent::WithdrawStore(uint64_t store_id) { held_stores_.erase(store_id); }

void NodeAgent::SchedulePublication() {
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
  const auto is_unchecked = [](const auto& entry) { return !entry.second.publisher_revision; };
  while (std::ranges::any_of(held_stores_, is_unchecked)) {
    const Status checked = co_await CheckClaims();
    if (!checked && checked.error().code != ErrorCode::kAlreadyExists) co_return checked;
  }
  if (!progress_revision_) {
    const Status read = co_await ReadProgressRecord();
    if (!read) co_return read;
  }
  ProgressRecord record = progress_;
  Transaction transaction;
  std::vector<uint64_t> recorded_store_ids;
  for (const auto& [store_id, held] : held_stores_) {
    record.MergeProgress(store_id, held.progress);
    record.claims[store_id] = held.claim;
    const std::string key = keys::GetPublisherKey(store_id);
    transaction.comparisons.push_back({key, held.publisher_revision.value_or(0)});
    if (held.is_claim_recorded) continue;
    transaction.mutations.push_back({key, record_.name});
    recorded_store_ids.push_back(store_id);
  }
  const std::string key = keys::kProgressPrefix + record_.name;
  transaction.comparisons.push_back({key, std::exchange(progress_revision_, {}).value_or(0)});
  transaction.mutations.push_back({key, EncodeRecord(record)});
  const uint64_t update_count = update_count_;
  const Result<Revision> revision = co_await store_.Commit(std::move(transaction));
  if (!revision && revision.error().code == ErrorCode::kConflict) {
    for (auto& [store_id, held] : held_stores_) held.publisher_revision.reset();
  }
  if (!revision) co_return std::unexpected(revision.error());
  for (auto& [store_id, held] : held_stores_) {
    if (std::ranges::count(recorded_store_ids, store_id) == 0) continue;
    held.publisher_revision = *revision;
    held.is_claim_recorded = true;
  }
  progress_ = std::move(record);
  progress_revision_ = *revision;
  published_update_count_ = update_count;
  changed_.NotifyAll();
  co_return Status{};
}

Task<Status> NodeAgent::ReadProgressRecord() {
  const Result<KeyValue> entry = co_await store_.Get(keys::kProgressPrefix + record_.name);
  if (!entry) co_return std::unexpected(entry.error());
  Result<ProgressRecord> published = DecodeProgressEntry(*entry);
  if (!published) co_return std::unexpected(published.error());
  for (const auto& [store_id, progress] : published->stores) {
    progress_.MergeProgress(store_id, progress);
  }
  progress_.claims = std::move(published->claims);
  progress_revision_ = entry->revision;
  co_return Status{};
}

// A duplicate with the same advertised address can register while the node restarts.
Task<Status> NodeAgent::CheckRecordIsOwn() {
  const Status are_held = co_await CheckClaims();
  if (!are_held) co_return are_held;
  const Status status = co_await CheckNodeAddresses(store_, record_);
  if (status || status.error().code != ErrorCode::kAlreadyExists) co_return status;
  loop_.CountEvent("node.duplicate_found");
  holding_status_ = status;
  held_stores_.clear();
  for (const StoreRecord& store : record_.stores) {
    yielded_store_ids_.insert(store.store.store_id);
    on_superseded_(store.store.store_id, status.error());
  }
  co_return status;
}

// A claim that etcd lacks, and that no other supersedes, is written again by the next publication.
// It may run concurrently with itself.
Task<Status> NodeAgent::CheckClaims() {
  const std::map<uint64_t, HeldStore> checked_stores = held_stores_;
  for (const auto& [store_id, unused] : checked_stores) {
    const Result<StoreHolder> holder = co_await ReadStoreHolder(store_, store_id);
    if (!holder) co_return std::unexpected(holder.error());
    if (!held_stores_.contains(store_id)) continue;
    HeldStore& held = held_stores_.at(store_id);
    held.publisher_revision = holder->revision;
    held.is_claim_recorded = holder->node_name == record_.name && holder->claim == held.claim;
    if (held.is_claim_recorded) continue;
    if (IsSuperseded(held.claim, held.progress, *holder)) {
      Yield(store_id, *holder);
    } else {
      loop_.CountEvent("node.store_claim_restored");
      SchedulePublication();
    }
  }
  co_return holding_status_;
}

// An idle store publishes nothing, and would not learn that it has lost its claim.
Task<> NodeAgent::WatchPublisherKey(uint64_t store_id) {
  const std::string key = keys::GetPublisherKey(store_id);
  while (held_stores_.contains(store_id)) {
    const Result<RangePage> page = co_await store_.ReadPrefix(key);
    if (page) {
      OnPublisherRevision(store_id, page->entries.empty() ? 0 : page->entries.front().revision);
      WatchHandler on_event = [this, store_id](const WatchEvent& event) {
        OnPublisherRevision(store_id, event.revision);
      };
      co_await store_.Watch(key, page->revision, std::move(on_event));
    }
    co_await Sleep(loop_, kLeaseTimeToLive / 3);
  }
}

void NodeAgent::OnPublisherRevision(uint64_t store_id, Revision revision) {
  const auto entry = held_stores_.find(store_id);
  if (entry == held_stores_.end()) return;
  HeldStore& held = entry->second;
  // If the claim is unrecorded or its revision unknown, a pending publication checks the key.
  if (held.is_claim_recorded && held.publisher_revision.value_or(revision) != revision) {
    SchedulePublication();
  }
}

void NodeAgent::Yield(uint64_t store_id, const StoreHolder& holder) {
  const StoreClaim claim = held_stores_.extract(store_id).mapped().claim;
  yielded_store_ids_.insert(store_id);
  progress_revision_.reset();
  const bool has_failed = std::ranges::any_of(record_.stores, [&](const StoreRecord& store) {
    return store.store.store_id == store_id && !store.failure.empty();
  });
  if (has_failed) return;
  loop_.CountEvent("node.store_superseded");
  holding_status_ = MakeError(ErrorCode::kAlreadyExists, "store {:016x} of {} is now held by {}",
                              store_id, DescribeHolder(record_.name, claim.address),
                              DescribeHolder(holder.node_name, holder.claim.address));
  on_superseded_(store_id, holding_status_.error());
}

}  // namespace walbd

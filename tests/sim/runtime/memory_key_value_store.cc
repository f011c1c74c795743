#include "tests/sim/runtime/memory_key_value_store.h"

#include <algorithm>

#include "metadata/access_policy.h"
#include "metadata/transaction_size.h"

namespace walbd {
namespace {

constexpr size_t kMaxHistorySize = 100'000;

std::unexpected<Error> MakeLeaseError(LeaseId lease_id) {
  return MakeError(ErrorCode::kNotFound, "etcd: lease {} has ended", lease_id);
}

}  // namespace

bool MayWriteKey(Role role, std::string_view key) {
  return kUnrestrictedRoles.Contains(role) ||
         std::ranges::any_of(kWriteGrants, [&](const WriteGrant& grant) {
           return grant.role == role && key.starts_with(grant.key_prefix);
         });
}

void MemoryKeyValueServer::SetDown(bool is_down) {
  if (is_down_ == is_down) return;
  is_down_ = is_down;
  for (auto& [lease_id, lease] : leases_) {
    if (is_down) {
      lease.expiry_timer->Stop();
    } else {
      lease.expiry_timer->Start(lease.time_to_live);
    }
  }
  NotifyWatches();
}

void MemoryKeyValueServer::Compact() {
  history_.clear();
  replaced_entries_.clear();
  compacted_revision_ = revision_;
}

MemoryKeyValueServer::Snapshot MemoryKeyValueServer::TakeSnapshot() const {
  Snapshot snapshot{revision_, entries_, key_leases_};
  for (const auto& [lease_id, lease] : leases_) {
    snapshot.lease_durations[lease_id] = lease.time_to_live;
  }
  return snapshot;
}

void MemoryKeyValueServer::Restore(const Snapshot& snapshot) {
  entries_ = snapshot.entries;
  key_leases_ = snapshot.key_leases;
  leases_.clear();
  for (const auto& [lease_id, duration] : snapshot.lease_durations) AddLease(lease_id, duration);
  revision_ = snapshot.revision;
  Compact();
  ++incarnation_;
  NotifyWatches();
}

Task<> MemoryKeyValueServer::RunAfter(Duration delay, Callback<> action) {
  co_await Sleep(loop_, delay);
  ++request_count_;
  action();
}

Result<RangePage> MemoryKeyValueServer::ReadRange(const RangeRequest& request) const {
  const Revision revision = request.revision != 0 ? request.revision : revision_;
  if (revision < compacted_revision_ || revision > revision_) {
    return MakeError(ErrorCode::kUnavailable, "etcd: revision {} is compacted", revision);
  }
  std::map<std::string, KeyValue> earlier_entries;
  if (revision < revision_) earlier_entries = entries_;
  for (size_t count = history_.size(); count > 0 && history_[count - 1].revision > revision;
       --count) {
    const KeyValue& replaced = replaced_entries_[count - 1];
    earlier_entries[replaced.key] = replaced;
    if (replaced.revision == 0) earlier_entries.erase(replaced.key);
  }
  const std::map<std::string, KeyValue>& entries =
      revision < revision_ ? earlier_entries : entries_;
  RangePage page{.revision = revision_};
  for (auto entry = entries.lower_bound(request.begin_key);
       entry != entries.end() && entry->first < request.end_key && !page.has_more; ++entry) {
    page.has_more = page.entries.size() == request.max_entry_count;
    if (!page.has_more) page.entries.push_back(entry->second);
  }
  return page;
}

bool MemoryKeyValueServer::IsTrue(const Comparison& comparison) const {
  if (comparison.is_prefix) {
    return std::ranges::none_of(entries_, [&](const auto& entry) {
      return entry.first.starts_with(comparison.key) && entry.second.revision > comparison.revision;
    });
  }
  const auto entry = entries_.find(comparison.key);
  return (entry == entries_.end() ? 0 : entry->second.revision) == comparison.revision;
}

Result<Revision> MemoryKeyValueServer::Commit(const Transaction& transaction) {
  for (const Comparison& comparison : transaction.comparisons) {
    if (!IsTrue(comparison)) {
      return MakeError(ErrorCode::kConflict, "etcd: a compared key has changed");
    }
  }
  for (const Mutation& mutation : transaction.mutations) {
    if (mutation.lease_id != 0 && !leases_.contains(mutation.lease_id)) {
      return MakeLeaseError(mutation.lease_id);
    }
  }
  const Revision new_revision = revision_ + 1;
  for (const Mutation& mutation : transaction.mutations) {
    const auto entry = entries_.find(mutation.key);
    KeyValue replaced = entry != entries_.end() ? entry->second : KeyValue{.key = mutation.key};
    if (mutation.value) {
      entries_[mutation.key] = {mutation.key, *mutation.value, new_revision};
    } else if (entries_.erase(mutation.key) == 0) {
      continue;
    }
    key_leases_.erase(mutation.key);
    if (mutation.lease_id != 0) key_leases_[mutation.key] = mutation.lease_id;
    history_.push_back({mutation.key, mutation.value, new_revision});
    replaced_entries_.push_back(std::move(replaced));
    revision_ = new_revision;
  }
  while (history_.size() > kMaxHistorySize) {
    compacted_revision_ = history_.front().revision;
    history_.pop_front();
    replaced_entries_.pop_front();
  }
  NotifyWatches();
  return revision_;
}

LeaseId MemoryKeyValueServer::GrantLease(Duration time_to_live) {
  AddLease(next_lease_id_, time_to_live);
  return next_lease_id_++;
}

void MemoryKeyValueServer::AddLease(LeaseId lease_id, Duration time_to_live) {
  auto timer = std::make_unique<Timer>(
      loop_, [this, lease_id] { WALBD_CHECK(RevokeLease(lease_id).has_value()); });
  if (!is_down_) timer->Start(time_to_live);
  leases_.emplace(lease_id, Lease{time_to_live, std::move(timer)});
}

Status MemoryKeyValueServer::RenewLease(LeaseId lease_id) {
  const auto lease = leases_.find(lease_id);
  if (lease == leases_.end()) return MakeLeaseError(lease_id);
  lease->second.expiry_timer->Start(lease->second.time_to_live);
  return {};
}

Status MemoryKeyValueServer::RevokeLease(LeaseId lease_id) {
  if (leases_.erase(lease_id) == 0) return MakeLeaseError(lease_id);
  Transaction deletion;
  for (const auto& [key, key_lease_id] : key_leases_) {
    if (key_lease_id == lease_id) deletion.mutations.push_back({.key = key});
  }
  WALBD_CHECK(Commit(deletion).has_value());
  return {};
}

void MemoryKeyValueServer::NotifyWatches() {
  for (Condition* condition : watch_conditions_) condition->NotifyAll();
}

MemoryKeyValueStore::MemoryKeyValueStore(EventLoop& loop, MemoryKeyValueServer& server)
    : loop_(loop), server_(server), watch_condition_(loop) {
  server_.watch_conditions_.push_back(&watch_condition_);
}

MemoryKeyValueStore::~MemoryKeyValueStore() {
  std::erase(server_.watch_conditions_, &watch_condition_);
}

void MemoryKeyValueStore::SetFaults(const KeyValueFaults& faults) {
  faults_ = faults;
  watch_condition_.NotifyAll();
}

Duration MemoryKeyValueStore::DrawDelay() {
  return Duration(loop_.GenerateRandom() % (static_cast<uint64_t>(faults_.max_delay.count()) + 1));
}

bool MemoryKeyValueStore::DrawPercent(uint32_t percent) {
  return loop_.GenerateRandom() % 100 < percent;
}

template <typename T>
Task<Result<T>> MemoryKeyValueStore::Call(
    std::function<Result<T>(MemoryKeyValueServer&)> operation) {
  if (faults_.is_denied) {
    co_await Sleep(loop_, DrawDelay());
    co_return MakeError(ErrorCode::kPermissionDenied, "etcdserver: permission denied");
  }
  Future<Result<T>> reply;
  Timer timeout_timer(loop_, [&reply] {
    reply.MakeCallback()(MakeError(ErrorCode::kTimeout, "etcd: no reply within the timeout"));
  });
  timeout_timer.Start(kRequestTimeout);
  if (!faults_.is_partitioned && !DrawPercent(faults_.lost_request_percent)) {
    Callback<> deliver = [server = &server_, incarnation = server_.incarnation_,
                          operation = std::move(operation), send_reply = reply.MakeCallback(),
                          is_reply_lost = DrawPercent(faults_.lost_reply_percent)] {
      Result<T> result = server->is_down_ || server->incarnation_ != incarnation
                             ? MakeError(ErrorCode::kUnavailable, "etcd: connection refused")
                             : operation(*server);
      if (!is_reply_lost) send_reply(std::move(result));
    };
    server_.deliveries_.Spawn(server_.RunAfter(DrawDelay(), std::move(deliver)));
  }
  Result<T> result = co_await reply;
  // The reply arrived on the server's loop. This returns to the client's, which may be paused.
  co_await Sleep(loop_, DrawDelay());
  co_return result;
}

Task<Result<RangePage>> MemoryKeyValueStore::ReadRange(RangeRequest request) {
  return Call<RangePage>([request = std::move(request)](MemoryKeyValueServer& server) {
    return server.ReadRange(request);
  });
}

Task<Result<Revision>> MemoryKeyValueStore::Commit(Transaction transaction) {
  WALBD_CHECK(transaction.comparisons.size() <= kMaxTransactionSize);
  WALBD_CHECK(transaction.mutations.size() <= kMaxTransactionSize);
  WALBD_CHECK(CountBytes(transaction) <= 1536 * kKiB);  // etcd's default --max-request-bytes.
  for (const Mutation& mutation : transaction.mutations) {
    WALBD_CHECK(MayWriteKey(role_, mutation.key));
  }
  return Call<Revision>([transaction = std::move(transaction)](MemoryKeyValueServer& server) {
    return server.Commit(transaction);
  });
}

Task<Result<LeaseId>> MemoryKeyValueStore::GrantLease(Duration time_to_live) {
  return Call<LeaseId>(
      [time_to_live](MemoryKeyValueServer& server) { return server.GrantLease(time_to_live); });
}

Task<Status> MemoryKeyValueStore::RenewLease(LeaseId lease_id) {
  return Call<void>(
      [lease_id](MemoryKeyValueServer& server) { return server.RenewLease(lease_id); });
}

Task<Status> MemoryKeyValueStore::RevokeLease(LeaseId lease_id) {
  return Call<void>(
      [lease_id](MemoryKeyValueServer& server) { return server.RevokeLease(lease_id); });
}

Task<Error> MemoryKeyValueStore::Watch(std::string prefix, Revision after_revision,
                                       WatchHandler on_event) {
  const uint64_t incarnation = server_.incarnation_;
  while (true) {
    co_await Sleep(loop_, DrawDelay());
    if (server_.is_down_ || faults_.is_partitioned || incarnation != server_.incarnation_) {
      co_return Error{ErrorCode::kUnavailable, "etcd: the watch lost its connection"};
    }
    if (after_revision < server_.compacted_revision_ || after_revision > server_.revision_) {
      co_return Error{ErrorCode::kUnavailable, "etcd: the watched revision is compacted or lost"};
    }
    const auto first_event =
        std::ranges::upper_bound(server_.history_, after_revision, {}, &WatchEvent::revision);
    for (auto event = first_event; event != server_.history_.end(); ++event) {
      if (event->key.starts_with(prefix)) on_event(*event);
    }
    after_revision = std::max(after_revision, server_.revision_);
    co_await watch_condition_.Wait();
  }
}

}  // namespace walbd

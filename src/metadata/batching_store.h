#pragma once

#include <deque>
#include <string>
#include <utility>
#include <vector>

#include "metadata/key_value_store.h"

namespace walbd {

// Merges concurrent Get calls, and concurrent Commit calls, into few requests, because most of
// etcd's cost is per request. The other operations pass through.
//
// - A call that finds few requests in flight is sent in the same loop iteration.
// - Each transaction keeps its own outcome, but several may return the same revision.
// - Calls queue without a timeout only while etcd answers, so a burst causes no errors.
// - A caller must not destroy the store between its resumption and its next suspension.
class BatchingStore final : public KeyValueStore {
 public:
  // `store` outlives this object.
  explicit BatchingStore(KeyValueStore& store);

  Task<Result<KeyValue>> Get(std::string key) override;
  Task<Result<Revision>> Commit(Transaction transaction) override;

  EventLoop& GetLoop() const override { return store_.GetLoop(); }
  Task<Result<RangePage>> ReadRange(RangeRequest request) override {
    return store_.ReadRange(std::move(request));
  }
  Task<Result<LeaseId>> GrantLease(Duration time_to_live) override {
    return store_.GrantLease(time_to_live);
  }
  Task<Status> RenewLease(LeaseId lease_id) override { return store_.RenewLease(lease_id); }
  Task<Status> RevokeLease(LeaseId lease_id) override { return store_.RevokeLease(lease_id); }
  Task<Result<std::vector<std::string>>> ListAlarms() override { return store_.ListAlarms(); }
  Task<Error> Watch(std::string prefix, Revision after_revision, WatchHandler on_event) override {
    return store_.Watch(std::move(prefix), after_revision, std::move(on_event));
  }

 private:
  struct PendingRead {
    std::string key;
    Callback<Result<KeyValue>> done;
  };

  struct PendingCommit {
    Transaction transaction;
    Callback<Result<Revision>> done;
  };

  void SendQueuedCalls();
  void SendReads();
  void SendCommits();
  Task<> RunReads(std::vector<std::string> keys, std::vector<Callback<Result<KeyValue>>> callbacks);
  Task<> RunCommits(Transaction merged, std::vector<PendingCommit> commits);
  void OnRequestFinished(bool has_failed);

  KeyValueStore& store_;
  std::deque<PendingRead> reads_;  // One element per call.
  std::deque<PendingCommit> commits_;
  // A request has failed. All queued calls are sent at once, so that their timeouts start.
  bool must_drain_ = false;
  Timer send_timer_;
  TaskGroup requests_;
};

}  // namespace walbd

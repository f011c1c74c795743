#pragma once

// An in-memory etcd for the simulator: one server, and a client for each simulated process.

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "io/event_loop.h"
#include "metadata/key_value_store.h"

namespace walbd {

// True if the access policy lets `role` put or delete `key`.
bool MayWriteKey(Role role, std::string_view key);

// It outlives its clients. `loop` delivers requests and expires leases, and is never paused.
class MemoryKeyValueServer {
 public:
  struct Snapshot {
    Revision revision = 1;
    std::map<std::string, KeyValue> entries;
    std::map<std::string, LeaseId> key_leases;
    std::map<LeaseId, Duration> lease_durations;
  };

  explicit MemoryKeyValueServer(EventLoop& loop) : loop_(loop) {}

  // While it is down, requests and watches fail. As in etcd, leases do not expire meanwhile and
  // start a full period when it returns.
  void SetDown(bool is_down);
  // Drops the history, so that a watch from an earlier revision fails.
  void Compact();
  // Loses every key and lease, like a new etcd at the same address.
  void Clear() { Restore({}); }
  Snapshot TakeSnapshot() const;
  // Like `etcdctl snapshot restore`: the revision goes back, each lease of the snapshot starts a
  // full period, and watches and requests in flight fail.
  void Restore(const Snapshot& snapshot);

  const std::map<std::string, KeyValue>& GetEntries() const { return entries_; }
  // The number of requests that have arrived.
  uint64_t GetRequestCount() const { return request_count_; }

 private:
  friend class MemoryKeyValueStore;

  struct Lease {
    Duration time_to_live;
    std::unique_ptr<Timer> expiry_timer;
  };

  Task<> RunAfter(Duration delay, Callback<> action);
  Result<RangePage> ReadRange(const RangeRequest& request) const;
  Result<Revision> Commit(const Transaction& transaction);
  LeaseId GrantLease(Duration time_to_live);
  void AddLease(LeaseId lease_id, Duration time_to_live);
  Status RenewLease(LeaseId lease_id);
  Status RevokeLease(LeaseId lease_id);
  bool IsTrue(const Comparison& comparison) const;
  void NotifyWatches();

  EventLoop& loop_;
  bool is_down_ = false;
  uint64_t incarnation_ = 0;
  uint64_t request_count_ = 0;
  Revision revision_ = 1;
  Revision compacted_revision_ = 0;
  LeaseId next_lease_id_ = 1;
  std::map<std::string, KeyValue> entries_;
  std::map<std::string, LeaseId> key_leases_;
  std::map<LeaseId, Lease> leases_;
  std::deque<WatchEvent> history_;
  std::deque<KeyValue> replaced_entries_;  // One for each event. Revision 0 if the key was absent.
  std::vector<Condition*> watch_conditions_;
  TaskGroup deliveries_;
};

struct KeyValueFaults {
  // A request and its reply are each delayed by a random time up to this. A request that was sent
  // is applied even if the client has timed out or has been destroyed.
  Duration max_delay = 1ms;
  // Requests time out without arriving, and watches fail.
  bool is_partitioned = false;
  uint32_t lost_request_percent = 0;
  // The request is applied and the client times out.
  uint32_t lost_reply_percent = 0;
  bool is_denied = false;  // Requests fail, as for a user that etcd does not know.
};

class MemoryKeyValueStore : public KeyValueStore {
 public:
  static constexpr Duration kRequestTimeout = 5s;

  MemoryKeyValueStore(EventLoop& loop, MemoryKeyValueServer& server);
  ~MemoryKeyValueStore() override;

  // A write that the access policy denies to `role` aborts the program.
  void SetRole(Role role) { role_ = role; }
  void SetFaults(const KeyValueFaults& faults);

  EventLoop& GetLoop() const override { return loop_; }
  Task<Result<RangePage>> ReadRange(RangeRequest request) override;
  Task<Result<Revision>> Commit(Transaction transaction) override;
  Task<Result<LeaseId>> GrantLease(Duration time_to_live) override;
  Task<Status> RenewLease(LeaseId lease_id) override;
  Task<Status> RevokeLease(LeaseId lease_id) override;
  Task<Error> Watch(std::string prefix, Revision after_revision, WatchHandler on_event) override;

 private:
  template <typename T>
  Task<Result<T>> Call(std::function<Result<T>(MemoryKeyValueServer&)> operation);
  Duration DrawDelay();
  bool DrawPercent(uint32_t percent);

  EventLoop& loop_;
  MemoryKeyValueServer& server_;
  Role role_ = Role::kAdmin;
  KeyValueFaults faults_;
  Condition watch_condition_;
};

}  // namespace walbd

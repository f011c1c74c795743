#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/result.h"
#include "base/task.h"
#include "io/event_loop.h"
#include "metadata/key_value_store.h"
#include "metadata/records.h"
#include "metadata/registration.h"
#include "metadata/store_holder.h"

namespace walbd {

// Registers a node and publishes the progress of its stores. A node starts in this order:
//   1. For each store: ReadStoreIdentity, claim its id (metadata/store_holder.h), Store::Open.
//   2. Construct the agent, call UpdateProgress for each store, and await WaitUntilPublished.
//   3. Serve, and call UpdateProgress for each store at least once a second.
// An etcd outage only delays publication. `store` outlives the agent.
class NodeAgent {
 public:
  static constexpr Duration kPublishInterval = 1s;

  // Another node now holds a store that has not failed here, or this node's name and address. The
  // node's record is not written again.
  using SupersessionHandler = std::move_only_function<void(uint64_t store_id, const Error& error)>;

  // `record` has a valid name and lists every store that the node has opened, fewer than
  // kMaxTransactionSize. The controller replaces the replicas of a store that is no longer listed.
  NodeAgent(
      EventLoop& loop, KeyValueStore& store, NodeRecord record,
      SupersessionHandler on_superseded = [](uint64_t, const Error&) {});

  // Schedules publication, at most once per kPublishInterval, if `progress` is ahead of the last
  // value. A published value never decreases. `claim` is the same in each call for a store,
  // until WithdrawStore.
  void UpdateProgress(uint64_t store_id, const StoreProgress& progress,
                      const StoreClaim& claim = {});
  // Forgets a store that is opened again, whose next claim would otherwise supersede its last one.
  void WithdrawStore(uint64_t store_id);
  // Records that a store has failed, so that the controller replaces its replicas.
  void ReportStoreFailure(uint64_t store_id, const Error& error);
  // Records the format version that a store has reached.
  void ReportFormatVersion(uint64_t store_id, uint32_t format_version);

  // Resumes when etcd has the node's record and all progress that was passed before the call.
  Task<> WaitUntilPublished();
  // For a clean stop, after Store::Close and a last UpdateProgress: makes one attempt to publish
  // and to revoke the lease. No other call may follow.
  Task<Status> Stop();

 private:
  struct HeldStore {
    StoreClaim claim;
    StoreProgress progress;
    std::optional<Revision> publisher_revision;  // Absent until the claim has been checked.
    bool is_claim_recorded = false;              // As of that check.
  };

  Task<> RunPublisher();
  Task<Status> PublishProgress();
  Task<Status> ReadProgressRecord();
  Task<Status> CheckRecordIsOwn();
  Task<Status> CheckClaims();
  Task<> WatchPublisherKey(uint64_t store_id);
  void OnPublisherRevision(uint64_t store_id, Revision revision);
  void Yield(uint64_t store_id, const StoreHolder& holder);
  void SchedulePublication();

  EventLoop& loop_;
  KeyValueStore& store_;
  NodeRecord record_;
  SupersessionHandler on_superseded_;
  Status holding_status_;                      // The error that `on_superseded_` was given.
  std::map<uint64_t, HeldStore> held_stores_;  // Those passed to UpdateProgress, until they yield.
  std::set<uint64_t> yielded_store_ids_;
  // Only what etcd has accepted: a later holder of the same name would be behind anything else.
  ProgressRecord progress_;
  uint64_t update_count_ = 0;
  uint64_t published_update_count_ = 0;
  // The progress key's revision. While it is absent, the next publication reads the key and merges
  // it into `progress_`.
  std::optional<Revision> progress_revision_;
  Condition changed_;
  Registration registration_;
  TaskGroup tasks_;
};

}  // namespace walbd

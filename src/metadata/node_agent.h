#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "base/result.h"
#include "base/task.h"
#include "io/event_loop.h"
#include "metadata/key_value_store.h"
#include "metadata/records.h"
#include "metadata/registration.h"

namespace walbd {

// Returns StoreOptions::published_progress for a store. It waits for as long as etcd is
// unreachable, because a store must not serve before it has been compared with this value. It fails
// only if the record is unreadable.
Task<Result<std::optional<StoreProgress>>> WaitForPublishedProgress(EventLoop& loop,
                                                                    KeyValueStore& store,
                                                                    uint64_t store_id);

// Registers a node and publishes the progress of its stores. A node starts in this order:
//   1. For each store: ReadStoreIdentity, WaitForPublishedProgress, Store::Open.
//   2. Construct the agent, call UpdateProgress for each store, and await WaitUntilPublished.
//   3. Serve, and call UpdateProgress for each store at least once a second.
// An etcd outage only delays publication. `store` outlives the agent.
class NodeAgent {
 public:
  static constexpr Duration kPublishInterval = 1s;

  // `record` has a valid name and lists every store that the node has opened, fewer than
  // kMaxTransactionSize. The controller replaces the replicas of a store that is no longer listed.
  NodeAgent(EventLoop& loop, KeyValueStore& store, NodeRecord record);

  // Schedules publication, at most once per kPublishInterval, if `progress` is ahead of the last
  // value. A published value never decreases.
  void UpdateProgress(uint64_t store_id, StoreProgress progress);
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
  Task<> RunPublisher();
  Task<Status> PublishProgress();
  // Returns whether `progress_` has changed.
  bool MergeProgress(uint64_t store_id, StoreProgress progress);

  EventLoop& loop_;
  KeyValueStore& store_;
  NodeRecord record_;
  Registration registration_;
  ProgressRecord progress_;
  std::set<uint64_t> served_store_ids_;  // Those passed to UpdateProgress.
  uint64_t update_count_ = 0;
  uint64_t published_update_count_ = 0;
  // The progress key's revision. While it is absent, the next publication reads the key, merges it
  // into `progress_`, and writes the served stores' publisher keys.
  std::optional<Revision> progress_revision_;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace walbd

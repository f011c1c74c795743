#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "base/backoff.h"
#include "base/task.h"
#include "replica/append_queue.h"
#include "replica/replica_core.h"
#include "replica/resyncer.h"

namespace walbd {

// Fetches the entries that a replica missed from its peers, in order. If no peer can supply the
// next entry and one has freed it, the replica is marked for resync. It never skips an entry
// otherwise.
//
// Once a source has supplied entries, small fetches are pipelined within the window that the writer
// would have. The BackgroundScheduler of each side interleaves them with its clients' requests.
class Replayer {
 public:
  Replayer(ReplicaCore& core, AppendQueue& queue, Resyncer& resyncer, uint64_t writer_epoch)
      : core_(core), queue_(queue), resyncer_(resyncer), writer_epoch_(writer_epoch) {}

  // Replaces the target and the sources of the replay, and starts it if needed.
  void CatchUp(uint64_t through_seq, std::vector<uint64_t> source_replica_ids);

 private:
  static constexpr Duration kFetchTimeout = 500ms;
  static constexpr Duration kMaxFetchTimeout = 8s;
  // A replica that cannot keep up with the log would otherwise restart its resync continuously.
  static constexpr Duration kMinResyncInterval = 250ms;
  static constexpr Duration kMaxResyncInterval = 8s;
  // A replay whose lag grows over this period counts as an overrun.
  static constexpr Duration kLagSamplePeriod = 10s;

  struct LagSample {
    TimePoint time;
    uint64_t entry_count = 0;
  };

  // The entries in (after_seq, through_seq].
  struct PendingFetch {
    uint64_t after_seq = 0;
    uint64_t through_seq = 0;
    uint64_t source_id = 0;
    std::optional<Result<FetchEntriesReply>> reply;
  };

  Task<> Replay();
  LagSample SampleLag() const;
  void CheckLagGrowth();
  void RecordOverrun();
  // Asks for the entries after the last one in the queue.
  Task<Result<FetchEntriesReply>> FetchNext(uint64_t source_id, Duration timeout);
  Task<Result<FetchEntriesReply>> Fetch(FetchEntriesRequest request, Duration timeout,
                                        StoreClient::TimeoutStart timeout_start);
  // Returns at `through_seq_`, or when a fetch supplies nothing.
  Task<> RunPipeline();
  Task<> RunPendingFetch(PendingFetch& fetch);
  // Whether every source obeys FetchEntriesRequest::max_entry_count.
  bool CanPipeline() const;
  uint32_t GetBatchEntryCount() const;
  // In the writer's order, which prefers the longest log, with the failed ones last.
  std::vector<uint64_t> ListSources() const;
  // These return whether the replica got further.
  Task<bool> FetchFromAnySource();
  Task<bool> StartResync(uint64_t source_id);
  bool PushEntries(FetchEntriesReply& reply);
  bool IsValidResyncOffer(const FetchEntriesReply& reply) const;

  ReplicaCore& core_;
  AppendQueue& queue_;
  Resyncer& resyncer_;
  const uint64_t writer_epoch_;
  uint64_t through_seq_ = 0;
  std::vector<uint64_t> source_replica_ids_;
  std::set<uint64_t> failed_source_ids_;  // Their last fetch supplied nothing.
  uint64_t mean_entry_blocks_ = 1;        // Of the last reply, rounded up.
  Backoff fetch_timeout_{kFetchTimeout, kMaxFetchTimeout};
  LagSample lag_sample_;
  bool was_throttled_ = false;  // Entries awaited admission when the replay began.
  bool has_started_resync_ = false;
  TimePoint next_resync_time_;
  Backoff resync_interval_{kMinResyncInterval, kMaxResyncInterval};
  TaskGroup tasks_;
};

}  // namespace walbd

#pragma once

#include <cstdint>

#include "store/checkpointer.h"
#include "store/store_core.h"

namespace walbd {

class SnapshotPreserver;

// Decides when the next flush round starts and how much of the journal it takes. It needs no peer,
// no writer and no journal space to free the journal, and drains it without being asked.
class Flusher {
 public:
  explicit Flusher(StoreCore& core);

  void Start();
  // The journal's durable position advanced.
  void OnDurable() {
    if (tasks_.GetTaskCount() == 0) check_timer_.Defer();
  }
  // A replica has a copy request, a flush request, a SnapshotEdit or a deletion to complete.
  void OnRequest() {
    may_have_requests_ = true;
    check_timer_.Defer();
  }

  // Resumes when every record so far, and the running round, are in a durable checkpoint.
  Task<> Drain();
  // Resumes when a full checkpoint that starts after the call, and its compaction, are durable.
  Task<> WriteFullCheckpoint();
  // Like WriteFullCheckpoint, but that checkpoint is the last one: no round runs afterwards.
  Task<> StopAtFullCheckpoint();

  // The time in rounds. Time with a reduced window counts in proportion to it.
  Duration GetBusyTime() const;

 private:
  enum class Urgency : uint8_t { kNone, kStablePrefix, kWholePrefix };

  Urgency GetRequestUrgency();
  bool CanServeCopies(const ReplicaRecord& replica) const;
  void StartRoundIfDue();
  // Starts a round, even an empty one, if the flusher is idle.
  void RequestRound();
  // Returns the number of batches for the next round, and adds their replicas to `preserver`.
  Task<size_t> SelectBatches(bool may_spill, SnapshotPreserver& preserver);
  // Returns the most block writes in flight, and records which fraction of `flusher_count` it is.
  uint64_t UpdateWindow(uint32_t flusher_count);
  // `time` is the present, or earlier if the flusher has been idle since then.
  void SetUtilization(TimePoint time, double utilization);
  Task<> RunRound(TimePoint start_time, bool may_spill);

  StoreCore& core_;
  bool is_started_ = false;
  bool may_have_requests_ = false;
  bool is_round_requested_ = false;
  uint64_t drain_position_ = 0;  // The batches below it are flushed without delay.
  std::optional<TimePoint>
      stall_start_time_;  // Since when a round has waited for the checkpointer.
  Duration busy_time_{};  // Up to `utilization_time_`.
  TimePoint utilization_time_;
  double utilization_ = 0;
  size_t last_replica_count_ = 0;  // Of the last round.
  Checkpointer checkpointer_;
  Timer check_timer_;
  bool is_rewrite_due_ = false;
  Timer rewrite_timer_;
  TaskGroup tasks_;
};

}  // namespace walbd

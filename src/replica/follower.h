#pragma once

#include <cstdint>

#include "replica/append_queue.h"
#include "replica/replayer.h"
#include "replica/replica_core.h"
#include "replica/reply_address.h"
#include "replica/starvation_monitor.h"

namespace walbd {

// A replica's side of one epoch, from the moment its log is matched with the writer's until it
// promises again or loses the writer. Destroying it drops the entries that were not yet appended.
class Follower {
 public:
  Follower(ReplicaCore& core, Resyncer& resyncer, ReplyAddress writer,
           const FollowRequest& request);
  ~Follower() {
    core_.last_resent_seq.reset();
    core_.known_commit_seq = 0;
    core_.log.UnpinExtents();
  }

  void OnAppend(AppendRequest& request);
  void OnCatchUp(CatchUpRequest& request);
  void OnMark(const MarkRequest& request);
  void OnSpaceRequest(const SpaceRequest& request);
  void ApplyMarks(const LogMarks& marks);
  void Commit(uint64_t seq) { queue_.Commit(seq); }

  void AppendAdmittedEntries() { queue_.AppendAdmittedEntries(); }
  // Reports the log's state at the end of this loop iteration.
  void ScheduleProgress() { progress_timer_.Defer(); }
  // Like ScheduleProgress, unless the report would hold nothing that the writer waits for.
  void OnDurable();
  void ReportSpaceChange() {
    if (core_.log.IsLowOnSpace() != last_report_.is_low_on_space) ScheduleProgress();
  }

  // False while it has yet to reach the entries that the writer sends.
  bool IsCurrent() const;
  // The last entry that is queued or in the log.
  LogPosition GetReceivedPosition() const { return queue_.GetLastPosition(); }

 private:
  void SendProgress();

  ReplicaCore& core_;
  const ReplyAddress writer_;
  AppendQueue queue_;
  Replayer replayer_;
  StarvationMonitor starvation_;
  uint64_t released_seq_ = 0;
  uint64_t confirmation_round_ = 0;
  bool is_streaming_ = false;
  Progress last_report_;
  // One entry at a time is timed until it is acknowledged. The seq is 0 if none is.
  uint64_t timed_seq_ = 0;
  TimePoint timed_arrival_time_;
  Timer progress_timer_;
  Timer delayed_progress_timer_{core_.loop, [this] { ScheduleProgress(); }};
};

}  // namespace walbd

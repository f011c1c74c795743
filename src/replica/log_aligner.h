#pragma once

#include <cstdint>

#include "replica/promise_handler.h"
#include "replica/replica_core.h"
#include "replica/resyncer.h"

namespace walbd {

// Acts on the result of MatchLogs (log_matching.h) before a replica follows a new epoch: truncates
// its log, starts a resync, or marks it as diverged.
class LogAligner {
 public:
  // The arguments outlive the aligner.
  LogAligner(ReplicaCore& core, Resyncer& resyncer, PromiseHandler& promises)
      : core_(core), resyncer_(resyncer), promises_(promises) {}

  // `request` is valid, and from the writer that holds the claim. Returns false if the replica
  // cannot follow that writer now, which it has then been told.
  bool MatchLog(const FollowRequest& request);

 private:
  // Sets ReplicaMetadata::matched_epochs and missed_epochs from those of the matched writer.
  void SaveEpochs(EpochHistory epochs, const EpochHistory& missed_epochs);
  void TruncateLog(uint64_t last_seq);
  // `first_epoch` is the first that the writer lists.
  Task<> ResyncIfSourceIsReadable(Member source, EpochRecord first_epoch);
  void ResyncUnprovenLog(const EpochRecord& first_epoch);
  void HandleConflict(const FollowRequest& request);

  ReplicaCore& core_;
  Resyncer& resyncer_;
  PromiseHandler& promises_;
  TaskGroup tasks_;
};

}  // namespace walbd

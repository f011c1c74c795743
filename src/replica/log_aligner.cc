#include "replica/log_aligner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "replica/log_matching.h"

namespace walbd {

bool LogAligner::MatchLog(const FollowRequest& request) {
  ReplicaLog& log = core_.log;
  EpochHistory epochs = GetFullHistory(request);
  const uint64_t last_seq = log.GetLastPosition().seq;
  core_.CommitIfInLog(request.deferral_position);
  const LogMatch match = MatchLogs(log.GetEpochs(), last_seq, log.GetCommitSeq(), epochs);
  if (match.kind == LogMatch::Kind::kConflict ||
      (match.kind == LogMatch::Kind::kUnproven &&
       ConflictsWithEpochs(log.GetEpochs(), log.GetCommitSeq(), request.missed_epochs))) {
    HandleConflict(request);
    return false;
  }
  if (match.kind == LogMatch::Kind::kUnproven) {
    if (core_.IsResyncing()) {
      ResyncUnprovenLog(request.epochs.front());
    } else {
      for (const Member& peer : core_.GetPeers()) {
        tasks_.Spawn(ResyncIfSourceIsReadable(peer, request.epochs.front()));
      }
    }
    // The writer asks again, and the restarted log then matches.
    promises_.PostponeFollow(
        {ErrorCode::kUnavailable, "the replica restarts its log for a resync"});
    return false;
  }
  TruncateLog(match.seq);
  core_.metadata.matched_epoch = request.epochs.back().epoch;
  core_.metadata.ownership = request.ownership;
  core_.metadata.absent_voter_seq =
      std::max(core_.metadata.absent_voter_seq, request.absent_voter_seq);
  SaveEpochs(std::move(epochs), request.missed_epochs);
  core_.metadata.deferral_position =
      std::max(core_.metadata.deferral_position, request.deferral_position);
  core_.SaveMetadata();
  return true;
}

void LogAligner::SaveEpochs(EpochHistory epochs, const EpochHistory& missed_epochs) {
  ReplicaMetadata& metadata = core_.metadata;
  EpochHistory& saved = metadata.missed_epochs;
  saved.clear();
  const auto save_if_missed = [&](const EpochRecord& record) {
    const uint64_t min_seq = std::max({metadata.released_seq, metadata.absent_voter_seq,
                                       saved.empty() ? 0 : saved.back().first_seq});
    if (record.first_seq > min_seq && saved.size() < kMaxMissedEpochCount) saved.push_back(record);
  };
  std::ranges::for_each(missed_epochs, save_if_missed);
  if (epochs.size() > kMaxSavedEpochCount) {
    const auto first_kept = epochs.end() - kMaxSavedEpochCount;
    for (auto record = epochs.begin(); record != first_kept; ++record) {
      if (record->first_seq <= core_.log.GetCommitSeq()) save_if_missed(*record);
    }
    epochs.erase(epochs.begin(), first_kept);
  }
  metadata.matched_epochs = std::move(epochs);
}

void LogAligner::TruncateLog(uint64_t last_seq) {
  if (last_seq >= core_.log.GetLastPosition().seq) return;
  core_.loop.CountEvent("replica.log_truncated");
  core_.log.Truncate(last_seq);
}

// A resync that can copy no block would invalidate what may be the last readable copy.
Task<> LogAligner::ResyncIfSourceIsReadable(Member source, EpochRecord first_epoch) {
  const auto get_state = [this] {
    return std::tuple(core_.metadata.promised_epoch, core_.metadata.matched_epoch,
                      core_.metadata.layout.generation, core_.log.GetCommitSeq());
  };
  const auto unproven_state = get_state();
  HashBlocksRequest request;
  request.replica_id = source.replica_id;
  request.min_commit_seq = first_epoch.first_seq;
  const Result<HashBlocksReply> reply = co_await core_.CallPeer(source, std::move(request));
  if (reply && get_state() == unproven_state && core_.CanServeData())
    ResyncUnprovenLog(first_epoch);
}

void LogAligner::ResyncUnprovenLog(const EpochRecord& first_epoch) {
  TruncateLog(core_.log.GetCommitSeq());
  if (core_.is_resetting) return;
  core_.loop.CountEvent("replica.log_unproven");
  resyncer_.StartWithoutBase(first_epoch);
}

// The refusal is final once the writer's log has a committed entry of a later epoch. Until then
// another writer may still adopt a log that has this replica's entries.
void LogAligner::HandleConflict(const FollowRequest& request) {
  ReplicaLog& log = core_.log;
  core_.loop.CountEvent("replica.diverged");
  spdlog::error("volume {}: the log of epoch {} conflicts with committed seq {} of replica {:016x}",
                core_.metadata.layout.name, request.epochs.back().epoch, log.GetCommitSeq(),
                core_.GetReplicaId());
  promises_.RejectWriter(RejectionReason::kDiverged);
  // See EpochHistory. Only a volume's first epoch can be listed first without being stable.
  const uint64_t first_seq = request.epochs.front().first_seq;
  const uint64_t commit_seq = std::max(request.marks.commit_seq, first_seq > 1 ? first_seq : 0);
  if (FindEpoch(request.epochs, commit_seq).epoch <=
      FindEpoch(log.GetEpochs(), log.GetCommitSeq()).epoch) {
    return;
  }
  core_.metadata.is_diverged = true;
  core_.SaveMetadata();
  log.SetSuspect(true);
  promises_.ReleaseClaim();
}

}  // namespace walbd

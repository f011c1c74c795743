#include "replica/log_matching.h"

#include <algorithm>

namespace walbd {
namespace {

uint64_t GetEpochEnd(const EpochHistory& epochs, EpochHistory::const_iterator record,
                     uint64_t last_seq) {
  return ++record == epochs.end() ? last_seq : record->first_seq - 1;
}

}  // namespace

LogMatch MatchLogs(const EpochHistory& replica_epochs, uint64_t last_seq, uint64_t commit_seq,
                   const EpochHistory& writer_epochs) {
  uint64_t match_seq = 0;
  for (auto own = replica_epochs.begin(); own != replica_epochs.end(); ++own) {
    const auto shared = std::ranges::find(writer_epochs, *own);
    if (shared == writer_epochs.end()) continue;
    match_seq = std::min(GetEpochEnd(replica_epochs, own, last_seq),
                         GetEpochEnd(writer_epochs, shared, last_seq));
  }
  if (match_seq >= commit_seq) return {LogMatch::Kind::kProven, match_seq};
  const EpochRecord& first_listed = writer_epochs.front();
  if (commit_seq >= first_listed.first_seq ||
      FindEpoch(replica_epochs, commit_seq).epoch >= first_listed.epoch) {
    return {LogMatch::Kind::kConflict};
  }
  return {LogMatch::Kind::kUnproven, commit_seq};
}

bool ConflictsWithEpochs(const EpochHistory& replica_epochs, uint64_t commit_seq,
                         const EpochHistory& committed_epochs) {
  const EpochRecord own = FindEpoch(replica_epochs, commit_seq);
  return own.epoch != 0 && std::ranges::any_of(committed_epochs, [&](const EpochRecord& record) {
           return record.first_seq <= commit_seq && record != own &&
                  (record.epoch >= own.epoch || record.first_seq >= own.first_seq);
         });
}

EpochRecord FindEpoch(const EpochHistory& epochs, uint64_t seq) {
  const auto next = std::ranges::upper_bound(epochs, seq, {}, &EpochRecord::first_seq);
  return next == epochs.begin() ? EpochRecord() : *std::prev(next);
}

}  // namespace walbd

#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/task.h"
#include "protocol/attachment.h"
#include "protocol/commit_witness.h"
#include "protocol/layout.h"
#include "protocol/log_entry.h"
#include "protocol/status.h"
#include "replica/damage_record.h"

namespace walbd {

// Blocks below `end_block` that a resync had copied when its log, which ended at `seq`, was
// restarted. They lack only the changes after `seq`.
struct CopiedRange {
  uint64_t end_block = 0;
  uint64_t seq = 0;

  bool operator==(const CopiedRange&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.end_block, self.seq); }
};

// Present from the moment a replica is marked for resync until its blocks are complete.
struct ResyncRecord {
  // The end of its committed log when it was marked. It stays fixed until the resync ends. The
  // epoch is 0 if that log is empty, or is not proven to be a prefix of the writer's.
  LogPosition base;
  // Its log continues without a gap from this seq. The changes in (base.seq, start_seq] are copied.
  uint64_t start_seq = 0;
  uint64_t cursor_block = 0;  // The copies below this block are durable.
  // By ascending `end_block`, and therefore descending `seq`. Needs kFeatureFormatVersion.
  std::vector<CopiedRange> copied_ranges;
  // The copy has ended, and SnapshotSet::StartImport has followed it.
  bool is_importing_snapshots = false;
  // The end of the log at a restart during such an import, or the released seq of an unproven log.
  uint64_t imported_snapshot_seq = 0;
  // A committed position. No copied block is newer than both it and the stable seq of the log, so
  // the resync ends only when the log has reached it. Needs kFeatureFormatVersion.
  LogPosition newest_position;
  bool is_abandoned = false;  // A forced recovery keeps the blocks as they are.

  // Keeps the work below the cursor across a restart of the log, which ends at `last_seq`.
  void RecordCopiedRange(uint64_t last_seq);
  // Returns the range that contains `block`. Beyond `copied_ranges`, its seq is GetProvenSeq.
  CopiedRange FindCopiedRange(uint64_t block) const;
  uint64_t GetProvenSeq() const { return base.epoch == 0 ? 0 : base.seq; }
  // What the replica has preserved for the markers up to this seq is correct.
  uint64_t GetTrustedSnapshotSeq() const { return std::max(GetProvenSeq(), imported_snapshot_seq); }
  // Whether the blocks are those of a proven log: the copy has not started, or has ended.
  bool HasOnlyLoggedBlocks() const {
    return is_importing_snapshots || (base.epoch != 0 && start_seq == base.seq);
  }
  bool IsBaseUnproven() const { return GetProvenSeq() < base.seq; }

  static void VisitFields(auto& self, auto& visit) {
    visit(self.base, self.start_seq, self.cursor_block);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(75, self.copied_ranges);
    visit(80, self.is_importing_snapshots);
    visit(81, self.imported_snapshot_seq);
    visit(82, self.newest_position);
    visit(83, self.is_abandoned);
  }
};

inline constexpr size_t kMaxSavedEpochCount = 64;
inline constexpr size_t kMaxMissedEpochCount = 64;

// What a replica keeps in its ReplicaLog's metadata record. It is part of the disk format.
struct ReplicaMetadata {
  VolumeLayout layout;
  uint64_t promised_epoch = 0;
  uint64_t promised_session_id = 0;
  uint64_t matched_epoch = 0;  // The log is a prefix of the log of this epoch's writer.
  std::optional<ResyncRecord> resync;
  // Its id, if it was built in the log of an earlier replica, whose id the store keeps using.
  std::optional<uint64_t> seeded_replica_id;
  OwnershipRecord ownership;  // From the writer of `matched_epoch`.
  // Writers with a layout of at most this generation are refused (PrepareDeletionRequest).
  uint64_t deletion_generation = 0;
  // The last kMaxSavedEpochCount epochs of that writer's log. The log itself forgets an epoch as
  // soon as a later one is stable.
  EpochHistory matched_epochs;
  // The first committed epochs that start after both of the next two seqs and have left
  // `matched_epochs`. They show whether a member that was absent for that long has diverged.
  EpochHistory missed_epochs;
  uint64_t released_seq = 0;      // The highest LogMarks::released_seq. It may be saved late.
  uint64_t absent_voter_seq = 0;  // The highest of any FollowRequest.
  CommitWitness witness;          // From the last MarkRequest that had one.
  // See ReplicaStatus for these three.
  bool is_diverged = false;
  std::optional<LackedCommit> lacked_commit;
  bool is_unverified = false;
  // A committed position that no deferred block is newer than. Writers pass it to every member, so
  // that the one with the intact copies keeps its log up to there even if that log is unproven.
  LogPosition deferral_position;
  // Covers every block that is known to be damaged or deferred. It is absent until the replica's
  // first damage or search for deferred blocks at kFeatureFormatVersion.
  std::optional<DamageRecord> damage;
  // A block that `damage` covers may have a doubtful mark in place of its checksum.
  bool has_doubtful_marks = false;
  // It was created at kFeatureFormatVersion, or HoleAuditor has finished.
  bool has_audited_holes = false;
  // A snapshot has damaged or disputed blocks. A restart reads the snapshots to find them again.
  bool has_damaged_snapshots = false;
  // Its writer has shown that the whole store is an old copy, and the other shards may not have
  // marked their replicas durably yet. A store that starts with it marks all replicas again.
  bool has_pending_rollback = false;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.layout, self.promised_epoch, self.promised_session_id, self.matched_epoch,
          self.resync, self.seeded_replica_id);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.ownership);
    visit(200, self.witness);
    visit(10, self.deletion_generation);
    visit(2, self.matched_epochs);
    visit(86, self.missed_epochs);
    visit(87, self.released_seq);
    visit(89, self.absent_voter_seq);
    visit(3, self.is_diverged);
    visit(88, self.lacked_commit);
    visit(4, self.is_unverified);
    visit(20, self.deferral_position);
    visit(120, self.damage);
    visit(50, self.has_doubtful_marks);
    visit(51, self.has_audited_holes);
    visit(82, self.has_damaged_snapshots);
    visit(65, self.has_pending_rollback);
  }
};

class Store;

// Resumes when the marks are durable. `store` has no server.
Task<> MarkReplicasUnverified(Store& store);

}  // namespace walbd

#pragma once

// What a store reports about itself and its replicas.

#include <algorithm>
#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "protocol/attachment.h"
#include "protocol/log_entry.h"

namespace walbd {

// Compared with the value last published in etcd to detect a disk restored from an old copy. All
// numbers only grow over the life of a store.
struct StoreProgress {
  uint64_t boot_count = 0;
  uint64_t durable_position = 0;
  // The terms of `durable_position`, if the store has several shards. The sum alone would let the
  // writes of one shard hide that another has lost some.
  std::vector<uint64_t> shard_positions;

  // Whether the sum or any shard's position is below that of `other`.
  bool HasPositionBehind(const StoreProgress& other) const {
    for (size_t index = 0; index < std::min(shard_positions.size(), other.shard_positions.size());
         ++index) {
      if (shard_positions[index] < other.shard_positions[index]) return true;
    }
    return durable_position < other.durable_position;
  }
  bool IsBehind(const StoreProgress& other) const {
    return boot_count < other.boot_count || HasPositionBehind(other);
  }

  bool operator==(const StoreProgress&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.boot_count, self.durable_position);
  }
  static void VisitExtensions(auto& self, auto& visit) { visit(55, self.shard_positions); }
};

struct StoreStatistics {
  uint64_t capacity_bytes = 0;   // Of the block region.
  uint64_t reserved_bytes = 0;   // Promised to replicas, by their full size.
  uint64_t allocated_bytes = 0;  // In allocated extents.
  uint64_t journal_size_bytes = 0;
  uint64_t journal_unflushed_bytes = 0;
  uint64_t journal_retained_bytes = 0;  // Flushed, and kept for a lagging peer.
  uint64_t spilled_bytes = 0;
  // Totals since the store was opened.
  uint64_t appended_blocks = 0;
  uint64_t read_blocks = 0;
  uint64_t journal_batch_count = 0;
  uint64_t journal_written_bytes = 0;
  uint64_t flushed_bytes = 0;
  uint64_t metadata_written_bytes = 0;
  uint64_t throttle_delay_ns = 0;
  uint64_t flusher_busy_ns = 0;  // Time during which block-region writes were in flight.
  uint64_t checksum_error_count = 0;
  uint32_t format_version = 0;
  uint64_t replica_count = 0;
  uint64_t max_replica_count = 0;
  // A replica reserves its size in whole extents, and the overhead.
  uint64_t extent_bytes = 0;
  uint64_t replica_overhead_bytes = 0;
  uint64_t released_bytes = 0;  // The part of their full size that suspect replicas do not reserve.
  // Of the shards that take new replicas. Only a GetStatusReply of a store with shards has it.
  std::vector<uint64_t> shard_replica_counts;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.capacity_bytes, self.reserved_bytes, self.allocated_bytes, self.journal_size_bytes,
          self.journal_unflushed_bytes, self.journal_retained_bytes, self.spilled_bytes,
          self.appended_blocks, self.read_blocks, self.journal_batch_count,
          self.journal_written_bytes, self.flushed_bytes, self.metadata_written_bytes,
          self.throttle_delay_ns, self.flusher_busy_ns, self.checksum_error_count);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(10, self.format_version);
    visit(11, self.replica_count);
    visit(12, self.max_replica_count);
    visit(13, self.extent_bytes);
    visit(14, self.replica_overhead_bytes);
    visit(15, self.released_bytes);
    visit(236, self.shard_replica_counts);
  }
};

enum class ReplicaState : uint8_t {
  kIdle,       // No writer has matched its log. It is current if its log equals its peers'.
  kFollowing,  // It receives a writer's log as it is written.
  kReplaying,  // It fetches missing entries from a peer.
  kResyncing,  // It is marked for resync: it serves no data and does not count toward commit.
  kSuspect,    // It may have forgotten something. It never votes again and must be replaced.
  kLast = kSuspect,
};

constexpr std::string_view GetReplicaStateName(ReplicaState state) {
  constexpr std::array kNames{"idle", "following", "replaying", "resyncing", "suspect"};
  return kNames.at(std::to_underlying(state));
}

// An acknowledged entry that a replica's log has replaced, because a disk was rolled back.
struct LackedCommit {
  LogPosition position;
  uint64_t replacing_epoch = 0;
  bool has_later_writes = true;  // False if the log has only the starts of epochs from there on.

  // Whether a log that ends at `last_position` has the entry.
  bool IsInLog(LogPosition last_position) const {
    return last_position >= position && last_position.epoch < replacing_epoch;
  }

  bool operator==(const LackedCommit&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.position, self.replacing_epoch, self.has_later_writes);
  }
};

struct ReplicaStatus {
  uint64_t replica_id = 0;
  uint64_t volume_id = 0;
  ReplicaState state = ReplicaState::kIdle;
  uint64_t generation = 0;            // The highest layout generation that it has journaled.
  uint64_t committed_generation = 0;  // The generation of its newest committed epoch.
  uint64_t promised_epoch = 0;
  LogPosition last_position;      // While resyncing, the position from before the resync.
  uint64_t commit_seq = 0;        // Likewise.
  uint64_t owner_session_id = 0;  // Of the connected writer, or 0.
  bool has_client_owner = false;  // False for a maintenance writer.
  // In a reply without a client owner: that of the last client, if the store saw it lose its
  // connection.
  std::string owner_name;
  uint64_t resync_total_blocks = 0;
  uint64_t resync_remaining_blocks = 0;
  uint64_t resync_blocks_per_second = 0;  // The mean of the current attempt.
  uint64_t damaged_block_count = 0;       // Known checksum failures that are not yet repaired.
  uint64_t repaired_block_count = 0;
  // For how long it has repeatedly failed to catch up with its writer. 0 unless it is too slow.
  uint64_t overrun_duration_ms = 0;
  uint64_t layout_hash = 0;          // Of the layout of `generation`.
  bool is_layout_durable = true;     // False while the journal write of that layout is in flight.
  bool is_resyncing = false;         // Marked for resync, even if `state` is kSuspect.
  OwnershipRecord ownership;         // The last record that the replica has saved.
  uint64_t deletion_generation = 0;  // Of a PrepareDeletionRequest that is in effect, or 0.
  // Of its layout, and with SetLayoutRequest::next_size_bytes.
  uint64_t size_bytes = 0;
  uint64_t reserved_size_bytes = 0;
  uint64_t allocated_bytes = 0;  // In its extents.
  // It has committed entries that conflict with the volume's log. `state` is then kSuspect.
  bool is_diverged = false;
  // It is suspect because it has followed a log that lacks an acknowledged entry, so its position
  // may be above that of the replica which has the entry.
  std::optional<LackedCommit> lacked_commit;
  // Its disk may be a copy that lacks promises and writes which the original acknowledged. See
  // VolumeLayout::HasVerifiedQuorum.
  bool is_unverified = false;
  // It may have lost a connected client's claim. See Replica::ReserveForLastSession.
  bool is_reserved = false;
  // Its resync needs a block that is damaged on the source, from a voter that does not supply it.
  bool is_resync_blocked = false;
  // An uncommitted entry of its log that fails its checksum, and that a peer has asked for.
  std::optional<LogPosition> damaged_entry_position;
  uint64_t deferred_block_count = 0;  // The part of `damaged_block_count` that a resync deferred.
  // The part of `damaged_block_count` of which it keeps a copy for an operator to decide on.
  uint64_t doubtful_block_count = 0;
  uint64_t damaged_snapshot_count = 0;  // They are incomplete, or have known damaged blocks.
  uint64_t snapshot_allocated_bytes = 0;
  uint64_t snapshot_reserved_bytes = 0;   // It includes `snapshot_allocated_bytes`.
  uint64_t recent_blocks_per_second = 0;  // Written and read by its writer, averaged over minutes.
  uint64_t resync_step_count = 0;         // It rises in every phase of a resync that advances.
  // While resyncing, the committed position of its restarted log.
  std::optional<LogPosition> resync_commit_position;
  // While resyncing: its blocks are those of that log, because the copy has ended or not started.
  bool has_logged_blocks = false;
  // The snapshots of its layout that it cannot read, or could not if its resync ended now.
  std::vector<uint64_t> missing_snapshot_ids;

  bool LacksSnapshot(uint64_t snapshot_id) const {
    return std::ranges::count(missing_snapshot_ids, snapshot_id) > 0;
  }
  // Whether it has a fault that it knows of by itself, and that its writer does not end.
  bool IsFaulty() const {
    return state == ReplicaState::kSuspect || overrun_duration_ms > 0 || is_resync_blocked ||
           damaged_block_count > 0 || damaged_snapshot_count > 0;
  }
  // See VolumeLayout::ConflictsWith.
  bool ConflictsWith(uint64_t other_generation, uint64_t other_layout_hash) const {
    return generation == other_generation && layout_hash != other_layout_hash;
  }

  static void VisitFields(auto& self, auto& visit) {
    visit(self.replica_id, self.volume_id, self.state, self.generation, self.committed_generation,
          self.promised_epoch, self.last_position, self.commit_seq, self.owner_session_id,
          self.has_client_owner, self.owner_name, self.resync_total_blocks,
          self.resync_remaining_blocks, self.resync_blocks_per_second, self.damaged_block_count,
          self.repaired_block_count, self.overrun_duration_ms, self.layout_hash,
          self.is_layout_durable);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.is_resyncing);
    visit(2, self.ownership);
    visit(10, self.deletion_generation);
    visit(11, self.size_bytes);
    visit(12, self.reserved_size_bytes);
    visit(13, self.allocated_bytes);
    visit(20, self.is_diverged);
    visit(86, self.lacked_commit);
    visit(21, self.is_unverified);
    visit(22, self.is_resync_blocked);
    visit(23, self.damaged_entry_position);
    visit(24, self.deferred_block_count);
    visit(60, self.is_reserved);
    visit(120, self.doubtful_block_count);
    visit(80, self.damaged_snapshot_count);
    visit(253, self.snapshot_allocated_bytes);
    visit(254, self.snapshot_reserved_bytes);
    visit(255, self.recent_blocks_per_second);
    visit(200, self.resync_step_count);
    visit(83, self.resync_commit_position);
    visit(84, self.has_logged_blocks);
    visit(85, self.missing_snapshot_ids);
  }
};

}  // namespace walbd

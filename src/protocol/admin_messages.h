#pragma once

// Requests to a store from the controller, the command line and other stores. Each is answered by
// its Reply type or by an ErrorReply. An unknown replica id is kNotFound. All are idempotent.

#include <cstdint>
#include <optional>
#include <vector>

#include "base/checksum.h"
#include "base/result.h"
#include "protocol/layout.h"
#include "protocol/log_entry.h"
#include "protocol/status.h"

namespace walbd {

struct ErrorReply {
  Error error;

  static void VisitFields(auto& self, auto& visit) { visit(self.error); }
};

// The requested change is durable.
struct DoneReply {
  static void VisitFields(auto& /*self*/, auto& /*visit*/) {}
};

// A replica that was created without `needs_resync` votes at once with an empty log. That request
// may therefore be sent only before the volume can first be attached, never to restore a member.
struct CreateReplicaRequest {
  using Reply = DoneReply;
  uint64_t replica_id = 0;
  VolumeLayout layout;
  bool needs_resync = true;
  // If the store has no room, a replica that needs a resync may take over the blocks of one of the
  // same volume that is suspect or no longer a member, which then ceases to exist.
  bool may_reuse_blocks = false;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.replica_id, self.layout, self.needs_resync, self.may_reuse_blocks);
  }
};

// Refused with kConflict if the replica has journaled a generation above `generation`, or if
// `force` is false and a client or a recorded VM has it. Deleting an unknown replica succeeds.
struct DeleteReplicaRequest {
  using Reply = DoneReply;
  uint64_t replica_id = 0;
  uint64_t generation = 0;
  bool force = false;
  // The record of this epoch names no VM, so a replica ignores an earlier record of its own.
  uint64_t ownership_epoch = 0;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.replica_id, self.generation, self.force);
  }
  static void VisitExtensions(auto& self, auto& visit) { visit(1, self.ownership_epoch); }
};

// The first phase of a volume's deletion. It is refused like a DeleteReplicaRequest, and otherwise
// makes the replica refuse, durably, every writer with a layout of `generation` or below. A later
// layout undoes it. It needs kIntegrityFormatVersion.
struct PrepareDeletionRequest : DeleteReplicaRequest {};

// Journals `layout` if it is newer, and passes it to the replica's writer: in a GetLayoutReply if
// the writer's epoch continues, and otherwise in a Rejection. A newer layout with a smaller size is
// refused with kConflict.
struct SetLayoutRequest {
  using Reply = DoneReply;
  uint64_t replica_id = 0;
  VolumeLayout layout;
  // For the survivor of a forced recovery. It applies if `layout` is newer. A replica that is
  // marked for resync abandons that soon afterwards. It refuses the request with kConflict unless
  // ReplicaStatus::has_logged_blocks or `accepts_mixed_blocks` is set.
  bool clear_suspect = false;
  // A size to reserve for the successor of `layout`, until a later layout or a restart. Zero ends
  // that reservation. It fails with kNoSpace.
  std::optional<uint64_t> next_size_bytes;
  bool accepts_mixed_blocks = false;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.replica_id, self.layout, self.clear_suspect);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(10, self.next_size_bytes);
    visit(83, self.accepts_mixed_blocks);
  }
};

// Adds entries to the CertificateList of a store, which may be cut off from etcd. The reply does
// not confirm them: GetStatusReply::certificate_digest does. It needs kIntegrityFormatVersion.
struct MergeCertificatesRequest {
  using Reply = DoneReply;
  std::string list_text;

  static void VisitFields(auto& self, auto& visit) { visit(self.list_text); }
};

struct GetLayoutReply {
  VolumeLayout layout;

  static void VisitFields(auto& self, auto& visit) { visit(self.layout); }
};

struct GetLayoutRequest {
  using Reply = GetLayoutReply;
  uint64_t replica_id = 0;

  static void VisitFields(auto& self, auto& visit) { visit(self.replica_id); }
};

struct GetStatusReply {
  StoreStatistics statistics;
  std::vector<ReplicaStatus> replicas;    // Unknown ids are omitted.
  uint64_t recent_blocks_per_second = 0;  // Written and read, averaged over minutes.
  uint32_t certificate_digest = 0;  // Of the CertificateList whose revocations the store enforces.
  std::string device_fault;         // Empty unless the store's device is hung or unreadable.
  std::string space_shortage;       // Empty unless writes wait until an operator frees space.
  bool is_device_write_only = false;           // It has a `device_fault`, and completes its writes.
  std::vector<uint64_t> witnessed_volume_ids;  // WitnessedHistory::volume_ids.
  std::optional<uint64_t> scrub_age_seconds;   // Since the end of its last scrub pass, if any.
  // The share of time for which the busiest of its shards' loops and flushers worked, averaged over
  // minutes.
  uint32_t recent_busy_per_mille = 0;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.statistics, self.replicas, self.recent_blocks_per_second);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(8, self.certificate_digest);
    visit(30, self.device_fault);
    visit(31, self.space_shortage);
    visit(39, self.is_device_write_only);
    visit(75, self.scrub_age_seconds);
    visit(140, self.witnessed_volume_ids);
    visit(254, self.recent_busy_per_mille);
  }
};

struct GetStatusRequest {
  using Reply = GetStatusReply;
  std::optional<std::vector<uint64_t>> replica_ids;  // Absent for every replica.
  // If present, the store may omit the replicas of other volumes.
  std::optional<uint64_t> volume_id;
  // The store may omit the replicas for which ReplicaStatus::IsFaulty is false.
  bool lists_only_faulty = false;

  static void VisitFields(auto& self, auto& visit) { visit(self.replica_ids); }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.volume_id);
    visit(242, self.lists_only_faulty);
  }
};

struct ListBlocksReply {
  BlockList blocks;
  bool is_incremental = false;  // `blocks` holds changed blocks, not allocated ones.

  static void VisitFields(auto& self, auto& visit) { visit(self.blocks, self.is_incremental); }
};

// ListBlocksRequest, ReadBlocksRequest and HashBlocksRequest fail with kUnavailable on a replica
// that is resyncing or suspect, or that does not reach `min_commit_seq` within a second.

// Lists a superset of the blocks that entries in (changed_after_seq, min_commit_seq] changed, if
// that is requested and known. Otherwise lists a superset of the blocks that are not holes.
struct ListBlocksRequest {
  using Reply = ListBlocksReply;
  uint64_t replica_id = 0;
  uint64_t min_commit_seq = 0;
  uint64_t first_block = 0;
  std::optional<uint64_t> changed_after_seq;
  bool accepts_unaudited_holes = false;  // See replica/hole_auditor.h.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.replica_id, self.min_commit_seq, self.first_block, self.changed_after_seq);
  }
  static void VisitExtensions(auto& self, auto& visit) { visit(50, self.accepts_unaudited_holes); }
};

// The most blocks in one request that reads data or hashes.
inline constexpr uint32_t kMaxReadBlocks = 256;

// Each block is a committed version from between the request's min_commit_seq and `commit_seq`.
struct ReadBlocksReply {
  uint64_t commit_seq = 0;
  uint64_t commit_epoch = 0;  // Of the entry at `commit_seq`.
  BlockData data;
  bool has_had_marker = false;  // See SnapshotSet::HasHadMarker.
  // For a snapshot: `data` has damaged blocks, and a device read failed while it was read.
  bool has_read_error = false;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.commit_seq, self.commit_epoch, self.data);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(80, self.has_had_marker);
    visit(82, self.has_read_error);
  }
  static auto& GetPayload(auto& self) { return self.data.payload; }
};

// A store delays a background read by its node's budget. An urgent one precedes those.
enum class ReadPriority : uint8_t { kForeground, kBackground, kUrgent, kLast = kUrgent };

struct ReadBlocksRequest {
  using Reply = ReadBlocksReply;
  uint64_t replica_id = 0;
  uint64_t min_commit_seq = 0;
  std::vector<BlockRange> ranges;
  // The replica must also follow a writer, and have committed its `last_resent_seq`.
  bool is_for_client = false;
  ReadPriority priority = ReadPriority::kForeground;  // Others need kFeatureFormatVersion.
  bool accepts_unaudited_holes = false;               // See replica/hole_auditor.h.
  // A suspect replica answers too, and `min_commit_seq` is ignored. The blocks may be of any age.
  bool accepts_outdated_blocks = false;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.replica_id, self.min_commit_seq, self.ranges, self.is_for_client);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(75, self.priority);
    visit(50, self.accepts_unaudited_holes);
    visit(83, self.accepts_outdated_blocks);
  }
};

struct HashBlocksReply {
  uint64_t commit_seq = 0;                     // As in ReadBlocksReply.
  std::vector<std::optional<Hash128>> hashes;  // Zero for a hole. Absent for a damaged block.
  // The block is damaged, and its stored checksum proves that it is not `candidate_block`.
  bool is_candidate_different = false;
  // If the block of `candidate_block` is deferred, a seq after which no entry up to `commit_seq`
  // covers it. Otherwise 0.
  uint64_t unchanged_after_seq = 0;
  // The block of `candidate_block` is damaged, and a device read failed while it was read.
  bool has_read_error = false;
  // The block of `candidate_block` is doubtful, so its stored checksum proves nothing.
  bool is_doubtful = false;

  static void VisitFields(auto& self, auto& visit) { visit(self.commit_seq, self.hashes); }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(20, self.is_candidate_different);
    visit(21, self.unchanged_after_seq);
    visit(22, self.has_read_error);
    visit(120, self.is_doubtful);
  }
};

// Without ranges, it fails if the replica's device fails every read.
struct HashBlocksRequest : ReadBlocksRequest {
  using Reply = HashBlocksReply;
  // Empty, or the sender's copy of the only block in `ranges`. If that block is damaged and the
  // copy matches its stored salted hash, the reply has the copy's hash.
  std::vector<uint8_t> candidate_block;
  uint64_t snapshot_id = 0;  // If it is not 0, the blocks are that snapshot's.
  // The replicas differ in those blocks of the snapshot, and this one is to compare them too.
  bool is_disputed = false;

  static void VisitExtensions(auto& self, auto& visit) {
    visit(20, self.candidate_block);
    visit(245, self.snapshot_id);
    visit(83, self.accepts_outdated_blocks);
    visit(82, self.is_disputed);
    visit(75, self.priority);
  }
};

struct ReadDoubtfulBlockReply {
  std::optional<uint64_t> block;  // Absent if there is no further doubtful block.
  std::vector<uint8_t> content;

  static void VisitFields(auto& self, auto& visit) { visit(self.block, self.content); }
};

// Returns the first doubtful block at or after `first_block`. Needs kFeatureFormatVersion.
struct ReadDoubtfulBlockRequest {
  using Reply = ReadDoubtfulBlockReply;
  uint64_t replica_id = 0;
  uint64_t first_block = 0;

  static void VisitFields(auto& self, auto& visit) { visit(self.replica_id, self.first_block); }
};

// Makes a doubtful copy the block's content. Fails unless the copy has `content_hash`, and every
// other voter reports the block as damaged. Needs kFeatureFormatVersion.
struct AcceptDoubtfulBlockRequest {
  using Reply = DoneReply;
  uint64_t replica_id = 0;
  uint64_t block = 0;
  Hash128 content_hash;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.replica_id, self.block, self.content_hash);
  }
};

struct FetchEntriesReply {
  uint64_t commit_seq = 0;
  // The entry after `after_seq` is committed but freed or damaged. `epochs` and `can_resync` then
  // describe a resync from this replica that starts at `commit_seq`.
  bool is_freed = false;
  bool can_resync = false;
  EpochHistory epochs;
  std::vector<LogEntry> entries;
  Buffer payload;  // The entries' payloads, in order.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.commit_seq, self.is_freed, self.can_resync, self.epochs, self.entries);
  }
  static auto& GetPayload(auto& self) { return self.payload; }
};

// Fails with kUnavailable unless the replica's log is matched with the writer of `writer_epoch`.
struct FetchEntriesRequest {
  using Reply = FetchEntriesReply;
  uint64_t replica_id = 0;
  uint64_t writer_epoch = 0;
  uint64_t after_seq = 0;
  uint32_t max_entry_count = 0;  // 0 for as many as fit in kMaxReadBlocks. Release 0.3 ignores it.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.replica_id, self.writer_epoch, self.after_seq);
  }
  static void VisitExtensions(auto& self, auto& visit) { visit(239, self.max_entry_count); }
};

}  // namespace walbd

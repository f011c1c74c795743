#pragma once

// The exchange between a writer and one replica. An accepted AttachRequest claims the replica for
// the writer's session and binds the exchange to an epoch. The claim ends with DetachRequest, with
// the connection, or when another AttachRequest is accepted.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "protocol/attachment.h"
#include "protocol/commit_witness.h"
#include "protocol/layout.h"
#include "protocol/log_entry.h"
#include "protocol/status.h"

namespace walbd {

enum class AttachMode : uint8_t {
  kMaintenance,  // Serves no client and yields to any.
  kClient,
  kForced,  // A client that takes the volume from its owner.
  kLast = kForced,
};

// A store's signed statement of its progress. It answers each FollowRequest and VolumeActivity of a
// confined gateway.
struct ProgressReceipt {
  uint64_t run_id = 0;  // See AttachReply.
  StoreProgress progress;
  LayoutSignature signature;

  bool operator==(const ProgressReceipt&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.run_id, self.progress, self.signature);
  }
};

// Asks for a promise. Epoch 0 is always rejected, which probes the replica without changing it.
struct AttachRequest {
  uint64_t request_id = 0;  // Echoed by AttachReply, and by a Rejection at once or later.
  uint64_t replica_id = 0;
  uint64_t epoch = 0;
  uint64_t session_id = 0;
  AttachMode mode = AttachMode::kClient;
  std::string owner_name;
  VolumeLayout layout;
  // The last epoch that this replica promised to this writer, and the seq that it acknowledged in
  // that epoch. A replica that is behind them was restored from an old copy.
  LogPosition acknowledged;
  uint64_t acknowledged_run_id = 0;  // The `run_id` of the last AttachReply, or 0 if none.
  ProgressReceipt receipt;           // The last one from this replica's store.
  // The last entry that this writer committed with this replica's acknowledgement. Unlike
  // `acknowledged`, no later epoch may drop it.
  LogPosition committed;
  // A session of an earlier process of this gateway, or 0. The replica is not reserved for it.
  uint64_t ended_session_id = 0;
  // Entries that any members have committed since the last forced recovery, as far as the writer's
  // witnesses know. At most kMaxWitnessedCommits.
  std::vector<LogPosition> witnessed_commits;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.request_id, self.replica_id, self.epoch, self.session_id, self.mode, self.owner_name,
          self.layout, self.acknowledged, self.acknowledged_run_id);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.receipt);
    visit(2, self.committed);
    visit(95, self.ended_session_id);
    visit(86, self.witnessed_commits);
  }
};

// How long a new session waits for the last member's promise if another member is unconfirmed. That
// one may have been rolled back unnoticed, which only the last member can reveal.
inline constexpr Duration kUnconfirmedPromiseGrace = 10s;

// A replica's signed statement of the gateways that its ownership record named when it promised an
// epoch. With it, the other replicas accept those names from a confined gateway in that epoch.
struct OwnershipProof {
  std::vector<std::string> gateway_names;
  LayoutSignature signature;

  bool operator==(const OwnershipProof&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.gateway_names, self.signature); }
};

// The promise and the described log are durable.
struct AttachReply {
  uint64_t request_id = 0;
  LogPosition last_position;  // While resyncing, the position from before the resync.
  EpochHistory epochs;
  bool is_resyncing = false;
  // The store restarted uncleanly, and no writer has confirmed this replica's log since. Also false
  // once sessions that ended before they attached have waited kUnconfirmedPromiseGrace in total.
  bool is_unconfirmed = false;
  uint64_t run_id = 0;              // Nonzero. The store draws it at random each time it starts.
  bool can_save_ownership = false;  // Always true. A writer of release 0.3 needs it.
  OwnershipRecord ownership;
  EpochHistory earlier_epochs;  // Those immediately before `epochs`, as far as it remembers them.
  CommitWitness witness;        // The last one that a writer has sent.
  bool is_unverified = false;   // See ReplicaStatus.
  // Empty unless a replica without `ownership` would refuse it from this writer.
  OwnershipProof ownership_proof;
  LogPosition deferral_position;  // See ReplicaMetadata.
  bool accepts_holders = false;   // The store has format version 4, and so has the cluster.
  EpochHistory missed_epochs;     // See ReplicaMetadata.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.request_id, self.last_position, self.epochs, self.is_resyncing, self.is_unconfirmed,
          self.run_id);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.can_save_ownership);
    visit(200, self.witness);
    visit(2, self.ownership);
    visit(3, self.earlier_epochs);
    visit(4, self.is_unverified);
    visit(20, self.deferral_position);
    visit(39, self.ownership_proof);
    visit(160, self.accepts_holders);
    visit(86, self.missed_epochs);
  }
};

enum class RejectionReason : uint8_t {
  kStaleEpoch,
  kStaleLayout,
  kOwned,
  kUnknownReplica,
  kSuspect,
  kNoSpace,           // The store lacks space for the promise, or for the layout's size.
  kDiverged,          // The writer's log conflicts with an entry that the replica has committed.
  kInvalidSignature,  // The writer's layout is newer, and not signed with the node's LayoutKey.
  kNotGranted,        // The writer is a confined gateway that may not use the volume.
  kLast = kNotGranted,
};

struct Rejection {
  uint64_t request_id = 0;
  RejectionReason reason = RejectionReason::kStaleEpoch;
  uint64_t promised_epoch = 0;
  EpochRecord last_epoch;              // Of the replica's log.
  CommitWitness witness;               // kStaleEpoch and kOwned. See AttachReply.
  std::string owner_name;              // kOwned.
  bool is_owner_established = false;   // kOwned: the owner has won its attach.
  std::optional<VolumeLayout> layout;  // kStaleLayout.
  OwnershipRecord ownership;           // kStaleEpoch and kOwned.
  bool accepts_holders = false;        // See AttachReply.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.request_id, self.reason, self.promised_epoch, self.last_epoch, self.owner_name,
          self.is_owner_established, self.layout);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.ownership);
    visit(160, self.accepts_holders);
    visit(200, self.witness);
  }
};

// What the writer knows about the whole volume.
struct LogMarks {
  uint64_t commit_seq = 0;
  uint64_t released_seq = 0;  // No member needs the entries up to this seq.

  bool operator==(const LogMarks&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.commit_seq, self.released_seq); }
};

// Describes the writer's log. The replica truncates its own to the common prefix and replies with
// Progress.
struct FollowRequest {
  LogMarks marks;
  EpochHistory epochs;  // It ends with the writer's epoch.
  // The last entry that the writer resends, or the epoch start. An earlier one may give a block an
  // older version than the adopted log did.
  uint64_t last_resent_seq = 0;
  // Empty, or its `epoch` is the writer's. The replica saves it before any entry of that epoch.
  OwnershipRecord ownership;
  EpochHistory earlier_epochs;     // See AttachReply.
  OwnershipProof ownership_proof;  // Of the promise whose record the writer adopted.
  LogPosition deferral_position;   // The highest that a member has reported in an AttachReply.
  EpochHistory missed_epochs;      // Of the promise whose log the writer adopted.
  // Each voter that has not promised has the epochs that start up to this seq.
  uint64_t absent_voter_seq = 0;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.marks, self.epochs, self.last_resent_seq);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.ownership);
    visit(2, self.earlier_epochs);
    visit(20, self.deferral_position);
    visit(39, self.ownership_proof);
    visit(86, self.missed_epochs);
    visit(87, self.absent_voter_seq);
  }
};

// Entries arrive in order. The replica ignores one that it already fetched from a peer.
struct AppendRequest {
  LogMarks marks;
  LogEntry entry;

  static void VisitFields(auto& self, auto& visit) { visit(self.marks, self.entry); }
  static auto& GetPayload(auto& self) { return self.entry.payload; }
};

// The writer no longer holds the entries up to `through_seq`: the replica fetches them from peers.
struct CatchUpRequest {
  LogMarks marks;
  uint64_t through_seq = 0;
  std::vector<uint64_t> source_replica_ids;  // In order of preference.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.marks, self.through_seq, self.source_replica_ids);
  }
};

// Carries the marks when no append does. A nonzero `confirmation_round` asks for a Progress at
// once.
struct MarkRequest {
  LogMarks marks;
  uint64_t confirmation_round = 0;
  CommitWitness witness;  // If it has commits, a replica of kFeatureFormatVersion keeps it.

  static void VisitFields(auto& self, auto& visit) { visit(self.marks, self.confirmation_round); }
  static void VisitExtensions(auto& self, auto& visit) { visit(200, self.witness); }
};

// Stores measure their load, and writers their rate, between multiples of this on the wall clock.
inline constexpr Duration kLoadPeriod = 800ms;

// Reads and writes of this size or more yield to the smaller ones of other volumes.
inline constexpr uint32_t kBulkBlocks = 16;

struct Progress {
  uint64_t durable_seq = 0;         // Its log is durable, and matches the writer's, up to this seq.
  uint64_t stable_seq = 0;          // It never needs the entries up to this seq from a peer.
  uint64_t commit_seq = 0;          // It may know more than a writer that has just attached.
  uint64_t confirmation_round = 0;  // It had promised no higher epoch when this round arrived.
  uint32_t window_blocks = 0;       // The cost that the writer may send beyond `durable_seq`.
  // Its store's append rate in the last kLoadPeriod, over the flusher's capacity.
  uint8_t flusher_load_percent = 0;
  // Not zero if its store has recently served a client's request below kBulkBlocks.
  uint8_t has_small_requests = 0;
  bool is_resyncing = false;
  // Another replica in its shard needs the capacity that paced volumes leave, so the member counts
  // as lagging for this volume too.
  bool has_starved_replica = false;
  bool is_low_on_space = false;  // Its store may run out of extents. See SpaceRequest.
  bool is_write_only = false;    // See Store::IsDeviceWriteOnly.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.durable_seq, self.stable_seq, self.commit_seq, self.confirmation_round,
          self.window_blocks, self.flusher_load_percent, self.has_small_requests,
          self.is_resyncing);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(240, self.has_starved_replica);
    visit(36, self.is_low_on_space);
    visit(86, self.is_write_only);
  }
};

inline constexpr size_t kMaxSpaceRequestExtents = 4096;

// Asks a replica that has reported `is_low_on_space` to allocate extents for writes that have no
// seq yet. It keeps each until an entry above `after_seq` covers a part of it, or it stops
// following.
struct SpaceRequest {
  uint64_t after_seq = 0;
  std::vector<uint32_t> extent_indexes;  // Logical, in order of priority.

  static void VisitFields(auto& self, auto& visit) { visit(self.after_seq, self.extent_indexes); }
};

struct SpaceReply {
  std::vector<uint32_t> granted_indexes;
  std::vector<uint32_t> refused_indexes;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.granted_indexes, self.refused_indexes);
  }
};

enum class ReadKind : uint8_t { kData, kAllocation, kLast = kAllocation };

// An allocation query counts as a read of this many blocks, which is the memory of its largest
// reply.
inline constexpr uint32_t kAllocationReadCost =
    kMaxBlockListRanges * sizeof(BlockRange) / kBlockSize;

// The replica has acknowledged `commit_seq`. It answers with DataReply or AllocationReply, either
// of which also confirms the epoch.
struct ReadRequest {
  uint64_t read_id = 0;
  uint64_t commit_seq = 0;
  ReadKind kind = ReadKind::kData;
  BlockRange blocks;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.read_id, self.commit_seq, self.kind, self.blocks);
  }
};

// `data` is empty if the replica cannot serve the read.
struct DataReply {
  uint64_t read_id = 0;
  BlockData data;

  static void VisitFields(auto& self, auto& visit) { visit(self.read_id, self.data); }
  static auto& GetPayload(auto& self) { return self.data.payload; }
};

struct AllocationReply {
  uint64_t read_id = 0;
  BlockList blocks;

  static void VisitFields(auto& self, auto& visit) { visit(self.read_id, self.blocks); }
};

// Releases the writer's claim.
struct DetachRequest {
  LogMarks marks;

  static void VisitFields(auto& self, auto& visit) { visit(self.marks); }
};

}  // namespace walbd

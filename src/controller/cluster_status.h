#pragma once

// The health of volumes and of the cluster, as the stores report it at the time of asking.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "controller/replacement_delays.h"
#include "metadata/catalog.h"
#include "metadata/records.h"
#include "protocol/status.h"

namespace walbd {

// In ascending order of severity.
enum class Health : uint8_t {
  kOk,           // Three current replicas, also while one is being moved (`record.move`).
  kDegraded,     // It serves, with fewer current replicas or during a replacement.
  kUnavailable,  // It cannot serve.
};

// In descending order of the member's value to its volume.
enum class MemberCondition : uint8_t {
  kCurrent,
  kBehind,  // It lacks entries that a peer has, or is replaying them.
  kResyncing,
  kUnreachable,
  kSuspect,
  kDiverged,     // It has committed entries that conflict with the volume's log.
  kMissing,      // Its store does not have it.
  kStoreFailed,  // Its node reports that the store has failed.
  kStoreLost,    // No node lists its store: the disk was replaced or removed.
};

// Return "ok", "degraded" or "unavailable", and names such as "current" or "store_lost".
std::string_view GetHealthName(Health health);
std::string_view GetMemberConditionName(MemberCondition condition);

struct MemberStatus {
  Member member;
  std::string node_name;  // Empty for kStoreLost.
  MemberCondition condition = MemberCondition::kUnreachable;
  std::optional<ReplicaStatus> replica;  // Present if its store reported it.
  bool has_conflicting_layout = false;   // It has the record's generation with other content.
  // It is kStoreLost, and no node lists its address either. After a loss of etcd, it may be
  // running.
  bool is_unregistered = false;
  // Its device fails every read, and the quorum needs its vote. Otherwise it would be kUnreachable.
  bool is_write_only = false;
  bool is_out_of_space = false;  // Its store reports a `space_shortage`.
  // An uncommitted entry of its log is damaged, and no other member that can serve has that entry.
  bool has_unavailable_entry = false;
};

struct VolumeStatus {
  VolumeRecord record;
  Health health = Health::kOk;
  std::string problem;                // What is wrong. Empty for kOk.
  std::vector<MemberStatus> members;  // In the order of the layout.
  uint32_t current_replica_count = 0;
  std::optional<std::string> owner_name;  // Of the client session, if it is attached.
  OwnershipRecord ownership;              // The newest that a member has. It outlasts that session.
  std::vector<WaitingVm> waiting_vms;     // As their running gateways publish them.
  // Each says what a running gateway's requests wait for, by the gateway's name. It is untrusted.
  std::map<std::string, std::string> stall_causes;
  // Sums over the members that are resyncing.
  uint64_t resync_total_blocks = 0;
  uint64_t resync_remaining_blocks = 0;
};

struct StoreStatus {
  StoreRecord record;
  std::optional<StoreStatistics> statistics;  // Absent if the store did not answer.
  std::string error;                          // Why it did not answer.
  size_t replica_count = 0;
  std::optional<uint64_t> scrub_age_seconds;  // See GetStatusReply.
};

struct NodeStatus {
  std::string name;
  std::string rack;
  bool is_live = false;  // It holds a lease, which outlasts a crash by kLeaseTimeToLive.
  std::vector<StoreStatus> stores;
  NodeMode mode;
};

// Return "up" or "down", and "up", "unreachable" or "failed".
std::string_view GetNodeStateName(const NodeStatus& node);
std::string_view GetStoreStateName(const StoreStatus& store);

// See controller/unrecorded_replicas.h.
struct UnrecordedReplica {
  uint64_t volume_id = 0;
  uint64_t generation = 0;
  Member member;  // Its role is unknown.
};

// See controller/kept_replicas.h.
struct KeptReplica {
  std::string volume_name;
  std::string node_name;
  uint64_t replica_id = 0;
  LogPosition last_position;
};

// What an operator must know about losses of etcd, and about deletions that one would undo.
struct CatalogStatus {
  bool is_confirmed = true;   // See metadata/catalog_epoch.h.
  std::string absent_stores;  // What its confirmation waits for, if not only for a controller.
  uint64_t epoch_number = 0;
  std::vector<PendingDeletion> pending_deletions;
  // They were deleted, and are kept because they may have been written afterwards.
  std::vector<VolumeLayout> undeleted_volumes;
};

struct ClusterStatus {
  // The worst of the volumes. An unrecorded or kept replica, a stall, an alarm of etcd or an
  // unconfirmed catalog degrades it. Without a node it is kUnavailable.
  Health health = Health::kOk;
  // Stores that do not answer or have failed, and a missing controller. They change `health` only
  // through their effect on volumes.
  std::vector<std::string> warnings;
  std::optional<std::string> controller_name;
  std::vector<NodeStatus> nodes;
  std::vector<Registered<GatewayRecord>> gateways;
  std::vector<VolumeStatus> volumes;  // By name. It omits those being created or deleted.
  ReplacementDelays replacement_delays;
  std::vector<UnrecordedReplica> unrecorded_replicas;  // By volume id.
  std::vector<KeptReplica> kept_replicas;
  CatalogStatus catalog;
  std::vector<std::string> etcd_alarms;
};

// The part of a cluster's health that `volumes`, `catalog` and `etcd_alarms` determine.
Health GetServiceHealth(const ClusterStatus& cluster);

}  // namespace walbd

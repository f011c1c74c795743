#pragma once

// Administrative operations. They talk to etcd and the stores directly, so they need no controller.
// Any of them may be interrupted, or run concurrently with any other. They fail with kUnavailable
// or kTimeout when etcd is unreachable, kInvalidArgument for a bad name or size, and kNotFound for
// an unknown volume. Catalog::ListVolumes lists volumes without contacting a store.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "controller/cluster_status.h"
#include "io/peer_identity.h"
#include "metadata/key_value_store.h"
#include "protocol/layout_signature.h"
#include "protocol/store_client.h"

namespace walbd {

struct CommandScope;

// The clients are on one event loop. All three outlive the operations.
struct ClusterAccess {
  KeyValueStore& metadata;
  StoreClient& stores;
  const LayoutKey& layout_key;
  // Who asks this process for the operation, for the audit log. Null if the process itself does.
  const PeerIdentity* requester = nullptr;
  // See controller/command_scope.h. Null for the background work of a server.
  CommandScope* scope = nullptr;
  bool checks_requester = true;
};

// Catalog::UpdateVolume with a signed layout. Every volume record is written this way, and only the
// returned layout may be sent to replicas. Fails with kInvalidArgument if they would refuse it,
// and with kUnavailable if the requester no longer waits.
Task<Result<VolumeRecord>> CommitVolumeRecord(ClusterAccess cluster, VolumeRecord record);
// The first half of CommitVolumeRecord, for the other functions of Catalog that write a record.
Status SignVolumeRecord(ClusterAccess cluster, VolumeRecord& record);

struct VolumeSpec {
  std::string name;
  uint64_t size_bytes = 0;
  VolumeSettings settings;

  // Checks the name and the size.
  Status Validate() const;
};

// Places three replicas on distinct nodes, and on distinct racks where possible. Fails with
// kAlreadyExists, with kNoSpace if the cluster is full, and with kUnavailable if fewer than three
// nodes answer.
Task<Result<VolumeLayout>> CreateVolume(ClusterAccess cluster, VolumeSpec spec);
// Creates many volumes concurrently, from one survey of the stores. The results match `specs`.
Task<std::vector<Result<VolumeLayout>>> CreateVolumes(ClusterAccess cluster,
                                                      std::vector<VolumeSpec> specs);

struct DeleteOptions {
  // The volume that the caller has examined. Another one may have taken its name since.
  std::optional<uint64_t> volume_id;
  bool requires_incomplete_import = false;
  bool ignores_unreachable = false;
  bool is_forced = false;     // An attachment or an open handover does not prevent the deletion.
  Duration detach_timeout{};  // How long to wait for an attached volume to be released.
};

// Fails with kConflict if a client or a recorded VM has the volume, or if it is not the one that
// `options` describes. Fails with kUnavailable if too few replicas answer to rule out a client,
// unless `ignores_unreachable` is set. The controller deletes the replicas of stores that are down
// when they return.
Task<Status> DeleteVolume(ClusterAccess cluster, std::string name, DeleteOptions options = {});

// Grows a volume, attached or not. Every member must answer and have the space.
Task<Result<VolumeLayout>> ResizeVolume(ClusterAccess cluster, std::string name,
                                        uint64_t size_bytes);

// Deletes a gateway's record. Fails with kConflict while it holds its lease.
Task<Status> RemoveGateway(ClusterAccess cluster, std::string name);

Task<Result<VolumeStatus>> GetVolumeStatus(ClusterAccess cluster, std::string name);
Task<Result<ClusterStatus>> GetClusterStatus(ClusterAccess cluster);

struct VerifyOptions {
  // How long to wait for a replica that is unreachable, resyncing or behind.
  Duration replica_timeout = 30s;
  // Optional. Reports that the blocks below `next_block` have been submitted for comparison.
  std::move_only_function<void(uint64_t next_block, uint64_t block_count)> on_progress;
};

inline constexpr size_t kMaxReportedBlocks = 100;

struct VerifyReport {
  uint64_t compared_block_count = 0;   // Blocks that any replica lists as allocated.
  uint64_t differing_block_count = 0;  // The replicas hold different committed data.
  uint64_t damaged_block_count = 0;    // A replica's copy keeps failing its checksum.
  uint64_t repaired_block_count = 0;   // A copy failed its checksum, and now matches the others.
  // Rewritten on every replica so often that they were never read at one version. Not a fault.
  uint64_t unsettled_block_count = 0;
  // At most kMaxReportedBlocks of the differing and damaged blocks, in ascending order.
  std::vector<uint64_t> bad_blocks;
  // The counts above include the blocks that snapshots have preserved. `bad_blocks` does not.
  uint64_t compared_snapshot_count = 0;
  std::vector<std::string> bad_snapshot_names;

  bool IsIdentical() const { return bad_blocks.empty() && bad_snapshot_names.empty(); }
};

// Compares the content and the snapshots of the voting replicas. Clients may write meanwhile. Fails
// with kUnavailable if a replica cannot be read.
Task<Result<VerifyReport>> VerifyVolume(ClusterAccess cluster, std::string name,
                                        VerifyOptions options = {});

struct RecoveryPlan {
  // The record that the plan was made for, with the settings that the survivor's content needs.
  VolumeRecord record;
  std::string source;  // As PlanForcedRecovery was given it.
  Member survivor;     // The replica whose content the volume will have.
  LogPosition survivor_position;
  // For the two replicas that will be copied from it. Empty, like the two fields above, if an
  // interrupted recovery only has to be recorded as finished.
  std::vector<StoreAddress> new_stores;
  std::vector<Member> incomplete_replicas;   // They are deleted to make room.
  std::vector<uint64_t> listed_replica_ids;  // Of `description`. Any other replica is kept.
  std::string description;                   // For the operator: what is kept and what may be lost.
  // Why a client may still be using the replicas that are discarded. Empty if none can be.
  std::string unfenced_client_reason;
  // The survivor's resync is abandoned in the middle, so its blocks are from different times.
  bool has_mixed_blocks = false;
  bool restores_ancestors = false;          // The survivor is from before a flatten.
  std::vector<uint64_t> lost_snapshot_ids;  // The survivor has no readable copy of them.
};

struct RecoveryOptions {
  // The operator states that the volume's client is stopped, also on a host that is unreachable.
  bool is_client_stopped = false;
  // It orders the recovery after every layout that the discarded replicas may have.
  std::chrono::milliseconds unix_time{};
};

// Fails with kUnavailable if `plan` could leave the volume with two writers.
Status CheckClientIsStopped(const RecoveryPlan& plan, const RecoveryOptions& options);

// Changes nothing. The survivor is the member or former member with the best complete copy. If
// several members could be it, their allocated blocks are read first.
// Fails with kConflict if the volume is not unavailable, and with kUnavailable if none answers or
// the catalog is unconfirmed.
Task<Result<RecoveryPlan>> PlanForcedRecovery(ClusterAccess cluster, std::string name);
// The survivor is the replica with the hexadecimal id `source`, or the one on the node of that
// name. If that is a kept or a diverged one, the volume may have a quorum, but no client.
Task<Result<RecoveryPlan>> PlanForcedRecoveryFrom(ClusterAccess cluster, std::string name,
                                                  std::string source);
// Makes the survivor and two new replicas the volume's voters. The volume serves again once the
// controller or a client has attached it and one new replica has been copied. Fails with kConflict
// if the record has changed since the plan. After any other failure, plan and run it again.
Task<Result<VolumeLayout>> ForceRecovery(ClusterAccess cluster, RecoveryPlan plan,
                                         RecoveryOptions options = {});

}  // namespace walbd

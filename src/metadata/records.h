#pragma once

// The records in etcd. Each is a JSON object with a "version" field, and ids in hexadecimal.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "metadata/key_value_store.h"
#include "metadata/waiting_vm.h"
#include "protocol/format_version.h"
#include "protocol/layout.h"
#include "protocol/status.h"

namespace walbd {

inline constexpr size_t kMaxNameLength = 128;

// Accepts 1 to kMaxNameLength ASCII letters, digits, '.', '_' and '-', starting with a letter or a
// digit. `kind`, such as "volume" or "node", appears in the error.
Status ValidateName(std::string_view kind, std::string_view name);

struct ClusterRecord {
  uint64_t cluster_id = 0;
  uint32_t format_version = kFirstFormatVersion;  // The record's own "version".
  Revision revision = 0;                          // Of its key. It is not encoded.
};

// What the record of every node, gateway and controller says about its process. The defaults stand
// for the fields that release 0.1 does not write.
struct ProcessRecord {
  std::string name;
  std::string release = "0.1";
  uint32_t max_format_version = kFirstFormatVersion;
  uint32_t record_version = kFirstFormatVersion;  // The record's own "version".
  std::string api_address;  // "HOST:PORT" of a controller that serves the REST API.
};

// What an operator has declared about a node, or about one of its stores.
struct NodeMode {
  bool is_draining = false;        // Its replicas move elsewhere, and it gets no new volumes.
  bool is_in_maintenance = false;  // It may stop at any time, and is not replaced while it is down.
  bool keeps_racks_distinct = false;  // Its drain was not forced.

  bool operator==(const NodeMode&) const = default;
};

struct StoreRecord {
  StoreAddress store;             // The id is 0 for a failed store whose id is unreadable.
  uint64_t reservable_bytes = 0;  // The block region's capacity times the overcommit ratio.
  std::string failure;            // Why the store has failed. Empty while it works.
  uint32_t format_version =
      kFirstFormatVersion;   // The highest is the version of the node's record.
  uint64_t boot_count = 0;   // Of its run on this node. Release 0.1 does not record it.
  bool is_refused = false;   // Another node holds the id of the store on this disk.
  NodeMode mode;             // Like NodeRecord::mode, for a drain of this store alone.
  std::string device_class;  // May be empty.

  bool operator==(const StoreRecord&) const = default;
};

// It remains while the node is down. A store that no node lists is regarded as lost.
struct NodeRecord {
  std::string name;
  std::string rack;  // May be empty.
  std::vector<StoreRecord> stores;
  NodeMode mode;  // From the keys of metadata/node_modes.h. It is not encoded.

  bool operator==(const NodeRecord&) const = default;
};

// A volume whose attach or requests wait for its replicas. See gateway/stall_monitor.h.
struct StalledVolume {
  std::string volume_name;
  std::string cause;  // The state of the writer and of each replica when the stall was found.

  bool operator==(const StalledVolume&) const = default;
};

// It remains while the gateway is down.
struct GatewayRecord {
  std::string name;
  std::vector<std::string> nbd_addresses;  // Each is "HOST:PORT" or "unix:PATH".
  std::string vhost_user_directory;        // Empty if it has none.
  std::vector<WaitingVm> waiting_vms;
  bool is_vm_list_unsaved = false;  // The last write of a VM's state file failed.
  // The name in its certificate, if that is of release 0.1. Releases 0.1 and 0.2 leave it empty.
  std::string legacy_certificate_name;
  std::vector<StalledVolume> stalled_volumes;
  std::vector<WaitingVm> unmigratable_vms;  // They have lost their connection to the relay.
  std::string relay_directory;              // Empty if it has none.

  bool operator==(const GatewayRecord&) const = default;
};

// A node's claim to a store id. See metadata/store_holder.h.
struct StoreClaim {
  std::string address;
  // If it is not empty, a device with the same value is the same disk, and not a copy.
  std::string device_id;
  uint64_t boot_count = 0;      // The claimed run has at least this one.
  uint64_t adoption_count = 0;  // Of the store, over its life.
  // Present if the last adoption has fenced the previous holder: the sum of the random ids of the
  // replicas that it covered. The disk may have others, which etcd did not list.
  std::optional<uint64_t> fenced_replica_id_sum;

  bool operator==(const StoreClaim&) const = default;
};

// The progress of every store that one node has served, by store id.
struct ProgressRecord {
  // Keeps the maximum of each field.
  void MergeProgress(uint64_t store_id, const StoreProgress& progress);

  std::map<uint64_t, StoreProgress> stores;
  std::map<uint64_t, StoreClaim> claims;  // Of some of those. Release 0.1 drops them.
};

// Only a kActive volume may be attached.
enum class VolumeState : uint8_t { kCreating, kActive, kRecovering, kDeleting };

enum class MoveReason : uint8_t {
  kDrain,     // The replica's node or store is draining.
  kSeparate,  // The replica shares a node or a rack with another.
  kBalance,   // Its store is fuller than others.
  kManual,    // An operator or a resize asked for it. Needs kFeatureFormatVersion.
  kClass,     // Its store is not of the volume's device class.
};

// The replacement of a voter that is intact. It lasts while the layout has a fourth member.
struct ReplicaMove {
  uint64_t replica_id = 0;  // Of the voter that will be removed.
  MoveReason reason = MoveReason::kDrain;

  bool operator==(const ReplicaMove&) const = default;
};

std::string_view GetMoveReasonName(MoveReason reason);
std::string_view GetVolumeStateName(VolumeState state);
std::string_view GetMemberRoleName(MemberRole role);

struct VolumeRecord {
  VolumeLayout layout;
  VolumeState state = VolumeState::kCreating;
  Revision revision = 0;  // Of its key, for compare-and-swap. It is not encoded.
  std::optional<ReplicaMove> move;
  // The replicas that forced recoveries have listed. See controller/kept_replicas.h.
  std::vector<uint64_t> discarded_replica_ids;
  // If not empty, `revision` is of this name's key, which Catalog::UpdateVolume replaces with that
  // of `layout.name`. It is not encoded.
  std::string previous_name;
  // The snapshot that the last DeleteSnapshot has removed, or 0. `layout` alone does not tell a
  // deleted snapshot from one that a conflicting layout has added.
  uint64_t deleted_snapshot_id = 0;

  bool operator==(const VolumeRecord&) const = default;
};

// Both are defined for the record types above.
template <typename Record>
std::string EncodeRecord(const Record& record);
// For a process's own NodeRecord, GatewayRecord or ProcessRecord: adds the release of this build.
template <typename Record>
std::string EncodeOwnRecord(const Record& record);
// Fails with kUnsupported for a newer version and kCorruption for a malformed or invalid record.
template <typename Record>
Result<Record> DecodeRecord(const KeyValue& entry);

// Like DecodeRecord, and fails with kNotFound if the key is absent.
Result<ClusterRecord> DecodeClusterEntry(const KeyValue& entry);

// Fails only if DecodeRecord found a newer version. Unlike a malformed record, such a record must
// be neither overwritten nor skipped.
template <typename Record>
Status CheckRecordVersion(const Result<Record>& decoded) {
  if (decoded || decoded.error().code != ErrorCode::kUnsupported) return {};
  return std::unexpected(decoded.error());
}

}  // namespace walbd

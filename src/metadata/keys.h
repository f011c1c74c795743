#pragma once

// The keys in etcd. A key is a prefix followed by a name or a hexadecimal id. A key that a
// node or a gateway writes needs a grant in access_policy.h.

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/checksum.h"

namespace walbd::keys {

inline constexpr const char* kRootPrefix = "/walbd/";
// Followed by a user and a checksum of its policy, once that has been applied.
inline constexpr const char* kAccessPolicyPrefix = "/walbd/access-policies/";
inline constexpr const char* kCluster = "/walbd/cluster";
// The elected controller's name, under its lease. ReadLeaderEntry selects the key.
inline constexpr const char* kLeader = "/walbd/elected-controller";
inline constexpr const char* kVersion1Leader = "/walbd/leader";
// Lines of "NODE MINUTES", under the same lease. See controller/replacement_delays.h.
inline constexpr const char* kReplacementDelays = "/walbd/replacement-delays";
// Lines of "STORE_ID SECONDS", without a lease. See controller/replacement_delays.h.
inline constexpr const char* kOutageAges = "/walbd/outages";
// Empty, under the lease of a command that creates a volume in a nearly full cluster.
inline constexpr const char* kCreationLock = "/walbd/creation-lock";

// The controller watches this prefix. Nothing under it changes with the I/O rate.
inline constexpr const char* kCatalogPrefix = "/walbd/catalog/";
inline constexpr const char* kNodePrefix = "/walbd/catalog/nodes/";
inline constexpr const char* kLiveNodePrefix = "/walbd/catalog/live-nodes/";
inline constexpr const char* kNodeModePrefix = "/walbd/catalog/node-modes/";
inline constexpr const char* kVolumePrefix = "/walbd/catalog/volumes/";
// Followed by a volume id while too few stores have its tombstone. See Catalog::RemoveVolume.
inline constexpr const char* kPendingDeletionPrefix = "/walbd/catalog/pending-deletions/";
// The catalog is unconfirmed while a key with this prefix exists (metadata/catalog_epoch.h). The
// key itself is written by stores and by a restore, and stops the new attaches of every gateway.
inline constexpr const char* kUnconfirmed = "/walbd/catalog/unconfirmed";
// Followed by the name of a gateway. The value is the epoch that it has seen and etcd lacks.
inline constexpr const char* kGatewayLossReportPrefix = "/walbd/catalog/unconfirmed/gateways/";

inline constexpr const char* kCurrentEpoch = "/walbd/current-epoch";
// Followed by the id of each epoch in the catalog's history. The values are empty.
inline constexpr const char* kEpochPrefix = "/walbd/epochs/";

inline constexpr const char* kControllerPrefix = "/walbd/controllers/";
inline constexpr const char* kLiveControllerPrefix = "/walbd/live-controllers/";
inline constexpr const char* kGatewayPrefix = "/walbd/gateways/";
inline constexpr const char* kLiveGatewayPrefix = "/walbd/live-gateways/";
// The error of a running gateway whose name another one holds, under the former's lease.
inline constexpr const char* kGatewayConflictPrefix = "/walbd/gateway-conflicts/";
// A GatewayReport for each gateway that has its own etcd user.
inline constexpr const char* kGatewayReportPrefix = "/walbd/gateway-reports/";
// Followed by each entry of the CertificateList. The values are empty.
inline constexpr const char* kCertificatePrefix = "/walbd/certificates/";
inline constexpr const char* kAuditPrefix = "/walbd/audit/";
inline constexpr const char* kTombstonePrefix = "/walbd/tombstones/";
// Followed by the id of a volume that was used after its deletion. See Catalog::VoidTombstone.
inline constexpr const char* kVoidedTombstonePrefix = "/walbd/voided-tombstones/";
// Followed by a name that replicas without a record have. See controller/name_reservations.h.
inline constexpr const char* kReservedNamePrefix = "/walbd/reserved-names/";
inline constexpr const char* kPublisherPrefix = "/walbd/publishers/";
// A ProgressRecord for each node.
inline constexpr const char* kProgressPrefix = "/walbd/progress/";

// Volume keys are spread over shards by a hash of the name, so that a listing can be split into
// equal ranges, which etcd serves in parallel.
inline constexpr uint32_t kVolumeShardCount = 16;

inline std::string GetVolumeShardPrefix(uint32_t shard_index) {
  return fmt::format("{}{:x}/", kVolumePrefix, shard_index);
}

inline std::string GetVolumeKey(std::string_view name) {
  const ByteSpan bytes(reinterpret_cast<const uint8_t*>(name.data()), name.size());
  return GetVolumeShardPrefix(ComputeCrc32c(bytes) % kVolumeShardCount).append(name);
}

// The value is the name of the node that last published the store's progress.
inline std::string GetPublisherKey(uint64_t store_id) {
  return fmt::format("{}{:016x}", kPublisherPrefix, store_id);
}

// The value is the name that the deleted volume had.
inline std::string GetTombstoneKey(uint64_t volume_id) {
  return fmt::format("{}{:016x}", kTombstonePrefix, volume_id);
}

inline std::string GetVoidedTombstoneKey(uint64_t volume_id) {
  return fmt::format("{}{:016x}", kVoidedTombstonePrefix, volume_id);
}

inline std::string GetPendingDeletionKey(uint64_t volume_id) {
  return fmt::format("{}{:016x}", kPendingDeletionPrefix, volume_id);
}

inline std::string GetEpochKey(uint64_t epoch_id) {
  return fmt::format("{}{:016x}", kEpochPrefix, epoch_id);
}

// The value is the epoch, which a store has seen and etcd lacks.
inline std::string GetLostEpochKey(uint64_t epoch_id) {
  return fmt::format("{}/epochs/{:016x}", kUnconfirmed, epoch_id);
}

}  // namespace walbd::keys

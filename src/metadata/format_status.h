#pragma once

// The releases that a cluster's processes run, and the switch to the next format version
// (docs/upgrading.md).

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "io/role.h"
#include "metadata/key_value_store.h"
#include "metadata/records.h"

namespace walbd {

struct ProcessStatus {
  Role role = Role::kNode;
  ProcessRecord record;
  bool is_live = false;
};

struct FormatStatus {
  ClusterRecord cluster;
  Revision revision = 0;                 // Of etcd, before anything else was read.
  std::vector<ProcessStatus> processes;  // Controllers, nodes and gateways, each by name.

  bool IsUpgradePending() const { return cluster.format_version < kFormatVersion; }
  uint32_t GetHighestStoreVersion() const;
  // Whether a node has a store of a higher version than the cluster's. The switch has then
  // happened, and etcd has lost it. A store that was never converted proves no switch.
  bool HasLostSwitch() const {
    return GetHighestStoreVersion() > cluster.format_version &&
           GetHighestStoreVersion() >= kMinRunningFormatVersion;
  }
  // A lost switch proves only that every process supports the version of the stores.
  uint32_t GetNextVersion() const {
    return HasLostSwitch() ? GetHighestStoreVersion() : kFormatVersion;
  }
  // Describes each process that keeps the cluster from kFormatVersion, with the remedy.
  std::vector<std::string> ListBlockers() const;
};

// A process whose record is malformed counts as release 0.1.
Task<Result<FormatStatus>> ReadFormatStatus(KeyValueStore& store);

// Raises the cluster to `status.GetNextVersion()`. Fails with kConflict if the cluster record has
// changed or, unless `status.HasLostSwitch()`, if a process has registered after `status.revision`.
Task<Status> RaiseClusterFormatVersion(KeyValueStore& store, FormatStatus status);

// Fails with kConflict, and the upgrade steps, if the cluster is below kMinRunningFormatVersion. It
// succeeds for an empty etcd and after a lost switch. It writes nothing.
Task<Status> CheckClusterIsConverted(KeyValueStore& store);
// Raises a cluster that CheckClusterIsConverted refuses to kMinRunningFormatVersion. Fails with
// kConflict, and writes nothing, while a process of an earlier release holds a lease.
Task<Status> ConvertStoppedCluster(KeyValueStore& store);

// Deletes the record of a gateway or a controller. Fails with kConflict while it holds a lease.
Task<Status> RemoveProcessRecord(KeyValueStore& store, Role role, std::string name);

// Returns the key on which controllers compete, with the leader's name if there is one.
Task<Result<KeyValue>> ReadLeaderEntry(KeyValueStore& store);

// Adds the mutations that write `cluster`, and keep controllers that do not support its version
// from leading: they check the cluster record only when they start.
void AddClusterMutations(const ClusterRecord& cluster, Transaction& transaction);

}  // namespace walbd

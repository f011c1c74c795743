#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "tests/sim/cluster/cluster.h"
#include "tests/sim/random_run/disk_damager.h"

namespace walbd::sim {

// A snapshot of etcd, which is restored only within what the promises cover:
// - No volume was created, deleted or grown since, and no drain ended: a restore undoes those.
// - No disk was rolled back or damaged since, because only the progress in etcd reveals that.
class MetadataBackup {
 public:
  // Both arguments outlive it.
  MetadataBackup(Cluster& cluster, const DiskDamager& damager);

  // Returns false, and changes nothing, if the restore would go beyond the promises.
  bool TryRestore() const;

 private:
  // Returns one line for each fact that a restore must not undo.
  std::vector<std::string> ListProtectedFacts() const;

  Cluster& cluster_;
  MemoryKeyValueServer::Snapshot snapshot_;
  std::vector<std::string> protected_facts_;
  bool has_unpublished_damage_;
};

}  // namespace walbd::sim

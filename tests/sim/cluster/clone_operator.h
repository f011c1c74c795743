#pragma once

#include <list>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "controller/clone_admin.h"
#include "tests/sim/cluster/snapshot_operator.h"

namespace walbd::sim {

// Clones, flattens and rolls back as an operator does. It tells each volume's history the content
// that the volume must then have, so the clients' reads check P9. It also reports a parent that is
// deleted under its clone, and a rollback that is not atomic.
class CloneOperator {
 public:
  using Snapshot = SnapshotOperator::Snapshot;

  explicit CloneOperator(Cluster& cluster) : cluster_(cluster) {}

  // Starts a random operation, unless several are running. With `may_remove_volumes`, it may take a
  // volume out of Cluster::GetVolumes, to roll it back or to delete it.
  void StartRandomOperation(bool may_remove_volumes);
  bool IsIdle() const { return tasks_.GetTaskCount() == 0; }
  SnapshotOperator& GetSnapshotOperator() { return snapshot_operator_; }

  // It also reads the snapshot, whose content the checker then knows.
  Task<Result<Snapshot*>> CreateSnapshot(CheckedVolume& volume);
  Task<Result<CheckedVolume*>> Clone(Snapshot& snapshot);
  // The next two kill the command after `lifetime`.
  Task<Status> Flatten(CheckedVolume& volume, std::optional<Duration> lifetime = std::nullopt);
  // It returns when a client can read the volume again, which must show all of the snapshot, or
  // none of the rollback if the command has failed. The result is the command's.
  Task<Result<uint64_t>> RollBack(Snapshot& snapshot,
                                  std::optional<Duration> lifetime = std::nullopt);
  // The next two must fail if they have a clone.
  Task<Status> DeleteSnapshot(Snapshot& snapshot);
  Task<Status> DeleteVolume(CheckedVolume& volume);

 private:
  struct Dependence {
    CheckedVolume* clone = nullptr;
    Snapshot* parent = nullptr;
    bool may_be_flattened = false;
  };

  Task<> RunRandomOperation(CheckedVolume& volume, bool may_remove_volume);
  Task<> RaceCloneWithDeletion(Snapshot& snapshot);
  Task<> FlattenWithInterruptions(CheckedVolume& volume);
  // Returns the volume's content, from a session that begins with `layout`, once it is admitted.
  Task<std::vector<uint8_t>> ReadVolume(VolumeLayout layout);
  std::string GetSnapshotName(const Snapshot& snapshot) const;
  void CheckHadNoClone(const CheckedVolume& volume, const Snapshot* snapshot);
  std::optional<Duration> GenerateLifetime();

  Cluster& cluster_;
  Random& random_ = cluster_.GetSimulation().GetRandom();
  SnapshotOperator snapshot_operator_{cluster_};
  std::list<Snapshot*> snapshots_;  // They are fully read.
  std::list<Dependence> dependences_;
  std::set<std::string> busy_volume_names_;
  TaskGroup tasks_;
};

}  // namespace walbd::sim

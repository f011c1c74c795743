#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tests/sim/cluster/cluster.h"
#include "tests/sim/random_run/disk_damager.h"
#include "tests/sim/random_run/metadata_backup.h"

namespace walbd::sim {

// Injects random faults, each of which ends by itself after a random time. Each seed draws its own
// frequency for each kind of fault, and disables some kinds.
class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, DiskDamager& damager);

  // Makes a fifth of the faults transient read errors.
  void EnableReadErrors();
  // Half of the faults go to `preferred_host`, if it is a host that they apply to.
  void InjectFault(std::string_view preferred_host);
  // Leaves `minority_gateway` with only one member of `volume`, and other gateways with the rest.
  void SplitMembers(const CheckedVolume& volume, const std::string& minority_gateway);
  // Reports a violation if only a restore of etcd explains the event, and there was none.
  void CheckEvent(std::string_view event_name);
  bool HasActiveFaults() const { return tasks_.GetTaskCount() > 0; }
  // A drain is always undone, even after CancelRecoveries.
  bool HasActiveDrains() const { return drains_.GetTaskCount() > 0; }
  // Leaves the active faults in effect until Cluster::ClearFaults.
  void CancelRecoveries() { tasks_.CancelAll(); }

 private:
  using Fault = Task<> (FaultInjector::*)();

  Task<> KillNodes();
  Task<> CutAllPower();
  Task<> StopNode();
  Task<> KillHost();
  Task<> PauseHost();
  Task<> IsolateHost();
  Task<> PartitionHosts();
  Task<> FlapLink();
  Task<> SlowDownDisk();
  Task<> StallDiskOperations();
  Task<> FailDiskOperation();
  Task<> FailReads();
  Task<> FillFileSystems();
  Task<> StopMetadataServer();
  Task<> DisturbMetadataClient();
  Task<> RestoreOldBackup();
  Task<> RestoreBeforeLayoutChange();
  Task<> ChangeSettings();
  Task<> WipeDisk();
  Task<> RollBackDisk();
  Task<> DamageBlocks();
  Task<> CutPowerWithFullJournal();
  Task<> LoseDiskOfLastQuorum();
  Task<> DrainNode();
  Task<> MaintainNode();

  Task<> DrainAndUndo(std::string node_name);
  Task<> RestoreMetadata(const MetadataBackup& backup);
  Task<> ChangeRateLimit(std::string volume_name);
  Task<> HealAfterOutage();
  Task<> RestartAfterOutage(Host& host);
  Task<> WaitForOutageEnd();
  Task<> RunLoad(uint64_t block_count, Duration duration);
  KillMode ChooseKillMode();
  Host& ChooseHost();
  NodeHost& ChooseNode();

  Cluster& cluster_;
  DiskDamager& damager_;
  Random& random_;
  std::vector<Fault> weighted_faults_;
  std::string_view preferred_host_;
  std::optional<MetadataBackup> old_backup_;
  TaskGroup tasks_;
  TaskGroup drains_;
};

}  // namespace walbd::sim

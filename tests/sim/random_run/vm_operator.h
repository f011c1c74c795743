#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tests/sim/cluster/virtual_machine.h"

namespace walbd::sim {

// Starts, stops, saves and restores VMs at random, also where that is a mistake, and moves their
// volumes by command.
class VmOperator {
 public:
  explicit VmOperator(Cluster& cluster);

  void RunStep();
  // Call it once the faults have stopped. Checks that each VM that is entitled to its volume gets
  // it back. Then it stops every VM, and waits until their attachments have ended.
  void CheckAndStopVms();

  // These enclose the loss of a quorum and its recovery. The first returns false if a command is
  // running. The second lets the VMs try to continue, and then stops them and ends their records.
  bool TryBeginForcedRecovery();
  void FinishForcedRecovery();

 private:
  bool HaveStoresSwitched() const;

  // These move no volume.
  Task<> StartVmAnywhere(CheckedVolume& volume);
  Task<> StopVm(CheckedVolume& volume);
  Task<> RestartVm(CheckedVolume& volume);
  Task<> RestartGateway(CheckedVolume& volume);
  Task<> SaveVm(CheckedVolume& volume);
  Task<> RestoreVm(CheckedVolume& volume);
  Task<> MigrateWithoutHandover(CheckedVolume& volume);
  Task<> LoseGatewayState(CheckedVolume& volume);
  Task<> StartNamedClient(CheckedVolume& volume);
  // One of these runs at a time.
  Task<> MigrateWithHandover(CheckedVolume& volume);
  Task<> TakeOver(CheckedVolume& volume);
  Task<> DetachWhileVmStarts(CheckedVolume& volume);
  Task<> DetachByForce(CheckedVolume& volume);
  Task<> DeleteAttachedVolume(CheckedVolume& volume);

  Task<> StartVmAfterDelay(CheckedVolume& volume, GatewayHost& gateway);
  VirtualMachine& StartVm(CheckedVolume& volume, GatewayHost& gateway,
                          VirtualMachineOptions options = {});
  // Returns null if the volume has no running VM that is, or is not, a named attachment's client.
  VirtualMachine* ChooseVm(const CheckedVolume& volume, bool is_named = false);
  Task<std::optional<SavedGuest>> PauseAndSave(VirtualMachine& vm);
  Task<> Migrate(CheckedVolume& volume, GatewayHost& gateway);
  void ExitVm(VirtualMachine& vm);
  GatewayHost& ChooseDestination(CheckedVolume& volume);
  Task<> RunRevocation(CheckedVolume& volume, std::function<Task<Status>()> run_command);
  Task<> CloseHandover(CheckedVolume& volume);
  Task<> SleepUpTo(Duration maximum);
  std::vector<VirtualMachine*> ListRunningVms(const CheckedVolume& volume);
  void CheckEntitledVmIsServed(VirtualMachine& vm);
  void EndReopenedHandover(CheckedVolume& volume);

  Cluster& cluster_;
  Random& random_;
  std::list<VirtualMachine> vms_;
  std::map<std::string, std::vector<SavedGuest>> saved_guests_;  // By volume name.
  // Those that were open after a forced recovery, by volume name.
  std::map<std::string, Handover> reopened_handovers_;
  bool is_deleting_ = false;  // No VM exits meanwhile, so the deletion must fail.
  TaskGroup commands_;
  TaskGroup actions_;
};

}  // namespace walbd::sim

#pragma once

#include <functional>
#include <list>
#include <map>
#include <string>
#include <vector>

#include "tests/sim/cluster/virtual_machine.h"

namespace walbd::sim {

// Starts and stops VMs at random, also where that is a mistake, and moves their volumes by command.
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
  // One of these runs at a time.
  Task<> Migrate(CheckedVolume& volume);
  Task<> TakeOver(CheckedVolume& volume);
  Task<> DetachWhileVmStarts(CheckedVolume& volume);
  Task<> DetachByForce(CheckedVolume& volume);
  Task<> DeleteAttachedVolume(CheckedVolume& volume);

  Task<> StartVmAfterDelay(CheckedVolume& volume, GatewayHost& gateway);
  VirtualMachine& StartVm(CheckedVolume& volume, GatewayHost& gateway, bool is_destination = false);
  void ExitVm(VirtualMachine& vm);
  GatewayHost& ChooseDestination(CheckedVolume& volume);
  Task<> RunRevocation(CheckedVolume& volume, std::function<Task<Status>()> run_command);
  Task<> CloseHandover(CheckedVolume& volume);
  Task<> SleepUpTo(Duration maximum);
  std::vector<VirtualMachine*> ListRunningVms(const CheckedVolume& volume);
  void CheckEntitledVmWrites(VirtualMachine& vm);
  void EndReopenedHandover(CheckedVolume& volume);

  Cluster& cluster_;
  Random& random_;
  std::list<VirtualMachine> vms_;
  // Those that were open after a forced recovery, by volume name.
  std::map<std::string, Handover> reopened_handovers_;
  bool is_deleting_ = false;  // No VM exits meanwhile, so the deletion must fail.
  TaskGroup commands_;
  TaskGroup actions_;
};

}  // namespace walbd::sim

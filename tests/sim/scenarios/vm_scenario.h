#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <string>
#include <vector>

#include "controller/attachment_admin.h"
#include "tests/sim/cluster/virtual_machine.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {

// A scenario with VMs on one volume. It tells the P7 checker of the commands that it runs.
class VmScenarioTest : public ScenarioTest {
 protected:
  explicit VmScenarioTest(const ClusterOptions& options) : scenario(GetParam(), options) {}

  void TearDown() override {
    scenario.ClearFaults();
    for (VirtualMachine& vm : vms) vm.Exit();
    for (VirtualMachine& vm : vms) WaitUntilReleased(vm);
  }

  auto Run(auto task) { return scenario.GetSimulation().RunTask(std::move(task)); }
  ClusterAccess GetAccess() { return scenario.GetAdminAccess(); }
  VolumeStatus GetStatus() { return Run(GetVolumeStatus(GetAccess(), volume.name)).value(); }
  size_t CountHolders() { return GetStatus().ownership.ListHolders().size(); }
  std::vector<std::string> GetGrants() {
    return scenario.GetLayout(volume).settings.granted_gateways;
  }

  VirtualMachine& LaunchVm(size_t gateway_index, const VirtualMachineOptions& options = {}) {
    return vms.emplace_back(scenario, scenario.GetGateway(gateway_index), volume, options);
  }
  VirtualMachine& StartVm(size_t gateway_index, const VirtualMachineOptions& options = {}) {
    VirtualMachine& vm = LaunchVm(gateway_index, options);
    WaitUntilAttached(vm);
    return vm;
  }
  // The VM stays paused.
  SavedGuest Save(VirtualMachine& vm) {
    std::optional<SavedGuest> guest;
    scenario.WaitUntil("the VM is saved", [&] { return guest || (guest = vm.TrySave()); });
    return guest.value_or(SavedGuest());
  }
  VirtualMachine& Restore(const SavedGuest& guest, size_t gateway_index) {
    VirtualMachine& vm =
        StartVm(gateway_index, {.is_read_only = guest.is_read_only, .is_incoming = true});
    vm.Load(guest);
    return vm;
  }
  // Returns the destination, which has joined and has not written. The source still runs.
  VirtualMachine& Migrate(VirtualMachine& source, size_t gateway_index) {
    VirtualMachine& destination = Restore(Save(source), gateway_index);
    Read(destination);
    return destination;
  }
  void WaitUntilAttached(VirtualMachine& vm) {
    scenario.WaitUntil("the VM attaches", [&vm] { return vm.IsAttached(); });
  }
  void WaitUntilReleased(VirtualMachine& vm) {
    scenario.WaitUntil("the attachment ends", [&vm] { return vm.IsReleased(); });
  }
  void StopVm(VirtualMachine& vm) {
    vm.Exit();
    WaitUntilReleased(vm);
  }
  uint64_t Write(VirtualMachine& vm) {
    WaitUntilAttached(vm);
    return scenario.WriteBlock(*vm.GetClient(), 0);
  }
  uint64_t Read(VirtualMachine& vm) {
    WaitUntilAttached(vm);
    return scenario.ReadBlock(*vm.GetClient(), 0);
  }

  // Waits for longer than any connection takes to time out.
  void ExpectRefusal(VirtualMachine& vm, ErrorCode code, const std::string& text) {
    scenario.RunFor(15s);
    EXPECT_FALSE(vm.IsAttached());
    const Error error = vm.GetLastError().value_or(Error());
    EXPECT_EQ(error.code, code);
    EXPECT_THAT(error.message, testing::HasSubstr(text));
  }
  void ExpectFenced(VirtualMachine& vm) {
    ExpectRefusal(vm, ErrorCode::kPermissionDenied, "state is outdated");
  }

  const std::string& NameDestination(size_t gateway_index) {
    const std::string& name = scenario.GetGateway(gateway_index).GetName();
    volume.handover_destinations.insert(name);
    return name;
  }
  void OpenHandover(size_t gateway_index) {
    ASSERT_TRUE(Run(StartHandover(GetAccess(), volume.name, NameDestination(gateway_index))));
  }
  void CloseHandover() { ASSERT_TRUE(Run(EndHandover(GetAccess(), volume.name))); }
  void RunRevocation(auto task) {
    volume.attachments.BeginRevocation();
    ASSERT_TRUE(Run(std::move(task)));
    volume.attachments.EndRevocation();
  }
  void TakeOver(size_t gateway_index) {
    RunRevocation(TakeOverVolume(GetAccess(), volume.name, NameDestination(gateway_index)));
  }

  Scenario scenario;
  CheckedVolume& volume = scenario.GetVolume();
  std::deque<VirtualMachine> vms;
};

}  // namespace walbd::sim

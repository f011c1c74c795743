#include "tests/sim/random_run/vm_operator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "controller/attachment_admin.h"
#include "tests/sim/cluster/convergence.h"
#include "tests/sim/cluster/volume_commands.h"
#include "tests/sim/random_run/random_options.h"

namespace walbd::sim {
namespace {

bool HasSwitched(const NodeHost& node) {
  return node.IsServing() && node.GetReport().record.format_version >= kExtensibleFormatVersion;
}

}  // namespace

VmOperator::VmOperator(Cluster& cluster)
    : cluster_(cluster), random_(cluster.GetSimulation().GetRandom()) {
  if (HaveStoresSwitched()) return;
  for (CheckedVolume* volume : cluster_.GetVolumes()) volume->attachments.SuspendRecords();
}

bool VmOperator::HaveStoresSwitched() const {
  return std::ranges::all_of(cluster_.GetNodes(), HasSwitched);
}

void VmOperator::RunStep() {
  for (CheckedVolume* volume : cluster_.GetVolumes()) {
    if (HaveStoresSwitched()) volume->attachments.StartRecords();
    if (!ListRunningVms(*volume).empty() || !random_.GenerateBool(0.8)) continue;
    for (Client* client : cluster_.ListClients(volume)) {
      if (!client->session.GetProcess().IsPaused()) client->session.Close();
    }
    actions_.Spawn(StartVmAnywhere(*volume));
  }
  CheckedVolume& volume = *random_.ChooseElement(cluster_.GetVolumes());
  if (random_.GenerateBool(0.6)) {
    constexpr std::array kActions = {&VmOperator::StartVmAnywhere, &VmOperator::StopVm,
                                     &VmOperator::RestartVm, &VmOperator::RestartGateway};
    actions_.Spawn((this->*random_.ChooseElement(kActions))(volume));
  }
  if (commands_.GetTaskCount() == 0 && random_.GenerateBool(0.4)) {
    constexpr std::array kCommands = {&VmOperator::Migrate,
                                      &VmOperator::Migrate,
                                      &VmOperator::TakeOver,
                                      &VmOperator::DetachByForce,
                                      &VmOperator::DetachWhileVmStarts,
                                      &VmOperator::DeleteAttachedVolume};
    commands_.Spawn((this->*random_.ChooseElement(kCommands))(volume));
  }
}

void VmOperator::CheckAndStopVms() {
  const auto wait_until = [this](std::string_view goal, const std::function<bool()>& predicate) {
    if (cluster_.PollUntil(predicate, kConvergenceTimeout)) return;
    cluster_.GetChecker().Fail(
        fmt::format("no convergence: {}{}", goal, cluster_.DescribeSessions()));
  };
  wait_until("a command about a VM does not finish",
             [this] { return commands_.GetTaskCount() + actions_.GetTaskCount() == 0; });
  for (VirtualMachine& vm : vms_) {
    if (vm.IsEntitled()) CheckEntitledVmWrites(vm);
  }
  for (VirtualMachine& vm : vms_) vm.Exit();
  wait_until("the attachment of a VM that has exited does not end",
             [this] { return std::ranges::all_of(vms_, &VirtualMachine::IsReleased); });
  for (CheckedVolume* volume : cluster_.GetVolumes()) EndReopenedHandover(*volume);
}

bool VmOperator::TryBeginForcedRecovery() {
  const auto is_idle = [this] { return commands_.GetTaskCount() + actions_.GetTaskCount() == 0; };
  if (!cluster_.RunUntil(is_idle, 10s)) return false;
  for (CheckedVolume* volume : cluster_.GetVolumes()) volume->attachments.BeginRevocation();
  return true;
}

void VmOperator::FinishForcedRecovery() {
  const std::vector<CheckedVolume*>& volumes = cluster_.GetVolumes();
  vms_.remove_if(
      [&](const VirtualMachine& vm) { return std::ranges::count(volumes, &vm.GetVolume()) == 0; });
  for (CheckedVolume* volume : volumes) volume->attachments.EndRevocation();
  cluster_.GetSimulation().CountEvent("client.vm_forced_recovery");
  cluster_.RaiseLoadTo(64);
  cluster_.RunFor(GenerateLogUniformDuration(random_, 100ms, 16s));
  CheckAndStopVms();
  if (std::ranges::none_of(cluster_.GetNodes(), HasSwitched)) return;
  // A recovered replica may name a VM that has exited since.
  for (CheckedVolume* volume : volumes) {
    Status status;
    const auto detach = [&] {
      status =
          cluster_.GetSimulation().RunTask(DetachVolumeByForce(cluster_, *volume, std::nullopt));
      return status.has_value();
    };
    cluster_.PollUntil(detach, kConvergenceTimeout);
    cluster_.GetChecker().Expect(status, "detach --force after a forced recovery");
    if (const std::optional<Handover> handover = cluster_.GetLayout(*volume).settings.handover) {
      reopened_handovers_[volume->name] = *handover;
    }
    EndReopenedHandover(*volume);
  }
}

// The survivor of a forced recovery may predate the end of a handover, which refuses other gateways
// once it has completed. A VM of a later round can complete it too.
void VmOperator::EndReopenedHandover(CheckedVolume& volume) {
  const auto reopened = reopened_handovers_.find(volume.name);
  if (reopened == reopened_handovers_.end() ||
      cluster_.GetLayout(volume).settings.handover != reopened->second) {
    return;
  }
  const auto end_if_completed = [&] {
    Simulation& simulation = cluster_.GetSimulation();
    const Result<VolumeStatus> found =
        simulation.RunTask(GetVolumeStatus(cluster_.GetAdminAccess(), volume.name));
    return found && (!found->ownership.HasCompletedHandover(found->record.layout.settings) ||
                     simulation.RunTask(EndHandover(cluster_.GetAdminAccess(), volume.name)));
  };
  if (!cluster_.PollUntil(end_if_completed, kConvergenceTimeout)) {
    cluster_.GetChecker().Fail("a handover does not end after a forced recovery");
  }
}

void VmOperator::CheckEntitledVmWrites(VirtualMachine& vm) {
  const auto has_written = std::make_shared<bool>(false);
  const Client* writing_client = nullptr;
  const auto poll = [&] {
    if (vm.IsAttached() && std::exchange(writing_client, vm.GetClient()) != vm.GetClient()) {
      vm.GetClient()->session.Submit({RequestKind::kWrite, CellRange::FromBlocks(0)},
                                     [has_written] { *has_written = true; });
    }
    return *has_written;
  };
  cluster_.GetSimulation().CountEvent("client.vm_kept_volume");
  if (cluster_.PollUntil(poll, kConvergenceTimeout)) return;
  cluster_.GetChecker().Fail(
      fmt::format("{}: P7: a running VM does not get its volume back: {}{}", vm.GetVolume().name,
                  vm.GetLastError().value_or(Error()).message, cluster_.DescribeSessions()));
}

Task<> VmOperator::StartVmAnywhere(CheckedVolume& volume) {
  GatewayHost& gateway = random_.ChooseElement(cluster_.GetGateways());
  if (random_.GenerateBool(0.7)) co_await GrantVolume(cluster_, volume, gateway);
  StartVm(volume, gateway);
}

Task<> VmOperator::StopVm(CheckedVolume& volume) {
  const std::vector<VirtualMachine*> vms = ListRunningVms(volume);
  if (!vms.empty()) ExitVm(*random_.ChooseElement(vms));
  co_return;
}

// The new VM often attaches before the old one's attachment has ended.
Task<> VmOperator::RestartVm(CheckedVolume& volume) {
  for (VirtualMachine* vm : ListRunningVms(volume)) {
    if (!vm->IsAttached()) continue;
    ExitVm(*vm);
    StartVm(volume, vm->GetGateway());
  }
  co_return;
}

// Its VMs die with it if it is the host that fails.
Task<> VmOperator::RestartGateway(CheckedVolume& /*volume*/) {
  GatewayHost& gateway = random_.ChooseElement(cluster_.GetGateways());
  const bool is_host_failure = random_.GenerateBool(0.3);
  gateway.Kill(is_host_failure ? KillMode::kPowerCut : KillMode::kCrash);
  for (VirtualMachine& vm : vms_) {
    if (is_host_failure && &vm.GetGateway() == &gateway) ExitVm(vm);
  }
  co_await SleepUpTo(10s);
  gateway.Start();
}

Task<> VmOperator::Migrate(CheckedVolume& volume) {
  GatewayHost& gateway = ChooseDestination(volume);
  const std::vector<VirtualMachine*> sources = ListRunningVms(volume);
  co_await OpenHandover(cluster_, volume, gateway.GetName(), /*is_takeover=*/false);
  VirtualMachine& destination = StartVm(volume, gateway, /*is_destination=*/true);
  co_await SleepUpTo(8s);
  const uint64_t outcome = random_.GenerateBelow(3);
  if (outcome == 0) ExitVm(destination);
  for (VirtualMachine* source : sources) {
    if (outcome == 1) ExitVm(*source);
  }
  co_await CloseHandover(volume);
}

Task<> VmOperator::TakeOver(CheckedVolume& volume) {
  GatewayHost& gateway = ChooseDestination(volume);
  co_await RunRevocation(volume, [&] {
    return OpenHandover(cluster_, volume, gateway.GetName(), /*is_takeover=*/true);
  });
  VirtualMachine& successor = StartVm(volume, gateway);
  co_await SleepUpTo(8s);
  if (random_.GenerateBool()) ExitVm(successor);  // The old VM then finds the volume free.
  co_await CloseHandover(volume);
}

// It is no revocation, so a VM that attaches must keep the volume, whatever the command returns.
Task<> VmOperator::DetachWhileVmStarts(CheckedVolume& volume) {
  if (!HaveStoresSwitched()) co_return;
  GatewayHost& gateway = random_.ChooseElement(cluster_.GetGateways());
  std::optional<std::string> gateway_name;
  if (random_.GenerateBool()) gateway_name = gateway.GetName();
  co_await GrantVolume(cluster_, volume, gateway);
  for (VirtualMachine* vm : ListRunningVms(volume)) ExitVm(*vm);
  actions_.Spawn(StartVmAfterDelay(volume, gateway));
  const Status detached = co_await DetachIdleVolume(cluster_, volume, gateway_name);
  cluster_.GetSimulation().CountEvent(detached ? "client.vm_detach_succeeded"
                                               : "client.vm_detach_failed");
}

Task<> VmOperator::DetachByForce(CheckedVolume& volume) {
  std::optional<std::string> gateway_name;
  if (random_.GenerateBool())
    gateway_name = random_.ChooseElement(cluster_.GetGateways()).GetName();
  co_await RunRevocation(volume,
                         [&] { return DetachVolumeByForce(cluster_, volume, gateway_name); });
}

// A command that has failed may end a grant at any later time, and leave the record of a VM that
// its gateway can no longer release. So with confined gateways the operator repeats it.
Task<> VmOperator::RunRevocation(CheckedVolume& volume, std::function<Task<Status>()> run_command) {
  volume.attachments.BeginRevocation();
  while (true) {
    const Status status = co_await run_command();
    if (status || !cluster_.GetGateways().front().IsConfined()) break;
    co_await Sleep(cluster_.GetAdmin().GetProcess(), 1s);
  }
  volume.attachments.EndRevocation();
}

Task<> VmOperator::DeleteAttachedVolume(CheckedVolume& volume) {
  if (std::ranges::none_of(ListRunningVms(volume), &VirtualMachine::IsEntitled)) co_return;
  spdlog::info("deleting {}, which a VM has", volume.name);
  is_deleting_ = true;
  const Status deleted = co_await DeleteVolume(cluster_.GetAdminAccess(), volume.name);
  is_deleting_ = false;
  cluster_.GetSimulation().CountEvent("client.vm_volume_deletion_tried");
  if (deleted)
    cluster_.GetChecker().Fail(volume.name + ": P7: the volume of a running VM was deleted");
}

Task<> VmOperator::StartVmAfterDelay(CheckedVolume& volume, GatewayHost& gateway) {
  co_await SleepUpTo(500ms);
  StartVm(volume, gateway);
}

VirtualMachine& VmOperator::StartVm(CheckedVolume& volume, GatewayHost& gateway,
                                    bool is_destination) {
  VirtualMachineOptions options{.workload = GenerateWorkloadOptions(random_),
                                .request_count = random_.GenerateLogUniform(1, 63),
                                .reports_resumption = random_.GenerateBool(),
                                .reconnect_delay = GenerateLogUniformDuration(random_, 50ms, 4s)};
  if (is_destination) options.workload.initial_read_count = random_.GenerateLogUniform(1, 4095) - 1;
  // kNone stands for a source that has reported its switchover.
  constexpr std::array kRules = {SwitchoverRule::kNone, SwitchoverRule::kRequiredIfConnected,
                                 SwitchoverRule::kRequired};
  options.switchover_rule = kRules.at(options.request_count % kRules.size());
  return vms_.emplace_back(cluster_, gateway, volume, options);
}

void VmOperator::ExitVm(VirtualMachine& vm) {
  if (is_deleting_) return;
  vm.Exit(random_.GenerateBool(0.7) ? Duration::zero()
                                    : GenerateLogUniformDuration(random_, 1ms, 16s));
}

GatewayHost& VmOperator::ChooseDestination(CheckedVolume& volume) {
  GatewayHost& gateway = random_.ChooseElement(cluster_.GetGateways());
  volume.handover_destinations.insert(gateway.GetName());
  volume.attachments.BeginHandover(gateway.GetName());
  return gateway;
}

Task<> VmOperator::CloseHandover(CheckedVolume& volume) {
  co_await SleepUpTo(4s);
  spdlog::info("ending the handover of {}", volume.name);
  const LogicalTime begin_time = volume.attachments.AdvanceTime();
  while (true) {
    const Result<VolumeLayout> ended = co_await EndHandover(cluster_.GetAdminAccess(), volume.name);
    if (ended) break;
    co_await Sleep(cluster_.GetAdmin().GetProcess(), 1s);
  }
  volume.attachments.EndHandover(begin_time);
}

Task<> VmOperator::SleepUpTo(Duration maximum) {
  return Sleep(cluster_.GetAdmin().GetProcess(), GenerateLogUniformDuration(random_, 1ms, maximum));
}

std::vector<VirtualMachine*> VmOperator::ListRunningVms(const CheckedVolume& volume) {
  std::vector<VirtualMachine*> vms;
  for (VirtualMachine& vm : vms_) {
    if (vm.IsRunning() && &vm.GetVolume() == &volume) vms.push_back(&vm);
  }
  return vms;
}

}  // namespace walbd::sim

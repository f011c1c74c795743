#include "tests/sim/random_run/vm_operator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "base/backoff.h"
#include "controller/attachment_admin.h"
#include "tests/sim/cluster/convergence.h"
#include "tests/sim/cluster/volume_commands.h"
#include "tests/sim/random_run/random_options.h"

namespace walbd::sim {
namespace {

bool HasSwitched(const NodeHost& node) {
  return node.IsServing() && node.GetReport().record.format_version >= kFeatureFormatVersion;
}

}  // namespace

VmOperator::VmOperator(Cluster& cluster)
    : cluster_(cluster), random_(cluster.GetSimulation().GetRandom()) {
  if (HaveStoresSwitched()) return;
  for (CheckedVolume* volume : cluster_.GetVolumes()) volume->attachments.SuspendReaderRecords();
}

bool VmOperator::HaveStoresSwitched() const {
  return std::ranges::all_of(cluster_.GetNodes(), HasSwitched);
}

void VmOperator::RunStep() {
  for (CheckedVolume* volume : cluster_.GetVolumes()) {
    if (HaveStoresSwitched()) volume->attachments.StartReaderRecords();
    if (!ListRunningVms(*volume).empty() || !random_.GenerateBool(0.8)) continue;
    for (Client* client : cluster_.ListClients(volume)) {
      if (!client->session.GetProcess().IsPaused()) client->session.Close();
    }
    actions_.Spawn(StartVmAnywhere(*volume));
  }
  CheckedVolume& volume = *random_.ChooseElement(cluster_.GetVolumes());
  for (uint64_t count = random_.GenerateBelow(3); count > 0; --count) {
    constexpr std::array kActions = {&VmOperator::SaveVm,
                                     &VmOperator::RestoreVm,
                                     &VmOperator::MigrateWithoutHandover,
                                     &VmOperator::MigrateWithoutHandover,
                                     &VmOperator::LoseGatewayState,
                                     &VmOperator::StartNamedClient,
                                     &VmOperator::StartVmAnywhere,
                                     &VmOperator::StopVm,
                                     &VmOperator::RestartVm,
                                     &VmOperator::RestartGateway};
    actions_.Spawn((this->*random_.ChooseElement(kActions))(volume));
  }
  if (commands_.GetTaskCount() == 0 && random_.GenerateBool(0.4)) {
    constexpr std::array kCommands = {&VmOperator::MigrateWithHandover, &VmOperator::TakeOver,
                                      &VmOperator::DetachByForce, &VmOperator::DetachWhileVmStarts,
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
    if (vm.IsEntitled()) CheckEntitledVmIsServed(vm);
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
  for (CheckedVolume* volume : volumes) {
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

void VmOperator::CheckEntitledVmIsServed(VirtualMachine& vm) {
  const auto is_served = std::make_shared<bool>(false);
  const RequestKind kind = vm.GetOptions().is_read_only ? RequestKind::kRead : RequestKind::kWrite;
  const Client* used_client = nullptr;
  const auto poll = [&] {
    if (vm.IsAttached() && std::exchange(used_client, vm.GetClient()) != vm.GetClient()) {
      vm.GetClient()->session.Submit({kind, CellRange::FromBlocks(0)},
                                     [is_served] { *is_served = true; });
    }
    return *is_served || !vm.IsEntitled();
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
  const VirtualMachine* other = ChooseVm(volume);
  const bool has_reader = other != nullptr && other->GetOptions().is_read_only;
  StartVm(volume, gateway, {.is_read_only = random_.GenerateBool(has_reader ? 0.7 : 0.15)});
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

// The VM stays paused.
Task<std::optional<SavedGuest>> VmOperator::PauseAndSave(VirtualMachine& vm) {
  std::optional<SavedGuest> guest = vm.TrySave();
  for (Backoff backoff(1ms, 10s); !guest && backoff.GetDelay() < 4s; guest = vm.TrySave()) {
    co_await Sleep(cluster_.GetAdmin().GetProcess(), backoff.TakeDelay());
  }
  if (guest) saved_guests_[vm.GetVolume().name].push_back(*guest);
  co_return guest;
}

Task<> VmOperator::SaveVm(CheckedVolume& volume) {
  VirtualMachine* vm = ChooseVm(volume);
  if (vm == nullptr) co_return;
  const std::optional<SavedGuest> guest = co_await PauseAndSave(*vm);
  if (guest && random_.GenerateBool(0.7)) ExitVm(*vm);
  vm->Resume();
  if (guest && random_.GenerateBool()) co_await RestoreVm(volume);
}

// The state may be outdated, and may run in another process already.
Task<> VmOperator::RestoreVm(CheckedVolume& volume) {
  const std::vector<SavedGuest>& guests = saved_guests_[volume.name];
  if (guests.empty()) co_return;
  const SavedGuest guest = random_.GenerateBool() ? guests.back() : random_.ChooseElement(guests);
  GatewayHost& gateway = random_.ChooseElement(cluster_.GetGateways());
  co_await GrantVolume(cluster_, volume, gateway);
  VirtualMachine& vm =
      StartVm(volume, gateway, {.is_read_only = guest.is_read_only, .is_incoming = true});
  co_await SleepUpTo(2s);
  vm.Load(guest);
}

// Either VM may exit or resume afterwards, so that both may run.
Task<> VmOperator::Migrate(CheckedVolume& volume, GatewayHost& gateway) {
  VirtualMachine* source = ChooseVm(volume);
  if (source == nullptr) co_return;
  VirtualMachine& destination = StartVm(
      volume, gateway, {.is_read_only = source->GetOptions().is_read_only, .is_incoming = true});
  co_await SleepUpTo(2s);
  const std::optional<SavedGuest> guest = co_await PauseAndSave(*source);
  const bool resumes_source = !guest || random_.GenerateBool(0.4);
  if (resumes_source && random_.GenerateBool()) source->Resume();
  co_await SleepUpTo(50ms);
  if (guest) destination.Load(*guest);
  co_await SleepUpTo(2s);
  if (!resumes_source) ExitVm(*source);
  if (!guest || (resumes_source && random_.GenerateBool())) ExitVm(destination);
  source->Resume();
}

Task<> VmOperator::MigrateWithoutHandover(CheckedVolume& volume) {
  GatewayHost& gateway = random_.ChooseElement(cluster_.GetGateways());
  co_await GrantVolume(cluster_, volume, gateway);
  co_await Migrate(volume, gateway);
}

Task<> VmOperator::MigrateWithHandover(CheckedVolume& volume) {
  GatewayHost& gateway = ChooseDestination(volume);
  co_await OpenHandover(cluster_, volume, gateway.GetName(), /*is_takeover=*/false);
  co_await Migrate(volume, gateway);
  co_await CloseHandover(volume);
}

Task<> VmOperator::LoseGatewayState(CheckedVolume& volume) {
  VirtualMachine* vm = ChooseVm(volume);
  if (vm == nullptr) co_return;
  vm->LoseGatewayState(random_.GenerateBool() ? GuestOrigin::kLost : GuestOrigin::kLostNamedById);
}

// Without a predecessor, the orchestrator usually stops the volume's VMs first.
Task<> VmOperator::StartNamedClient(CheckedVolume& volume) {
  GatewayHost& gateway = random_.ChooseElement(cluster_.GetGateways());
  co_await GrantVolume(cluster_, volume, gateway);
  VirtualMachine* predecessor = ChooseVm(volume, /*is_named=*/true);
  if (predecessor == nullptr && random_.GenerateBool()) {
    for (VirtualMachine* vm : ListRunningVms(volume)) ExitVm(*vm);
  }
  StartVm(
      volume, gateway,
      {.is_read_only = random_.GenerateBool(0.15), .is_named = true, .predecessor = predecessor});
  co_await SleepUpTo(4s);
  if (predecessor != nullptr && random_.GenerateBool()) ExitVm(*predecessor);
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
    if (status || !cluster_.GetGateways().front().IsConfined()) {
      volume.attachments.EndRevocation(status.has_value());
      co_return;
    }
    co_await Sleep(cluster_.GetAdmin().GetProcess(), 1s);
  }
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

VirtualMachine* VmOperator::ChooseVm(const CheckedVolume& volume, bool is_named) {
  std::vector<VirtualMachine*> vms = ListRunningVms(volume);
  std::erase_if(vms, [&](VirtualMachine* vm) { return vm->GetOptions().is_named != is_named; });
  const auto attached = std::ranges::find_if(vms, &VirtualMachine::IsAttached);
  if (attached != vms.end() && random_.GenerateBool(0.8)) return *attached;
  return vms.empty() ? nullptr : random_.ChooseElement(vms);
}

VirtualMachine& VmOperator::StartVm(CheckedVolume& volume, GatewayHost& gateway,
                                    VirtualMachineOptions options) {
  options.workload = GenerateWorkloadOptions(random_);
  if (options.is_incoming || options.predecessor != nullptr) {
    options.workload.initial_read_count = random_.GenerateLogUniform(1, 255) - 1;
  }
  options.request_count = random_.GenerateLogUniform(1, 63);
  options.reconnect_delay = GenerateLogUniformDuration(random_, 50ms, 4s);
  options.save_latency = GenerateLogUniformDuration(random_, 100us, 500ms);
  return vms_.emplace_back(cluster_, gateway, volume, options);
}

void VmOperator::ExitVm(VirtualMachine& vm) {
  if (is_deleting_) return;
  vm.Exit(
      random_.GenerateBool(0.7) ? Duration::zero() : GenerateLogUniformDuration(random_, 1ms, 16s),
      /*keeps_session=*/vm.GetOptions().is_named && random_.GenerateBool());
}

GatewayHost& VmOperator::ChooseDestination(CheckedVolume& volume) {
  GatewayHost& gateway = random_.ChooseElement(cluster_.GetGateways());
  volume.handover_destinations.insert(gateway.GetName());
  return gateway;
}

Task<> VmOperator::CloseHandover(CheckedVolume& volume) {
  co_await SleepUpTo(4s);
  spdlog::info("ending the handover of {}", volume.name);
  while (true) {
    const Result<VolumeLayout> ended = co_await EndHandover(cluster_.GetAdminAccess(), volume.name);
    if (ended) break;
    // The command refuses while both gateways have a holder.
    if (ended.error().code == ErrorCode::kConflict) co_await StopVm(volume);
    co_await Sleep(cluster_.GetAdmin().GetProcess(), 1s);
  }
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

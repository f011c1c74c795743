#include "tests/sim/random_run/copy_run.h"

#include <spdlog/spdlog.h>

#include <array>
#include <vector>

#include "controller/catalog_confirmation.h"
#include "metadata/registration.h"
#include "tests/sim/cluster/convergence.h"
#include "tests/sim/cluster/disk_copies.h"
#include "tests/sim/random_run/catalog_loss.h"
#include "tests/sim/random_run/random_options.h"

namespace walbd::sim {
namespace {

using Machines = std::vector<NodeHost*>;

class CopyRun {
 public:
  explicit CopyRun(Cluster& cluster)
      : cluster_(cluster), random_(cluster.GetSimulation().GetRandom()), copies_(cluster) {}

  void Run() {
    constexpr std::array kSteps = {
        &CopyRun::CopyHolders,   &CopyRun::CopyStoppedHolders, &CopyRun::RestartMachines,
        &CopyRun::KillHolders,   &CopyRun::StopHolders,        &CopyRun::CutOffHolders,
        &CopyRun::AdoptAnyCopy,  &CopyRun::AdoptCopyOfHolder,  &CopyRun::DisturbMetadataClients,
        &CopyRun::HealPartitions};
    constexpr std::array kOtherFaults = {&CopyRun::PauseMachine,       &CopyRun::PartitionMachine,
                                         &CopyRun::FailDiskOperation,  &CopyRun::RestartOtherHost,
                                         &CopyRun::StopMetadataServer, &CopyRun::RestoreMetadata};
    const double other_fault_probability = random_.GenerateBool(0.3) ? 0 : 0.4;
    AddLoad();
    CopyHolders();
    for (uint64_t count = random_.GenerateBetween(3, 12); count > 0; --count) {
      if (cluster_.HasViolation()) return;
      if (random_.GenerateBool(0.7)) AddLoad();
      cluster_.RunFor(GenerateLogUniformDuration(random_, 1ms, 16s));
      if (random_.GenerateBool(0.2)) old_snapshot_ = cluster_.GetMetadataServer().TakeSnapshot();
      if (random_.GenerateBool(other_fault_probability))
        (this->*random_.ChooseElement(kOtherFaults))();
      if (cluster_.HasViolation()) return;
      (this->*random_.ChooseElement(kSteps))();
    }
    copies_.KeepOnlyHolders();
    if (cluster_.GetSimulation().GetEventCount("fault.etcd_restored") > 0) IgnoreRemovedNodes();
    CheckConvergence(cluster_);
  }

 private:
  // A lost epoch may list nodes whose stores have been adopted since, which only an operator knows.
  void IgnoreRemovedNodes() {
    cluster_.RunFor(15s);
    cluster_.PollUntil(
        [this] {
          return cluster_.GetSimulation()
              .RunTask(ConfirmCatalog(cluster_.GetAdminAccess(), /*ignores_absent_stores=*/true))
              .has_value();
        },
        kConvergenceTimeout);
  }

  // A new session knows nothing of what the stores have acknowledged to the previous one.
  void AddLoad() {
    for (CheckedVolume* volume : cluster_.GetVolumes()) {
      const std::vector<Client*> clients = cluster_.ListClients(volume);
      if (!clients.empty() && random_.GenerateBool(0.7)) continue;
      for (Client* client : clients) client->session.Close();
      const AttachMode mode = random_.GenerateBool() ? AttachMode::kForced : AttachMode::kClient;
      random_.ChooseElement(cluster_.GetGateways())
          .AddWriterClient(*volume, mode, GenerateWorkloadOptions(random_));
    }
    cluster_.RaiseLoadTo(random_.GenerateLogUniform(4, 255));
  }

  Machines ListHolders() {
    Machines holders;
    for (const uint64_t store_id : copies_.GetStoreIds()) {
      holders.push_back(&copies_.FindHolder(store_id));
    }
    return holders;
  }

  // Returns the holder of one store, or of every store.
  Machines ChooseHolders() {
    const Machines holders = ListHolders();
    return random_.GenerateBool() ? holders : Machines{random_.ChooseElement(holders)};
  }

  Machines CopyMachines(const Machines& sources) {
    const bool keeps_node_names = random_.GenerateBool(0.3);
    Machines copies;
    for (NodeHost* source : sources) {
      copies.push_back(&copies_.CopyMachine(*source, keeps_node_names));
    }
    return copies;
  }

  void StopMachines(const Machines& machines) {
    for (NodeHost* machine : machines) machine->BeginStop();
    cluster_.RunUntil([&] { return std::ranges::none_of(machines, &NodeHost::IsStopping); }, 30s);
  }

  void StartMachines(const Machines& machines) {
    for (NodeHost* machine : machines) {
      if (!machine->IsServing()) machine->Kill(KillMode::kCrash);
      machine->Start();
    }
  }

  void CopyHolders() {
    const Machines copies = CopyMachines(ChooseHolders());
    if (random_.GenerateBool(0.7)) StartMachines(copies);
  }

  // Either set may claim the stores, or some of them.
  void CopyStoppedHolders() {
    Machines first = ChooseHolders();
    StopMachines(first);
    Machines second = CopyMachines(first);
    if (random_.GenerateBool()) std::swap(first, second);
    StartMachines(first);
    if (random_.GenerateBool()) cluster_.RunFor(GenerateLogUniformDuration(random_, 100us, 2s));
    StartMachines(second);
  }

  void RestartMachines() {
    StartMachines(random_.GenerateBool() ? copies_.GetMachines() : ChooseHolders());
  }

  void KillHolders() {
    for (NodeHost* holder : ChooseHolders()) {
      holder->Kill(random_.GenerateBool() ? KillMode::kPowerCut : KillMode::kCrash);
    }
  }

  void StopHolders() { StopMachines(ChooseHolders()); }

  // The holder loses its lease, and keeps serving the gateways and its peers.
  void CutOff(NodeHost& holder) {
    spdlog::info("cutting {} off from etcd, the operator and the copies", holder.GetName());
    holder.SetMetadataFaults({.is_partitioned = true});
    Network& network = cluster_.GetNetwork();
    network.Partition(holder.GetName(), cluster_.GetAdmin().GetName());
    for (const NodeHost* machine : copies_.GetMachines()) {
      if (!machine->IsServing()) network.Partition(holder.GetName(), machine->GetName());
    }
  }

  void CutOffHolders() {
    for (NodeHost* holder : ChooseHolders()) CutOff(*holder);
  }

  void Adopt(NodeHost& machine) {
    if (copies_.AdoptStore(machine)) StartMachines({&machine});
  }

  void AdoptAnyCopy() { Adopt(*random_.ChooseElement(copies_.GetMachines())); }

  // The copy is not behind the published progress, and lacks what the holder acknowledges later.
  void AdoptCopyOfHolder() {
    NodeHost& holder = *ChooseHolders().front();
    holder.SetMetadataFaults({.is_partitioned = true});
    NodeHost& copy = *CopyMachines({&holder}).front();
    CutOff(holder);
    // One other node may miss those writes too, and later form a quorum with the copy.
    Machines peers = ListHolders();
    std::erase(peers, &holder);
    if (random_.GenerateBool()) peers.front()->Kill();
    AddLoad();
    cluster_.RunFor(kLeaseTimeToLive + 1s);
    Adopt(copy);
    if (peers.front()->IsRunning()) return;
    for (Client* client : cluster_.ListClients()) client->session.Close();
    peers.back()->Kill();
    peers.front()->Start();
    AddLoad();
    cluster_.RunFor(20s);
  }

  void DisturbMetadataClients() {
    for (NodeHost* machine : copies_.GetMachines()) {
      machine->SetMetadataFaults({.max_delay = GenerateLogUniformDuration(random_, 10ms, 4s),
                                  .lost_request_percent = 10,
                                  .lost_reply_percent = 20});
    }
  }

  void HealPartitions() {
    spdlog::info("healing every partition");
    cluster_.GetNetwork().HealAll();
    for (NodeHost* machine : copies_.GetMachines()) {
      machine->SetMetadataFaults({});
      machine->Resume();
    }
  }

  void PauseMachine() { random_.ChooseElement(copies_.GetMachines())->Pause(); }

  void PartitionMachine() {
    const std::string& machine = random_.ChooseElement(copies_.GetMachines())->GetName();
    const std::string& peer = random_.ChooseElement(cluster_.GetHosts())->GetName();
    spdlog::info("partitioning {} from {}", machine, peer);
    if (random_.GenerateBool(0.7)) cluster_.GetNetwork().PartitionOneWay(machine, peer);
    if (random_.GenerateBool(0.7)) cluster_.GetNetwork().PartitionOneWay(peer, machine);
  }

  // The failure may hit a write under load, a clean stop or a start.
  void FailDiskOperation() {
    NodeHost& holder = *ChooseHolders().front();
    spdlog::info("failing a disk operation of {}", holder.GetName());
    random_.GenerateBool() ? holder.GetDisk().FailNextSync() : holder.GetDisk().FailNextWrite();
    if (random_.GenerateBool()) CopyStoppedHolders();
    AddLoad();
    cluster_.RunFor(GenerateLogUniformDuration(random_, 1ms, 2s));
    holder.ClearDiskFaults();
  }

  void RestartOtherHost() {
    Host& host = random_.GenerateBool()
                     ? static_cast<Host&>(random_.ChooseElement(cluster_.GetGateways()))
                     : random_.ChooseElement(cluster_.GetControllers());
    host.Kill();
    host.Start();
  }

  // Holders stop and copies start while nothing can be recorded.
  void StopMetadataServer() {
    const Machines holders = ChooseHolders();
    spdlog::info("stopping etcd");
    cluster_.GetMetadataServer().SetDown(true);
    if (random_.GenerateBool()) StopMachines(holders);
    CopyMachines(holders);
    StartMachines(copies_.GetMachines());
    cluster_.RunFor(GenerateLogUniformDuration(random_, 10ms, 30s));
    cluster_.GetMetadataServer().Compact();
    cluster_.GetMetadataServer().SetDown(false);
  }

  // As docs/recovery.md requires, only the present holders run until they have registered again.
  void RestoreMetadata() {
    copies_.KeepOnlyHolders();
    CheckHealthBecomesOk(cluster_);
    const Machines holders = ListHolders();
    RestoreAndRebuildCatalog(cluster_, old_snapshot_);
    cluster_.RunFor(2 * kLeaseTimeToLive);
    if (cluster_.HasViolation() || ListHolders() == holders) return;
    cluster_.GetChecker().Fail("P6: a restore of etcd has changed the holder of a store");
  }

  Cluster& cluster_;
  Random& random_;
  DiskCopies copies_;
  MemoryKeyValueServer::Snapshot old_snapshot_;  // Empty at first, like an etcd that lost its data.
};

}  // namespace

void RunWithDiskCopies(Cluster& cluster) { CopyRun(cluster).Run(); }

}  // namespace walbd::sim

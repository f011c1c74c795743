#include "tests/sim/cluster/disk_copies.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "admin/node_admin.h"
#include "admin/store_adoption.h"
#include "metadata/store_holder.h"
#include "tests/sim/cluster/convergence.h"

namespace walbd::sim {
namespace {

constexpr Duration kCheckInterval = 20ms;

}  // namespace

DiskCopies::DiskCopies(Cluster& cluster)
    : cluster_(cluster),
      check_timer_(cluster.GetAdmin().GetProcess(), [this] { CheckServingMachines(); }) {
  for (NodeHost& node : cluster.GetNodes()) {
    store_indexes_.push_back(machines_.size());
    machines_.push_back(&node);
    store_ids_.push_back(node.GetReport().record.store.store_id);
  }
  CheckServingMachines();
}

DiskCopies::~DiskCopies() {
  for (NodeHost& copy : copies_) copy.Kill(KillMode::kCrash);
}

NodeHost& DiskCopies::CopyMachine(NodeHost& source, bool keeps_node_name) {
  NodeHostOptions options = source.GetOptions();
  options.node_name = keeps_node_name ? source.GetNodeName() : "";
  NodeHost& copy = copies_.emplace_back(cluster_.GetSimulation(), cluster_.GetMetadataServer(),
                                        fmt::format("copy{}", copies_.size()), std::move(options));
  spdlog::info("copying {} to {}, as node {}", source.GetName(), copy.GetName(),
               copy.GetNodeName());
  cluster_.GetSimulation().CountEvent("fault.disk_copied");
  copy.GetDisk().RestoreSnapshot(source.GetDisk().TakeSnapshot());
  // A write that is durable on two copies of one disk is not durable on two nodes.
  const size_t store_index = GetStoreIndex(source);
  copy.GetDisk().SetDurabilityObserver(
      [&checker = cluster_.GetChecker(), store_index](const uint8_t* bytes) {
        checker.GetDurabilityChecker().RecordDurableBlock(store_index, bytes);
      });
  machines_.push_back(&copy);
  store_indexes_.push_back(store_index);
  return copy;
}

NodeHost& DiskCopies::FindHolder(uint64_t store_id) {
  const StoreHolder holder =
      cluster_.GetSimulation()
          .RunTask(ReadStoreHolder(cluster_.GetAdmin().GetMetadata(), store_id))
          .value();
  return **std::ranges::find(machines_, holder.claim.address, &NodeHost::GetAddress);
}

Status DiskCopies::AdoptStore(NodeHost& machine, bool is_forced) {
  spdlog::info("adopting the store on {}", machine.GetName());
  const StoreAdoption adoption = {
      .node_name = machine.GetNodeName(),
      .store = {store_ids_[GetStoreIndex(machine)], machine.GetAddress()},
      .is_forced = is_forced};
  Simulation& simulation = cluster_.GetSimulation();
  Status status = simulation.RunTask(walbd::AdoptStore(cluster_.GetAdminAccess(), adoption));
  if (!status) spdlog::info("the adoption has failed: {}", status.error().message);
  simulation.CountEvent(status ? "fault.store_adopted" : "fault.adoption_refused");
  return status;
}

void DiskCopies::KeepOnlyHolders() {
  spdlog::info("stopping every machine but the holders");
  cluster_.GetNetwork().HealAll();
  cluster_.GetMetadataServer().SetDown(false);
  std::set<std::string> other_names;
  std::vector<NodeHost*> holders;
  for (NodeHost* machine : machines_) {
    machine->SetMetadataFaults({});
    machine->Resume();
    other_names.insert(machine->GetNodeName());
  }
  cluster_.RunFor(2 * kLeaseTimeToLive);  // A machine that was starting may yet claim its store.
  holders.reserve(store_ids_.size());
  for (const uint64_t store_id : store_ids_) holders.push_back(&FindHolder(store_id));
  for (NodeHost* machine : machines_) {
    if (!machine->IsServing() || std::ranges::count(holders, machine) == 0) machine->Kill();
  }
  for (NodeHost* holder : holders) {
    other_names.erase(holder->GetNodeName());
    holder->Start();
  }
  const auto are_holders_serving = [&] {
    return std::ranges::all_of(holders, &NodeHost::IsServing);
  };
  if (!cluster_.RunUntil(are_holders_serving, kConvergenceTimeout)) {
    cluster_.GetChecker().Fail("the holder of a store does not start");
  }
  for (const std::string& name : other_names) {
    Status status;
    const auto is_removed = [&] {
      status = cluster_.GetSimulation().RunTask(RemoveNodes(cluster_.GetAdminAccess(), {name}));
      return status || status.error().code == ErrorCode::kNotFound;
    };
    if (!cluster_.PollUntil(is_removed, kConvergenceTimeout)) {
      cluster_.GetChecker().Expect(status, "removing a node");
    }
  }
}

size_t DiskCopies::GetStoreIndex(const NodeHost& machine) const {
  return store_indexes_.at(std::ranges::find(machines_, &machine) - machines_.begin());
}

void DiskCopies::CheckServingMachines() {
  check_timer_.Start(kCheckInterval);
  std::map<std::pair<uint64_t, uint64_t>, const NodeHost*> servers;
  for (const NodeHost* machine : machines_) {
    if (!machine->IsServing()) continue;
    const StoreReport& report = machine->GetReport();
    const uint64_t store_id = report.record.store.store_id;
    const auto [entry, is_first] =
        servers.try_emplace({store_id, report.claim.adoption_count}, machine);
    if (is_first) continue;
    cluster_.GetChecker().Fail(fmt::format("P6: {} and {} both serve store {:016x}",
                                           entry->second->GetName(), machine->GetName(), store_id));
  }
}

}  // namespace walbd::sim

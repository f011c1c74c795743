#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "controller/admin.h"
#include "tests/sim/checker/checker.h"
#include "tests/sim/cluster/controller_host.h"
#include "tests/sim/cluster/gateway_host.h"
#include "tests/sim/cluster/node_host.h"
#include "tests/sim/cluster/simulation_log.h"

namespace walbd::sim {

struct ClusterOptions {
  uint32_t initial_format_version = kFormatVersion;  // A controller raises a lower one.
  // If set, the administrator raises the version after this time, whichever hosts are down then.
  std::optional<Duration> switch_delay;
  size_t node_count = 3;
  size_t rack_count = 0;  // Node i is in rack i % rack_count. With 0, nodes have no rack.
  size_t gateway_count = 2;
  // Each new volume is granted to all gateways if they are confined.
  GatewayAccess gateway_access = GatewayAccess::kUnconfined;
  size_t controller_count = 1;
  std::vector<uint64_t> volume_block_counts = {1024};
  NodeHostOptions node;
  ControllerOptions controller;
  NetworkOptions network;
};

// A whole cluster of production components in one simulation, with a checker that sees every client
// request. The constructor starts every host and creates the volumes.
class Cluster {
 public:
  Cluster(uint64_t seed, const ClusterOptions& options);
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;
  ~Cluster();

  Simulation& GetSimulation() { return simulation_; }
  Network& GetNetwork() { return simulation_.GetNetwork(); }
  MemoryKeyValueServer& GetMetadataServer() { return metadata_server_; }
  Checker& GetChecker() { return checker_; }
  bool HasViolation() const { return checker_.GetViolation().has_value(); }

  std::deque<NodeHost>& GetNodes() { return nodes_; }
  std::deque<GatewayHost>& GetGateways() { return gateways_; }
  std::deque<ControllerHost>& GetControllers() { return controllers_; }
  // The nodes, gateways and controllers.
  const std::vector<Host*>& GetHosts() const { return hosts_; }
  // The operator's machine. No fault affects it.
  Host& GetAdmin() { return admin_; }
  ClusterAccess GetAdminAccess() {
    return {admin_.GetMetadata(), admin_.GetStoreClient(), kLayoutKey};
  }

  // The operator's clock. A simulation starts in the year 2027.
  std::chrono::milliseconds GetUnixTime() const {
    return 1'800'000'000s +
           std::chrono::floor<std::chrono::milliseconds>(simulation_.GetTime().time_since_epoch());
  }

  // The volumes that clients may attach.
  std::vector<CheckedVolume*>& GetVolumes() { return active_volumes_; }
  // Creates a volume with a new name and adds it to GetVolumes.
  Task<Status> AddVolume(uint64_t block_count);
  // Gives `spec` a new name and its grants. The caller creates the volume and adds it to
  // GetVolumes.
  CheckedVolume& PrepareVolume(VolumeSpec& spec);

  // Returns the clients whose sessions have not ended: all, or those of `volume`.
  std::vector<Client*> ListClients(const CheckedVolume* volume = nullptr);
  // Divides `block_count` among their workloads.
  void RaiseLoadTo(uint64_t block_count);
  // Returns one indented line for each of those sessions, each after a newline.
  std::string DescribeSessions();

  // Both return early after a violation. RunUntil returns whether `predicate` became true.
  void RunFor(Duration duration);
  bool RunUntil(const std::function<bool()>& predicate, Duration timeout);
  // Like RunUntil, for a predicate that is slow or that runs the simulation itself.
  bool PollUntil(const std::function<bool()>& predicate, Duration timeout);

  // Ends every partition, pause, outage and disk fault, and starts the hosts that are down or have
  // failed. It does not undo damage to a disk's content.
  void ClearFaults();

  // These read etcd's content directly, even while it is down.
  VolumeLayout GetLayout(const CheckedVolume& volume) const;
  // What the holes of its replicas stand for. It is empty unless the volume has a parent.
  std::span<const uint64_t> GetInheritedContents(const CheckedVolume& volume) const;
  std::optional<StoreProgress> GetPublishedProgress(uint64_t store_id) const;

  // These run the simulation until the operator's request has been answered.
  Result<ClusterStatus> FetchClusterStatus();
  std::optional<ReplicaStatus> FetchMemberStatus(const Member& member);
  template <typename StoreRequest>
  auto CallStore(const StoreAddress& store, StoreRequest request) {
    return simulation_.RunTask(admin_.GetStoreClient().Call(store, std::move(request), 3s));
  }

 private:
  Task<Status> Initialize(ClusterOptions options);
  Task<> SwitchFormatVersion(Duration delay);

  Simulation simulation_;
  SimulationLog log_{simulation_};
  Checker checker_;
  MemoryKeyValueServer metadata_server_;
  std::deque<CheckedVolume> volumes_;
  std::vector<CheckedVolume*> active_volumes_;
  Host admin_;
  std::deque<NodeHost> nodes_;
  std::deque<GatewayHost> gateways_;
  std::deque<ControllerHost> controllers_;
  std::vector<Host*> hosts_;
  TaskGroup tasks_;
};

}  // namespace walbd::sim

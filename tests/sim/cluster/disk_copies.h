#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "tests/sim/cluster/cluster.h"

namespace walbd::sim {

// Further machines whose disks are copies of those of a cluster's nodes. While it exists, it is a
// violation if two machines serve one store id, unless an adoption has fenced one of them.
class DiskCopies {
 public:
  explicit DiskCopies(Cluster& cluster);
  DiskCopies(const DiskCopies&) = delete;
  DiskCopies& operator=(const DiskCopies&) = delete;
  ~DiskCopies();

  // Returns a machine that is not running, with its own address and a snapshot of `source`'s disk.
  NodeHost& CopyMachine(NodeHost& source, bool keeps_node_name);
  // The cluster's nodes and then their copies.
  const std::vector<NodeHost*>& GetMachines() const { return machines_; }
  // The store ids of the cluster's nodes.
  const std::vector<uint64_t>& GetStoreIds() const { return store_ids_; }
  // Returns the machine that etcd names as the holder of the store.
  NodeHost& FindHolder(uint64_t store_id);

  // Runs the simulation until `walbd node adopt` has finished.
  Status AdoptStore(NodeHost& machine, bool is_forced = false);
  // Leaves only the holders running, and removes the records of the other nodes.
  void KeepOnlyHolders();
  // Ends the check, which cannot hold while etcd has forgotten a holder that is cut off from it.
  void AllowTwoServers() { check_timer_.Stop(); }

 private:
  size_t GetStoreIndex(const NodeHost& machine) const;
  void CheckServingMachines();

  Cluster& cluster_;
  std::deque<NodeHost> copies_;
  std::vector<NodeHost*> machines_;
  std::vector<size_t> store_indexes_;  // Of each machine.
  std::vector<uint64_t> store_ids_;
  Timer check_timer_;
};

}  // namespace walbd::sim

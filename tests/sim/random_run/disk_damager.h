#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "tests/sim/cluster/cluster.h"

namespace walbd::sim {

// Destroys the content of disks, within what the promises cover:
// - One node at a time has a lost or damaged disk. Another may follow after the cluster has
//   converged, unless damaged blocks may still lie unnoticed on the first.
// - A disk never silently loses what it wrote after its last publication in etcd. That is the one
//   rollback that the system cannot detect.
// A node whose disk was replaced is left down.
class DiskDamager {
 public:
  explicit DiskDamager(Cluster& cluster) : cluster_(cluster) {}

  // The node whose disk is lost or damaged, or null.
  NodeHost* GetDamagedNode() const { return damaged_node_; }
  bool HasEverDamagedBlocks() const { return has_ever_damaged_blocks_; }
  // How often a disk has been wiped, rolled back or damaged.
  uint64_t GetDamageCount() const { return damage_count_; }
  // Returns `candidate`, or the node that further damage is restricted to.
  NodeHost& ChooseNode(NodeHost& candidate) const {
    return damaged_node_ != nullptr ? *damaged_node_ : candidate;
  }

  // `node` is a result of ChooseNode, unless the caller will force a recovery.
  void WipeDisk(NodeHost& node);
  // Does nothing unless the node has a snapshot that is older than its published progress.
  void RollBackDisk(NodeHost& node);
  // Flips bits and makes blocks unreadable. A node that is not serving is left down. For one that
  // is, it runs the simulation until the damaged blocks are older than the published progress.
  void DamageBlocks(NodeHost& node);

  // Cuts the power and erases sectors of the newest journal batch, whether or not it is published.
  // Does nothing more to a journal from before format version 4.
  void DamageLastBatch(NodeHost& node);

  // True during the wait of DamageBlocks, in which the node must keep running.
  bool IsWaitingForPublication() const { return is_waiting_for_publication_; }

  // The node may report failed checksums and a failed recovery from now on, but no lost data.
  void RecordReadErrors(const NodeHost& node) { read_error_hosts_.insert(node.GetName()); }
  void TakeSnapshot(NodeHost& node);
  void RecordConvergence();
  // A backup of etcd may have more progress than an old disk continued from, if etcd was restored
  // from an earlier one in between. That node exits, and is started again here as an old copy.
  void RestartNodesBehindBackup();
  // Reports a violation if `host` finds damage that was not injected. Otherwise its peers would
  // repair what a bug in the store has lost, and no client would notice.
  void CheckEvent(const std::string& host, std::string_view event_name);

 private:
  struct Snapshot {
    DiskImage image;
    bool has_damaged_blocks = false;
  };

  void RecordDamage(NodeHost& node);
  bool IsBehindPublishedProgress(const DiskImage& image, uint64_t disk_size);

  Cluster& cluster_;
  NodeHost* damaged_node_ = nullptr;
  uint64_t damage_count_ = 0;
  bool has_damaged_blocks_ = false;  // On the current disk of `damaged_node_`.
  bool has_ever_damaged_blocks_ = false;
  bool is_waiting_for_publication_ = false;
  std::set<std::string> damaged_hosts_;    // While `damaged_node_` is set.
  std::set<std::string> resyncing_hosts_;  // Since the last convergence.
  std::set<std::string> ever_damaged_hosts_;
  std::set<std::string> read_error_hosts_;
  std::map<std::string, Snapshot> snapshots_;
};

enum class BlockClass : uint8_t { kGuestData, kMetadata };

// Returns the offsets of the nonblank blocks of one class, judged by their content alone.
std::vector<uint64_t> ListBlockOffsets(const Disk& disk, BlockClass block_class);

// Returns the offsets of the sectors of the newest stamped batch in a journal of `journal_size`.
std::vector<uint64_t> ListSectorsOfLastBatch(const Disk& disk, uint64_t journal_size);

}  // namespace walbd::sim

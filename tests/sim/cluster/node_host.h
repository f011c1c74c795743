#pragma once

#include <memory>
#include <optional>
#include <string>

#include "node/node_coordinator.h"
#include "node/store_host.h"
#include "tests/sim/cluster/host.h"
#include "tests/sim/runtime/disk.h"

namespace walbd::sim {

struct NodeHostOptions {
  // Gives each of `shard_count` shards a journal of the present `journal_size`.
  void SetShards(uint32_t shard_count, size_t shard_thread_count) {
    store.max_shard_count = shard_count;
    store.min_shard_journal_size = journal_size;
    journal_size *= shard_count;
    thread_count = shard_thread_count;
  }

  uint64_t disk_size = kGiB;
  uint64_t journal_size = kMinJournalSize;
  std::string node_name;  // The host's name if it is empty.
  std::string rack;
  size_t thread_count = 1;
  // The first process puts all replicas into shard 0, and a later one distributes them.
  bool has_one_thread_in_first_run = false;
  DiskOptions disk;
  StoreOptions store;
  ReplicaOptions replica;
};

// A storage node with one disk. It runs the production start-up sequence, store and server.
class NodeHost final : public Host {
 public:
  NodeHost(Simulation& simulation, MemoryKeyValueServer& metadata_server, std::string name,
           NodeHostOptions options);

  const NodeHostOptions& GetOptions() const { return options_; }
  const std::string& GetNodeName() const {
    return options_.node_name.empty() ? GetName() : options_.node_name;
  }
  Disk& GetDisk() { return disk_; }
  std::string GetAddress() const { return fmt::format("{}:{}", GetName(), port_); }
  // The node must be down.
  void SetPort(uint16_t port) { port_ = port; }
  // The node must be down.
  void SetLayoutKey(const LayoutKey& key) { layout_key_ = key; }
  // The next start splits a store that has one shard.
  void SetMaxShardCount(uint32_t shard_count) { options_.store.max_shard_count = shard_count; }
  // The disk keeps its content and becomes another file. The node must be down.
  void ReplaceFile() { ++file_number_; }
  // The last report of the running or the previous process.
  const StoreReport& GetReport() const { return report_; }
  bool IsServing() const { return IsRunning() && report_.phase == StorePhase::kServing; }
  // Null unless it serves a store that has several shards.
  ShardRouter* GetShardRouter() const {
    const bool has_server = IsRunning() && store_host_->GetServer() != nullptr;
    return has_server ? store_host_->GetServer()->GetRouter() : nullptr;
  }
  // The process waits for an operator to restart it.
  bool HasFailed() const { return IsRunning() && report_.phase == StorePhase::kFailed; }
  // Why the running process has not started, or an empty string.
  const std::string& GetStartFailure() const { return start_failure_; }

  // Like SIGTERM: closes the store cleanly, and then the process exits.
  void BeginStop();
  bool IsStopping() const { return is_stopping_; }
  // Undoes slowness, a full file system and injected failures that have not yet taken effect.
  void ClearDiskFaults();

 private:
  void OnStart() override;
  void OnKill(KillMode mode) override;
  Task<> Supervise();
  Task<> StopAndExit();

  NodeHostOptions options_;
  Disk disk_;
  uint16_t port_ = 1;
  LayoutKey layout_key_ = kLayoutKey;
  uint64_t file_number_ = 1;
  StoreReport report_;
  std::string start_failure_;
  bool is_stopping_ = false;
  std::unique_ptr<NodeCoordinator> coordinator_;
  std::unique_ptr<StoreHost> store_host_;
  TaskGroup tasks_;
};

}  // namespace walbd::sim

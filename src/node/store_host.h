#pragma once

// The life of one store in a node. It uses only EventLoop, Device and KeyValueStore, so the
// simulator runs it too. NodeCoordinator shows how the two are connected.

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/backoff.h"
#include "base/result.h"
#include "base/task.h"
#include "io/device.h"
#include "io/event_loop.h"
#include "io/host_identity.h"
#include "metadata/key_value_store.h"
#include "metadata/records.h"
#include "node/node_options.h"
#include "node/revocation_agent.h"
#include "node/store_shards.h"
#include "node/store_witness.h"
#include "protocol/store_client.h"
#include "store/store.h"

namespace walbd {

enum class StorePhase : uint8_t {
  kIdentifying,
  kIdentified,  // It waits for kOpen, and then claims its store id and opens the store.
  kOpened,      // It waits for kServe, which follows the publication of its new boot count.
  kServing,
  kDamaged,     // It cannot be opened. It is formatted once no volume can need its content.
  kOutOfSpace,  // Its file system is full. It is formatted or converted once there is space.
  kIoError,     // Its device failed a request at the start, which is repeated until it succeeds.
  kFailed,      // The device was refused, or an I/O error occurred. It waits for a restart.
  kRefused,     // Another node holds its store id (node/store_admission.h).
  kConflict,    // Another process has its device, its address, or both its store id and node name.
  kStopped,
};

enum class StoreCommand : uint8_t { kOpen, kServe, kYield, kStop };

struct StoreReport {
  StorePhase phase = StorePhase::kIdentifying;
  StoreRecord record;  // The store id is 0 if the device holds no store that this node may use.
  std::optional<StoreProgress> progress;
  StoreClaim claim;          // Valid once there is progress.
  bool is_admitted = false;  // This node may use the store id.

  bool operator==(const StoreReport&) const = default;
};

struct StoreHostOptions {
  uint64_t cluster_id = 0;
  std::string node_name;
  std::vector<std::string> node_addresses;  // The advertised addresses of all the node's stores.
  NodeStoreOptions disk;
  StoreOptions store;
  ReplicaOptions replica;
  // It is called again only after the previous device has been destroyed.
  std::move_only_function<Result<std::unique_ptr<Device>>()> open_device;
  // Returns StoreClaim::device_id for the open device.
  std::move_only_function<std::string()> get_device_id = [] { return ""; };
  uint64_t machine_generation = 0;  // See DiskHolder.
  std::move_only_function<FileIdentity()> get_file_identity = [] { return FileIdentity(); };
  // The loops of the shards after the first. The host is created and destroyed while no thread runs
  // them. See StoreShards.
  std::vector<EventLoop*> further_loops;
  RevocationAgent::Enforcer enforce_revocations;  // Optional.
  // Called from the event loop after each change. It may call Execute.
  std::move_only_function<void(const StoreReport&)> on_report;
};

// Formats a blank device, claims the store id, compares the store with its published progress,
// opens it and serves it. It keeps the store at the format version of the cluster.
// Destroying it before it has reported kStopped is a crash. `metadata` outlives it.
class StoreHost {
 public:
  StoreHost(EventLoop& loop, KeyValueStore& metadata, StoreHostOptions options);
  StoreHost(const StoreHost&) = delete;
  StoreHost& operator=(const StoreHost&) = delete;
  ~StoreHost();

  // kOpen applies in phase kIdentified only, and kServe in kOpened. kYield drops the store as a
  // crash would, because it is no longer the holder. kStop closes the store and reports kStopped.
  void Execute(StoreCommand command);

  const StoreRecord& GetRecord() const { return report_.record; }
  // Null unless the store is serving.
  StoreServer* GetServer() const {
    return report_.phase == StorePhase::kServing ? shards_.GetServer() : nullptr;
  }
  const std::deque<ShardHost>& GetShardHosts() const { return shards_.GetShardHosts(); }

 private:
  Task<> Identify();
  Task<> OpenOrRebuild(Task<Status> first_attempt);
  Task<Status> ReopenOrFormatDamagedStore();
  bool HasUnreadableBlock(const Status& opened) const;
  bool HasDeviceIoError(const Status& status) const;
  Task<Status> ReopenStore(bool forces_format);
  Task<Status> ReopenAfterBackoff();
  Task<Status> OpenDevice(bool forces_format);
  Task<Result<StoreIdentity>> IdentifyOrFormat(Device& device, bool forces_format);
  Task<Status> ClaimStoreId();
  Task<Status> OpenStore();
  Task<> HandleDamagedLastBatch();
  Task<> RecordHolderOnDisk();
  Task<> Serve();
  Task<Status> StartServer();
  Task<> FollowFormatVersion();
  Task<> WaitForConversion();
  Task<> ReopenWithShards();
  Task<Status> CloseStore();
  Task<> Close();
  void DropStore();
  void OnStoreFailure();
  void SampleProgress();
  void SetPhase(StorePhase phase);
  void SetOpenFailure(const Error& error);
  void SetFailure(StorePhase phase, const Error& error);

  EventLoop& loop_;
  KeyValueStore& metadata_;
  StoreHostOptions options_;
  StoreClient peers_;
  Backoff reopen_backoff_;  // For a store that fails after it has opened, and before it serves.
  StoreReport report_;
  bool is_new_store_ = false;     // It has just been formatted.
  bool was_path_opened_ = false;  // By the last OpenDevice.
  bool is_stopping_ = false;
  std::optional<Error> store_failure_;
  std::unique_ptr<Device> device_;  // From its identification until the store takes it.
  StoreShards shards_;
  Store* store_ = nullptr;  // Shard 0, while the store is open.
  std::optional<StoreWitness> witness_;
  std::optional<RevocationAgent> revocations_;
  Timer report_timer_;
  Timer progress_timer_;
  Timer failure_timer_;
  TaskGroup tasks_;
};

}  // namespace walbd

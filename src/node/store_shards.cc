#include "node/store_shards.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "io/uring_loop.h"
#include "replica/replica_metadata.h"

namespace walbd {
namespace {

constexpr Duration kMovePollInterval = 10ms;

// Waits for all of `futures`, and returns the first error.
Task<Status> AwaitStatuses(std::vector<Future<Status>> futures) {
  Status result;
  for (Future<Status>& future : futures) {
    Status status = co_await future;
    if (result) result = std::move(status);
  }
  co_return result;
}

uint64_t SumShardReplicaIds(Store& shard) {
  uint64_t sum = 0;
  for (const ReplicaLog* log : shard.GetReplicas()) sum += log->GetReplicaId();
  return sum;
}

std::string DescribeShardFault(const Store& shard) {
  const std::string shortage = shard.DescribeSpaceShortage();
  return shortage.empty() ? shard.DescribeDeviceFault() : shortage;
}

// A store with one shard can use further cores only for system calls. The simulator has none.
void SetOffloading(EventLoop& loop, bool is_enabled) {
  auto* const uring_loop = dynamic_cast<UringLoop*>(&loop);
  if (uring_loop == nullptr) return;
  if (const Status status = uring_loop->SetOffloading(is_enabled); !status)
    spdlog::warn("the store runs on one thread: {}", status.error().message);
}

}  // namespace

StoreShards::StoreShards(EventLoop& loop, std::span<EventLoop* const> further_loops,
                         Callback<Error> on_failure)
    : loop_(loop), thread_count_(1 + further_loops.size()), on_failure_(std::move(on_failure)) {
  for (uint32_t index = 1; index < kMaxShardCount; ++index) {
    const size_t thread_index = index % thread_count_;
    hosts_.emplace_back(thread_index == 0 ? loop : *further_loops[thread_index - 1], index);
  }
}

auto StoreShards::CallHosts(const auto& function) {
  std::vector<decltype(hosts_.front().GetHandle().Call(loop_, function))> futures;
  futures.reserve(used_host_count_);
  for (size_t index = 0; index < used_host_count_; ++index)
    futures.push_back(hosts_[index].GetHandle().Call(loop_, function));
  return futures;
}

Task<Status> StoreShards::Open(std::unique_ptr<Device> device, StoreOptions options) {
  Result<std::shared_ptr<SharedStore>> shared = co_await PrepareStore(loop_, *device, options);
  if (!shared) {
    co_await Sleep(loop_, Duration::zero());  // The device must not be destroyed in its callback.
    device.reset();
    co_return std::unexpected(shared.error());
  }
  used_host_count_ = GetShardCount(**shared) - 1;
  SetOffloading(loop_, used_host_count_ == 0 && thread_count_ > 1);
  Task<Status> opening = OpenShards(std::move(device), std::move(*shared));
  const Status status = co_await std::move(opening);
  if (!status) {
    Drop();
    co_await WaitUntilDropped();
  }
  co_return status;
}

Task<Status> StoreShards::OpenShards(std::unique_ptr<Device> device,
                                     std::shared_ptr<SharedStore> shared) {
  // The shards wait for each other, so none starts before all have a device.
  if (used_host_count_ > 0) {
    const DeviceFactory create_device = device->Share();
    Task<Status> creation = AwaitStatuses(
        CallHosts([create_device](ShardHost& host) { return host.CreateDevice(create_device); }));
    const Status created = co_await std::move(creation);
    if (!created) co_return created;
    // Only the factory's devices write concurrently on every file system.
    Result<std::unique_ptr<Device>> first_device = create_device(loop_);
    if (!first_device) co_return std::unexpected(first_device.error());
    device = std::move(*first_device);
  }
  const auto report_failure = [self = handle_.GetHandle(), drop_count = drop_count_](Error error) {
    self.Post([drop_count, error = std::move(error)](StoreShards& shards) {
      if (shards.drop_count_ == drop_count) shards.on_failure_(error);
    });
  };
  Task<Status> further_openings = AwaitStatuses(CallHosts(
      [shared, report_failure](ShardHost& host) { return host.Open(shared, report_failure); }));
  Task<Result<std::unique_ptr<Store>>> opening =
      Store::OpenShard(loop_, std::move(device), shared, 0);
  Result<std::unique_ptr<Store>> first_shard = co_await std::move(opening);
  if (!first_shard) co_return std::unexpected(first_shard.error());
  (*first_shard)->SetFailureHandler([this](Error error) { on_failure_(std::move(error)); });
  const Status opened = co_await std::move(further_openings);
  if (!opened) co_return opened;
  const Status distributed = co_await DistributeReplicas(**first_shard);
  if (distributed) first_shard_ = std::move(*first_shard);
  co_return distributed;
}

Task<std::vector<ShardMove>> StoreShards::PlanMoves(Store& first_shard) {
  auto futures = CallHosts([](ShardHost& host) { return host.GetStore().GetReplicas().size(); });
  std::vector<uint64_t> further_counts;
  for (auto& future : futures) {
    const uint64_t count = co_await future;
    if (1 + further_counts.size() < thread_count_) further_counts.push_back(count);
  }
  ReplicaIdsByVolume replica_ids;
  for (const ReplicaLog* log : first_shard.GetReplicas()) {
    if (ReplicaMetadata metadata; Decode(log->GetMetadata(), metadata))
      replica_ids[metadata.layout.volume_id].push_back(log->GetReplicaId());
  }
  co_return PlanDistribution(replica_ids, further_counts);
}

Task<std::string> StoreShards::DescribeCheckpointFault(Store& first_shard) {
  auto futures = CallHosts([](ShardHost& host) { return DescribeShardFault(host.GetStore()); });
  std::string fault = DescribeShardFault(first_shard);
  for (auto& future : futures) {
    std::string shard_fault = co_await future;
    if (fault.empty()) fault = std::move(shard_fault);
  }
  co_return fault;
}

Task<> StoreShards::MoveReplica(Store& first_shard, ShardMove move, size_t& moved_count) {
  const std::shared_ptr<const ReplicaTransfer> transfer =
      co_await first_shard.DetachReplica(move.replica_id);
  auto adopted = hosts_[move.target_index - 1].GetHandle().Call(
      loop_, [transfer](ShardHost& host) { return host.GetStore().AdoptReplica(transfer); });
  const Result<ReplicaLog*> log = co_await adopted;
  if (!log) {
    spdlog::warn("replica {:016x} stays in shard 0: {}", move.replica_id, log.error().message);
    first_shard.CancelMove(move.replica_id);
    co_return;
  }
  co_await first_shard.FinishMove(move.replica_id);
  ++moved_count;
}

// After a crash, peers may need the entries that the journal retains, and a move drops those.
Task<Status> StoreShards::DistributeReplicas(Store& first_shard) {
  if (used_host_count_ == 0) co_return Status();
  const std::vector<ShardMove> moves = co_await PlanMoves(first_shard);
  if (moves.empty()) co_return Status();
  const uint64_t store_id = first_shard.GetIdentity().store_id;
  std::string fault = co_await DescribeCheckpointFault(first_shard);
  if (fault.empty() && !first_shard.WasClosedCleanly()) fault = "it was not stopped cleanly";
  if (!fault.empty()) {
    spdlog::warn("store {:016x} leaves {} excess replicas in shard 0 until its next restart: {}",
                 store_id, moves.size(), fault);
    co_return Status();
  }

  spdlog::info("store {:016x} distributes {} replicas among its shards before it serves", store_id,
               moves.size());
  const TimePoint start_time = loop_.GetTime();
  size_t moved_count = 0;
  TaskGroup move_tasks;  // Concurrent moves share their checkpoints.
  for (const ShardMove& move : moves) move_tasks.Spawn(MoveReplica(first_shard, move, moved_count));
  while (move_tasks.GetTaskCount() > 0) {
    co_await Sleep(loop_, kMovePollInterval);
    fault = co_await DescribeCheckpointFault(first_shard);
    if (fault.empty()) continue;
    loop_.CountEvent("node.distribution_abandoned");
    spdlog::warn("store {:016x} stops distributing its replicas: {}", store_id, fault);
    co_return MakeError(ErrorCode::kIo, "cannot distribute its replicas: {}", fault);
  }
  spdlog::info("store {:016x} has moved {} replicas to other shards in {} ms", store_id,
               moved_count, (loop_.GetTime() - start_time) / 1ms);
  co_return Status();
}

Task<Status> StoreShards::StartServer(ReplicaOptions options) {
  server_ = std::make_unique<StoreServer>(loop_, *first_shard_, options, thread_count_);
  const Status loaded = server_->Load();
  ShardRouter* const router = server_->GetRouter();
  if (!loaded || router == nullptr) co_return loaded;
  // These belong to this loop, to which the router sends their requests.
  options.merge_certificates = nullptr;
  options.witness = nullptr;
  auto futures = CallHosts([options, run = server_->GetRun(), handle = router->GetHandle()](
                               ShardHost& host) { return host.StartServer(options, run, handle); });
  for (auto& future : futures) {
    const Result<ShardDescription> shard = co_await future;
    if (!shard) co_return std::unexpected(shard.error());
    router->AddShard(*shard);
  }
  router->ResumePendingRollback();
  co_return Status();
}

void StoreShards::StopServer() {
  server_.reset();
  for (size_t index = 0; index < used_host_count_; ++index)
    hosts_[index].GetHandle().Post([](ShardHost& host) { host.StopServer(); });
}

Task<Status> StoreShards::Close() {
  if (!first_shard_ || std::exchange(is_closing_, true)) {
    Drop();
    co_await WaitUntilDropped();
    co_return Status();
  }
  StopServer();
  Task<Status> further_closings =
      AwaitStatuses(CallHosts([](ShardHost& host) { return host.GetStore().Close(); }));
  const Status first_status = co_await first_shard_->Close();
  const Status further_status = co_await std::move(further_closings);
  co_return first_status ? further_status : first_status;
}

void StoreShards::Drop() {
  ++drop_count_;
  is_closing_ = false;
  server_.reset();
  first_shard_.reset();
  for (size_t index = 0; index < used_host_count_; ++index)
    hosts_[index].GetHandle().Post([](ShardHost& host) { host.Drop(); });
}

Task<> StoreShards::WaitUntilDropped() {
  auto futures = CallHosts([](ShardHost& /*host*/) -> Task<> { co_return; });
  for (auto& future : futures) co_await future;
}

Task<> StoreShards::MarkAllReplicasUnverified() {
  auto futures = CallHosts([](ShardHost& host) { return MarkReplicasUnverified(host.GetStore()); });
  co_await MarkReplicasUnverified(*first_shard_);
  for (auto& future : futures) co_await future;
}

Task<uint64_t> StoreShards::SumReplicaIds() {
  auto futures = CallHosts([](ShardHost& host) { return SumShardReplicaIds(host.GetStore()); });
  uint64_t sum = SumShardReplicaIds(*first_shard_);
  for (auto& future : futures) sum += co_await future;
  co_return sum;
}

}  // namespace walbd

#include "tests/fuzz/fuzz_cluster.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace walbd::fuzz {
namespace {

constexpr uint64_t kClusterId = 1;
constexpr uint64_t kDiskSize = 1 * kGiB;

enum class Step : uint8_t {
  kRun,
  kWrite,
  kWriteZeroes,
  kRead,
  kStartWriter,
  kKillNode,
  kStartNode,
  kResetConnections,
  kAdminRequest,
  kWrapJournal,
  kLast = kWrapJournal,
};

std::string GetHostName(size_t index) { return fmt::format("node{}", index); }

// Every run copies and reads the image, most of which is the zero-filled journal.
sim::DiskImage RemoveZeroBlocks(const sim::DiskImage& image) {
  sim::DiskImage sparse_image;
  for (const uint64_t index : image.ListAllocatedBlocks(0, kDiskSize / kBlockSize)) {
    const uint8_t* block = image.GetBlock(index);
    if (std::count(block, block + kBlockSize, 0) != kBlockSize) {
      sparse_image.WriteBlock(index, block, /*is_durable=*/true);
    }
  }
  return sparse_image;
}

}  // namespace

template <typename Request>
Task<> FuzzCluster::Call(size_t index, Request request) {
  [[maybe_unused]] const auto reply =
      co_await client_.Call(layout_.members[index].store, std::move(request), 2s);
}

FuzzCluster::Snapshot FuzzCluster::CreateSnapshot(const std::string& host) {
  FuzzCluster cluster(Snapshot{
      .layout = {.volume_id = 1, .generation = 1, .name = "volume", .size_bytes = kVolumeSize}});
  sim::Simulation& simulation = cluster.simulation_;
  sim::Process& process = simulation.CreateProcess("format");
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const std::unique_ptr<Device> device = cluster.GetDisk(index).Open(process);
    const FormatOptions options{.cluster_id = kClusterId, .journal_size = kMinJournalSize};
    const StoreIdentity identity =
        simulation.RunTask(FormatStore(process, *device, options)).value();
    cluster.layout_.members.push_back(
        {.replica_id = index + 1, .store = {identity.store_id, fmt::format("{}:{}", host, index)}});
  }
  for (size_t index = 0; index < kReplicaCount; ++index) {
    cluster.StartNode(index).value();
    const StoreAddress store{cluster.layout_.members[index].store.store_id, GetNodeAddress(index)};
    const CreateReplicaRequest request{
        .replica_id = index + 1, .layout = cluster.layout_, .needs_resync = false};
    simulation.RunTask(cluster.client_.Call(store, request, 10s)).value();
    cluster.CloseNode(index);
  }
  return cluster.TakeSnapshot();
}

FuzzCluster::FuzzCluster(const Snapshot& snapshot)
    : layout_(snapshot.layout), client_(simulation_.CreateProcess("client"), kClusterId) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    nodes_[index].disk.emplace(simulation_, kDiskSize).RestoreSnapshot(snapshot.images[index]);
  }
}

FuzzCluster::Snapshot FuzzCluster::TakeSnapshot() {
  Snapshot snapshot{.layout = layout_};
  for (size_t index = 0; index < kReplicaCount; ++index) {
    snapshot.images[index] = RemoveZeroBlocks(GetDisk(index).TakeSnapshot());
  }
  return snapshot;
}

Status FuzzCluster::StartNode(size_t index) {
  Node& node = nodes_[index];
  if (node.process != nullptr) return {};
  node.process = &simulation_.CreateProcess(GetHostName(index));
  const Status status = [&]() -> Status {
    auto store =
        simulation_.RunTask(Store::Open(*node.process, node.disk->Open(*node.process), {}));
    if (!store) return std::unexpected(store.error());
    node.store = std::move(*store);
    node.store->SetFailureHandler([](const Error& /*error*/) {});
    node.server = std::make_unique<StoreServer>(*node.process, *node.store, ReplicaOptions());
    const Status loaded = node.server->Load();
    return loaded ? node.server->Listen(GetNodeAddress(index)) : loaded;
  }();
  if (!status) KillNode(index);
  return status;
}

void FuzzCluster::KillNode(size_t index) {
  Node& node = nodes_[index];
  if (node.process == nullptr) return;
  std::exchange(node.process, nullptr)->Kill(sim::KillMode::kCrash);
  node.server.reset();
  node.store.reset();
  node.disk->CutPower();
}

void FuzzCluster::CloseNode(size_t index) {
  nodes_[index].server.reset();
  simulation_.RunTask(nodes_[index].store->Close()).value();
  KillNode(index);
}

void FuzzCluster::StartWriter(AttachMode mode) {
  is_attached_ = false;
  writer_.reset();
  writer_ = Writer::Create(
      client_, {.layout = layout_,
                .mode = mode,
                .owner_name = "fuzzer",
                .on_attached = [this, mode] { is_attached_ = mode != AttachMode::kMaintenance; },
                .on_stopped =
                    [this](const Error& /*error*/) {
                      is_attached_ = false;
                      writer_.reset();
                    }});
  std::ignore = simulation_.RunUntil([this] { return is_attached_; }, 200ms);
}

void FuzzCluster::Write(uint64_t offset, uint64_t size) {
  if (!is_attached_) return;
  const Buffer data = Buffer::Allocate(size);
  std::ranges::fill(data.span(), ++next_fill_value_);
  writer_->Write(offset, data, [](const Status& /*status*/) {});
}

void FuzzCluster::WriteZeroes(uint64_t offset, uint64_t size) {
  if (is_attached_) writer_->WriteZeroes(offset, size, [](const Status& /*status*/) {});
}

void FuzzCluster::Read(uint64_t offset, uint64_t size) {
  if (!is_attached_) return;
  // Whatever the replicas answer, the results keep the contract of Volume.
  writer_->Read(offset, size, [size](const Result<BufferList>& data) {
    if (!data) return;
    uint64_t total_size = 0;
    for (const Buffer& buffer : *data) total_size += buffer.size();
    WALBD_CHECK(total_size == size);
  });
  writer_->GetAllocation(offset, size, [size](const std::vector<AllocationExtent>& extents) {
    uint64_t total_size = 0;
    for (const AllocationExtent& extent : extents) total_size += extent.size;
    WALBD_CHECK(total_size > 0 && total_size <= size);
  });
}

void FuzzCluster::SendAdminRequest(size_t index, uint8_t choice) {
  const uint64_t replica_id = layout_.members[index].replica_id;
  VolumeLayout next_layout = layout_;
  ++next_layout.generation;
  next_layout.signature = ComputeSignature(next_layout, ReplicaOptions().layout_key);
  const ReadBlocksRequest read{.replica_id = replica_id, .ranges = {{0, 2}, {100, 30}}};
  const std::array<Message, 10> requests{
      CreateReplicaRequest{.replica_id = replica_id, .layout = layout_},
      DeleteReplicaRequest{.replica_id = replica_id, .generation = 1, .force = true},
      SetLayoutRequest{.replica_id = replica_id, .layout = next_layout},
      GetLayoutRequest{.replica_id = replica_id},
      GetStatusRequest{.replica_ids = std::vector{replica_id}},
      ListBlocksRequest{.replica_id = replica_id},
      ListBlocksRequest{.replica_id = replica_id, .min_commit_seq = 2, .changed_after_seq = 1},
      read,
      HashBlocksRequest{read},
      FetchEntriesRequest{.replica_id = replica_id, .writer_epoch = 1}};
  std::visit(
      [&]<typename Request>(const Request& request) {
        if constexpr (requires { typename Request::Reply; }) calls_.Spawn(Call(index, request));
      },
      requests[choice % requests.size()]);
}

void FuzzCluster::RunStep(FuzzInput& input) {
  const auto step = input.TakeEnum<Step>();
  const uint8_t first = input.Take();
  const uint8_t second = input.Take();
  const size_t index = first % kReplicaCount;
  const uint64_t offset = first * kBlockSize / 2;
  const uint64_t size = (second % 16 == 15 ? second : second % 8 + 1) * kBlockSize / 2;
  switch (step) {
    case Step::kRun:
      return simulation_.RunFor(10us * (1 << (first % 19)));
    case Step::kWrite:
      return Write(offset, size);
    case Step::kWriteZeroes:
      return WriteZeroes(offset, size);
    case Step::kRead:
      return Read(offset, size);
    case Step::kStartWriter:
      return StartWriter(static_cast<AttachMode>(first % 3));
    case Step::kKillNode:
      return KillNode(index);
    case Step::kStartNode:
      return StartNode(index).value();
    case Step::kResetConnections:
      return simulation_.GetNetwork().ResetConnections(GetHostName(index));
    case Step::kAdminRequest:
      return SendAdminRequest(index, second);
    case Step::kWrapJournal:
      // It is slow, so it is rare and happens at most once. A stopped node then needs a resync.
      if (second % 16 != 0 || std::exchange(has_wrapped_journal_, true)) return;
      for (uint64_t total = 0; total < kMinJournalSize; total += kMiB) Write(offset, kMiB);
      return simulation_.RunFor(200ms);
  }
}

}  // namespace walbd::fuzz

#include "tests/sim/cluster/cluster.h"

#include <algorithm>

#include "metadata/catalog.h"
#include "metadata/format_status.h"
#include "metadata/keys.h"

namespace walbd::sim {

Cluster::Cluster(uint64_t seed, const ClusterOptions& options)
    : simulation_(seed),
      metadata_server_(simulation_.CreateProcess("etcd")),
      admin_(simulation_, metadata_server_, "admin") {
  GetNetwork().GetOptions() = options.network;
  for (size_t index = 0; index < options.node_count; ++index) {
    NodeHostOptions node_options = options.node;
    if (options.rack_count != 0)
      node_options.rack = fmt::format("rack{}", index % options.rack_count);
    NodeHost& node = nodes_.emplace_back(simulation_, metadata_server_,
                                         fmt::format("node{}", index), std::move(node_options));
    node.GetDisk().SetDurabilityObserver([this, index](const uint8_t* bytes) {
      checker_.GetDurabilityChecker().RecordDurableBlock(index, bytes);
    });
    hosts_.push_back(&node);
  }
  for (size_t index = 0; index < options.gateway_count; ++index) {
    hosts_.push_back(&gateways_.emplace_back(simulation_, metadata_server_,
                                             fmt::format("gateway{}", index), checker_,
                                             options.gateway_access));
  }
  for (size_t index = 0; index < options.controller_count; ++index) {
    ControllerOptions controller = options.controller;
    controller.name = fmt::format("controller{}", index);
    hosts_.push_back(&controllers_.emplace_back(simulation_, metadata_server_, controller));
  }
  admin_.Start();
  checker_.Expect(simulation_.RunTask(Initialize(options)), "start-up");
  if (options.switch_delay) tasks_.Spawn(SwitchFormatVersion(*options.switch_delay));
}

Cluster::~Cluster() {
  tasks_.CancelAll();
  for (Host* host : hosts_) host->Kill(KillMode::kCrash);
  admin_.Kill(KillMode::kCrash);
}

Task<Status> Cluster::Initialize(ClusterOptions options) {
  Catalog catalog(admin_.GetMetadata());
  const Result<uint64_t> cluster_id =
      co_await catalog.InitializeCluster(kClusterId, options.initial_format_version);
  if (!cluster_id) co_return std::unexpected(cluster_id.error());
  for (Host* host : hosts_) host->Start();
  while (!std::ranges::all_of(nodes_, &NodeHost::IsServing)) {
    co_await Sleep(admin_.GetProcess(), 10ms);
  }
  for (const uint64_t block_count : options.volume_block_counts) {
    const Status added = co_await AddVolume(block_count);
    if (!added) co_return added;
  }
  co_return Status();
}

Task<> Cluster::SwitchFormatVersion(Duration delay) {
  co_await Sleep(admin_.GetProcess(), delay);
  const Result<FormatStatus> status = co_await ReadFormatStatus(admin_.GetMetadata());
  if (!status || !status->IsUpgradePending()) co_return;
  const Status raised = co_await RaiseClusterFormatVersion(admin_.GetMetadata(), *status);
  if (raised) simulation_.CountEvent("fault.format_switched");
}

CheckedVolume& Cluster::PrepareVolume(VolumeSpec& spec) {
  CheckedVolume& volume = volumes_.emplace_back();
  spec.name = volume.name = fmt::format("volume{}", volumes_.size() - 1);
  volume.block_count = spec.size_bytes / kBlockSize;
  for (const GatewayHost& gateway : gateways_) {
    if (gateway.IsConfined()) spec.settings.granted_gateways.push_back(gateway.GetName());
  }
  return volume;
}

Task<Status> Cluster::AddVolume(uint64_t block_count) {
  VolumeSpec spec{.size_bytes = block_count * kBlockSize};
  CheckedVolume& volume = PrepareVolume(spec);
  const Result<VolumeLayout> layout = co_await CreateVolume(GetAdminAccess(), spec);
  if (!layout) co_return std::unexpected(layout.error());
  active_volumes_.push_back(&volume);
  co_return Status();
}

std::vector<Client*> Cluster::ListClients(const CheckedVolume* volume) {
  std::vector<Client*> clients;
  for (GatewayHost& gateway : gateways_) {
    for (Client& client : gateway.GetClients()) {
      if (client.session.HasEnded()) continue;
      if (volume == nullptr || &client.session.GetVolume() == volume) clients.push_back(&client);
    }
  }
  return clients;
}

void Cluster::RaiseLoadTo(uint64_t block_count) {
  const std::vector<Client*> clients = ListClients();
  for (Client* client : clients) client->workload.RaiseLoadTo(block_count / clients.size());
}

std::string Cluster::DescribeSessions() {
  std::string description;
  for (const Client* client : ListClients())
    description += "\n  " + client->session.DescribeState();
  return description;
}

void Cluster::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool Cluster::RunUntil(const std::function<bool()>& predicate, Duration timeout) {
  return simulation_.RunUntil([&] { return HasViolation() || predicate(); }, timeout) &&
         !HasViolation();
}

bool Cluster::PollUntil(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint deadline = simulation_.GetTime() + timeout;
  for (Duration interval = 10ms; !HasViolation(); interval = std::min<Duration>(2 * interval, 1s)) {
    if (predicate()) return true;
    if (simulation_.GetTime() >= deadline) break;
    RunFor(interval);
  }
  return false;
}

void Cluster::ClearFaults() {
  GetNetwork().HealAll();
  metadata_server_.SetDown(false);
  for (NodeHost& node : nodes_) {
    node.ClearDiskFaults();
    if (node.HasFailed() || node.IsStopping()) node.Kill(KillMode::kCrash);
  }
  for (Host* host : hosts_) {
    host->SetMetadataFaults({});
    host->Start();
    host->Resume();
  }
}

std::optional<StoreProgress> Cluster::GetPublishedProgress(uint64_t store_id) const {
  for (const auto& [key, entry] : metadata_server_.GetEntries()) {
    if (!key.starts_with(keys::kProgressPrefix)) continue;
    const ProgressRecord record = DecodeRecord<ProgressRecord>(entry).value();
    if (record.stores.contains(store_id)) return record.stores.at(store_id);
  }
  return std::nullopt;
}

VolumeLayout Cluster::GetLayout(const CheckedVolume& volume) const {
  const KeyValue& entry = metadata_server_.GetEntries().at(keys::GetVolumeKey(volume.name));
  return DecodeRecord<VolumeRecord>(entry).value().layout;
}

std::span<const uint64_t> Cluster::GetInheritedContents(const CheckedVolume& volume) const {
  if (volume.inherited_contents.empty() || !GetLayout(volume).settings.clone.HasParent()) return {};
  return volume.inherited_contents;
}

Result<ClusterStatus> Cluster::FetchClusterStatus() {
  return simulation_.RunTask(GetClusterStatus(GetAdminAccess()));
}

std::optional<ReplicaStatus> Cluster::FetchMemberStatus(const Member& member) {
  const Result<GetStatusReply> reply = CallStore(
      member.store, GetStatusRequest{.replica_ids = std::vector<uint64_t>{member.replica_id}});
  if (!reply || reply->replicas.empty()) return std::nullopt;
  return reply->replicas.front();
}

}  // namespace walbd::sim

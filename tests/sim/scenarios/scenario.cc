#include "tests/sim/scenarios/scenario.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/settings_update.h"

namespace walbd::sim {
namespace {

// Scenarios provoke warnings by the thousand. SPDLOG_LEVEL=info shows them. Returns `seed`, so
// that it can run before the cluster is constructed.
uint64_t ConfigureLogging(uint64_t seed) {
  spdlog::set_level(spdlog::level::critical);
  spdlog::cfg::load_env_levels();
  return seed;
}

}  // namespace

Scenario::Scenario(uint64_t seed, const ClusterOptions& options)
    : Cluster(ConfigureLogging(seed), options) {}

Scenario::~Scenario() {
  ClearFaults();
  CheckConvergence(*this);
  EXPECT_EQ(GetChecker().GetViolation().value_or(""), "");
}

void Scenario::WaitUntil(std::string_view goal, const std::function<bool()>& predicate) {
  if (RunUntil(predicate, kConvergenceTimeout)) return;
  GetChecker().Fail(fmt::format("timed out waiting until {}{}", goal, DescribeSessions()));
}

Client& Scenario::BeginAttach(size_t gateway_index, AttachMode mode, const WorkloadOptions& options,
                              size_t volume_index) {
  GetGateway(gateway_index).Start();
  return GetGateway(gateway_index).AddWriterClient(GetVolume(volume_index), mode, options);
}

Client& Scenario::Attach(size_t gateway_index, AttachMode mode, const WorkloadOptions& options,
                         size_t volume_index) {
  Client& client = BeginAttach(gateway_index, mode, options, volume_index);
  WaitUntil("a session attaches", [&client] { return client.session.IsAttached(); });
  return client;
}

uint64_t Scenario::BeginWrite(Client& client, uint64_t block) {
  if (client.session.IsAttached()) {
    client.session.Submit({RequestKind::kWrite, CellRange::FromBlocks(block)});
  }
  return GetChecker().GetLastWriteId();
}

uint64_t Scenario::WriteBlock(Client& client, uint64_t block) {
  const uint64_t write_id = BeginWrite(client, block);
  WaitUntilIdle(client);
  return write_id;
}

uint64_t Scenario::ReadBlock(Client& client, uint64_t block) {
  if (client.session.IsAttached()) {
    client.session.Submit({RequestKind::kRead, CellRange::FromBlocks(block)});
  }
  WaitUntilIdle(client);
  return client.session.GetLastReadContent();
}

void Scenario::WriteBlocks(Client& client, uint64_t first_block, uint64_t end_block,
                           int pass_count) {
  constexpr uint64_t kRequestBlocks = 32;
  for (int pass = 0; pass < pass_count; ++pass) {
    for (uint64_t block = first_block; block < end_block && client.session.IsAttached();
         block += kRequestBlocks) {
      const uint64_t count = std::min(kRequestBlocks, end_block - block);
      client.session.Submit({RequestKind::kWrite, CellRange::FromBlocks(block, count)});
      WaitUntilIdle(client);
    }
  }
}

uint64_t Scenario::WriteAndDetach(Duration replication_delay) {
  Client& client = Attach(kFirstGateway);
  const uint64_t write_id = WriteBlock(client, 0);
  RunFor(replication_delay);
  client.session.Close();
  RunFor(1s);
  return write_id;
}

void Scenario::RunWorkload(Client& client, uint64_t request_count) {
  client.workload.AddRequests(request_count);
  WaitUntilIdle(client);
}

void Scenario::WaitUntilIdle(Client& client) {
  WaitUntil("the requests complete",
            [&client] { return client.session.IsAttached() && client.workload.IsIdle(); });
}

void Scenario::Partition(size_t gateway_index, std::initializer_list<size_t> node_indexes) {
  for (const size_t index : node_indexes) {
    GetNetwork().Partition(GetGateway(gateway_index).GetName(), GetNode(index).GetName());
  }
}

void Scenario::ChangeLayout() {
  const SettingsEditor set_limit = [](const VolumeStatus&, VolumeSettings& settings) {
    settings.request_limit = {1'000'000, 1'000'000};
    return Status();
  };
  const std::string name = GetLayout(GetVolume()).name;
  ASSERT_TRUE(GetSimulation().RunTask(UpdateSettings(GetAdminAccess(), name, set_limit)));
}

VolumeLayout Scenario::CommitResize(uint64_t added_block_count) {
  VolumeRecord record = FetchClusterStatus().value().volumes.at(0).record;
  record.layout.size_bytes += added_block_count * kBlockSize;
  record.layout.AdvanceMembership();
  GetVolume().block_count = record.layout.GetBlockCount();
  return GetSimulation().RunTask(CommitVolumeRecord(GetAdminAccess(), record)).value().layout;
}

void Scenario::CutAllPower() {
  for (Host* host : GetHosts()) host->Kill(KillMode::kPowerCut);
  RunFor(1s);
  GetNetwork().HealAll();
}

void Scenario::StartNodes(std::initializer_list<size_t> node_indexes) {
  for (const size_t index : node_indexes) {
    GetNode(index).Start();
    WaitUntil("a node serves", [&] { return GetNode(index).IsServing(); });
  }
}

void Scenario::ForceResync(Client& client, NodeHost& node) {
  node.Kill(KillMode::kCrash);
  const uint64_t block_count = client.session.GetVolume().block_count;
  WriteBlocks(client, 0, block_count,
              static_cast<int>(DivideRoundingUp(3 * kJournalBlocks / 2, block_count)));
}

ReplicaStatus Scenario::WaitUntilResyncing(size_t node_index) {
  const TimePoint deadline = GetSimulation().GetTime() + kConvergenceTimeout;
  while (!HasViolation() && GetSimulation().GetTime() < deadline) {
    const std::optional<ReplicaStatus> status = FetchReplicaStatus(node_index);
    if (status && status->state == ReplicaState::kResyncing && status->resync_total_blocks > 0) {
      return *status;
    }
    RunFor(1ms);
  }
  GetChecker().Fail(fmt::format("{} did not resync", GetNode(node_index).GetName()));
  return {};
}

std::optional<ReplicaStatus> Scenario::FetchReplicaStatus(size_t node_index, size_t volume_index) {
  for (const Member& member : GetLayout(GetVolume(volume_index)).members) {
    if (member.store.address == GetNode(node_index).GetAddress()) return FetchMemberStatus(member);
  }
  return std::nullopt;
}

StoreStatistics Scenario::FetchStatistics(size_t node_index) {
  const Result<GetStatusReply> reply =
      CallStore(GetNode(node_index).GetReport().record.store, GetStatusRequest());
  if (!reply) GetChecker().Fail(reply.error().message);
  return reply ? reply->statistics : StoreStatistics();
}

}  // namespace walbd::sim

#include "tests/sim/cluster/convergence.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "admin/replica_discard.h"
#include "tests/sim/cluster/replica_image.h"
#include "tests/sim/cluster/volume_commands.h"

namespace walbd::sim {
namespace {

// Polls until `check` succeeds, and otherwise reports its last error.
void ExpectSuccessWithinTimeout(Cluster& cluster, const std::function<Status()>& check) {
  Status status;
  if (cluster.PollUntil([&] { return (status = check()).has_value(); }, kConvergenceTimeout))
    return;
  if (status) return;  // A violation ended the wait.
  cluster.GetChecker().Fail(
      fmt::format("no convergence: {}{}", status.error().message, cluster.DescribeSessions()));
}

Status GetClientProblem(Cluster& cluster) {
  for (const Client* client : cluster.ListClients()) {
    if (!client->session.IsAttached() || !client->workload.IsIdle()) {
      return MakeError(ErrorCode::kTimeout, "{} is waiting", client->session.GetName());
    }
  }
  return {};
}

Status GetHealthProblem(Cluster& cluster) {
  const Result<ClusterStatus> status = cluster.FetchClusterStatus();
  if (!status) return std::unexpected(status.error());
  for (const VolumeStatus& volume : status->volumes) {
    if (volume.health == Health::kOk && !volume.record.move) continue;
    std::string members;
    for (const MemberStatus& member : volume.members) {
      members += fmt::format("; {} {} on '{}'", GetMemberConditionName(member.condition),
                             GetMemberRoleName(member.member.role), member.node_name);
    }
    return MakeError(ErrorCode::kTimeout, "{} is {}: {}{}", volume.record.layout.name,
                     GetHealthName(volume.health), volume.problem, members);
  }
  return {};
}

// Only a forced recovery keeps a replica. One that its plan lists is kept only if etcd is restored.
bool MayBeKept(Cluster& cluster, const KeptReplica& replica) {
  const Simulation& simulation = cluster.GetSimulation();
  return simulation.GetEventCount("controller.forced_recovery") > 0 &&
         (simulation.GetEventCount("fault.etcd_restored") > 0 ||
          !cluster.GetChecker().GetDiscardedReplicaIds().contains(replica.replica_id));
}

Status GetStoreProblem(Cluster& cluster) {
  const Result<ClusterStatus> status = cluster.FetchClusterStatus();
  if (!status) return std::unexpected(status.error());
  if (!status->catalog.is_confirmed || !status->catalog.pending_deletions.empty()) {
    return MakeError(ErrorCode::kTimeout,
                     "the catalog is unconfirmed ({}), or has a pending deletion",
                     status->catalog.absent_stores);
  }
  // The operator's decision. The content of each volume has been checked.
  for (const KeptReplica& replica : status->kept_replicas) {
    if (!MayBeKept(cluster, replica)) {
      return MakeError(ErrorCode::kConflict, "replica {:016x} on {} is kept without a cause",
                       replica.replica_id, replica.node_name);
    }
    const Status discarded =
        cluster.GetSimulation().RunTask(DiscardKeptReplicas(cluster.GetAdminAccess(), {replica}));
    if (discarded) cluster.GetSimulation().CountEvent("client.kept_replica_discarded");
  }
  std::map<std::string, size_t> member_counts;
  for (const VolumeStatus& volume : status->volumes) {
    for (const MemberStatus& member : volume.members) ++member_counts[member.node_name];
  }
  for (const NodeStatus& node : status->nodes) {
    const StoreStatus& store = node.stores.at(0);
    if (!store.statistics) return MakeError(ErrorCode::kTimeout, "{}: {}", node.name, store.error);
    const StoreStatistics& statistics = *store.statistics;
    if (statistics.journal_unflushed_bytes != 0 || statistics.journal_retained_bytes != 0 ||
        statistics.spilled_bytes != 0) {
      return MakeError(ErrorCode::kTimeout,
                       "the journal of {} has {} unflushed, {} retained and {} spilled bytes",
                       node.name, statistics.journal_unflushed_bytes,
                       statistics.journal_retained_bytes, statistics.spilled_bytes);
    }
    if (store.replica_count != member_counts[node.name]) {
      return MakeError(ErrorCode::kTimeout, "{} has {} replicas, and volumes list {} on it",
                       node.name, store.replica_count, member_counts[node.name]);
    }
  }
  return {};
}

// Returns the highest last seq of the members that answer.
uint64_t FetchLastSeq(Cluster& cluster, const VolumeLayout& layout) {
  uint64_t last_seq = 0;
  for (const Member& member : layout.members) {
    const std::optional<ReplicaStatus> status = cluster.FetchMemberStatus(member);
    if (status) last_seq = std::max(last_seq, status->last_position.seq);
  }
  return last_seq;
}

Result<BlockData> ReadReplica(Cluster& cluster, const Member& member, uint64_t commit_seq,
                              BlockRange range) {
  Result<ReadBlocksReply> reply =
      cluster.CallStore(member.store, ReadBlocksRequest{.replica_id = member.replica_id,
                                                        .min_commit_seq = commit_seq,
                                                        .ranges = {range}});
  if (!reply) return std::unexpected(reply.error());
  if (!reply->data.damaged_indexes.empty()) {
    return MakeError(ErrorCode::kCorruption, "block {} is not repaired",
                     range.first + reply->data.damaged_indexes[0]);
  }
  return std::move(reply->data);
}

// Returns an error if a replica cannot be read yet. Wrong content is a violation at once.
Status CompareReplicas(Cluster& cluster, CheckedVolume& volume, BlockRange range) {
  if (Status health = GetHealthProblem(cluster); !health) return health;
  const VolumeLayout layout = cluster.GetLayout(volume);
  const uint64_t last_seq = FetchLastSeq(cluster, layout);
  std::optional<BlockData> first_data;
  for (const Member& member : layout.members) {
    const std::string subject = fmt::format("P4: {} at {}", volume.name, member.store.address);
    const Result<BlockData> data = ReadReplica(cluster, member, last_seq, range);
    if (!data) return MakeError(data.error().code, "{}: {}", subject, data.error().message);
    if (first_data && data->checksums == first_data->checksums &&
        std::ranges::equal(data->payload.span(), first_data->payload.span())) {
      continue;
    }
    const auto read = volume.history.BeginRead(CellRange::FromBlocks(range.first, range.count));
    const std::span inherited_contents = cluster.GetInheritedContents(volume);
    const std::vector<uint8_t> bytes = ExpandHoles(*data, range.first, inherited_contents);
    cluster.GetChecker().Expect(volume.history.CompleteRead(read, bytes), subject);
    if (first_data && bytes != ExpandHoles(*first_data, range.first, inherited_contents)) {
      cluster.GetChecker().Fail(fmt::format("{} differs from the first replica in blocks [{}, {})",
                                            subject, range.first, range.GetEnd()));
    }
    first_data = *data;
  }
  return {};
}

std::vector<BlockRange> SplitIntoReads(uint64_t block_count) {
  std::vector<BlockRange> ranges;
  for (uint64_t first = 0; first < block_count; first += kMaxReadBlocks) {
    const uint64_t count = std::min<uint64_t>(kMaxReadBlocks, block_count - first);
    ranges.push_back({first, static_cast<uint32_t>(count)});
  }
  return ranges;
}

Status OpenSession(Cluster& cluster, CheckedVolume& volume) {
  GatewayHost& gateway = cluster.GetGateways().front();
  Status granted;
  if (gateway.IsConfined())
    granted = cluster.GetSimulation().RunTask(GrantVolume(cluster, volume, gateway));
  if (granted) gateway.AddWriterClient(volume, AttachMode::kClient, {});
  return granted;
}

// A writer passes a replica's layout on to the others, which refuse it without a valid signature.
Status CheckLayoutSignatures(Cluster& cluster, const CheckedVolume& volume) {
  const VolumeLayout layout = cluster.GetLayout(volume);
  for (const Member& member : layout.members) {
    const auto reply = cluster.CallStore(member.store, GetLayoutRequest{member.replica_id});
    if (!reply) return std::unexpected(reply.error());
    if (!HasValidSignature(layout, kLayoutKey) || !HasValidSignature(reply->layout, kLayoutKey)) {
      return MakeError(ErrorCode::kCorruption, "a layout of {} has an invalid signature",
                       volume.name);
    }
  }
  return {};
}

}  // namespace

void CheckRequestsComplete(Cluster& cluster) {
  for (Client* client : cluster.ListClients()) client->workload.Stop();
  ExpectSuccessWithinTimeout(cluster, [&] { return GetClientProblem(cluster); });
}

void CheckVolumesServe(Cluster& cluster) {
  CheckRequestsComplete(cluster);
  for (CheckedVolume* volume : cluster.GetVolumes()) {
    uint64_t expected_count = 0;
    Session* session = nullptr;
    // An idle session learns only from its requests that it was fenced, and a new one is refused
    // until the stores notice that the previous owner is gone.
    ExpectSuccessWithinTimeout(cluster, [&]() -> Status {
      const std::vector<Client*> clients = cluster.ListClients(volume);
      if (clients.empty()) {
        if (Status opened = OpenSession(cluster, *volume); !opened) return opened;
      }
      if (clients.empty() || !clients.back()->session.IsAttached()) {
        return MakeError(ErrorCode::kTimeout, "no session can attach {}", volume->name);
      }
      if (session != &clients.back()->session) {
        session = &clients.back()->session;
        const std::vector<BlockRange> ranges = SplitIntoReads(session->GetBlockCount());
        expected_count = session->GetCompletedCount() + ranges.size() + 1;
        for (const BlockRange& range : ranges) {
          session->Submit({RequestKind::kRead, CellRange::FromBlocks(range.first, range.count)});
        }
        session->Submit({RequestKind::kWrite, CellRange::FromBlocks(session->GetBlockCount() - 1)});
      }
      if (session->GetCompletedCount() == expected_count) return {};
      return MakeError(ErrorCode::kTimeout, "{} is waiting", session->GetName());
    });
  }
}

void CheckHealthBecomesOk(Cluster& cluster) {
  ExpectSuccessWithinTimeout(cluster, [&] { return GetHealthProblem(cluster); });
}

void CheckConvergence(Cluster& cluster) {
  spdlog::info("checking convergence");
  CheckRequestsComplete(cluster);
  CheckHealthBecomesOk(cluster);  // Before a session is added, so detached volumes heal alone.
  CheckVolumesServe(cluster);
  for (CheckedVolume* volume : cluster.GetVolumes()) {
    for (const BlockRange& range : SplitIntoReads(volume->block_count)) {
      ExpectSuccessWithinTimeout(cluster, [&] { return CompareReplicas(cluster, *volume, range); });
    }
    ExpectSuccessWithinTimeout(cluster, [&] { return CheckLayoutSignatures(cluster, *volume); });
  }
  ExpectSuccessWithinTimeout(cluster, [&] { return GetStoreProblem(cluster); });
  CheckHealthBecomesOk(cluster);
}

}  // namespace walbd::sim

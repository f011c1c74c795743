#include "replica/quorum_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace walbd {
namespace {

// Longer than a writer delays a commit mark.
constexpr Duration kPollInterval = 75ms;
constexpr Duration kProbeTimeout = 250ms;  // While a write waits.
// Between the probes for one seq.
constexpr Duration kProbeInterval = 1s;

}  // namespace

QuorumMonitor::QuorumMonitor(ReplicaCore& core,
                             std::move_only_function<void(uint64_t)> on_quorum_lost)
    : core_(core), on_quorum_lost_(std::move(on_quorum_lost)) {
  tasks_.Spawn(MonitorCommits());
}

Task<> QuorumMonitor::MonitorCommits() {
  const auto get_commit_seq = [this] {
    return std::max(core_.known_commit_seq, core_.log.GetCommitSeq());
  };
  uint64_t probed_seq = 0;
  TimePoint next_probe_time;
  while (true) {
    const uint64_t commit_seq = get_commit_seq();
    // An entry stays uncommitted for good if its writer is gone.
    const bool awaits_commit =
        core_.last_resent_seq && core_.log.GetLastPosition().seq > commit_seq;
    const uint64_t seq = commit_seq + (awaits_commit ? 1 : 0);
    co_await Sleep(core_.loop, kPollInterval);
    if (get_commit_seq() > commit_seq) {
      probe_.CancelAll();
      SetQuorumLost(false, 0);
    } else if ((awaits_commit && seq != probed_seq) ||
               (probe_.GetTaskCount() == 0 && core_.loop.GetTime() >= next_probe_time)) {
      probed_seq = seq;
      probe_.CancelAll();
      probe_.Spawn(ProbePeers(seq, awaits_commit ? kProbeTimeout : kPeerTimeout));
      next_probe_time = core_.loop.GetTime() + kProbeInterval;
    }
  }
}

Task<> QuorumMonitor::ProbePeers(uint64_t seq, Duration timeout) {
  const VolumeLayout layout = core_.metadata.layout;
  const Member* self = layout.FindMember(core_.GetReplicaId());
  if (self == nullptr || self->role == MemberRole::kLearner) co_return SetQuorumLost(false, 0);
  std::vector<bool> has_entry(layout.members.size());
  uint64_t source_replica_id = 0;
  uint64_t source_seq = 0;
  for (size_t index = 0; index < layout.members.size(); ++index) {
    const Member& peer = layout.members[index];
    if (&peer == self || peer.role == MemberRole::kLearner) continue;
    GetStatusRequest request;
    request.replica_ids.emplace(1, peer.replica_id);
    const Result<GetStatusReply> reply = co_await core_.context.GetPeers().Call(
        peer.store, std::move(request), timeout, StoreClient::TimeoutStart::kLastTransfer);
    if (!reply || reply->replicas.size() != 1) continue;
    const ReplicaStatus& status = reply->replicas.front();
    if (status.state == ReplicaState::kResyncing || status.state == ReplicaState::kSuspect)
      continue;
    has_entry[index] = status.last_position.seq >= seq;
    if (status.last_position.seq < source_seq || !reply->device_fault.empty()) continue;
    source_replica_id = peer.replica_id;
    source_seq = status.last_position.seq;
  }
  // Without a source, a higher priority would gain nothing.
  const bool has_quorum = layout.HasQuorum([&](size_t index) -> bool { return has_entry[index]; });
  SetQuorumLost(!has_quorum && source_replica_id != 0, source_replica_id);
}

void QuorumMonitor::SetQuorumLost(bool is_lost, uint64_t source_replica_id) {
  if (std::exchange(is_quorum_lost_, is_lost) || !is_lost) return;
  core_.loop.CountEvent("replica.resync_urgent");
  spdlog::info("volume {}: the resync of replica {:016x} has priority, because a quorum needs it",
               core_.metadata.layout.name, core_.GetReplicaId());
  on_quorum_lost_(source_replica_id);
}

}  // namespace walbd

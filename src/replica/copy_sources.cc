#include "replica/copy_sources.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

constexpr Duration kHelperProbeInterval = 1s;
constexpr Duration kMinLatency = 100us;

}  // namespace

CopySources::CopySources(ReplicaCore& core, const Member& source, uint64_t min_commit_seq)
    : core_(core), min_commit_seq_(min_commit_seq) {
  peers_.push_back({.member = source, .is_available = true});
  for (const Member& member : core.GetPeers()) {
    if (member.role == MemberRole::kLearner || member.replica_id == source.replica_id) continue;
    peers_.push_back({.member = member});
    tasks_.Spawn(ProbeRepeatedly(peers_.back()));
  }
}

Task<> CopySources::ProbeRepeatedly(Peer& helper) {
  while (true) {
    if (!helper.is_available) {
      std::vector<BlockRange> no_blocks;
      const Result<ReadBlocksReply> reply =
          co_await core_.ReadFromPeer(helper.member, std::move(no_blocks), min_commit_seq_);
      helper.is_available = reply.has_value();
    }
    co_await Sleep(core_.loop, kHelperProbeInterval);
  }
}

const Member* CopySources::SelectHelper() {
  const auto estimate_wait = [](const Peer& peer) {
    return peer.is_available ? (peer.pending_count + 1) * std::max(peer.latency, kMinLatency)
                             : Duration::max();
  };
  const Peer& selected = *std::ranges::min_element(peers_, {}, estimate_wait);
  // An idle peer's latency is measured again after a while.
  for (Peer& peer : peers_) {
    if (&peer != &selected && peer.pending_count == 0) peer.latency -= peer.latency / 8;
  }
  return &selected == &peers_.front() ? nullptr : &selected.member;
}

// A cancelled read leaves `pending_count` raised. Reads are cancelled only with their BlockCopy.
Task<Result<ReadBlocksReply>> CopySources::ReadBlocks(Member member, std::vector<BlockRange> ranges,
                                                      ReadPriority priority) {
  const auto peer = std::ranges::find(peers_, member.replica_id,
                                      [](const Peer& other) { return other.member.replica_id; });
  const TimePoint start_time = core_.loop.GetTime();
  if (peer != peers_.end()) ++peer->pending_count;
  Result<ReadBlocksReply> reply =
      co_await core_.ReadFromPeer(std::move(member), std::move(ranges), min_commit_seq_, priority);
  if (peer == peers_.end()) co_return reply;
  --peer->pending_count;
  const Duration latency = core_.loop.GetTime() - start_time;
  peer->latency = std::max(latency, (3 * peer->latency + latency) / 4);
  if (!reply && peer != peers_.begin()) peer->is_available = false;
  co_return reply;
}

}  // namespace walbd

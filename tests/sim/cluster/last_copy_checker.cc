#include "tests/sim/cluster/last_copy_checker.h"

#include <algorithm>
#include <ranges>

#include "base/codec.h"
#include "protocol/admin_messages.h"
#include "replica/block_data.h"
#include "replica/replica_metadata.h"
#include "store/store.h"

namespace walbd::sim {
namespace {

// `snapshot_id` is 0 for the content after the whole log.
Task<std::vector<std::optional<Hash128>>> ReadHashes(ReplicaLog& log, uint64_t snapshot_id) {
  std::vector<std::optional<Hash128>> hashes;
  const BlockRange all_blocks{0, static_cast<uint32_t>(log.GetBlockCount())};
  for (const std::vector<BlockRange>& batch : SplitRanges({&all_blocks, 1}, kMaxReadBlocks)) {
    Result<BlockData> data;
    if (snapshot_id == 0) {
      Future<BlockData> read;
      log.Read(batch, read.MakeCallback());
      data = co_await read;
    } else {
      data = co_await log.GetSnapshots().ReadBlocks(snapshot_id, batch);
    }
    if (data) std::ranges::copy(HashBlocks(*data), std::back_inserter(hashes));
    hashes.resize(batch.back().GetEnd());
  }
  co_return hashes;
}

Task<> FlushWholeLog(ReplicaLog& log) {
  log.Commit(log.GetLastPosition().seq);
  Future<> flushed;
  log.Flush(flushed.MakeCallback());
  co_await flushed;
}

}  // namespace

std::vector<LastCopyChecker::ReplicaCopy> LastCopyChecker::ReadDisks(
    const std::vector<DiskImage>& images) {
  std::vector<ReplicaCopy> replicas;
  for (size_t index = 0; index < cluster_.GetNodes().size(); ++index) {
    NodeHost& node = cluster_.GetNodes()[index];
    Simulation simulation;
    Disk disk(simulation, node.GetDisk().GetSize());
    disk.RestoreSnapshot(images.empty() ? node.GetDisk().GetImage() : images[index]);
    Process& process = simulation.CreateProcess("copy");
    const auto shards = simulation.RunTask(
        Store::OpenAllShards(process, disk.Open(process), {.accepts_read_errors = true}));
    if (!shards) continue;
    for (const auto& shard : *shards) {
      for (ReplicaLog* log : shard->GetReplicas()) {
        ReplicaMetadata metadata;
        if (log->IsSuspect() || !Decode(log->GetMetadata(), metadata)) continue;
        ReplicaCopy& replica = replicas.emplace_back(
            metadata.layout.name, metadata.seeded_replica_id.value_or(log->GetReplicaId()),
            node.GetName(), log->GetCommitSeq(), log->GetLastPosition().seq,
            !metadata.resync && metadata.has_audited_holes);
        simulation.RunTask(FlushWholeLog(*log));
        replica.contents[0] = simulation.RunTask(ReadHashes(*log, 0));
        for (const SnapshotInfo& snapshot : log->GetSnapshots().ListSnapshots().snapshots) {
          replica.contents[snapshot.id] = simulation.RunTask(ReadHashes(*log, snapshot.id));
          if (snapshot.marker.seq <= replica.commit_seq)
            replica.committed_snapshot_ids.insert(snapshot.id);
        }
      }
    }
  }
  return replicas;
}

void LastCopyChecker::LearnBlocks(const ReplicaCopy& replica, uint64_t snapshot_id,
                                  Hashes& expected) {
  const Hashes& hashes = replica.contents.at(snapshot_id);
  for (size_t block = 0; block < std::min(expected.size(), hashes.size()); ++block) {
    if (!hashes[block]) continue;
    if (snapshot_id != 0 && expected[block] && expected[block] != hashes[block]) {
      cluster_.GetChecker().Fail(
          fmt::format("P9: {} has other content for block {} of snapshot {:016x} of {}",
                      replica.node_name, block, snapshot_id, replica.volume_name));
    }
    expected[block] = hashes[block];
  }
}

// A volume's block is that of any complete replica with every committed entry. If all of those have
// it damaged, it is the last one that was known.
void LastCopyChecker::LearnContents(const std::vector<ReplicaCopy>& replicas) {
  std::map<ContentId, Hashes> earlier = std::exchange(expected_, {});
  const auto track = [&](const ContentId& id, uint64_t block_count) {
    (expected_[id] = std::move(earlier[id])).resize(block_count);
  };
  for (const CheckedVolume* volume : cluster_.GetVolumes())
    track({volume->name, 0}, volume->block_count);
  for (const SnapshotOperator::Snapshot* snapshot : snapshots_.ListRequiredSnapshots())
    track({snapshot->volume->name, snapshot->id}, snapshot->history.GetBlockCount());
  std::map<std::string, uint64_t> commit_seqs;
  for (const ReplicaCopy& replica : replicas)
    commit_seqs[replica.volume_name] =
        std::max(commit_seqs[replica.volume_name], replica.commit_seq);
  for (auto& [id, expected] : expected_) {
    const auto& [volume_name, snapshot_id] = id;
    for (const ReplicaCopy& replica : replicas) {
      if (replica.volume_name == volume_name && replica.may_serve &&
          (snapshot_id == 0 ? replica.last_seq >= commit_seqs[volume_name]
                            : replica.committed_snapshot_ids.contains(snapshot_id))) {
        LearnBlocks(replica, snapshot_id, expected);
      }
    }
  }
}

LastCopyChecker::LostBlocks LastCopyChecker::ListLostBlocks(
    const std::vector<ReplicaCopy>& replicas) const {
  LostBlocks lost_blocks;
  for (const auto& [id, expected] : expected_) {
    std::vector<const Hashes*> copies;
    for (const ReplicaCopy& replica : replicas) {
      if (replica.volume_name == id.first && replica.contents.contains(id.second))
        copies.push_back(&replica.contents.at(id.second));
    }
    for (size_t block = 0; block < expected.size(); ++block) {
      const auto is_intact = [&](const Hashes* copy) {
        return block < copy->size() && (*copy)[block] == expected[block];
      };
      if (expected[block] && std::ranges::none_of(copies, is_intact))
        lost_blocks.emplace(id, block);
    }
  }
  return lost_blocks;
}

void LastCopyChecker::RecountCopies() {
  const std::vector<ReplicaCopy> replicas = ReadDisks({});
  LearnContents(replicas);
  lost_blocks_ = ListLostBlocks(replicas);
}

void LastCopyChecker::CheckCopies() {
  const LostBlocks earlier_blocks = std::move(lost_blocks_);
  RecountCopies();
  for (const auto& lost : lost_blocks_) {
    if (earlier_blocks.contains(lost)) continue;
    const auto& [id, block] = lost;
    return cluster_.GetChecker().Fail(fmt::format(
        "{}: the last intact copy of block {} of {}{} is gone, and no fault has destroyed it",
        id.second == 0 ? "P1" : "P9", block,
        id.second == 0 ? "" : fmt::format("snapshot {:016x} of ", id.second), id.first));
  }
}

bool LastCopyChecker::DoVotersHaveEveryBlock(const VolumeLayout& layout,
                                             const std::vector<DiskImage>& images) {
  std::vector<ReplicaCopy> replicas = ReadDisks(images);
  std::erase_if(replicas, [&layout](const ReplicaCopy& replica) {
    const Member* member = layout.FindMember(replica.replica_id);
    return replica.volume_name == layout.name &&
           (member == nullptr || member->role != MemberRole::kVoter);
  });
  return ListLostBlocks(replicas).empty();
}

}  // namespace walbd::sim

// Random runs in which faults leave one intact copy of a block, which walbd must then keep.

#include <array>

#include "tests/sim/cluster/last_copy_checker.h"
#include "tests/sim/random_run/random_options.h"
#include "tests/sim/scenarios/snapshot_scenario.h"

namespace walbd::sim {
namespace {

// The run writes these blocks one by one, and uses the others to wrap the journals.
constexpr uint64_t kTrackedBlockCount = 16;
constexpr uint64_t kLastCopyBlockCount = 256;
constexpr uint32_t kSplitShardCount = 2;

ClusterOptions MakeLastCopyOptions() {
  ClusterOptions options{.node_count = 4, .volume_block_counts = {kLastCopyBlockCount}};
  options.controller.node_down_timeout = 20s;
  options.node.SetShards(kSplitShardCount, kSplitShardCount);
  options.node.store.max_shard_count = 1;
  return options;
}

// At most one node is down at a time, so every write completes.
class LastCopyRun {
 public:
  explicit LastCopyRun(uint64_t seed) : scenario_(seed, MakeLastCopyOptions()) {}

  void Run() {
    constexpr std::array kSteps = {
        &LastCopyRun::WriteBlocks,    &LastCopyRun::WrapJournals,    &LastCopyRun::CreateSnapshot,
        &LastCopyRun::DeleteSnapshot, &LastCopyRun::StopOrStartNode, &LastCopyRun::StopOrStartNode,
        &LastCopyRun::WaitForRepairs, &LastCopyRun::DamageCopies,    &LastCopyRun::DamageCopies,
        &LastCopyRun::FailReads,      &LastCopyRun::RestartNodes};
    for (uint64_t block = 0; block < kTrackedBlockCount; ++block) WriteBlock(block);
    CreateSnapshot();
    for (int step = 0; step < 24 && !scenario_.HasViolation(); ++step) {
      (this->*random_.ChooseElement(kSteps))();
      scenario_.RunFor(GenerateLogUniformDuration(random_, 1ms, 2s));
      checker_.CheckCopies();
    }
    scenario_.ClearFaults();
    scenario_.RunFor(10s);
    checker_.CheckCopies();
  }

 private:
  struct Version {
    uint64_t block = 0;
    uint64_t write_id = 0;
  };

  void WriteBlock(uint64_t block) {
    const uint64_t write_id =
        std::exchange(write_ids_[block], scenario_.WriteBlock(client_, block));
    if (write_id != 0) old_versions_.push_back({block, write_id});
  }

  void WriteBlocks() {
    for (uint64_t block = 0; block < kTrackedBlockCount; ++block) {
      if (random_.GenerateBool(0.3)) WriteBlock(block);
    }
  }

  void WrapJournals() {
    WriteBlocks();
    scenario_.WriteBlocks(client_, kTrackedBlockCount, kLastCopyBlockCount,
                          3 * kSplitShardCount * kJournalBlocks / 2 / kLastCopyBlockCount);
  }

  void CreateSnapshot() {
    const auto snapshot =
        scenario_.GetSimulation().RunTask(scenario_.GetOperator().Create(scenario_.GetVolume()));
    if (snapshot) snapshots_.push_back(*snapshot);
  }

  void DeleteSnapshot() {
    if (snapshots_.size() < 2) return;
    std::swap(random_.ChooseElement(snapshots_), snapshots_.back());
    const Status deleted =
        scenario_.GetSimulation().RunTask(scenario_.GetOperator().Delete(*snapshots_.back()));
    if (deleted) snapshots_.pop_back();
  }

  void StopOrStartNode() {
    if (stopped_node_ != nullptr) return std::exchange(stopped_node_, nullptr)->Start();
    const VolumeLayout layout = scenario_.GetLayout(scenario_.GetVolume());
    if (layout.members.size() > kReplicaCount) return;
    stopped_node_ = &scenario_.GetMemberNode(random_.ChooseElement(layout.members));
    stopped_node_->Kill();
    if (random_.GenerateBool(0.7)) WrapJournals();
  }

  void WaitForRepairs() { scenario_.RunFor(30s); }

  // A start may split the store, during a merge too.
  void RestartNodes() {
    DeleteSnapshot();
    for (NodeHost& node : scenario_.GetNodes()) {
      if (&node == stopped_node_ || random_.GenerateBool()) continue;
      node.Kill();
      if (random_.GenerateBool()) node.SetMaxShardCount(kSplitShardCount);
      node.Start();
    }
  }

  // Damages an overwritten version on all disks but one, unless a voter needs one of those copies.
  // No check can precede a learner's promotion, so the volume has no learner.
  void DamageCopies() {
    checker_.CheckCopies();
    const VolumeLayout layout = scenario_.GetLayout(scenario_.GetVolume());
    if (layout.members.size() > kReplicaCount || old_versions_.empty()) return;
    const NodeHost* spared_node =
        stopped_node_ != nullptr && random_.GenerateBool(0.8)
            ? stopped_node_
            : &scenario_.GetMemberNode(random_.ChooseElement(layout.members));
    const Version version =
        old_versions_[old_versions_.size() - random_.GenerateLogUniform(1, old_versions_.size())];
    std::vector<DiskImage> images;
    std::vector<std::pair<Disk*, uint64_t>> targets;
    const uint64_t offset_in_block = 100 + damage_count_++;
    for (size_t index = 0; index < scenario_.GetNodes().size(); ++index) {
      Disk& disk = scenario_.GetNode(index).GetDisk();
      Disk copy(scenario_.GetSimulation(), disk.GetSize());
      copy.RestoreSnapshot(disk.GetImage());
      for (const uint64_t offset : scenario_.FindCopies(index, version.block, version.write_id)) {
        if (&scenario_.GetNode(index) == spared_node) break;
        copy.FlipBit(offset + offset_in_block);
        targets.emplace_back(&disk, offset + offset_in_block);
      }
      images.push_back(copy.GetImage());
    }
    if (!checker_.DoVotersHaveEveryBlock(layout, images)) return;
    for (const auto& [disk, offset] : targets) disk->FlipBit(offset);
  }

  // Every disk fails to read a block for some seconds, during which the client overwrites it.
  void FailReads() {
    const uint64_t block = random_.GenerateBelow(kTrackedBlockCount);
    for (size_t index = 0; index < scenario_.GetNodes().size(); ++index) {
      for (const uint64_t offset : scenario_.FindCopies(index, block, write_ids_[block]))
        scenario_.GetNode(index).GetDisk().FailNextReads(offset, UINT32_MAX);
    }
    WriteBlock(block);
    scenario_.RunFor(GenerateLogUniformDuration(random_, 200ms, 20s));
    for (NodeHost& node : scenario_.GetNodes()) node.GetDisk().CancelFailures();
  }

  SnapshotScenario scenario_;
  Random& random_ = scenario_.GetSimulation().GetRandom();
  Client& client_ = scenario_.Attach(kFirstGateway);
  LastCopyChecker checker_{scenario_, scenario_.GetOperator()};
  std::array<uint64_t, kTrackedBlockCount> write_ids_{};
  std::vector<Version> old_versions_;
  std::vector<SnapshotOperator::Snapshot*> snapshots_;
  NodeHost* stopped_node_ = nullptr;
  uint64_t damage_count_ = 0;
};

class LastCopyTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, LastCopyTest, testing::Range<uint64_t>(0, kIsSanitized ? 2 : 40));

TEST_P(LastCopyTest, P9NoStepDestroysTheLastCopyOfABlock) { LastCopyRun(GetParam()).Run(); }

}  // namespace
}  // namespace walbd::sim

#include <gmock/gmock.h>

#include "admin/block_comparison.h"
#include "admin/node_admin.h"
#include "controller/admin.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

using testing::ElementsAre;

// Feeds rounds until there is a verdict. `get_value(round, replica)` stands for the block's
// content.
BlockVerdict CompareInexactRounds(const std::function<uint64_t(uint64_t, uint64_t)>& get_value) {
  BlockComparison comparison;
  for (uint64_t round = 0;; ++round) {
    BlockSamples samples;
    for (size_t index = 0; index < kReplicaCount; ++index) {
      samples[index].hash = Hash128{get_value(round, index), 1};
    }
    if (const auto verdict = comparison.AddRound(samples)) return *verdict;
  }
}

TEST(BlockComparison, WriteThatReachesOneReplicaLateIsIdentical) {
  EXPECT_EQ(CompareInexactRounds([](auto round, auto index) { return round > 0 || index > 0; }),
            BlockVerdict::kIdentical);
}

TEST(BlockComparison, BlockRewrittenBetweenAllSamplesIsUnsettled) {
  EXPECT_EQ(CompareInexactRounds([](auto round, auto index) { return (round * 3) + index; }),
            BlockVerdict::kUnsettled);
}

TEST(BlockComparison, ReplicaThatMissesEveryRewriteIsDifferent) {
  EXPECT_EQ(CompareInexactRounds([](auto round, auto index) { return index == 2 ? 0 : round + 1; }),
            BlockVerdict::kDifferent);
}

TEST(BlockComparison, HoleAndZeroBlockDifferOnlyAtOneCommitSeq) {
  const Hash128 zeros = ComputeHash128(std::array<uint8_t, kBlockSize>{});
  for (const bool is_exact : {false, true}) {
    const BlockSamples samples{{{Hash128{}, is_exact}, {zeros, is_exact}, {zeros, is_exact}}};
    BlockComparison comparison;
    if (is_exact) {
      EXPECT_EQ(comparison.AddRound(samples), std::nullopt);
    }
    EXPECT_EQ(comparison.AddRound(samples),
              is_exact ? BlockVerdict::kDifferent : BlockVerdict::kIdentical);
  }
}

TEST(BlockComparison, CopyRepairedFromANewerPeerIsIdentical) {
  const Hash128 older{1, 1};
  const Hash128 newer{2, 1};
  BlockComparison comparison;
  EXPECT_EQ(comparison.AddRound({{{older, true}, {newer, true}, {older, true}}}), std::nullopt);
  EXPECT_EQ(comparison.AddRound({{{newer, false}, {newer, true}, {newer, false}}}),
            BlockVerdict::kIdentical);
}

class VerificationTest : public StubClusterTest {
 protected:
  static constexpr uint64_t kWrittenBlockCount = 2000;

  void SetUp() override {
    AddNodes(3);
    layout_ = Create("vm").value();
    for (size_t index = 0; index < kReplicaCount; ++index) {
      for (uint64_t block = 0; block < kWrittenBlockCount; ++block) {
        GetHashes(index)[block * 2] = Hash128{block, 1};
      }
    }
  }

  std::map<uint64_t, std::optional<Hash128>>& GetHashes(size_t index) {
    return GetReplica(layout_.members[index]).block_hashes;
  }

  VolumeLayout layout_;
};

TEST_F(VerificationTest, IdenticalReplicasAreComparedAcrossPages) {
  uint64_t reported_block = 0;
  VerifyOptions options{
      .on_progress = [&](uint64_t next_block, uint64_t /*count*/) { reported_block = next_block; }};
  const VerifyReport report = Await(VerifyVolume(cluster_, "vm", std::move(options))).value();
  EXPECT_TRUE(report.IsIdentical());
  EXPECT_EQ(report.compared_block_count, kWrittenBlockCount);
  EXPECT_EQ(reported_block, layout_.GetBlockCount());
}

TEST_F(VerificationTest, FindsChangedMissingExtraAndDamagedBlocks) {
  const uint64_t last_block = layout_.GetBlockCount() - 1;
  GetHashes(0)[10] = Hash128{7, 7};
  GetHashes(1).erase(1200);
  GetHashes(2)[last_block] = Hash128{7, 7};
  GetHashes(2)[3000] = std::nullopt;
  const VerifyReport report = Await(VerifyVolume(cluster_, "vm")).value();
  EXPECT_THAT(report.bad_blocks, ElementsAre(10, 1200, 3000, last_block));
  EXPECT_EQ(report.differing_block_count, 3);
  EXPECT_EQ(report.damaged_block_count, 1);
}

TEST_F(VerificationTest, CountsACopyThatWasRepairedMeanwhile) {
  const std::optional<Hash128> intact_hash = std::exchange(GetHashes(1).at(10), std::nullopt);
  Timer repair_timer(loop_, [&] { GetHashes(1)[10] = intact_hash; });
  repair_timer.Start(500ms);
  const VerifyReport report = Await(VerifyVolume(cluster_, "vm")).value();
  EXPECT_TRUE(report.IsIdentical());
  EXPECT_EQ(report.repaired_block_count, 1);
}

TEST_F(VerificationTest, FindsADifferenceWhileTheCommitSeqNeverStops) {
  GetHashes(1)[10] = Hash128{7, 7};
  uint64_t commit_seq = 0;
  for (const Member& member : layout_.members) {
    GetStore(member).SetRequestHook([&](const Message& /*message*/) {
      GetReplica(member).status.commit_seq = ++commit_seq;
      return Status{};
    });
  }
  EXPECT_THAT(Await(VerifyVolume(cluster_, "vm"))->bad_blocks, ElementsAre(10));
}

TEST_F(VerificationTest, ReplicaThatLacksAnUncommittedEntryIsAnError) {
  for (const size_t index : {0, 1}) ++GetReplica(layout_.members[index]).status.last_position.seq;
  const Result<VerifyReport> report = Await(VerifyVolume(cluster_, "vm"));
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, testing::HasSubstr("lacks entries that a peer has"));
}

TEST_F(VerificationTest, WaitsForAReplicaThatCatchesUp) {
  for (const size_t index : {0, 1}) ++GetReplica(layout_.members[index]).status.last_position.seq;
  Timer timer(loop_, [&] {
    ++GetReplica(layout_.members[2]).status.last_position.seq;
    GetHashes(2)[10] = Hash128{7, 7};
  });
  timer.Start(5s);
  EXPECT_THAT(Await(VerifyVolume(cluster_, "vm")).value().bad_blocks, ElementsAre(10));
}

TEST_F(VerificationTest, UnlistedStoreOfANodeInMaintenanceIsAnError) {
  VolumeRecord record = Await(catalog_.GetVolume("vm")).value();
  Member learner = record.layout.members[0];
  const std::string node_name = fmt::format("node{}", learner.store.store_id - 1);
  ASSERT_TRUE(Await(StartMaintenance(cluster_, {node_name}, 300s)));
  GetStore(learner).Stop();
  record.layout.members[0].store.store_id = 99;  // The node lists the learner's store instead.
  ++learner.replica_id;
  learner.role = MemberRole::kLearner;
  record.layout.members.push_back(learner);
  record.layout.AdvanceMembership();
  ASSERT_TRUE(Await(CommitVolumeRecord(cluster_, record)));
  const Result<VerifyReport> report = Await(VerifyVolume(cluster_, "vm"));
  ASSERT_FALSE(report);
  EXPECT_THAT(report.error().message, testing::HasSubstr(node_name));
}

TEST_F(VerificationTest, UnreadableReplicaIsAnErrorThatNamesItsNode) {
  stores_[1].Stop();
  EXPECT_THAT(Await(VerifyVolume(cluster_, "vm")).error().message, testing::HasSubstr("node1"));
}

}  // namespace
}  // namespace walbd

// Every release opens the store that version 0.1.0 wrote. The expected values never change
// (tests/fixtures/README.md).

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "base/codec.h"
#include "replica/replica_metadata.h"
#include "tests/unit/store/fixture_image.h"
#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

using testing::ElementsAre;

struct ExpectedWrite {
  BlockRange blocks;
  Tag first_tag = kHoleTag;
};

struct ExpectedReplica {
  uint64_t id = 0;
  uint32_t block_count = 0;
  bool is_suspect = false;
  uint64_t commit_seq = 0;
  LogPosition last_position;
  EpochRecord last_epoch;
  std::vector<ExpectedWrite> committed_writes;
  std::vector<ExpectedWrite> uncommitted_writes;
};

std::vector<ExpectedReplica> ListExpectedReplicas() {
  return {{.id = 1,
           .block_count = 3048,
           .commit_seq = 186,
           .last_position = {1, 186},  // Seq 187 is torn.
           .last_epoch = {1, 1, 7, 1},
           .committed_writes =
               {// With checksums in home pages.
                {{0, 1024}, 10000},
                {{2040, 4}, 12040},
                // In a delta page.
                {{1100, 1}, 11100},
                {{5, 2}, 20005},
                {{1020, 1}, 21020},
                {{10, 3}, kHoleTag},
                // In the checkpoint log. The second discard unmaps an extent.
                {{6, 2}, 30006},
                {{200, 100}, kHoleTag},
                {{2032, 1016}, kHoleTag},
                {{1200, 16}, 31200},
                // Unflushed. The first batch crosses the end of the journal.
                {{400, 64}, 40400},
                {{7, 2}, 40007},
                {{500, 5}, kHoleTag}}},
          // A truncation dropped a write of block 40. The uncommitted write is in the journal.
          {.id = 2,
           .block_count = 64,
           .commit_seq = 4,
           .last_position = {2, 6},
           .last_epoch = {2, 5, 7, 1},
           .committed_writes = {{{0, 4}, 200}, {{20, 2}, 220}, {{30, 1}, 230}},
           .uncommitted_writes = {{{3, 2}, 253}}},
          // The uncommitted entries are in a spill.
          {.id = 3,
           .block_count = 64,
           .commit_seq = 2,
           .last_position = {2, 6},
           .last_epoch = {2, 4, 7, 1},
           .committed_writes = {{{0, 4}, 300}},
           .uncommitted_writes = {{{1, 2}, 311}, {{0, 1}, kHoleTag}, {{9, 1}, 319}}},
          // It is resyncing: it has copied blocks, and its log was reset.
          {.id = 5,
           .block_count = 64,
           .is_suspect = true,
           .commit_seq = 50,
           .last_position = {3, 50},
           .last_epoch = {3, 45, 141, 102},
           .committed_writes = {{{0, 4}, 500}, {{2, 10}, 552}}},
          // The journal creates and grows it. A checkpoint deletes replica 4, and the journal 6.
          {.id = 7,
           .block_count = 32,
           .is_suspect = true,
           .commit_seq = 2,
           .last_position = {1, 2},
           .last_epoch = {1, 1, 7, 1},
           .committed_writes = {{{30, 2}, 730}}}};
}

void ApplyWrites(const std::vector<ExpectedWrite>& writes, Tags& tags) {
  for (const auto& [blocks, first_tag] : writes) {
    for (uint32_t index = 0; index < blocks.count; ++index) {
      tags.at(blocks.first + index) = first_tag == kHoleTag ? kHoleTag : first_tag + index;
    }
  }
}

class Version1StoreTest : public testing::Test {
 protected:
  void SetUp() override {
    harness_.Kill();
    ASSERT_NO_FATAL_FAILURE(LoadFixtureImage(harness_.disk, "v1/store.img"));
    // What etcd would hold. A store that computes a lower progress makes every replica suspect.
    harness_.store_options.published_progress = StoreProgress{12, 1'074'081'792};
    const Status opened = harness_.Open();
    ASSERT_TRUE(opened) << opened.error().message;
    std::vector<uint64_t> ids;
    for (const ReplicaLog* log : harness_.store->GetReplicas()) ids.push_back(log->GetReplicaId());
    ASSERT_THAT(ids, ElementsAre(1, 2, 3, 5, 7));
  }

  Tags ReadAllBlocks(const ExpectedReplica& replica) {
    return harness_.Read(harness_.GetReplica(replica.id), {0, replica.block_count});
  }

  std::vector<uint8_t> GetMetadata(uint64_t replica_id) const {
    const ByteSpan metadata = harness_.GetReplica(replica_id).GetMetadata();
    return {metadata.begin(), metadata.end()};
  }

  StoreHarness harness_{{.device_size = 256 * kMiB}};
};

TEST_F(Version1StoreTest, HasItsIdentityLogsAndChangeRecord) {
  EXPECT_EQ(harness_.store->GetIdentity().cluster_id, 1);
  EXPECT_EQ(harness_.store->GetIdentity().store_id, 0xce63'9a27'887a'2771);
  EXPECT_FALSE(harness_.store->WasClosedCleanly());
  for (const ExpectedReplica& expected : ListExpectedReplicas()) {
    SCOPED_TRACE(expected.id);
    const ReplicaLog& log = harness_.GetReplica(expected.id);
    EXPECT_EQ(log.GetBlockCount(), expected.block_count);
    EXPECT_EQ(log.IsSuspect(), expected.is_suspect);
    EXPECT_EQ(log.GetCommitSeq(), expected.commit_seq);
    EXPECT_EQ(log.GetLastPosition(), expected.last_position);
    EXPECT_THAT(log.GetEpochs(), testing::Contains(expected.last_epoch));
  }
  EXPECT_THAT(GetMetadata(1), ElementsAre(1, 1, 1));
  EXPECT_THAT(GetMetadata(2), ElementsAre(2, 2));
  EXPECT_THAT(GetMetadata(7), ElementsAre(7));
  EXPECT_EQ(harness_.ListChangedBlocks(harness_.GetReplica(2), 0),
            (std::vector<BlockRange>{{0, 4}, {20, 2}, {30, 1}}));
}

TEST_F(Version1StoreTest, HasReplicaMetadataWithAResyncMark) {
  ReplicaMetadata metadata;
  ASSERT_TRUE(Decode(GetMetadata(5), metadata));
  const VolumeLayout expected_layout{
      .volume_id = 101,
      .generation = 102,
      .name = "vm1",
      .size_bytes = 262'144,
      .members = {{5, {111, "a:1"}, MemberRole::kVoter},
                  {104, {112, "b:2"}, MemberRole::kVoter},
                  {105, {113, "c:3"}, MemberRole::kLeaving},
                  {106, {114, "d:4"}, MemberRole::kJoining},
                  {107, {115, "e:5"}, MemberRole::kLearner}},
      .settings = {.request_limit = {.per_second = 121, .burst = 122},
                   .byte_limit = {.per_second = 123, .burst = 124},
                   .is_read_only = true,
                   .handover = Handover{"gateway1", 99}},
      .signature = {131, 132}};
  EXPECT_EQ(metadata.layout, expected_layout);
  EXPECT_EQ(metadata.promised_epoch, 4);
  EXPECT_EQ(metadata.promised_session_id, 141);
  EXPECT_EQ(metadata.matched_epoch, 3);
  EXPECT_EQ(metadata.seeded_replica_id, 107);
  const ResyncRecord resync = metadata.resync.value_or(ResyncRecord());
  EXPECT_EQ(resync.base, (LogPosition{.epoch = 1, .seq = 2}));
  EXPECT_EQ(resync.start_seq, 50);
  EXPECT_EQ(resync.cursor_block, 12);
}

TEST_F(Version1StoreTest, KeepsEveryBlockThroughWritesACompactionAndRestarts) {
  std::map<uint64_t, Tags> expected_tags;
  const auto verify_replicas = [&](const char* step) {
    for (const ExpectedReplica& replica : ListExpectedReplicas()) {
      EXPECT_EQ(ReadAllBlocks(replica), expected_tags[replica.id]) << replica.id << " " << step;
    }
  };
  for (const ExpectedReplica& replica : ListExpectedReplicas()) {
    expected_tags[replica.id].resize(replica.block_count, kHoleTag);
    ApplyWrites(replica.committed_writes, expected_tags[replica.id]);
  }
  verify_replicas("after recovery");

  for (const ExpectedReplica& replica : ListExpectedReplicas()) {
    harness_.AppendStable(harness_.GetReplica(replica.id), MakeWrite({14, 2}, 90000));
    ApplyWrites(replica.uncommitted_writes, expected_tags[replica.id]);
    ApplyWrites({{{14, 2}, 90000}}, expected_tags[replica.id]);
  }
  verify_replicas("after the writes");
  harness_.Restart();
  verify_replicas("after the first restart");

  const uint64_t compaction_count = harness_.simulation.GetEventCount("store.compaction");
  while (harness_.simulation.GetEventCount("store.compaction") == compaction_count) {
    for (ReplicaLog* log : harness_.store->GetReplicas()) {
      harness_.AppendStable(*log, MakeWrite({14, 2}, 90000));
      harness_.Flush(*log);
    }
  }
  harness_.Restart();
  verify_replicas("after a compaction and the second restart");
}

}  // namespace
}  // namespace walbd

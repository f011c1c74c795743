#include <gmock/gmock.h>

#include <set>

#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

using testing::HasSubstr;
using VolumeCreationTest = StubClusterTest;

size_t CountRacks(const VolumeLayout& layout, size_t nodes_per_rack) {
  std::set<uint64_t> racks;
  for (const Member& member : layout.members) {
    racks.insert((member.store.store_id - 1) / nodes_per_rack);
  }
  return racks.size();
}

TEST_F(VolumeCreationTest, RefusesBadNameAndSize) {
  AddNodes(3);
  EXPECT_THAT(Create("a/b").error().message, HasSubstr("invalid volume name"));
  for (const uint64_t size : {uint64_t{0}, kBlockSize + 1, kMaxVolumeSize + kBlockSize}) {
    EXPECT_EQ(Create("vm", size).error().code, ErrorCode::kInvalidArgument);
  }
  EXPECT_EQ(CountReplicas(), 0);
}

TEST_F(VolumeCreationTest, NeedsThreeNodesThatAnswer) {
  AddNodes(3);
  stores_[1].Stop();
  const Error error = Create("vm").error();
  EXPECT_EQ(error.code, ErrorCode::kUnavailable);
  EXPECT_THAT(error.message, HasSubstr("3 needed, 2 available"));
}

TEST_F(VolumeCreationTest, FullClusterSaysWhatFits) {
  AddNodes(2, 0, 10 * kGiB);
  AddNodes(1, 0, 3 * kGiB);
  ASSERT_TRUE(Create("first", 2 * kGiB));
  const Error error = Create("second", 2 * kGiB).error();
  EXPECT_EQ(error.code, ErrorCode::kNoSpace);
  EXPECT_THAT(error.message, HasSubstr("at most 1024 MiB fits"));
  EXPECT_TRUE(Create("second", kGiB));
  EXPECT_EQ(Create("first").error().code, ErrorCode::kAlreadyExists);
}

TEST_F(VolumeCreationTest, RecordIsNotAttachableWhileReplicasAreCreated) {
  AddNodes(3);
  InterruptAtRequest<CreateReplicaRequest>(stores_[0], CreateVolume(cluster_, {"vm", kGiB}));
  EXPECT_EQ(Await(catalog_.GetVolume("vm"))->state, VolumeState::kCreating);
  EXPECT_TRUE(Await(GetClusterStatus(cluster_))->volumes.empty());
}

TEST_F(VolumeCreationTest, InterruptedCreationIsTakenOverWithFreshIds) {
  AddNodes(3);
  InterruptAtRequest<CreateReplicaRequest>(stores_[0], CreateVolume(cluster_, {"vm", kGiB}));
  const VolumeLayout abandoned = Await(catalog_.GetVolume("vm"))->layout;
  const VolumeLayout layout = Create("vm").value();
  EXPECT_NE(layout.volume_id, abandoned.volume_id);
  for (const Member& member : abandoned.members) EXPECT_FALSE(layout.FindMember(member.replica_id));
  EXPECT_EQ(CountReplicas(), kReplicaCount);
}

TEST_F(VolumeCreationTest, ExactlyOneOfConcurrentCreationsSucceeds) {
  AddNodes(5);
  const std::vector<VolumeSpec> specs(8, {"vm", kGiB});
  size_t success_count = 0;
  for (const Result<VolumeLayout>& layout : Await(CreateVolumes(cluster_, specs))) {
    success_count += layout ? 1 : 0;
    EXPECT_TRUE(layout || layout.error().code == ErrorCode::kAlreadyExists);
  }
  EXPECT_EQ(success_count, 1);
  EXPECT_EQ(CountReplicas(), kReplicaCount);
}

TEST_F(VolumeCreationTest, StoreThatRefusesIsAvoidedAndNothingLeaks) {
  const auto refuse_creation = [](const Message& message) -> Status {
    if (!std::holds_alternative<CreateReplicaRequest>(message)) return {};
    return MakeError(ErrorCode::kNoSpace, "the store is full");
  };
  AddNodes(3);
  stores_[0].SetRequestHook(refuse_creation);
  EXPECT_THAT(Create("vm").error().message, HasSubstr("the store is full"));
  EXPECT_EQ(CountReplicas(), 0);
  EXPECT_TRUE(Await(catalog_.ListVolumes())->empty());

  AddNodes(1, 0, 2 * kGiB);
  EXPECT_TRUE(Create("vm"));
  EXPECT_EQ(CountReplicas(), kReplicaCount);
}

TEST_F(VolumeCreationTest, TwoRacksHoldAtMostTwoReplicasEach) {
  AddNodes(8, 4);
  for (const VolumeLayout& layout : CreateMany(50)) EXPECT_EQ(CountRacks(layout, 4), 2);
}

TEST_F(VolumeCreationTest, StoresFillInProportionToTheirCapacity) {
  AddNodes(6, 0, kTiB);
  AddNodes(6, 0, 2 * kTiB);
  CreateMany(600);
  for (size_t index = 0; index < stores_.size(); ++index) {
    EXPECT_NEAR(stores_[index].GetReplicas().size(), index < 6 ? 100 : 200, 2);
  }
}

TEST_F(VolumeCreationTest, SingleCreationsSampleFewStoresAndStayEven) {
  AddNodes(60, 10);
  for (int index = 0; index < 400; ++index) {
    EXPECT_EQ(CountRacks(Create(std::to_string(index)).value(), 10), kReplicaCount);
  }
  uint64_t request_count = 0;
  for (StubStore& store : stores_) {
    EXPECT_NEAR(store.GetReplicas().size(), 20, 2);
    request_count += store.GetRequestCount();
  }
  EXPECT_LE(request_count, 400 * 30);
}

TEST_F(VolumeCreationTest, SampleWithoutSpaceFallsBackToAllStores) {
  AddNodes(100, 0, kMiB);
  AddNodes(3);
  EXPECT_TRUE(Create("vm"));
}

TEST_F(VolumeCreationTest, ReplicasOfOneNodeHaveManyDifferentPeers) {
  AddNodes(60);
  std::set<uint64_t> peer_store_ids;
  for (const VolumeLayout& layout : CreateMany(1000)) {
    if (std::ranges::count(layout.members, stores_[0].GetAddress(), &Member::store) == 0) continue;
    for (const Member& member : layout.members) peer_store_ids.insert(member.store.store_id);
  }
  EXPECT_GT(peer_store_ids.size(), 35);
}

}  // namespace
}  // namespace walbd

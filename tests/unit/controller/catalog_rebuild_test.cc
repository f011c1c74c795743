#include "admin/catalog_rebuild.h"

#include <gmock/gmock.h>

#include "admin/node_admin.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using enum RebuildOutcome;

class CatalogRebuildTest : public StubClusterTest {
 protected:
  CatalogRebuildTest() { AddNodes(3); }

  void LoseMetadata() {
    server_.Clear();
    simulation_.RunFor(kLeaseTimeToLive);
  }

  std::vector<RebuildOutcome> Rebuild(RebuildOptions options = {}) {
    const auto volumes = Await(RebuildCatalog(cluster_, std::move(options))).value().volumes;
    std::vector<RebuildOutcome> outcomes(volumes.size());
    std::ranges::transform(volumes, outcomes.begin(), &UnrecordedVolume::outcome);
    return outcomes;
  }

  // Deletes a volume, and puts the replicas on the first `store_count` stores back.
  void DeleteLeavingReplicas(const VolumeLayout& layout, size_t store_count) {
    std::vector<std::map<uint64_t, StubStore::Replica>> replicas(store_count);
    for (size_t index = 0; index < store_count; ++index)
      replicas[index] = stores_[index].GetReplicas();
    ASSERT_TRUE(Await(DeleteVolume(cluster_, layout.name)));
    for (size_t index = 0; index < store_count; ++index)
      stores_[index].GetReplicas() = replicas[index];
  }

  Result<VolumeLayout> LookUp(const std::string& name) {
    return Await(catalog_.LookUpVolume(name));
  }
};

TEST_F(CatalogRebuildTest, NewestLayoutWinsAndASecondRunChangesNothing) {
  const Member stale_member = Create("vm")->members[0];
  const StubStore::Replica stale_replica = GetReplica(stale_member);
  const VolumeLayout layout = Await(ResizeVolume(cluster_, "vm", 2 * kGiB)).value();
  GetReplica(stale_member) = stale_replica;
  LoseMetadata();
  EXPECT_THAT(Rebuild({.is_dry_run = true}), ElementsAre(kRestored));
  EXPECT_FALSE(LookUp("vm"));
  EXPECT_THAT(Rebuild(), ElementsAre(kRestored));
  EXPECT_EQ(LookUp("vm").value(), layout);
  EXPECT_THAT(Rebuild(), IsEmpty());
}

TEST_F(CatalogRebuildTest, RemnantOfADeletedVolumeDoesNotTakeTheReusedName) {
  const VolumeLayout deleted = Create("vm").value();
  DeleteLeavingReplicas(deleted, 1);
  const VolumeLayout layout = Create("vm").value();
  EXPECT_THAT(Rebuild(), IsEmpty());
  LoseMetadata();
  EXPECT_THAT(Rebuild(), testing::UnorderedElementsAre(kRestored, kNoQuorum));
  EXPECT_EQ(LookUp("vm").value(), layout);

  EXPECT_THAT(Rebuild({.volume_ids = {deleted.volume_id}}), ElementsAre(kRestored));
  EXPECT_TRUE(Await(DeleteVolume(cluster_, fmt::format("vm.{:016x}", deleted.volume_id))));
  EXPECT_EQ(CountReplicas(), 3);
}

TEST_F(CatalogRebuildTest, TwoIntactVolumesOfOneNameAreLeftToTheOperator) {
  DeleteLeavingReplicas(Create("vm").value(), 2);
  const VolumeLayout layout = Create("vm").value();
  LoseMetadata();
  EXPECT_THAT(Rebuild(), ElementsAre(kNameConflict, kNameConflict));
  EXPECT_THAT(Rebuild({.volume_ids = {layout.volume_id}}), ElementsAre(kRestored));
  EXPECT_EQ(LookUp("vm").value(), layout);
  EXPECT_THAT(Rebuild(), ElementsAre(kNameConflict));
  EXPECT_FALSE(Await(RebuildCatalog(cluster_, {.volume_ids = {layout.volume_id}})));
}

TEST_F(CatalogRebuildTest, VolumeOfAVmIsNotRenamedForAnOutdatedRecord) {
  ASSERT_TRUE(Create("vm"));
  const MemoryKeyValueServer::Snapshot snapshot = server_.TakeSnapshot();
  ASSERT_TRUE(Await(DeleteVolume(cluster_, "vm")));
  const VolumeLayout layout = Create("vm").value();
  server_.Restore(snapshot);
  for (const Member& member : layout.members) {
    GetReplica(member).status.ownership = {.epoch = 1,
                                           .legacy = {.attachment = LegacyAttachment{"gateway0"}}};
  }
  EXPECT_THAT(Rebuild({.volume_ids = {layout.volume_id}}), ElementsAre(kNameConflict));
  ASSERT_TRUE(Await(DeleteVolume(cluster_, "vm")));
  EXPECT_THAT(Rebuild({.volume_ids = {layout.volume_id}}), ElementsAre(kRestored));
  EXPECT_EQ(LookUp("vm").value(), layout);
}

TEST_F(CatalogRebuildTest, VolumeWithAClientKeepsItsNameAmongSeveralIds) {
  const VolumeLayout first = Create("vm").value();
  DeleteLeavingReplicas(first, 3);
  const VolumeLayout second = Create("vm").value();
  for (const VolumeLayout* attached : {&first, &second}) {
    LoseMetadata();
    ReplicaStatus& status = GetReplica(attached->members[0]).status;
    status.has_client_owner = true;
    EXPECT_THAT(Rebuild({.volume_ids = {first.volume_id, second.volume_id}}),
                ElementsAre(kRestored, kRestored));
    EXPECT_EQ(LookUp("vm")->volume_id, attached->volume_id);
    status.has_client_owner = false;
  }
}

TEST_F(CatalogRebuildTest, AbsentStoreNeedsTheOptionAndAQuorumAndSkipsGenerations) {
  ASSERT_TRUE(Create("vm"));
  LoseMetadata();
  const auto refuse = [](const Message& /*message*/) -> Status {
    return MakeError(ErrorCode::kUnavailable, "down");
  };
  stores_[0].Stop();
  stores_[1].SetRequestHook(refuse);
  EXPECT_THAT(Rebuild({.ignores_absent_stores = true}), ElementsAre(kStoreAbsent));
  stores_[1].SetRequestHook(nullptr);
  EXPECT_THAT(Rebuild(), ElementsAre(kStoreAbsent));
  EXPECT_THAT(Rebuild({.ignores_absent_stores = true}), ElementsAre(kRestored));
  EXPECT_GT(LookUp("vm")->generation, 100);
  for (const size_t index : {1, 2}) {
    EXPECT_EQ(stores_[index].GetReplicas().begin()->second.layout, LookUp("vm").value());
  }
}

TEST_F(CatalogRebuildTest, NodesAndStatusAccountForAVolumeWithoutARecord) {
  ASSERT_TRUE(Create("vm"));
  AddNodes(1);
  LoseMetadata();
  const NodeNames holder{"node0"};
  const NodeNames other{"node3"};
  EXPECT_EQ(Await(GetClusterStatus(cluster_)).value().health, Health::kDegraded);
  EXPECT_THAT(Await(FindStopBlockers(cluster_, holder)).value(),
              ElementsAre(testing::Field(&StopBlocker::volume_name, "vm")));
  EXPECT_THAT(Await(FindStopBlockers(cluster_, other)).value(), IsEmpty());
  ASSERT_TRUE(Await(StartDrain(cluster_, holder, /*is_forced=*/false)));
  EXPECT_EQ(Await(GetDrainProgress(cluster_, holder)).value().remaining_replica_count, 1);

  stores_.pop_front();
  simulation_.RunFor(2 * kLeaseTimeToLive);
  EXPECT_EQ(Await(GetDrainProgress(cluster_, holder)).value().remaining_replica_count, 1);
  const Status removed = Await(RemoveNodes(cluster_, holder));
  ASSERT_FALSE(removed);
  EXPECT_THAT(removed.error().message, testing::HasSubstr("catalog rebuild"));
}

TEST_F(CatalogRebuildTest, ReplicaOfADeletedVolumeIsNoProblem) {
  DeleteLeavingReplicas(Create("vm").value(), 1);
  EXPECT_EQ(Await(GetClusterStatus(cluster_)).value().health, Health::kOk);
  EXPECT_THAT(Await(FindStopBlockers(cluster_, {"node0"})).value(), IsEmpty());
}

TEST_F(CatalogRebuildTest, TombstoneIsTrimmedOnlyWhenOldAndWhenEveryStoreDeniesAReplica) {
  const VolumeLayout layout = Create("vm").value();
  const auto has_tombstone = [&] { return Await(catalog_.HasTombstone(layout.volume_id)).value(); };
  StartController({.tombstone_retention = 100s});
  simulation_.RunFor(90s);
  DeleteLeavingReplicas(layout, 1);
  bool answers_status = false;
  stores_[0].SetRequestHook([&](const Message& message) -> Status {
    if (answers_status && !std::holds_alternative<DeleteReplicaRequest>(message)) return {};
    return MakeError(ErrorCode::kUnavailable, "refused");
  });
  for (const bool answers : {false, true}) {
    answers_status = answers;
    simulation_.RunFor(400s);
    EXPECT_TRUE(has_tombstone());
  }
  stores_[0].SetRequestHook(nullptr);
  simulation_.RunFor(150s);
  EXPECT_FALSE(has_tombstone());
  EXPECT_EQ(CountReplicas(), 0);

  const VolumeLayout recent = Create("recent").value();
  ASSERT_TRUE(Await(DeleteVolume(cluster_, "recent")));
  simulation_.RunFor(99s);
  EXPECT_TRUE(Await(catalog_.HasTombstone(recent.volume_id)).value());
}

TEST_F(CatalogRebuildTest, TombstoneKeepsItsRetentionAfterTheRevisionWentBack) {
  for (int index = 0; index < 100; ++index) {
    ASSERT_TRUE(Await(cluster_.metadata.Commit({.mutations = {{"key", "value"}}})));
  }
  StartController({.tombstone_retention = 100s});
  simulation_.RunFor(50s);
  LoseMetadata();
  const VolumeLayout layout = Create("vm").value();
  ASSERT_TRUE(Await(DeleteVolume(cluster_, "vm")));
  simulation_.RunFor(99s);
  EXPECT_TRUE(Await(catalog_.HasTombstone(layout.volume_id)).value());
}

}  // namespace
}  // namespace walbd

#include "tests/unit/metadata/sample_records.h"
#include "tests/unit/metadata/simulated_fixture.h"

namespace walbd {
namespace {

class CatalogTest : public SimulatedFixture {
 protected:
  // The next request of `store_` is applied, and its reply is lost.
  void LoseNextReply() {
    store_.SetFaults({.lost_reply_percent = 100});
    simulation_.Schedule(1s, [this] { store_.SetFaults({}); });
  }
};

TEST_F(CatalogTest, FirstClusterIdWins) {
  EXPECT_EQ(Await(catalog_.GetClusterId()).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(Await(catalog_.InitializeCluster(7)).value(), 7);
  EXPECT_EQ(Await(catalog_.InitializeCluster(8)).value(), 7);
}

TEST_F(CatalogTest, OnlyAnActiveVolumeCanBeLookedUp) {
  EXPECT_EQ(Await(catalog_.LookUpVolume("../x")).error().code, ErrorCode::kInvalidArgument);
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).error().code, ErrorCode::kNotFound);
  VolumeRecord record = MakeVolumeRecord("vm");
  for (const auto& [state, code] : {std::pair(VolumeState::kCreating, ErrorCode::kNotFound),
                                    std::pair(VolumeState::kRecovering, ErrorCode::kConflict),
                                    std::pair(VolumeState::kDeleting, ErrorCode::kConflict)}) {
    record.state = state;
    record = Await(catalog_.UpdateVolume(record)).value();
    EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).error().code, code);
  }
  record.state = VolumeState::kActive;
  ASSERT_TRUE(Await(catalog_.UpdateVolume(record)));
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).value(), record.layout);
}

TEST_F(CatalogTest, StaleRevisionChangesNothing) {
  VolumeRecord stale = Await(catalog_.UpdateVolume(MakeVolumeRecord("vm"))).value();
  VolumeRecord current = stale;
  current.layout.generation = 2;
  current = Await(catalog_.UpdateVolume(current)).value();
  stale.layout.generation = 3;
  EXPECT_EQ(Await(catalog_.UpdateVolume(stale)).error().code, ErrorCode::kConflict);
  EXPECT_EQ(Await(catalog_.RemoveVolume(stale)).error().code, ErrorCode::kConflict);
  EXPECT_FALSE(Await(catalog_.HasTombstone(stale.layout.volume_id)).value());
  EXPECT_EQ(Await(catalog_.ListVolumes()).value(), std::vector{current});
}

TEST_F(CatalogTest, ChangesSucceedDespiteALostReply) {
  Catalog unreliable_catalog(store_);
  LoseNextReply();
  const VolumeRecord record =
      Await(unreliable_catalog.UpdateVolume(MakeVolumeRecord("vm"))).value();
  EXPECT_EQ(Await(catalog_.GetVolume("vm")).value(), record);
  LoseNextReply();
  EXPECT_TRUE(Await(unreliable_catalog.RemoveVolume(record)));
  EXPECT_TRUE(Await(catalog_.HasTombstone(record.layout.volume_id)).value());
  EXPECT_TRUE(Await(catalog_.ListVolumes())->empty());
}

}  // namespace
}  // namespace walbd

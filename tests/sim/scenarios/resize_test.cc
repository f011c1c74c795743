// A recorded size is one that the stores have reserved, and no layout makes a volume smaller.

#include <gtest/gtest.h>

#include <array>

#include "admin/catalog_rebuild.h"
#include "controller/layout_conflict.h"
#include "controller/volume_resize.h"
#include "io/concurrency.h"
#include "metadata/keys.h"
#include "protocol/recovery_epoch.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

class ResizeTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, ResizeTest, ScenarioTest::GetSeeds());

uint64_t FetchUnreservedBytes(Scenario& scenario) {
  const StoreStatus store = scenario.FetchClusterStatus().value().nodes.at(kA).stores.at(0);
  return store.record.reservable_bytes -
         store.statistics.value_or(StoreStatistics()).reserved_bytes;
}

// Returns a successor of the first volume's layout, signed, and known to nobody.
VolumeLayout MakeLargerLayout(Scenario& scenario) {
  VolumeLayout layout = scenario.GetLayout(scenario.GetVolume());
  layout.size_bytes *= 2;
  layout.AdvanceMembership();
  layout.signature = ComputeSignature(layout, kLayoutKey);
  return layout;
}

TEST_P(ResizeTest, ResizeThatLosesARaceForSpaceChangesNothing) {
  Scenario scenario(GetParam(), {.volume_block_counts = {1024, 1024}});
  const uint64_t unreserved_bytes = FetchUnreservedBytes(scenario);
  const uint64_t added_bytes = RoundUp(unreserved_bytes * 3 / 5, 4 * kMiB);
  const std::array layouts{scenario.GetLayout(scenario.GetVolume(0)),
                           scenario.GetLayout(scenario.GetVolume(1))};
  std::array<Result<VolumeLayout>, 2> results;
  TaskGroup tasks;
  for (size_t index = 0; index < layouts.size(); ++index) {
    tasks.Spawn(AssignResult(ResizeVolume(scenario.GetAdminAccess(), layouts.at(index).name,
                                          layouts.at(index).size_bytes + added_bytes),
                             results.at(index)));
  }
  scenario.WaitUntil("both commands end", [&] { return tasks.GetTaskCount() == 0; });
  ASSERT_NE(results[0].has_value(), results[1].has_value());
  const size_t failed_index = results[0] ? 1 : 0;
  EXPECT_EQ(results.at(failed_index).error().code, ErrorCode::kNoSpace);
  ASSERT_EQ(scenario.GetLayout(scenario.GetVolume(failed_index)), layouts.at(failed_index));
  // A store rounds to extents.
  EXPECT_NEAR(FetchUnreservedBytes(scenario), unreserved_bytes - added_bytes, 4 * kMiB);
  scenario.WriteBlock(scenario.Attach(kFirstGateway, AttachMode::kClient, {}, failed_index), 0);
}

TEST_P(ResizeTest, ResizeThatTheLastStoreRefusesKeepsNoReservation) {
  Scenario scenario(GetParam(), {.volume_block_counts = {1024, 1024}});
  const uint64_t unreserved_bytes = FetchUnreservedBytes(scenario);
  const VolumeStatus volume = scenario.FetchClusterStatus().value().volumes.at(0);
  const uint64_t size_bytes = RoundUp(unreserved_bytes * 3 / 5, 4 * kMiB);
  const VolumeLayout other = scenario.GetLayout(scenario.GetVolume(1));
  const Member last = std::ranges::max(other.members, {}, &Member::store);
  SetLayoutRequest request{last.replica_id, other, false, size_bytes};
  ASSERT_TRUE(scenario.CallStore(last.store, request));
  Simulation& simulation = scenario.GetSimulation();
  const Topology topology =
      simulation.RunTask(ReadTopology(scenario.GetAdmin().GetMetadata())).value();
  EXPECT_FALSE(
      simulation.RunTask(ReserveSize(scenario.GetAdminAccess(), topology, volume, size_bytes)));
  request.next_size_bytes = 0;
  ASSERT_TRUE(scenario.CallStore(last.store, request));
  for (const size_t index : {kB, kC}) {
    EXPECT_EQ(scenario.FetchStatistics(index).reserved_bytes,
              scenario.FetchStatistics(kA).reserved_bytes);
  }
  EXPECT_EQ(FetchUnreservedBytes(scenario), unreserved_bytes);
}

// The record has skipped generations, as after `catalog rebuild`, and has reached no replica. A
// lost resize takes effect meanwhile.
TEST_P(ResizeTest, LaterLayoutDoesNotShrinkAWrittenVolume) {
  Scenario scenario(GetParam());
  Client& client = scenario.Attach(kFirstGateway);
  scenario.GetControllers().front().Kill();
  const VolumeLayout larger = MakeLargerLayout(scenario);
  Simulation& simulation = scenario.GetSimulation();
  Catalog catalog(scenario.GetAdmin().GetMetadata());
  VolumeRecord record = simulation.RunTask(catalog.GetVolume(larger.name)).value();
  record.layout.AdvanceMembership(kGenerationGap);
  ASSERT_TRUE(simulation.RunTask(CommitVolumeRecord(scenario.GetAdminAccess(), record)));
  const Member& member = larger.members[0];
  ASSERT_TRUE(scenario.CallStore(member.store, SetLayoutRequest{member.replica_id, larger}));
  scenario.WaitUntil("the volume grows",
                     [&] { return client.session.GetBlockCount() == larger.GetBlockCount(); });
  const uint64_t last_block = larger.GetBlockCount() - 1;
  const uint64_t write_id = scenario.WriteBlock(client, last_block);

  scenario.ClearFaults();
  scenario.RunFor(20s);
  ASSERT_EQ(scenario.GetLayout(scenario.GetVolume()).size_bytes, larger.size_bytes);
  EXPECT_EQ(scenario.ReadBlock(client, last_block), write_id);
}

TEST_P(ResizeTest, ResizeOnAStoreThatWasAbsentFromARebuildTakesEffect) {
  Scenario scenario(GetParam());
  scenario.WriteAndDetach();
  scenario.GetControllers().front().Kill();
  const VolumeLayout larger = MakeLargerLayout(scenario);
  const Member& member = larger.members[0];
  ASSERT_TRUE(scenario.CallStore(member.store, SetLayoutRequest{member.replica_id, larger}));
  scenario.GetMemberNode(member).Kill(KillMode::kCrash);
  Simulation& simulation = scenario.GetSimulation();
  const Transaction loss{.mutations = {{keys::GetVolumeKey(larger.name), std::nullopt}}};
  ASSERT_TRUE(simulation.RunTask(scenario.GetAdmin().GetMetadata().Commit(loss)));
  ASSERT_TRUE(simulation.RunTask(
      RebuildCatalog(scenario.GetAdminAccess(), {.ignores_absent_stores = true})));
  scenario.ClearFaults();
  scenario.RunFor(20s);
  EXPECT_EQ(scenario.GetLayout(scenario.GetVolume()).size_bytes, larger.size_bytes);
}

}  // namespace
}  // namespace walbd::sim

// A clone starts as its snapshot, neither sees the other's later writes (P9), and a clone's gateway
// reaches nothing else of the parent (P8).

#include <array>

#include "admin/node_admin.h"
#include "admin/replica_move.h"
#include "controller/snapshot_admin.h"
#include "io/concurrency.h"
#include "metadata/keys.h"
#include "protocol/snapshot_messages.h"
#include "tests/sim/cluster/volume_commands.h"
#include "tests/sim/random_run/catalog_loss.h"
#include "tests/sim/scenarios/clone_scenario.h"

namespace walbd::sim {
namespace {

class CloneTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Seeds, CloneTest, ScenarioTest::GetSeeds());

using CloneSnapshot = CloneScenario::Snapshot;

uint64_t CountUsedBytes(CloneScenario& scenario) {
  uint64_t size_bytes = 0;
  for (size_t index = 0; index < scenario.GetNodes().size(); ++index) {
    const StoreStatistics statistics = scenario.FetchStatistics(index);
    size_bytes += statistics.allocated_bytes + statistics.reserved_bytes;
  }
  return size_bytes;
}

TEST_P(CloneTest, P9DiscardedBlockReadsAsZerosAndPartialWriteMergesWithTheParent) {
  CloneScenario scenario(GetParam());
  CheckedVolume& clone = scenario.Clone(scenario.CreateImage());
  Client* client = &scenario.AttachVolume(clone);
  const uint64_t inherited_id = scenario.ReadBlock(*client, 1);
  EXPECT_NE(inherited_id, kZeroContent);
  scenario.Submit(*client, RequestKind::kWrite, {kCellsPerBlock + 2, kCellsPerBlock + 3});
  scenario.Submit(*client, RequestKind::kWriteZeroes, CellRange::FromBlocks(500, 200));
  // Two partial discards leave a block of zeros, which must not become a hole.
  scenario.Submit(*client, RequestKind::kWriteZeroes, {0, 2});
  scenario.Submit(*client, RequestKind::kWriteZeroes, {2, kCellsPerBlock});
  scenario.Detach(*client);
  scenario.CutAllPower();
  scenario.ClearFaults();
  client = &scenario.AttachVolume(clone);
  EXPECT_EQ(scenario.ReadBlock(*client, 0), kZeroContent);
  EXPECT_EQ(scenario.ReadBlock(*client, 1), inherited_id);
  EXPECT_EQ(scenario.ReadBlock(*client, 550), kZeroContent);
  scenario.ReadAllBlocks(*client);
}

TEST_P(CloneTest, P9ClonesOfClonesAreIndependentUpToTheDepthLimit) {
  CloneScenario scenario(GetParam());
  CloneSnapshot* snapshot = &scenario.CreateImage();
  scenario.AttachVolume(scenario.GetVolume());
  for (size_t depth = 0; depth < kMaxAncestorCount; ++depth) {
    CheckedVolume& clone = scenario.Clone(*snapshot);
    scenario.AttachVolume(clone);
    for (Client* client : scenario.ListClients()) scenario.RunWorkload(*client, 100);
    snapshot = &scenario.CreateSnapshot(clone);
  }
  EXPECT_THAT(scenario.Run(scenario.GetOperator().Clone(*snapshot)),
              FailsWith(ErrorCode::kInvalidArgument, "flatten it first"));
}

TEST_P(CloneTest, P9CloneSurvivesResyncResizeAndALossOfTheCatalog) {
  CloneScenario scenario(GetParam());
  CheckedVolume& clone = scenario.Clone(scenario.CreateImage());
  Client& client = scenario.AttachVolume(clone);
  scenario.ForceResync(client, kC);
  scenario.Submit(client, RequestKind::kWriteZeroes, CellRange::FromBlocks(300, 400));
  scenario.StartNodes({kC});
  CheckHealthBecomesOk(scenario);
  ASSERT_TRUE(scenario.Run(ResizeVolume(scenario.GetAdminAccess(), clone.name, 8 * kMiB)));
  clone.block_count = 8 * kMiB / kBlockSize;
  RestoreAndRebuildCatalog(scenario, {});
  EXPECT_THAT(scenario.Run(scenario.GetOperator().DeleteVolume(scenario.GetVolume())),
              FailsWith(ErrorCode::kConflict, "1 clone: volume1"));
}

TEST_P(CloneTest, F4PausedOrDeadReplicasOfTheParentDelayNoRead) {
  CloneScenario scenario(GetParam(), {.node_count = 6});
  CheckedVolume& clone = scenario.Clone(scenario.CreateImage());
  const std::vector<Member> members = scenario.GetLayout(scenario.GetVolume()).members;
  Client& client = scenario.AttachVolume(clone, {.read_probability = 1});
  for (const Member& member : members) {
    scenario.GetMemberNode(member).Pause();
    scenario.RunWorkload(client, 200);
    scenario.GetMemberNode(member).Resume();
    scenario.RunFor(1s);
  }
  EXPECT_LT(client.session.GetMaxLatency(), kMaxStall);
}

TEST_P(CloneTest, P9CloneFindsAParentWhoseReplicasHaveAllMoved) {
  CloneScenario scenario(GetParam(), {.node_count = 6});
  CheckedVolume& parent = scenario.GetVolume();
  Client& client = scenario.AttachVolume(scenario.Clone(scenario.CreateImage()));
  for (const Member& member : scenario.GetLayout(parent).members) {
    const MoveOptions options{.source = member.store.address, .waits = true};
    const Result<Member> moved =
        scenario.Run(MoveReplica(scenario.GetAdminAccess(), parent.name, options));
    ASSERT_TRUE(moved) << moved.error().message;
    scenario.RunFor(10s);
  }
  scenario.GetMetadataServer().SetDown(true);
  scenario.ReadAllBlocks(client);
  EXPECT_GT(scenario.GetEventCount("writer.ancestor_looked_up"), 0);
}

// Release 0.4 could rename a parent in a restore or a rebuild of the catalog.
TEST_P(CloneTest, CloneFindsARenamedParentByItsId) {
  CloneScenario scenario(GetParam(), {.node_count = 6});
  CheckedVolume& parent = scenario.GetVolume();
  CheckedVolume& clone = scenario.Clone(scenario.CreateImage());
  Catalog catalog(scenario.GetAdmin().GetMetadata());
  VolumeRecord record = scenario.Run(catalog.GetVolume(parent.name)).value();
  record.previous_name = parent.name;
  record.layout.name = parent.name = "renamed";
  record.layout.AdvanceMembership();
  ASSERT_TRUE(scenario.Run(CommitVolumeRecord(scenario.GetAdminAccess(), record)));
  for (const Member& member : record.layout.members) {
    scenario.RunFor(10s);
    const MoveOptions options{.source = member.store.address, .waits = true};
    ASSERT_TRUE(scenario.Run(MoveReplica(scenario.GetAdminAccess(), parent.name, options)));
  }
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.FetchClusterStatus().value().health, Health::kOk);
  scenario.ReadAllBlocks(scenario.AttachVolume(clone));
}

TEST_P(CloneTest, StatusAndSafeToStopKnowTheParent) {
  CloneScenario scenario(GetParam(), {.node_count = 6});
  CheckedVolume& clone = scenario.Clone(scenario.CreateImage());
  const std::vector<Member> members = scenario.GetLayout(scenario.GetVolume()).members;
  NodeNames node_names;
  for (const Member& member : members)
    node_names.push_back(scenario.GetMemberNode(member).GetName());
  const auto blockers = scenario.Run(FindStopBlockers(scenario.GetAdminAccess(), node_names));
  EXPECT_THAT(blockers.value(),
              testing::Contains(testing::FieldsAre(clone.name, testing::HasSubstr("volume0"))));
  for (const Member& member : members) scenario.GetMemberNode(member).Kill();
  for (const VolumeStatus& status :
       {scenario.Run(GetVolumeStatus(scenario.GetAdminAccess(), clone.name)).value(),
        scenario.FetchClusterStatus().value().volumes.at(1)}) {
    EXPECT_EQ(status.health, Health::kUnavailable);
    EXPECT_THAT(status.problem, testing::HasSubstr("its ancestor volume0 has no replica"));
  }
}

TEST_P(CloneTest, P8GatewayOfACloneReadsOnlyThatSnapshotAndOnlyWhileGranted) {
  CloneScenario scenario(GetParam(), {.gateway_access = GatewayAccess::kConfined});
  CheckedVolume& parent = scenario.GetVolume();
  CloneSnapshot& image = scenario.CreateImage();
  const CloneSnapshot& other = scenario.CreateSnapshot(parent);
  CheckedVolume& clone = scenario.Clone(image);
  ASSERT_TRUE(scenario.Run(EndGrants(scenario, parent, std::nullopt)));
  Client& client = scenario.AttachVolume(clone);
  for (int count = 0; count < 3; ++count) {
    scenario.ReadAllBlocks(client);
    scenario.RunFor(count * kAncestorTicketLifetime);
  }
  scenario.Detach(client);

  const auto call = [&](size_t gateway_index, const Member& member, auto request) {
    request.replica_id = member.replica_id;
    return scenario.Run(
        scenario.GetGateway(gateway_index).GetStoreClient().Call(member.store, request, 1s));
  };
  const Member clone_member = scenario.GetLayout(clone).members.front();
  const Member member = scenario.GetLayout(parent).members.front();
  const GetAncestorTicketRequest ticket_request{.snapshot_id = image.id};
  const AncestorTicket ticket = call(kFirstGateway, clone_member, ticket_request).value();
  const ReadSnapshotRequest read{{.ranges = {{0, 1}}}, image.id, ticket};
  const ListSnapshotBlocksRequest list{.snapshot_id = image.id, .ticket = ticket};
  EXPECT_TRUE(call(kFirstGateway, member, read));
  EXPECT_TRUE(call(kFirstGateway, member, list));

  const auto is_denied = FailsWith(ErrorCode::kPermissionDenied, "is not granted");
  ReadSnapshotRequest changed = read;
  changed.snapshot_id = other.id;
  EXPECT_THAT(call(kFirstGateway, member, changed), is_denied);
  changed = read;
  ++changed.ticket.expiry_unix_time_s;
  EXPECT_THAT(call(kFirstGateway, member, changed), is_denied);
  ListSnapshotBlocksRequest changes = list;
  changes.base_snapshot_id = other.id;
  EXPECT_THAT(call(kFirstGateway, member, changes), is_denied);
  EXPECT_THAT(call(kSecondGateway, member, read), is_denied);
  EXPECT_THAT(call(kFirstGateway, member, ReadBlocksRequest{.ranges = {{0, 1}}}), is_denied);
  EXPECT_THAT(call(kFirstGateway, clone_member, GetAncestorTicketRequest{.snapshot_id = other.id}),
              FailsWith(ErrorCode::kNotFound, "does not inherit"));

  ASSERT_TRUE(scenario.Run(EndGrants(scenario, clone, std::nullopt)));
  EXPECT_THAT(call(kFirstGateway, clone_member, ticket_request), is_denied);
  scenario.RunFor(kAncestorTicketLifetime);
  EXPECT_THAT(call(kFirstGateway, member, read), is_denied);
}

TEST_P(CloneTest, P9OneOfAConcurrentCloningAndDeletionFails) {
  CloneScenario scenario(GetParam());
  CloneOperator& commands = scenario.GetOperator();
  CheckedVolume& parent = scenario.GetVolume();
  std::array<int, 2> win_counts{};
  for (Duration delay = -12ms; delay < 12ms && !scenario.HasViolation(); delay += 300us) {
    CloneSnapshot& snapshot = scenario.CreateSnapshot(parent);
    // The first clone also changes the parent's layout, which a later one does not.
    ASSERT_TRUE(scenario.Run(commands.DeleteVolume(scenario.Clone(snapshot))));
    Result<CheckedVolume*> clone;
    Status deleted;
    TaskGroup tasks;
    if (delay < 0ms) tasks.Spawn(AssignResult(commands.DeleteSnapshot(snapshot), deleted));
    if (delay < 0ms) scenario.RunFor(-delay);
    tasks.Spawn(AssignResult(commands.Clone(snapshot), clone));
    if (delay >= 0ms) scenario.RunFor(delay);
    if (delay >= 0ms) tasks.Spawn(AssignResult(commands.DeleteSnapshot(snapshot), deleted));
    scenario.WaitUntil("both commands end", [&tasks] { return tasks.GetTaskCount() == 0; });
    ASSERT_FALSE(clone && deleted);
    win_counts[0] += clone.has_value();
    win_counts[1] += deleted.has_value();
    if (clone) {
      ASSERT_TRUE(scenario.Run(commands.DeleteVolume(**clone)));
    }
    if (!deleted) {
      ASSERT_TRUE(scenario.Run(commands.DeleteSnapshot(snapshot)));
    }
  }
  EXPECT_THAT(win_counts, testing::Each(testing::Gt(0)));
}

TEST_P(CloneTest, P9CloneThatEtcdHasLostStillKeepsItsParent) {
  CloneScenario scenario(GetParam());
  CloneSnapshot& image = scenario.CreateImage();
  const MemoryKeyValueServer::Snapshot backup = scenario.GetMetadataServer().TakeSnapshot();
  scenario.Clone(image);
  scenario.GetMetadataServer().Restore(backup);
  for (int count = 0; count < 10; ++count) {
    EXPECT_FALSE(scenario.Run(scenario.GetOperator().DeleteSnapshot(image)));
    EXPECT_FALSE(scenario.Run(DeleteVolume(scenario.GetAdminAccess(), "volume0")));
    scenario.RunFor(count * 2s);
  }
  RestoreAndRebuildCatalog(scenario, backup);
}

TEST_P(CloneTest, P9EveryOrderOfDeletionsKeepsTheSurvivorsAndReturnsAllSpace) {
  CloneScenario scenario(GetParam(), {.volume_block_counts = {}});
  CloneOperator& commands = scenario.GetOperator();
  const uint64_t initial_bytes = CountUsedBytes(scenario);
  std::string order = "csv";  // The clone, the snapshot and the volume.
  do {
    ASSERT_TRUE(scenario.Run(scenario.AddVolume(1024)));
    CheckedVolume& parent = scenario.GetVolume();
    CloneSnapshot& image = scenario.CreateImage();
    CheckedVolume& clone = scenario.Clone(image);
    for (CheckedVolume* volume : {&parent, &clone})
      scenario.RunWorkload(scenario.AttachVolume(*volume), 100);
    for (const char object : order) {
      const auto exists = [&](CheckedVolume& volume) {
        return std::ranges::count(scenario.GetVolumes(), &volume) > 0;
      };
      if (object == 's' && !exists(parent)) continue;
      const bool is_refused = object != 'c' && exists(clone);
      const Status deleted =
          scenario.Run(object == 's' ? commands.DeleteSnapshot(image)
                                     : commands.DeleteVolume(object == 'c' ? clone : parent));
      if (is_refused) {
        EXPECT_THAT(deleted, FailsWith(ErrorCode::kConflict, "1 clone: " + clone.name)) << order;
        scenario.CutAllPower();
        scenario.ClearFaults();
      } else {
        EXPECT_TRUE(deleted) << order << ": " << deleted.error().message;
      }
      CheckConvergence(scenario);
    }
    if (!scenario.GetVolumes().empty()) {
      ASSERT_TRUE(scenario.Run(commands.DeleteVolume(parent)));
    }
    EXPECT_TRUE(scenario.PollUntil([&] { return CountUsedBytes(scenario) == initial_bytes; }, 60s));
  } while (std::ranges::next_permutation(order).found);
}

}  // namespace
}  // namespace walbd::sim

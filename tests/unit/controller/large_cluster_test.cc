// The controller and the commands, where the cluster is too large to be surveyed often.

#include <fmt/core.h>

#include <ctime>

#include "controller/assessment.h"
#include "metadata/keys.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

class LargeClusterTest : public StubClusterTest {
 protected:
  void CreateCluster(size_t node_count, size_t volume_count, uint64_t snapshots_per_volume) {
    AddNodes(node_count, node_count / 10, 100 * kTiB);
    layouts_ = CreateMany(volume_count);
    if (snapshots_per_volume > 0) AddSnapshots(snapshots_per_volume);
    StartController();
    simulation_.RunFor(30s);
  }

  void AddSnapshots(uint64_t snapshots_per_volume) {
    std::vector<VolumeRecord> records = Await(catalog_.ListVolumes()).value();
    for (VolumeRecord& record : records) {
      for (uint64_t id = 1; id <= snapshots_per_volume; ++id) {
        record.layout.settings.snapshots.records.push_back(
            {id, fmt::format("daily-{}", id), kGiB, 1'800'000'000});
      }
      for (const Member& member : record.layout.members) GetReplica(member).layout = record.layout;
    }
    const IndexedTask update_record = [&](size_t index) { return UpdateRecord(records[index]); };
    Await(RunConcurrently(loop_, records.size(), 64, update_record));
  }

  Task<> UpdateRecord(VolumeRecord record) {
    const Result<VolumeRecord> updated = co_await catalog_.UpdateVolume(std::move(record));
    EXPECT_TRUE(updated);
  }

  uint64_t CountReportedReplicas() const {
    uint64_t replica_count = 0;
    for (const StubStore& store : stores_) replica_count += store.GetReportedReplicaCount();
    return replica_count;
  }

  // Returns the simulated time from a fault that only its store knows of until a new replica
  // exists.
  Duration MeasureRepairDelay() {
    // A survey has just ended, so the next one is as far away as it can be.
    const TimePoint last_survey_time = controller_->GetSummary().value().survey_time;
    while (controller_->GetSummary().value().survey_time == last_survey_time)
      simulation_.RunFor(1s);
    const size_t replica_count = CountReplicas();
    GetReplica(layouts_.back().members.front()).status.state = ReplicaState::kSuspect;
    const TimePoint start_time = loop_.GetTime();
    while (CountReplicas() == replica_count && loop_.GetTime() < start_time + 1h)
      simulation_.RunFor(1s);
    return loop_.GetTime() - start_time;
  }

  std::vector<VolumeLayout> layouts_;
};

TEST_F(LargeClusterTest, PollFindsASuspectReplicaLongBeforeTheNextSurvey) {
  CreateCluster(30, 18'000, 0);
  const uint64_t reported_count = CountReportedReplicas();
  simulation_.RunFor(18s);
  EXPECT_EQ(CountReportedReplicas() - reported_count, kReplicaCount * layouts_.size());
  EXPECT_EQ(simulation_.GetEventCount("controller.poll_found_change"), 0U);
  EXPECT_LE(MeasureRepairDelay(), 9s);
}

TEST_F(LargeClusterTest, InspectionReadsOnlyTheNodesOfTheMembers) {
  AddNodes(10);
  const VolumeLayout layout = Create("vm").value();
  for (const Member& member : layout.members) {
    const uint64_t store_id = member.store.store_id;
    ASSERT_TRUE(Await(metadata_.Commit(
        {.mutations = {{keys::GetPublisherKey(store_id), fmt::format("node{}", store_id - 1)}}})));
  }
  VolumeInspection inspection = Await(InspectVolume(cluster_, "vm")).value();
  EXPECT_EQ(inspection.status.health, Health::kOk);
  EXPECT_EQ(inspection.topology.GetStores().size(), kReplicaCount);

  // The store may now be on any node.
  const std::string key = keys::GetPublisherKey(layout.members.front().store.store_id);
  ASSERT_TRUE(Await(metadata_.Commit({.mutations = {{key, "retired"}}})));
  inspection = Await(InspectVolume(cluster_, "vm")).value();
  EXPECT_EQ(inspection.status.health, Health::kOk);
  EXPECT_EQ(inspection.topology.GetStores().size(), 10U);
}

// It prints the figures of journal/measurements/fleet.md, and takes minutes.
TEST_F(LargeClusterTest, DISABLED_TwoThousandNodes) {
  const auto print_cpu_time = [](const char* name, const auto& run) {
    const std::clock_t start_time = std::clock();
    run();
    fmt::print("{}: {:.3f} CPU-seconds\n", name,
               static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC);
  };
  print_cpu_time("creation", [&] { CreateCluster(2000, 200'000, 10); });
  print_cpu_time("200 idle seconds", [&] { simulation_.RunFor(200s); });
  print_cpu_time("status",
                 [&] { EXPECT_EQ(Await(GetClusterStatus(cluster_)).value().health, Health::kOk); });
  const Duration delay = MeasureRepairDelay();
  fmt::print("repair delay: {} s\n", delay / 1s);
  EXPECT_LE(delay, 12s);
}

}  // namespace
}  // namespace walbd

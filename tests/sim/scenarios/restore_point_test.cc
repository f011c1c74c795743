// Restores etcd from each revision of a random history of creations, renames, snapshots, clones and
// deletions over a few names. Each name must then lead to its latest volume, or be refused.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <array>
#include <map>
#include <random>

#include "admin/catalog_backup.h"
#include "admin/catalog_rebuild.h"
#include "admin/volume_operations.h"
#include "controller/snapshot_admin.h"
#include "controller/volume_rename.h"
#include "gateway/catalog_gate.h"
#include "metadata/keys.h"
#include "tests/sim/scenarios/scenario.h"
#include "writer/writer.h"

namespace walbd::sim {
namespace {

constexpr std::array kVolumeNames{"a", "b", "c", "d"};
constexpr size_t kOperationCount = 14;

struct RestoreMode {
  bool has_controller = false;
  bool uses_backup = false;  // `catalog restore` into an empty etcd, instead of etcd's snapshot.
};

struct RestorePoint {
  MemoryKeyValueServer::Snapshot snapshot;
  std::map<std::string, std::string> catalog_entries;
};

// A cluster that has executed the history of one seed.
class NameHistory {
 public:
  explicit NameHistory(uint64_t seed) : cluster_(seed, {.node_count = 4}), random_(seed) {
    cluster_.RunFor(5s);
    RecordRestorePoint();
    for (size_t count = 0; count < kOperationCount;) count += TryRandomOperation() ? 1 : 0;
    cluster_.RunFor(1s);
    RecordRestorePoint();
  }

  size_t CountRestorePoints() const { return restore_points_.size(); }
  const std::string& GetDescription() const { return description_; }

  void RestoreAndCheck(size_t point_index, RestoreMode mode) {
    is_recording_ = false;
    MemoryKeyValueServer& server = cluster_.GetMetadataServer();
    const RestorePoint& point = restore_points_.at(point_index);
    if (!mode.has_controller) cluster_.GetControllers().front().Kill();
    mode.uses_backup ? server.Clear() : server.Restore(point.snapshot);
    for (const Duration delay : {2s, 20s}) {
      cluster_.RunFor(delay);
      CheckNames(/*may_refuse=*/true);
    }
    if (mode.uses_backup) {
      CatalogBackup backup{.cluster = {kClusterId, kFormatVersion}};
      for (const auto& [key, value] : point.catalog_entries) backup.entries.push_back({key, value});
      ASSERT_TRUE(Run(RestoreCatalogBackup(GetAccess(), backup)));
    }
    const Result<RebuildReport> report = Run(RebuildCatalog(GetAccess(), {}));
    ASSERT_TRUE(report) << report.error().message;
    for (const UnrecordedVolume& volume : report->volumes) {
      EXPECT_EQ(volume.outcome, RebuildOutcome::kRestored) << volume.layout.name;
    }
    CheckNames(/*may_refuse=*/false);
    cluster_.ClearFaults();
    cluster_.RunFor(20s);
    CheckNames(/*may_refuse=*/false);
    EXPECT_EQ(cluster_.FetchClusterStatus().value().health, Health::kOk);
  }

 private:
  ClusterAccess GetAccess() { return cluster_.GetAdminAccess(); }

  template <typename T>
  T Run(Task<T> task) {
    std::optional<T> result;
    TaskGroup tasks;
    tasks.Spawn(StoreResult(std::move(task), result));
    const auto has_finished = [&] {
      if (is_recording_) RecordRestorePoint();
      return result.has_value();
    };
    EXPECT_TRUE(cluster_.GetSimulation().RunUntil(has_finished));
    return std::move(result.value());
  }

  // Skips the revisions that change only what processes publish about themselves.
  void RecordRestorePoint() {
    constexpr std::array kPrefixes{keys::kVolumePrefix, keys::kPendingDeletionPrefix,
                                   keys::kTombstonePrefix, keys::kCurrentEpoch, keys::kEpochPrefix};
    MemoryKeyValueServer& server = cluster_.GetMetadataServer();
    if (std::exchange(request_count_, server.GetRequestCount()) == server.GetRequestCount()) return;
    std::map<std::string, std::string> entries;
    for (const auto& [key, entry] : server.GetEntries()) {
      if (std::ranges::any_of(kPrefixes, [&](const char* text) { return key.starts_with(text); })) {
        entries[key] = entry.value;
      }
    }
    if (!restore_points_.empty() && restore_points_.back().catalog_entries == entries) return;
    restore_points_.push_back({server.TakeSnapshot(), std::move(entries)});
  }

  // Returns false if the operation that it has drawn is not permitted.
  bool TryRandomOperation() {
    const std::string name = kVolumeNames.at(random_() % kVolumeNames.size());
    const std::string other = kVolumeNames.at(random_() % kVolumeNames.size());
    const uint64_t choice = random_() % 10;
    if (!layouts_.contains(name)) {
      if (choice < 5) return Create({.name = name, .size_bytes = kMiB});
      return layouts_.contains(other) && Create({.name = name, .source = CloneSource{other, "s"}});
    }
    if (choice < 4) return !layouts_.contains(other) && Rename(name, other);
    if (choice < 5) {
      return name != other && layouts_.contains(other) && !HasBeenCloned(other) &&
             Rename(name, "spare") && Rename(other, name) && Rename("spare", other);
    }
    if (choice < 6) return RecordOperation(Run(DeleteVolume(GetAccess(), name)), "delete", name);
    if (layouts_.at(name).settings.snapshots.records.empty()) {
      return RecordOperation(Run(CreateSnapshot(GetAccess(), name, "s")), "snapshot", name);
    }
    return choice < 7 &&
           RecordOperation(Run(DeleteSnapshot(GetAccess(), name, "s")), "delete snapshot", name);
  }

  bool HasBeenCloned(const std::string& name) const {
    return !layouts_.at(name).settings.clone.cloned_snapshot_ids.empty();
  }

  bool Rename(const std::string& name, const std::string& new_name) {
    return RecordOperation(Run(RenameVolume(GetAccess(), name, new_name, std::nullopt)), "rename",
                           name + " to " + new_name);
  }

  // A client attaches each volume once, so that none is an abandoned creation.
  bool Create(const CreateVolumeOperation& operation) {
    const Result<VolumeLayout> layout = Run(ExecuteOperation(GetAccess(), operation));
    if (!layout) return false;
    bool is_attached = false;
    std::unique_ptr<Writer> writer =
        Writer::Create(GetAccess().stores, {.layout = *layout,
                                            .mode = AttachMode::kMaintenance,
                                            .on_attached = [&] { is_attached = true; },
                                            .on_stopped = [](const Error&) {}});
    EXPECT_TRUE(cluster_.RunUntil([&] { return is_attached; }, 60s));
    writer.reset();
    cluster_.RunFor(100ms);
    return RecordOperation(layout, operation.source ? "clone to" : "create", operation.name);
  }

  bool RecordOperation(const auto& result, std::string_view verb, const std::string& object) {
    if (!result) return false;
    description_ +=
        fmt::format("{} {} (up to point {}); ", verb, object, restore_points_.size() - 1);
    const std::vector<VolumeRecord> records = Run(catalog_.ListVolumes()).value();
    layouts_.clear();
    for (const VolumeRecord& record : records) layouts_[record.layout.name] = record.layout;
    return true;
  }

  void CheckNames(bool may_refuse) {
    for (const std::string name : kVolumeNames) {
      SCOPED_TRACE(fmt::format("name {}, may_refuse {}", name, may_refuse));
      const Result<VolumeLayout> attached = Run(gate_.LookUpForNewAttach(name));
      const auto latest = layouts_.find(name);
      if (latest == layouts_.end()) {
        EXPECT_FALSE(attached);
        continue;
      }
      if (attached) {
        EXPECT_EQ(attached->volume_id, latest->second.volume_id);
      }
      const Result<VolumeRecord> record = Run(catalog_.GetVolume(name));
      if (!record) {
        EXPECT_THAT(record.error().message, testing::HasSubstr("catalog rebuild"));
        EXPECT_FALSE(Run(CreateVolume(GetAccess(), {name, kMiB})));
      }
      if (may_refuse) continue;
      ASSERT_TRUE(attached) << attached.error().message;
      EXPECT_EQ(attached->settings.snapshots.records, latest->second.settings.snapshots.records);
      EXPECT_EQ(attached->settings.clone, latest->second.settings.clone);
    }
  }

  // The convergence check of a Scenario needs a client of each volume, and these have none.
  Cluster cluster_;
  std::mt19937_64 random_;
  Catalog catalog_{GetAccess().metadata};
  CatalogGate gate_{
      GetAccess().metadata, GetAccess().stores, "probe", {}, [](const CatalogEpoch&) {}};
  std::map<std::string, VolumeLayout> layouts_;  // By name, after the last operation.
  std::string description_;
  bool is_recording_ = true;
  uint64_t request_count_ = 0;
  std::vector<RestorePoint> restore_points_;
};

class RestorePointTest : public ::testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RestorePointTest,
                         ::testing::Range<uint64_t>(0, kIsSanitized ? 1 : 12));

// The seed also selects the mode.
TEST_P(RestorePointTest, EachNameLeadsToItsLatestVolumeOrIsRefused) {
  spdlog::set_level(spdlog::level::critical);
  const uint64_t seed = GetParam();
  const RestoreMode mode{.has_controller = seed % 2 == 0, .uses_backup = seed % 4 >= 2};
  for (size_t index = 0, point_count = 1; index < point_count && !HasFailure(); ++index) {
    NameHistory history(seed);
    point_count = history.CountRestorePoints();
    ASSERT_GT(point_count, kOperationCount);
    SCOPED_TRACE(fmt::format("restore point {} of: {}", index, history.GetDescription()));
    history.RestoreAndCheck(index, mode);
  }
}

}  // namespace
}  // namespace walbd::sim

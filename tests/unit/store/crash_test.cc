// Random operations, crashes and device faults, checked against a model. To run other seeds:
//   WALBD_FIRST_SEED=1000 WALBD_SEED_COUNT=500 build/store_test --gtest_filter='CrashTest.*'

#include <absl/strings/numbers.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <list>

#include "tests/unit/store/replica_model.h"

namespace walbd {
namespace {

constexpr int kBootCount = 8;
constexpr size_t kMaxReplicaCount = 3;

uint64_t GetEnvironmentNumber(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): there is one thread.
  uint64_t value = default_value;
  WALBD_CHECK(text == nullptr || absl::SimpleAtoi(text, &value));
  return value;
}

// Odd seeds use a device that the replicas overcommit. Every third store switches to stamped
// batches during the run.
HarnessOptions MakeOptions(uint64_t seed, uint32_t shard_count) {
  return {.seed = seed,
          .device_size = (seed % 2 == 0 ? 256 * kMiB : 104 * kMiB) + (shard_count - 1) * 12 * kMiB,
          .store = {.flusher_count = 1U << (seed % 7), .overcommit_ratio = 2},
          .format_version = seed % 3 == 0 ? kIntegrityFormatVersion : kFormatVersion,
          .shard_count = shard_count};
}

class CrashRun {
 public:
  CrashRun(const HarnessOptions& options, ModelOptions model_options)
      : harness_(options), model_options_(model_options) {}

  void Run() {
    for (int boot = 0; boot < kBootCount && !testing::Test::HasFailure(); ++boot) {
      RunOperations();
      Stop();
      while (GenerateBelow(3) == 0) CrashDuringRecovery();
      Recover();
    }
    if (!testing::Test::HasFailure()) {
      for (ReplicaModel& model : models_) model.Verify();
      harness_.WaitUntilDrained();
    }
    for (ReplicaModel& model : models_) model.Detach();
  }

  const sim::EventCounts& GetEventCounts() const { return harness_.simulation.GetEventCounts(); }

 private:
  uint64_t GenerateBelow(uint64_t limit) {
    return harness_.simulation.GetRandom().Generate() % limit;
  }
  Duration GenerateDelay(Duration limit) { return Duration(GenerateBelow(limit.count())); }

  uint32_t GenerateShardIndex() {
    return harness_.GetShardCount() == 1 ? 0 : GenerateBelow(harness_.GetShardCount());
  }

  Task<> MoveReplica(std::list<ReplicaModel>::iterator model, uint32_t shard_index) {
    const ReplicaLog& old_log = harness_.GetReplica(model->GetReplicaId());
    const LogPosition last_position = old_log.GetLastPosition();
    const uint64_t commit_seq = old_log.GetCommitSeq();
    model->Detach();
    moving_models_.splice(moving_models_.end(), models_, model);
    ReplicaLog* log = co_await harness_.MoveReplica(model->GetReplicaId(), shard_index);
    EXPECT_EQ(log->GetLastPosition(), last_position);
    EXPECT_EQ(log->GetCommitSeq(), commit_seq);
    model->Recover(*log);
    models_.splice(models_.end(), moving_models_, model);
  }

  void StartMove() {
    const uint32_t shard_index = GenerateShardIndex();
    if (harness_.GetShardOf(models_.front().GetReplicaId()).GetShardIndex() != shard_index)
      moves_.Spawn(MoveReplica(models_.begin(), shard_index));
  }

  void ChangeReplicas() {
    if (!moving_models_.empty()) return;
    if (models_.size() >= kMaxReplicaCount) {
      const uint64_t replica_id = models_.front().GetReplicaId();
      models_.front().Detach();
      deleted_models_.splice(deleted_models_.end(), models_, models_.begin());
      harness_.GetShardOf(replica_id).DeleteReplica(replica_id, [this, replica_id] {
        deleted_models_.remove_if(
            [replica_id](const ReplicaModel& model) { return model.GetReplicaId() == replica_id; });
      });
    }
    const Result<ReplicaLog*> log =
        harness_.GetShard(GenerateShardIndex())
            .CreateReplica(++last_replica_id_, 1 + GenerateBelow(ReplicaModel::kMaxBlockCount), {});
    if (log) models_.emplace_back(harness_, **log, model_options_);
  }

  void RunOperations() {
    harness_.disk.GetOptions().max_latency = GenerateBelow(3) == 0 ? 20ms : 200us;
    const Duration max_delay = GenerateBelow(2) == 0 ? 200us : 10ms;
    for (uint64_t count = GenerateBelow(600); count > 0; --count) {
      if (GenerateBelow(models_.size() < 2 ? 5 : 150) == 0) ChangeReplicas();
      if (GenerateBelow(500) == 0) harness_.store->RaiseFormatVersion(kFormatVersion);
      if (GenerateBelow(200) == 0) harness_.disk.SetFileSystemFull(true);
      if (GenerateBelow(20) == 0) harness_.disk.SetFileSystemFull(false);
      if (harness_.GetShardCount() > 1 && !models_.empty() && GenerateBelow(60) == 0) StartMove();
      if (!models_.empty()) {
        std::next(models_.begin(), static_cast<ptrdiff_t>(GenerateBelow(models_.size())))
            ->RunRandomOperation();
      }
      if (GenerateBelow(2) == 0) {
        harness_.simulation.RunFor(GenerateDelay(GenerateBelow(100) == 0 ? 500ms : max_delay));
      }
    }
    harness_.disk.SetFileSystemFull(false);
  }

  void Kill() {
    moves_.CancelAll();
    models_.splice(models_.end(), moving_models_);
    for (ReplicaModel& model : models_) model.Detach();
    harness_.Kill(GenerateBelow(3) == 0 ? sim::KillMode::kCrash : sim::KillMode::kPowerCut);
    harness_.disk.CancelFailures();
    harness_.disk.GetOptions().physical_sector_size =
        GenerateBelow(3) == 0 ? kBlockSize : kMinSectorSize;
  }

  void Stop() {
    const uint64_t choice = GenerateBelow(8);
    if (choice == 0) harness_.disk.FailNextSync();
    if (choice == 1) harness_.disk.FailNextWrite();
    if (choice < 3) harness_.simulation.RunFor(GenerateDelay(200ms));
    harness_.store_options.published_progress = harness_.store->GetProgress();
    Kill();
  }

  void CrashDuringRecovery() {
    std::unique_ptr<Store> store;
    TaskGroup tasks;
    const auto open = [](StoreHarness& harness, std::unique_ptr<Store>& output) -> Task<> {
      Result<std::unique_ptr<Store>> opened = co_await harness.StartOpen();
      EXPECT_TRUE(opened) << opened.error().message;
      if (opened) output = std::move(*opened);
    };
    const uint64_t end_count = harness_.disk.GetOperationCount() +
                               GenerateBelow(150 * harness_.store_options.max_shard_count);
    tasks.Spawn(open(harness_, store));
    std::ignore = harness_.simulation.RunUntil(
        [&] { return harness_.disk.GetOperationCount() >= end_count; }, 2s);
    Kill();
  }

  void Recover() {
    const Status opened = harness_.Open();
    if (!opened) models_.clear();
    ASSERT_TRUE(opened) << opened.error().message;
    EXPECT_FALSE(harness_.store->HasDamagedLastBatch());
    models_.remove_if([this](const ReplicaModel& model) {
      const bool is_missing = harness_.FindReplica(model.GetReplicaId()) == nullptr;
      EXPECT_FALSE(is_missing && model.IsCreationDurable());
      return is_missing;
    });
    deleted_models_.remove_if([this](const ReplicaModel& model) {
      return harness_.FindReplica(model.GetReplicaId()) == nullptr;
    });
    models_.splice(models_.begin(), deleted_models_);
    ASSERT_EQ(harness_.GetReplicas().size(), models_.size());
    for (ReplicaModel& model : models_) model.Recover(harness_.GetReplica(model.GetReplicaId()));
    if (testing::Test::HasFailure() || GenerateBelow(2) == 0) return;
    for (ReplicaModel& model : models_) model.Verify();
  }

  StoreHarness harness_;
  const ModelOptions model_options_;
  std::list<ReplicaModel> models_;
  std::list<ReplicaModel> deleted_models_;  // Their deletion is not known to be durable.
  std::list<ReplicaModel> moving_models_;
  TaskGroup moves_;
  uint64_t last_replica_id_ = 0;
};

// The snapshots fill the device of an odd seed. A large journal has several markers in a round.
HarnessOptions MakeSnapshotOptions(uint64_t seed, uint32_t shard_count) {
  HarnessOptions options = MakeOptions(seed, shard_count);
  const uint64_t added_journal_size = seed % 5 < 2 ? 28 * kMiB : 0;
  options.journal_size += added_journal_size;
  options.device_size += 48 * kMiB + shard_count * added_journal_size;
  return options;
}

void RunCrashSeeds(uint32_t shard_count, std::vector<const char*> expected_events,
                   bool has_snapshots = false) {
  spdlog::set_level(spdlog::level::critical);
  const uint64_t first_seed = GetEnvironmentNumber("WALBD_FIRST_SEED", 1);
  const uint64_t seed_count = GetEnvironmentNumber("WALBD_SEED_COUNT", 30);
  sim::EventCounts event_counts;
  for (uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const bool has_resets = !has_snapshots || seed / 2 % 2 == 0;
    CrashRun run((has_snapshots ? MakeSnapshotOptions : MakeOptions)(seed, shard_count),
                 {.has_snapshots = has_snapshots, .has_resets = has_resets});
    run.Run();
    // Only an import may invalidate what admission has relied on.
    EXPECT_TRUE(has_resets || !run.GetEventCounts().contains("store.snapshot_out_of_space"));
    if (testing::Test::HasFailure()) return;
    for (const auto& [name, count] : run.GetEventCounts()) event_counts[name] += count;
  }
  if (seed_count < 30) return;
  expected_events.insert(
      expected_events.end(),
      {"store.spill", "store.spill_recovered", "store.torn_batch", "store.compaction",
       "store.copy_dropped", "store.extent_freed", "store.failed", "store.no_space_retry",
       "store.no_free_extent", "store.retained_entries_read", "store.throttled",
       "store.stamping_started"});
  for (const char* name : expected_events) EXPECT_GT(event_counts[name], 0U) << name;
}

TEST(CrashTest, S4S8S12RecoveryYieldsADurablePrefixOfTheMutations) { RunCrashSeeds(1, {}); }

TEST(CrashTest, S4S8S12ShardsAndMovesKeepADurablePrefixOfTheMutations) {
  RunCrashSeeds(3, {"store.split", "store.replica_moved", "store.move_resumed"});
}

TEST(CrashTest, P9SnapshotsKeepTheContentAtTheirMarkers) {
  RunCrashSeeds(1,
                {"store.snapshot_created", "store.snapshot_marker_ignored",
                 "store.snapshot_index_loaded", "store.snapshot_extent_adopted",
                 "store.snapshot_merge_adopted", "store.snapshot_merge_copied",
                 "store.snapshot_merged", "store.no_snapshot_space", "model.snapshot_imported"},
                /*has_snapshots=*/true);
}

TEST(CrashTest, P9SnapshotsMoveBetweenShards) {
  RunCrashSeeds(3, {"store.replica_moved", "store.snapshot_merged"}, /*has_snapshots=*/true);
}

}  // namespace
}  // namespace walbd

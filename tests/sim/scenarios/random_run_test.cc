// The fixed seeds of the random simulation.

#include "tests/sim/random_run/random_run.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <set>

#include "tests/sim/random_run/seed_runner.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {
namespace {

constexpr uint64_t kCpuTimeoutSeconds = 600;

std::map<uint64_t, RunResult> RunSeeds(const std::vector<uint64_t>& seeds, RunModes modes = {}) {
  spdlog::set_level(spdlog::level::critical);
  std::map<uint64_t, RunResult> results;
  RunSeedsInChildProcesses(seeds, modes, GetUsableCoreCount(), kCpuTimeoutSeconds,
                           [&](uint64_t seed, const RunResult& result) {
                             EXPECT_EQ(result.violation, "")
                                 << "walbd_sim --seed " << seed
                                 << (modes.has_crc_collisions ? " --crc-collisions" : "")
                                 << (modes.has_read_errors ? " --read-errors" : "")
                                 << (modes.has_shards ? " --shards" : "")
                                 << (modes.has_snapshots ? " --snapshots" : "")
                                 << (modes.has_clones ? " --clones" : "");
                             results[seed] = result;
                           });
  return results;
}

std::vector<uint64_t> ListSeeds(size_t count) {
  std::vector<uint64_t> seeds(count);
  std::iota(seeds.begin(), seeds.end(), 1);
  return seeds;
}

TEST(RandomRunTest, FixedSeedsPassAndReachTheRarePaths) {
  // Each occurs in at least 1 of 200 seeds, so a change that reshuffles the runs still reaches it.
  constexpr auto kRequiredEvents = std::to_array<std::string_view>({
      "client.former_member_recovered",
      "client.grant_ended",
      "client.named_attachment_changed",
      "client.session_lost",
      "client.vm_detach_failed",
      "client.vm_detach_succeeded",
      "client.vm_forced_recovery",
      "client.vm_joined_at_load",
      "client.vm_kept_volume",
      "client.vm_refused_for_good",
      "client.vm_save_lost",
      "client.vm_saved",
      "client.vm_state_lost",
      "client.vm_volume_deletion_tried",
      "client.volume_grown",
      "client.volume_recreated",
      "client.volume_verified",
      "controller.balance_move_started",
      "controller.drain_move_started",
      "controller.forced_recovery",
      "controller.joint_reversed",
      "controller.layout_adopted",
      "controller.learner_dropped",
      "controller.maintenance_writer_started",
      "controller.orphan_deleted",
      "controller.record_rebuilt",
      "controller.replica_replaced",
      "controller.separation_move_started",
      "controller.stopped_leading",
      "disk.failed_sync",
      "disk.failed_write",
      "fault.all_power_cut",
      "fault.clean_stop",
      "fault.etcd_restored",
      "fault.store_adopted",
      "gateway.session_lost",
      "gateway.wait_for_closed_connection",
      "node.damaged_store_formatted",
      "node.store_holder_changed",
      "node.store_refused",
      "node.store_superseded",
      "replica.block_repaired",
      "replica.entries_replayed",
      "replica.log_truncated",
      "replica.resync_full",
      "replica.resync_hash_matched",
      "replica.resync_incremental",
      "replica.resync_progress_kept",
      "replica.resync_restarted",
      "replica.resync_resumed",
      "replica.resync_urgent",
      "replica.scrub_found_damage",
      "store.checkpoint_mirror_repaired",
      "store.compaction",
      "store.copy_dropped",
      "store.damaged_last_batch",
      "store.damaged_payload",
      "store.extent_freed",
      "store.journal_full",
      "store.lost_header",
      "store.no_space_retry",
      "store.old_copy",
      "store.read_error",
      "store.retained_entries_read",
      "store.spill",
      "store.spill_recovered",
      "store.throttled",
      "store.torn_batch",
      "writer.attach_after_handover",
      "writer.attach_backoff",
      "writer.entries_adopted",
      "writer.entries_resent",
      "writer.fenced",
      "writer.handed_over",
      "writer.paced",
      "writer.read_beside_owner",
      "writer.read_hedged",
      "writer.refused",
      "writer.refused_by_record",
      "writer.settings_applied",
      "writer.space_requested",
      "writer.standby_maintenance",
      "writer.start_timeout",
      "writer.takeover",
      "writer.unusable_read_reply",
  });
  // About a minute on a machine with several cores.
  const size_t seed_count = kIsSanitized ? 60 : 4000;
  std::set<std::string, std::less<>> event_names;
  for (const auto& [seed, result] : RunSeeds(ListSeeds(seed_count))) {
    for (const EventCount& event : result.events) event_names.insert(event.name);
  }
  if (kIsSanitized) return;
  EXPECT_THAT(event_names, ::testing::IsSupersetOf(kRequiredEvents));
}

TEST(RandomRunTest, SeedsWithCrcCollisionsPass) {
  const std::vector<uint64_t> seeds = ListSeeds(kIsSanitized ? 10 : 200);
  EXPECT_EQ(RunSeeds(seeds, {.has_crc_collisions = true}).size(), seeds.size());
}

TEST(RandomRunTest, SeedsWithCrcCollisionsAndReadErrorsPass) {
  const std::vector<uint64_t> seeds = ListSeeds(kIsSanitized ? 10 : 200);
  EXPECT_EQ(RunSeeds(seeds, {.has_crc_collisions = true, .has_read_errors = true}).size(),
            seeds.size());
}

TEST(RandomRunTest, SeedsWithShardsPassAndMoveReplicas) {
  std::set<std::string, std::less<>> event_names;
  for (const auto& [seed, result] :
       RunSeeds(ListSeeds(kIsSanitized ? 20 : 600), {.has_shards = true})) {
    for (const EventCount& event : result.events) event_names.insert(event.name);
  }
  EXPECT_THAT(event_names,
              ::testing::IsSupersetOf({"replica.request_redirected", "store.replica_moved"}));
}

TEST(RandomRunTest, SeedsWithSnapshotsPassAndImportThem) {
  std::set<std::string, std::less<>> event_names;
  for (const bool has_shards : {false, true}) {
    const RunModes modes{.has_shards = has_shards, .has_snapshots = true};
    for (const auto& [seed, result] : RunSeeds(ListSeeds(kIsSanitized ? 10
                                                         : has_shards ? 100
                                                                      : 300),
                                               modes)) {
      for (const EventCount& event : result.events) event_names.insert(event.name);
    }
  }
  EXPECT_THAT(event_names,
              ::testing::IsSupersetOf({"client.snapshot_read", "client.snapshot_changes_listed",
                                       "replica.snapshot_imported", "store.snapshot_merged"}));
}

TEST(RandomRunTest, SeedsWithClonesPassAndReachEachOperation) {
  std::set<std::string, std::less<>> event_names;
  for (const auto& [seed, result] :
       RunSeeds(ListSeeds(kIsSanitized ? 20 : 200), {.has_clones = true})) {
    for (const EventCount& event : result.events) event_names.insert(event.name);
  }
  EXPECT_THAT(event_names,
              ::testing::IsSupersetOf(
                  {"client.clone_created", "client.clone_flattened", "client.volume_rolled_back"}));
}

TEST(RandomRunTest, SeedsThatHaveFailedPass) {
  // A seed stops reproducing its bug when the order of events changes, so each has a scenario too.
  const std::vector<uint64_t> regression_seeds = {
      147, 307, 336, 783, 987, 1071,
      1104,          // Two forced sessions displaced each other forever.
      9624, 13676,   // A resync waited forever for a commit mark.
      14065, 23424,  // Resyncs overwrote the last good copy of a block with a damaged one.
      14695, 15792, 18623, 19340, 28112,  // Recovery went back to a checkpoint before a damaged
                                          // one.
      76433,                              // Two probing sessions each kept one claim.
      79239,           // The last good copy of a block was replaced while its node was down.
      102194,          // A restore of etcd left a working store marked as failed.
      107295,          // A forced recovery reused an epoch.
      421400,          // A handover's destination read an older version from a resent write.
      1705721,         // A resize that a restore of etcd had undone reported success.
      1885971,         // A release ended on its own uncommitted record.
      7103,            // The end of a handover removed the grant of a later VM.
      7157,            // A handover that a restore of etcd had hidden returned after its end.
      6744, 28255,     // Replicas with a conflicting layout confirmed the end of a grant.
      1726043,         // A restored backup had the lease of a node without its record.
      1768475,         // The same, for every node.
      1855799,         // A restore of etcd reopened the handover of a volume that was then lost.
      2174271,         // The survivor of a forced recovery had a completed handover that was open.
      2428058,         // A forced detach relied on the epoch of a client that never started it.
      2196789,         // A session kept its claims while the replicas ignored its record.
      2628037,         // A cancelled handover ended the grant of a VM that had just attached.
      2719621,         // A later VM completed the handover that a forced recovery had reopened.
      644, 936, 1289,  // A kept replica made the followers of a recovered volume look behind.
  };
  EXPECT_EQ(RunSeeds(regression_seeds).size(), regression_seeds.size());
  // A store left the topology between a repair's assessment and its plan.
  EXPECT_EQ(RunSeeds({3031031}, {.has_crc_collisions = true}).size(), 1);
}

}  // namespace
}  // namespace walbd::sim

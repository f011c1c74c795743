// Writes the store of tests/fixtures/v1/store.tar.xz to store.img. It runs once.

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "base/codec.h"
#include "replica/replica_metadata.h"
#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

TEST(WriteFixture, DISABLED_Store) {
  StoreHarness harness({.device_size = 256 * kMiB});
  const Superblock& superblock = harness.superblock;
  const auto log = [&](uint64_t id) -> ReplicaLog& { return harness.GetReplica(id); };
  const auto write = [&](uint64_t id, BlockRange blocks, Tag tag) {
    harness.AppendStable(log(id), MakeWrite(blocks, tag));
  };
  const auto compact = [&] {
    const uint64_t count = harness.simulation.GetEventCount("store.compaction");
    while (harness.simulation.GetEventCount("store.compaction") == count) {
      write(1, {1100, 1}, 11100);
      harness.Flush(log(1));
    }
  };
  const auto flush_all = [&] {
    for (ReplicaLog* replica : harness.store->GetReplicas()) harness.Flush(*replica);
  };
  ReplicaMetadata metadata{
      .layout = {.volume_id = 101,
                 .generation = 102,
                 .name = "vm1",
                 .size_bytes = 64 * kBlockSize,
                 .members = {{5, {111, "a:1"}, MemberRole::kVoter},
                             {104, {112, "b:2"}, MemberRole::kVoter},
                             {105, {113, "c:3"}, MemberRole::kLeaving},
                             {106, {114, "d:4"}, MemberRole::kJoining},
                             {107, {115, "e:5"}, MemberRole::kLearner}},
                 .settings = {{121, 122}, {123, 124}, true, false, Handover{"gateway1", 99}},
                 .signature = {131, 132}},
      .promised_epoch = 4,
      .promised_session_id = 141,
      .matched_epoch = 3,
      .resync = ResyncRecord{{1, 2}, 50, 12},
      .seeded_replica_id = 107};

  // Home pages and a snapshot.
  harness.CreateReplica(1, 3 * kExtentBlocks).Release(UINT64_MAX);
  for (uint64_t id = 2; id <= 6; ++id) harness.CreateReplica(id, 64);
  for (uint64_t block = 0; block < 1024; block += 64) write(1, {block, 64}, 10000 + block);
  write(1, {2040, 4}, 12040);
  for (uint64_t id = 2; id <= 6; ++id) write(id, {0, 4}, id * 100);
  log(2).SetMetadata(std::vector<uint8_t>{2, 2});
  flush_all();
  compact();
  // Delta pages.
  write(1, {5, 2}, 20005);
  write(1, {1020, 1}, 21020);
  harness.AppendStable(log(1), MakeZero({10, 3}));
  compact();
  // The checkpoint log after the snapshot.
  write(1, {6, 2}, 30006);
  harness.AppendStable(log(1), MakeZero({200, 100}));
  harness.AppendStable(log(1), MakeZero({2 * kExtentBlocks, kExtentBlocks}));
  write(2, {20, 2}, 220);
  {
    const auto copier = log(5).CreateCopier();
    harness.Copy(*copier, {2, 10}, 552);
  }
  log(5).SetSuspect(true);
  harness.DeleteReplica(4);
  flush_all();
  harness.Append(log(3), MakeWrite({1, 2}, 311));
  harness.Append(log(3), MakeEpochStart());
  harness.Append(log(3), MakeZero({0, 1}));
  harness.Append(log(3), MakeWrite({9, 1}, 319));
  harness.WaitUntilDurable(log(3));
  harness.WaitUntilDrained();
  const auto get_remaining_size = [&] {
    return kMinJournalSize - harness.store->GetProgress().durable_position % kMinJournalSize;
  };
  while (get_remaining_size() > 240 * kKiB || get_remaining_size() < 100 * kKiB) {
    write(1, {1200, 16}, 31200);
  }
  harness.WaitUntilDrained();
  harness.simulation.RunFor(1s);

  // The unflushed journal. No later write outside the journal survives a power cut.
  const uint64_t journal_end = superblock.GetCheckpointLog(0).offset;
  const sim::DiskImage flushed_image = harness.disk.TakeSnapshot();
  harness.SetDelay(sim::DiskOperation::kWrite, {journal_end, kGiB}, 1000s);
  const auto cut_power = [&] {
    harness.Kill();
    const std::vector<uint8_t> journal = harness.disk.ReadBytes(0, journal_end);
    harness.disk.RestoreSnapshot(flushed_image);
    harness.disk.WriteBytes(0, journal);
  };
  cut_power();
  harness.store_options.published_progress = StoreProgress{10, kGiB};
  harness.Restart();
  harness.store_options.published_progress.reset();
  for (const uint64_t id : {1, 2, 3}) log(id).SetSuspect(false);
  ASSERT_TRUE(harness.simulation.RunTask(harness.store->Close()));
  cut_power();
  harness.Restart();
  write(1, {400, 64}, 40400);
  write(1, {7, 2}, 40007);
  harness.AppendStable(log(1), MakeZero({500, 5}));
  write(2, {30, 1}, 230);
  const uint64_t truncated_seq = harness.Append(log(2), MakeWrite({40, 1}, 240));
  harness.WaitUntilDurable(log(2));
  log(2).Truncate(truncated_seq - 1);
  harness.Append(log(2), MakeEpochStart());
  harness.Append(log(2), MakeWrite({3, 2}, 253));
  log(5).ResetLog(50, {{3, 45, 141, 102}}, Encode(metadata));
  harness.store->DeleteReplica(6, [] {});
  ASSERT_TRUE(harness.store->CreateReplica(7, 16, std::vector<uint8_t>{7}));
  harness.AppendStable(log(7), MakeEpochStart());
  ASSERT_TRUE(log(7).Grow(32));
  write(7, {30, 2}, 730);
  log(7).SetSuspect(true);
  log(1).SetMetadata(std::vector<uint8_t>{1, 1, 1});
  harness.WaitUntilDurable(log(1));
  harness.Append(log(1), MakeWrite({0, 2}, 50000));
  harness.WaitUntilDurable(log(1));
  cut_power();
  harness.disk.WriteBytes(harness.FindBlock(superblock.GetJournal(), 50001) + 1024,
                          std::vector<uint8_t>(512));

  std::ofstream image("store.img", std::ios::binary);
  const std::vector<uint8_t> bytes = harness.disk.ReadBytes(0, harness.disk.GetSize());
  image.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
}

}  // namespace
}  // namespace walbd

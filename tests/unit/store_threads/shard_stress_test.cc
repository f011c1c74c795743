// Shards on their own threads and a real file, for ThreadSanitizer. They compete for the extents of
// an overcommitted store, and exchange replicas.

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <filesystem>
#include <thread>

#include "base/checksum.h"
#include "io/file_device.h"
#include "store/store.h"
#include "store/superblock.h"

namespace walbd {
namespace {

constexpr uint32_t kShardCount = 4;
constexpr uint32_t kRoundCount = 4;
constexpr uint64_t kReplicaExtentCount = 12;
// It has 54 extents. The spill reserves and the first extent of each written replica leave 2.
constexpr uint64_t kDeviceSize = 266 * kMiB;

Task<> AppendAndCommit(EventLoop& loop, ReplicaLog& log, LogEntry entry) {
  entry.position = {.epoch = 1, .seq = log.GetLastPosition().seq + 1};
  while (!log.TryAdmit(entry)) co_await Sleep(loop, 1ms);
  log.Append(entry);
  log.Commit(entry.position.seq);
  Future<> durable;
  log.WhenDurable(durable.MakeCallback());
  co_await durable;
}

uint8_t GetFillByte(const ReplicaLog& log, uint32_t round_index) {
  return static_cast<uint8_t>(1 + log.GetReplicaId() * kRoundCount + round_index);
}

Task<> WriteBlock(EventLoop& loop, ReplicaLog& log, uint64_t block, uint8_t fill_byte) {
  LogEntry entry{.blocks = {block, 1}, .payload = Buffer::Allocate(kBlockSize)};
  std::ranges::fill(entry.payload.span(), fill_byte);
  entry.checksums.push_back(ComputeBlockChecksum(entry.payload.data()));
  co_await AppendAndCommit(loop, log, std::move(entry));
}

Task<> ExpectBlock(ReplicaLog& log, uint64_t block, uint8_t fill_byte) {
  const BlockRange range{block, 1};
  Future<BlockData> read;
  log.Read({&range, 1}, read.MakeCallback());
  const BlockData data = co_await read;
  EXPECT_TRUE(data.damaged_indexes.empty());
  EXPECT_EQ(std::ranges::count(data.payload.span(), fill_byte), kBlockSize) << "block " << block;
}

// Keeps extent 0. Maps and frees the others in turn.
Task<> CycleExtents(EventLoop& loop, ReplicaLog& log, uint32_t round_index) {
  const uint8_t fill_byte = GetFillByte(log, round_index);
  co_await WriteBlock(loop, log, round_index, fill_byte);
  for (uint64_t index = 1; index < kReplicaExtentCount; ++index) {
    co_await WriteBlock(loop, log, index * kExtentBlocks, fill_byte);
    Future<> flushed;
    log.Flush(flushed.MakeCallback());
    co_await flushed;
    co_await ExpectBlock(log, index * kExtentBlocks, fill_byte);
    const LogEntry discard{.kind = EntryKind::kZero,
                           .blocks = {index * kExtentBlocks, kExtentBlocks}};
    co_await AppendAndCommit(loop, log, discard);
  }
  for (uint32_t index = 0; index <= round_index; ++index)
    co_await ExpectBlock(log, index, GetFillByte(log, index));
}

class ShardStressTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove(path_); }

  // Runs `round_count` rounds from `first_round_index` on, and closes the store.
  void RunStore(uint32_t first_round_index, uint32_t round_count) {
    const std::unique_ptr<UringLoop> loop = UringLoop::Create().value();
    const std::unique_ptr<Device> device = OpenFileDevice(*loop, path_, kDeviceSize).value();
    const FormatOptions format{.journal_size = kShardCount * kMinJournalSize,
                               .min_shard_capacity = kShardCount};
    if (first_round_index == 0) {
      ASSERT_TRUE(loop->RunTask(FormatStore(*loop, *device, format)));
    }
    const StoreOptions options{.overcommit_ratio = 4,
                               .min_format_version = kFormatVersion,
                               .max_shard_count = kShardCount,
                               .min_shard_journal_size = kMinJournalSize};
    const auto shared = loop->RunTask(PrepareStore(*loop, *device, options)).value();
    ASSERT_EQ(GetShardCount(*shared), kShardCount);
    std::vector<std::jthread> threads;
    threads.reserve(kShardCount);
    for (uint32_t index = 0; index < kShardCount; ++index) {
      threads.emplace_back([=, this, factory = device->Share()] {
        const std::unique_ptr<UringLoop> shard_loop = UringLoop::Create().value();
        const std::unique_ptr<Store> shard =
            shard_loop
                ->RunTask(
                    Store::OpenShard(*shard_loop, factory(*shard_loop).value(), shared, index))
                .value();
        shard_loop->RunTask(RunShard(*shard_loop, *shard, first_round_index, round_count));
      });
    }
  }

 private:
  // Unlike a std::barrier, it lets the loop complete the flushes that other shards wait for.
  Task<> WaitForAllThreads(EventLoop& loop) {
    const uint32_t end_count = RoundUp(++arrival_count_, kShardCount);
    while (arrival_count_ < end_count) co_await Sleep(loop, 1ms);
  }

  // Passes the shard's replica to the next shard, and returns that of the previous one.
  Task<ReplicaLog*> RotateReplicas(EventLoop& loop, Store& shard, uint64_t replica_id) {
    const uint32_t index = shard.GetShardIndex();
    transfers_[(index + 1) % kShardCount] = co_await shard.DetachReplica(replica_id);
    co_await WaitForAllThreads(loop);
    const Result<ReplicaLog*> adopted = co_await shard.AdoptReplica(transfers_[index]);
    co_await WaitForAllThreads(loop);
    co_await shard.FinishMove(replica_id);
    co_await WaitForAllThreads(loop);
    co_return adopted.value();
  }

  // An empty replica in each shard reserves the extents that the moves need afterwards.
  Task<> CycleExtentsOnFullStore(EventLoop& loop, Store& shard, ReplicaLog& log,
                                 uint32_t round_index) {
    EXPECT_TRUE(shard.CreateReplica(kShardCount + shard.GetShardIndex(), 1, {}));
    co_await WaitForAllThreads(loop);
    co_await CycleExtents(loop, log, round_index);
    co_await WaitForAllThreads(loop);
    Future<> deleted;
    shard.DeleteReplica(kShardCount + shard.GetShardIndex(), deleted.MakeCallback());
    co_await deleted;
  }

  Task<> RunShard(EventLoop& loop, Store& shard, uint32_t first_round_index, uint32_t round_count) {
    if (first_round_index == 0) {
      ReplicaLog* created =
          shard.CreateReplica(shard.GetShardIndex(), kReplicaExtentCount * kExtentBlocks, {})
              .value();
      const LogEntry epoch_start{.kind = EntryKind::kEpochStart, .session_id = 1, .generation = 1};
      co_await AppendAndCommit(loop, *created, epoch_start);
      co_await WaitForAllThreads(loop);
    }
    EXPECT_EQ(shard.GetStatistics().capacity_bytes, 54 * kExtentSize);
    EXPECT_EQ(shard.GetReplicas().size(), 1U);
    ReplicaLog* log = shard.GetReplicas().at(0);
    for (uint32_t index = first_round_index; index < first_round_index + round_count; ++index) {
      const StoreProgress progress = shard.GetProgress();
      co_await CycleExtentsOnFullStore(loop, shard, *log, index);
      EXPECT_GT(shard.GetProgress().durable_position, progress.durable_position);
      log = co_await RotateReplicas(loop, shard, log->GetReplicaId());
    }
    co_await WaitForAllThreads(loop);
    // The last discards may be in flight.
    const TimePoint deadline = loop.GetTime() + 2min;
    while (shard.GetStatistics().allocated_bytes > kShardCount * kExtentSize &&
           loop.GetTime() < deadline)
      co_await Sleep(loop, 10ms);
    EXPECT_EQ(shard.GetStatistics().allocated_bytes, kShardCount * kExtentSize);
    const Status closed = co_await shard.Close();
    EXPECT_TRUE(closed);
    co_await WaitForAllThreads(loop);
  }

  const std::string path_ = fmt::format("{}shard-stress-{}.img", testing::TempDir(), getpid());
  std::atomic<uint32_t> arrival_count_ = 0;
  std::array<std::shared_ptr<const ReplicaTransfer>, kShardCount> transfers_;
};

TEST_F(ShardStressTest, ShardsOnThreadsShareExtentsAndExchangeReplicas) {
  RunStore(0, kRoundCount / 2);
  RunStore(kRoundCount / 2, kRoundCount / 2);
}

}  // namespace
}  // namespace walbd

#include "tests/unit/store/store_harness.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "base/checksum.h"
#include "store/sealed_record.h"
#include "store/shard_layout.h"
#include "store/stamped_batch.h"
#include "tests/support/crc_collision.h"

namespace walbd {
namespace {

// Every sector differs between tags, so a torn block matches none.
void FillBlock(Tag tag, uint8_t* block) {
  constexpr size_t kSectorSize = 512;
  std::memset(block, static_cast<int>(tag % 251), kBlockSize);
  for (size_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
    std::memcpy(block + offset, &tag, sizeof(tag));
  }
  if ((tag & kZeroBlockCrcTag) != 0) ForceCrc32c({block, kBlockSize}, GetZeroBlockCrc32c());
  if ((tag & kLowCrcTag) != 0) ForceCrc32c({block, kBlockSize}, tag % 2);
}

bool HasContent(const uint8_t* block, Tag tag) {
  std::array<uint8_t, kBlockSize> expected{};
  FillBlock(tag, expected.data());
  return std::memcmp(block, expected.data(), kBlockSize) == 0;
}

}  // namespace

BlockData MakeBlockData(Tag first_tag, uint32_t block_count) {
  Tags tags(block_count);
  std::iota(tags.begin(), tags.end(), first_tag);
  return MakeBlockData(tags);
}

BlockData MakeBlockData(const Tags& tags) {
  const size_t block_count = tags.size() - std::ranges::count(tags, kHoleTag);
  BlockData data{.payload = Buffer::Allocate(block_count * kBlockSize)};
  uint8_t* block = data.payload.data();
  for (const Tag tag : tags) {
    data.checksums.push_back(kHoleChecksum);
    if (tag == kHoleTag) continue;
    FillBlock(tag, block);
    data.checksums.back() = ComputeBlockChecksum(block);
    block += kBlockSize;
  }
  return data;
}

Tags GetTags(const BlockData& data) {
  Tags tags(data.checksums.size(), kHoleTag);
  size_t offset = 0;
  for (size_t index = 0; index < tags.size(); ++index) {
    if (data.checksums[index] == kHoleChecksum) continue;
    const uint8_t* block = data.payload.Slice(offset, kBlockSize).data();
    std::memcpy(&tags[index], block, sizeof(Tag));
    EXPECT_TRUE(HasContent(block, tags[index])) << "index " << index;
    EXPECT_EQ(ComputeBlockChecksum(block), data.checksums[index]);
    offset += kBlockSize;
  }
  EXPECT_EQ(offset, data.payload.size());
  for (const uint32_t index : data.damaged_indexes) tags.at(index) = kDamagedTag;
  return tags;
}

LogEntry MakeWrite(BlockRange blocks, Tag first_tag) {
  const BlockData data = MakeBlockData(first_tag, blocks.count);
  return {.blocks = blocks, .checksums = data.checksums, .payload = data.payload};
}

LogEntry MakeZero(BlockRange blocks) { return {.kind = EntryKind::kZero, .blocks = blocks}; }

LogEntry MakeEpochStart() {
  return {.kind = EntryKind::kEpochStart, .session_id = 7, .generation = 1};
}

void AssignPosition(LogEntry& entry, LogPosition last) {
  entry.position = {.epoch = last.epoch + (entry.kind == EntryKind::kEpochStart ? 1 : 0),
                    .seq = last.seq + 1};
}

StoreHarness::StoreHarness(const HarnessOptions& options)
    : simulation(options.seed),
      disk(simulation, options.device_size, {.physical_sector_size = options.physical_sector_size}),
      store_options(options.store),
      process(&simulation.CreateProcess("node")) {
  std::unique_ptr<Device> device = disk.Open(*process);
  const FormatOptions format_options{.cluster_id = 1,
                                     .journal_size = options.journal_size * options.shard_count,
                                     .min_shard_capacity = options.shard_count};
  WALBD_CHECK(simulation.RunTask(FormatStore(*process, *device, format_options)));
  superblock = simulation.RunTask(ReadSuperblock(*device)).value();
  device.reset();
  store_options.min_format_version = options.format_version;
  store_options.max_shard_count = options.is_split ? options.shard_count : 1;
  store_options.min_shard_journal_size = kMinJournalSize;
  Restart();
}

Task<Result<std::unique_ptr<Store>>> StoreHarness::StartOpen() {
  if (process->IsAlive()) Kill();
  process = &simulation.CreateProcess("node");
  if (store_options.max_shard_count > 1) return OpenShards(disk.Open(*process));
  return Store::Open(*process, disk.Open(*process), store_options);
}

Task<Result<std::unique_ptr<Store>>> StoreHarness::OpenShards(std::unique_ptr<Device> device) {
  auto opening = Store::OpenAllShards(*process, std::move(device), store_options);
  Result<std::vector<std::unique_ptr<Store>>> shards = co_await std::move(opening);
  if (!shards) co_return std::unexpected(shards.error());
  further_shards = std::move(*shards);
  std::unique_ptr<Store> first_shard = std::move(further_shards.front());
  further_shards.erase(further_shards.begin());
  co_return first_shard;
}

Status StoreHarness::Open() {
  Result<std::unique_ptr<Store>> opened = simulation.RunTask(StartOpen());
  if (!opened) return std::unexpected(opened.error());
  store = std::move(*opened);
  return {};
}

void StoreHarness::Kill(sim::KillMode mode) {
  process->Kill(mode);
  store.reset();
  further_shards.clear();
}

void StoreHarness::Restart() {
  const Status opened = Open();
  EXPECT_TRUE(opened) << opened.error().message;
  WALBD_CHECK(opened);
}

void StoreHarness::RestartFromImage(sim::DiskImage image) {
  Kill();
  disk.RestoreSnapshot(std::move(image));
  Restart();
}

std::vector<sim::DiskImage> StoreHarness::CollectCrashImages(const std::function<void()>& action,
                                                             bool includes_reads) {
  std::vector<sim::DiskImage> images;
  disk.GetOptions().get_extra_delay = [&](sim::DiskOperation operation, uint64_t, uint64_t) {
    if (operation == sim::DiskOperation::kRead && !includes_reads) return Duration::zero();
    for (int count = 0; count < 4; ++count) images.push_back(disk.TakeSnapshot());
    return Duration::zero();
  };
  action();
  disk.GetOptions().get_extra_delay = nullptr;
  return images;
}

Store& StoreHarness::GetShardOf(uint64_t replica_id) const {
  for (uint32_t index = 0;; ++index) {
    if (std::ranges::count(GetShard(index).GetReplicas(), replica_id, &ReplicaLog::GetReplicaId) >
        0)
      return GetShard(index);
  }
}

std::vector<ReplicaLog*> StoreHarness::GetReplicas() const {
  std::vector<ReplicaLog*> logs;
  for (uint32_t index = 0; index < GetShardCount(); ++index)
    std::ranges::copy(GetShard(index).GetReplicas(), std::back_inserter(logs));
  return logs;
}

Task<ReplicaLog*> StoreHarness::MoveReplica(uint64_t replica_id, uint32_t shard_index) {
  Store& source = GetShardOf(replica_id);
  const std::shared_ptr<const ReplicaTransfer> transfer = co_await source.DetachReplica(replica_id);
  const Result<ReplicaLog*> adopted = co_await GetShard(shard_index).AdoptReplica(transfer);
  if (!adopted) co_return source.CancelMove(replica_id);
  co_await source.FinishMove(replica_id);
  co_return *adopted;
}

ReplicaLog* StoreHarness::FindReplica(uint64_t replica_id) const {
  const std::vector<ReplicaLog*> logs = GetReplicas();
  const auto log = std::ranges::find(logs, replica_id, &ReplicaLog::GetReplicaId);
  return log == logs.end() ? nullptr : *log;
}

ReplicaLog& StoreHarness::GetReplica(uint64_t replica_id) const {
  ReplicaLog* log = FindReplica(replica_id);
  WALBD_CHECK(log != nullptr);
  return *log;
}

ReplicaLog& StoreHarness::CreateReplica(uint64_t replica_id, uint64_t block_count,
                                        uint32_t shard_index) {
  ReplicaLog& log = *GetShard(shard_index).CreateReplica(replica_id, block_count, {}).value();
  AppendStable(log, MakeEpochStart());
  return log;
}

void StoreHarness::DeleteReplica(uint64_t replica_id) {
  Await([&](auto done) { GetShardOf(replica_id).DeleteReplica(replica_id, done); });
}

uint64_t StoreHarness::Append(ReplicaLog& log, LogEntry entry) {
  AssignPosition(entry, log.GetLastPosition());
  WaitUntil([&] { return log.TryAdmit(entry); });
  log.Append(entry);
  return entry.position.seq;
}

void StoreHarness::AppendStable(ReplicaLog& log, LogEntry entry) {
  log.Commit(Append(log, std::move(entry)));
  WaitUntilDurable(log);
}

void StoreHarness::WaitUntilDurable(ReplicaLog& log) {
  Await([&](auto done) { log.WhenDurable(done); });
}

void StoreHarness::Flush(ReplicaLog& log) {
  Await([&](auto done) { log.Flush(done); });
}

void StoreHarness::Copy(ReplicaLog::Copier& copier, BlockRange blocks, Tag first_tag) {
  Await([&](auto done) { copier.Write({blocks}, MakeBlockData(first_tag, blocks.count), done); });
}

Tags StoreHarness::Read(ReplicaLog& log, BlockRange blocks) {
  return GetTags(Await<BlockData>([&](auto done) { log.Read({&blocks, 1}, done); }));
}

Result<std::vector<LogEntry>> StoreHarness::ReadEntries(ReplicaLog& log, uint64_t after_seq) {
  return Await<Result<std::vector<LogEntry>>>(
      [&](auto done) { log.ReadEntries(after_seq, UINT64_MAX, kMaxUnstableBlocks, done); });
}

std::optional<std::vector<BlockRange>> StoreHarness::ListChangedBlocks(ReplicaLog& log,
                                                                       uint64_t after_seq) {
  std::vector<BlockRange> ranges;
  for (uint64_t block = 0; block < log.GetBlockCount();) {
    const auto list = Await<std::optional<BlockList>>([&](auto done) {
      log.ListChangedBlocks(after_seq, log.GetCommitSeq(), block, log.GetBlockCount(), done);
    });
    if (!list) return std::nullopt;
    ranges.insert(ranges.end(), list->ranges.begin(), list->ranges.end());
    block = list->end_block;
  }
  return ranges;
}

void StoreHarness::WaitUntil(const std::function<bool()>& predicate) {
  // The predicate may have an effect, so it is not evaluated again once it holds.
  bool is_satisfied = false;
  WALBD_CHECK(simulation.RunUntil([&] { return is_satisfied = is_satisfied || predicate(); }));
}

void StoreHarness::WaitUntilDrained() {
  for (uint32_t index = 0; index < GetShardCount(); ++index)
    WaitUntil([&] { return GetShard(index).GetStatistics().journal_unflushed_bytes == 0; });
}

uint64_t StoreHarness::FindBlock(RingRegion region, Tag tag) const {
  const Buffer expected = MakeBlockData(tag, 1).payload;
  const std::vector<uint8_t> displaced_bytes = CopyDisplacedBytes(expected.span());
  const bool is_journal = region.offset == superblock.GetJournal().offset;
  for (uint64_t offset = region.offset;; offset += is_journal ? kMinSectorSize : kBlockSize) {
    WALBD_CHECK(offset < region.offset + region.size);
    std::vector<uint8_t> block = disk.ReadBytes(offset, kBlockSize);
    if (is_journal) RestoreDisplacedBytes(displaced_bytes, block);
    if (std::ranges::equal(block, expected.span())) return offset;
  }
}

Superblock StoreHarness::GetShardView(uint32_t shard_index) const {
  const std::vector<uint8_t> bytes = disk.ReadBytes(0, kBlockSize);
  Superblock stored;
  WALBD_CHECK(Decode(UnsealRecord(bytes, kSuperblockMagic, kFormatVersion).value(), stored));
  return MakeShardView(stored, shard_index);
}

RingRegion StoreHarness::GetBlockRegion() const {
  return {superblock.GetExtentOffset(0), superblock.extent_count * kExtentSize};
}

void StoreHarness::SetDelay(sim::DiskOperation operation, RingRegion region, Duration delay) {
  disk.GetOptions().get_extra_delay = [=](sim::DiskOperation started, uint64_t offset, uint64_t) {
    return started == operation && offset - region.offset < region.size ? delay : Duration::zero();
  };
}

WriteLoad::WriteLoad(StoreHarness& harness, ReplicaLog& log, LoadOptions options)
    : harness_(harness),
      log_(log),
      options_(options),
      next_tag_(log.GetReplicaId() << 32),
      expected_tags_(log.GetBlockCount(), kHoleTag),
      think_timer_(*harness.process, [this] { AppendWrites(); }) {
  log_.SetObserver(this);
  think_timer_.Start(Duration::zero());
}

WriteLoad::~WriteLoad() { log_.SetObserver(nullptr); }

void WriteLoad::AppendWrites() {
  const uint32_t count = options_.entry_blocks;
  const TimePoint now = harness_.simulation.GetTime();
  while (!is_stopped_ && outstanding_.size() < options_.queue_depth) {
    const uint64_t first_block =
        harness_.process->GenerateRandom() % (expected_tags_.size() - count + 1);
    LogEntry entry = MakeWrite({first_block, count}, next_tag_);
    AssignPosition(entry, log_.GetLastPosition());
    const TimePoint start_time = std::exchange(refusal_time_, std::nullopt).value_or(now);
    if (!log_.TryAdmit(entry)) {
      refusal_time_ = start_time;
      return;
    }
    log_.Append(entry);
    outstanding_.push_back({entry.position.seq, first_block, next_tag_, start_time});
    next_tag_ += count;
  }
}

void WriteLoad::OnDurable() {
  for (; !IsIdle() && outstanding_.front().seq <= log_.GetDurableSeq(); outstanding_.pop_front()) {
    const Write& write = outstanding_.front();
    const auto tags = std::span(expected_tags_).subspan(write.first_block, options_.entry_blocks);
    std::iota(tags.begin(), tags.end(), write.first_tag);
    completed_blocks += options_.entry_blocks;
    latencies.push_back(harness_.simulation.GetTime() - write.start_time);
    log_.Commit(write.seq);
    log_.Release(write.seq);
  }
  think_timer_.StartOrKeepEarlier(options_.think_time);
}

void WriteLoad::OnBlockDamaged(uint64_t block) { ADD_FAILURE() << "damaged block " << block; }

void WriteLoad::RunUntilWritten(uint64_t size) {
  const uint64_t end_count = completed_blocks + (size / kBlockSize);
  harness_.WaitUntil([&] { return completed_blocks >= end_count; });
}

void WriteLoad::StopAndVerify() {
  Stop();
  harness_.WaitUntil([this] { return IsIdle(); });
  EXPECT_EQ(harness_.Read(log_, {0, static_cast<uint32_t>(expected_tags_.size())}), expected_tags_);
}

}  // namespace walbd

// Gives the empty replicas of a stopped store the metadata of replicas that are written throughout
// and have taken random writes for long: every extent is mapped, and the delta pages are as full as
// in the steady state. Only `walbd_full_node` can read the result (journal/full-node.md).

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <list>
#include <random>
#include <ranges>

#include "block_table.h"
#include "filler.h"
#include "io/concurrency.h"
#include "io/file_device.h"
#include "store/checkpointer.h"
#include "store/device_handle.h"
#include "store/recovery.h"

namespace walbd::bench {
namespace {

struct FillOptions {
  std::string path;
  uint64_t seed = 0;
  uint64_t block_count = 0;
};

struct Shard {
  std::unique_ptr<StoreCore> core;
  Status status;
  Roaring extents;
};

Task<> RecoverShard(Shard& shard) {
  shard.status = co_await shard.core->header.Load();
  if (!shard.status) co_return shard.core->shared->flushes.Fail(shard.status.error());
  const Result<RecoveryResult> recovered = co_await RecoverStore(*shard.core);
  if (!recovered) {
    shard.status = std::unexpected(recovered.error());
    co_return shard.core->shared->flushes.Fail(recovered.error());
  }
  for (const auto& replica : shard.core->replicas) {
    if (replica->base.exists && replica->extents.GetCount() == 0) continue;
    shard.status = MakeError(ErrorCode::kInvalidArgument,
                             "replica {:016x} has blocks or is in no checkpoint", replica->id);
  }
}

// The replicas take their extents in turn, as those that fill at the same time do.
void MapAllExtents(std::vector<Shard>& shards) {
  bool has_mapped = true;
  for (uint32_t logical_index = 0; std::exchange(has_mapped, false); ++logical_index) {
    for (Shard& shard : shards) {
      StoreCore& core = *shard.core;
      for (const auto& replica : core.replicas) {
        if (uint64_t{logical_index} * kExtentBlocks >= replica->settings.block_count) continue;
        const uint32_t extent = core.shared->extents.Allocate(core.shard_index, {});
        replica->extents.Insert(logical_index, extent).is_checkpointed = true;
        shard.extents.add(extent);
        has_mapped = true;
      }
    }
  }
}

// A sector drops the extent with the most entries when it overflows, so in the steady state the
// counts of its extents are evenly spaced.
void AddSectorEntries(std::span<const uint32_t> extents, const ExtentChecksums& checksums,
                      std::mt19937_64& random, std::vector<ChecksumUpdate>& updates) {
  const size_t spacing = 2 * kMaxSectorEntries / (extents.size() * (extents.size() + 1));
  size_t entry_count = random() % spacing;
  for (const uint32_t extent : extents) {
    for (size_t count = 0; count < entry_count; ++count) {
      const auto index = static_cast<uint16_t>(random() % kExtentBlocks);
      updates.push_back({extent, index, 1, checksums[index]});
    }
    entry_count += spacing;
  }
}

Task<> WriteDeltaPages(Shard& shard, const ExtentChecksums& checksums, std::mt19937_64& random) {
  StoreCore& core = *shard.core;
  const Buffer blank_page = Buffer::AllocateZeroed(kBlockSize);
  for (auto next = shard.extents.begin(); next != shard.extents.end();) {
    const uint32_t group_index = *next / kGroupExtents;
    DeltaPage page(core.superblock, group_index, blank_page, 0);
    std::vector<ChecksumUpdate> updates;
    while (next != shard.extents.end() && *next / kGroupExtents == group_index) {
      std::vector<uint32_t> extents;
      for (const uint32_t sector_index = *next / kSectorExtents;
           next != shard.extents.end() && *next / kSectorExtents == sector_index; ++next) {
        extents.push_back(*next);
        page.ResetExtent({.extent = *next});
      }
      std::ranges::shuffle(extents, random);
      AddSectorEntries(extents, checksums, random, updates);
    }
    WALBD_CHECK(page.Merge(updates, {}).none());
    co_await core.device.WriteAndWait(core.superblock.GetDeltaPageOffset(group_index),
                                      page.Encode(), Device::Durability::kAfterSync);
  }
}

Task<> WriteFullCheckpoint(StoreCore& core) {
  const uint64_t position = core.checkpoints.GetPreparedPosition();
  RecordBuilder& builder =
      core.checkpoints.StartRecord({.is_full = true, .journal = core.flushed_state});
  co_await AppendFullReplicas(core, core.superblock.checkpoint_log_size, builder);
  BufferList record = co_await core.checkpoints.FinishRecord(/*is_full=*/true, core.flush_pacer);
  co_await core.checkpoints.Write(std::move(record));
  while (core.checkpoints.GetRootPosition() < position) co_await Sleep(core.loop, 1ms);
}

Task<Status> FillShards(EventLoop& loop, const FillOptions& options, std::vector<Shard>& shards) {
  const IndexedTask recover_shard = [&](size_t index) { return RecoverShard(shards[index]); };
  co_await RunConcurrently(loop, shards.size(), shards.size(), recover_shard);
  for (const Shard& shard : shards) {
    if (!shard.status) co_return shard.status;
  }
  MapAllExtents(shards);
  const Superblock& superblock = shards.front().core->shared->superblock;
  const ExtentChecksums checksums =
      ComputeFillerChecksums(DataGenerator(options.seed), superblock.salt);
  std::mt19937_64 random(options.seed);
  for (Shard& shard : shards) {
    shard.core->device.SetFailureHandler([](const Error& error) {
      fmt::print(stderr, "walbd_fill_store: {}\n", error.message);
      std::_Exit(1);
    });
    co_await WriteDeltaPages(shard, checksums, random);
    co_await WriteFullCheckpoint(*shard.core);
  }
  co_return BlockTable::Create(BlockTable::GetPath(options.path), superblock, options.seed,
                               options.block_count);
}

Status FillStore(const FillOptions& options) {
  const Result<std::unique_ptr<UringLoop>> created_loop = UringLoop::Create();
  if (!created_loop) return std::unexpected(created_loop.error());
  UringLoop& loop = **created_loop;
  Result<std::unique_ptr<Device>> file = OpenFileDevice(loop, options.path);
  if (!file) return std::unexpected(file.error());
  const std::shared_ptr<Device> device = std::move(*file);
  const Result<Superblock> superblock = loop.RunTask(ReadSuperblock(*device));
  if (!superblock) return std::unexpected(superblock.error());
  const auto shared = std::make_shared<SharedStore>(*superblock, StoreOptions());
  std::vector<Shard> shards(superblock->GetShardCount());
  for (uint32_t index = 0; index < shards.size(); ++index) {
    shards[index].core = std::make_unique<StoreCore>(loop, std::make_unique<DeviceHandle>(device),
                                                     shared, index, [] {});
  }
  return loop.RunTask(FillShards(loop, options, shards));
}

}  // namespace
}  // namespace walbd::bench

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only for an invalid option definition.
int main(int argument_count, char** arguments) {
  walbd::bench::FillOptions options;
  CLI::App app("Fills the empty replicas of a stopped store for walbd_full_node.");
  app.add_option("path", options.path, "The store file")->required()->check(CLI::ExistingFile);
  app.add_option("--seed", options.seed, "The seed of the load generator")->required();
  app.add_option("--blocks", options.block_count, "The most distinct blocks that it will write")
      ->required()
      ->check(CLI::Range(uint64_t{1}, uint64_t{1} << 32));
  CLI11_PARSE(app, argument_count, arguments);
  const walbd::Status status = walbd::bench::FillStore(options);
  if (!status) fmt::print(stderr, "walbd_fill_store: {}\n", status.error().message);
  return status ? 0 : 1;
}

#include "store/snapshot_reader.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/checksum.h"
#include "io/concurrency.h"
#include "protocol/block_ranges.h"
#include "store/block_set.h"
#include "store/snapshot_io.h"

namespace walbd {
namespace {

constexpr size_t kMaxConcurrentPageReads = 32;
// These bound the time of one page of changed blocks.
constexpr uint64_t kMaxListedChanges = uint64_t{1} << 20;
constexpr size_t kMaxListedChangeRanges = 8192;
constexpr uint64_t kMaxLocatedBlocks = 16 * kExtentBlocks;  // For one page of allocated blocks.

// The blocks to look up in one page of an index.
struct PageLookup {
  DeltaPointer delta;
  uint64_t page = 0;
  Roaring blocks;
};

// One attempt to read blocks of a snapshot.
class SnapshotRead {
 public:
  SnapshotRead(SnapshotAccess& access, uint64_t snapshot_id)
      : access_(access), snapshot_id_(snapshot_id) {}

  // Returns the locations of the blocks. They are valid until the caller waits.
  Task<Result<std::vector<PreservedBlock>>> LocateBlocks(std::span<const BlockRange> ranges);
  Task<Result<BlockData>> Run(std::span<const BlockRange> ranges);

 private:
  // Moves the blocks that `deltas` have from `region_blocks_` to the result.
  std::vector<PageLookup> TakePreservedBlocks(const DeltaList& deltas);
  Task<> LookUpBlocks(const PageLookup& lookup);
  BlockData VerifyBlocks(std::span<const PreservedBlock> blocks, const Buffer& payload) const;

  SnapshotAccess& access_;
  StoreCore& core_ = access_.GetCore();
  const uint64_t snapshot_id_;
  Roaring region_blocks_;  // No delta had them at the last search.
  absl::flat_hash_map<uint32_t, PreservedBlock> entries_;
  Status status_;
};

std::vector<PageLookup> SnapshotRead::TakePreservedBlocks(const DeltaList& deltas) {
  std::vector<PageLookup> lookups;
  for (const DeltaPointer& delta : deltas) {
    if (!region_blocks_.intersect(delta->index->GetBlocks())) continue;
    const Roaring blocks = region_blocks_ & delta->index->GetBlocks();
    region_blocks_ -= blocks;
    std::map<uint64_t, Roaring> pages;
    for (const uint32_t block : blocks) pages[delta->index->FindPage(block)].add(block);
    for (auto& [page, page_blocks] : pages)
      lookups.push_back({delta, page, std::move(page_blocks)});
  }
  return lookups;
}

Task<> SnapshotRead::LookUpBlocks(const PageLookup& lookup) {
  const Result<std::vector<PreservedBlock>> entries =
      co_await access_.ReadPages(lookup.delta, lookup.page, lookup.page + 1);
  if (!entries) {
    status_ = std::unexpected(entries.error());
    co_return;
  }
  for (const PreservedBlock& entry : *entries) {
    if (lookup.blocks.contains(entry.block)) entries_[entry.block] = entry;
  }
}

Task<Result<std::vector<PreservedBlock>>> SnapshotRead::LocateBlocks(
    std::span<const BlockRange> ranges) {
  const ReplicaRecord& replica = access_.GetReplica();
  for (const BlockRange& range : ranges) AddRange(region_blocks_, range);
  for (bool has_tried_checksums = false;;) {
    const Result<DeltaList> deltas = co_await LoadReadDeltas(access_, snapshot_id_);
    if (!deltas) co_return std::unexpected(deltas.error());
    const std::vector<PageLookup> lookups = TakePreservedBlocks(*deltas);
    if (lookups.empty() && has_tried_checksums) break;
    const IndexedTask look_up = [&](size_t index) { return LookUpBlocks(lookups[index]); };
    if (!lookups.empty())
      co_await RunConcurrently(core_.loop, lookups.size(), kMaxConcurrentPageReads, look_up);
    if (!status_) co_return std::unexpected(status_.error());
    if (!std::exchange(has_tried_checksums, true))
      co_await LoadRegionChecksums(core_, replica, region_blocks_);
  }
  std::vector<PreservedBlock> blocks;
  for (const BlockRange& range : ranges) {
    for (uint64_t block = range.first; block < range.GetEnd(); ++block) {
      blocks.push_back(region_blocks_.contains(block) ? LocateRegionBlock(core_, replica, block)
                                                      : entries_.at(block));
    }
  }
  co_return blocks;
}

// The flusher may preserve and overwrite a block during any wait. So the last search of the deltas
// and the start of the device reads are one step.
Task<Result<BlockData>> SnapshotRead::Run(std::span<const BlockRange> ranges) {
  Result<std::vector<PreservedBlock>> blocks = co_await LocateBlocks(ranges);
  if (!blocks) co_return std::unexpected(blocks.error());
  core_.statistics.read_blocks += blocks->size();
  const Buffer payload = Buffer::Allocate(blocks->size() * kBlockSize);
  const Roaring unreadable = co_await ReadPreservedBlocks(core_, *blocks, payload);
  for (PreservedBlock& block : *blocks) {
    if (unreadable.contains(block.block)) block.extent = kNoDataExtent;
  }
  co_return VerifyBlocks(*blocks, payload);
}

BlockData SnapshotRead::VerifyBlocks(std::span<const PreservedBlock> blocks,
                                     const Buffer& payload) const {
  BlockData data{.checksums = BlockChecksums(blocks.size(), kHoleChecksum)};
  size_t size = 0;
  for (uint32_t index = 0; index < blocks.size(); ++index) {
    const uint32_t stored = blocks[index].checksum;
    if (stored == kHoleChecksum) continue;
    const uint8_t* bytes = payload.data() + index * kBlockSize;
    const uint32_t checksum = blocks[index].HasData() ? ComputeBlockChecksum(bytes) : kHoleChecksum;
    // A block from before kIntegrityFormatVersion has its CRC32C in place of a hash.
    if (!blocks[index].HasData() ||
        (stored != checksum && stored != ComputeBlockHash(bytes, core_.superblock.salt))) {
      data.damaged_indexes.push_back(index);
      continue;
    }
    data.checksums[index] = checksum;
    if (size < index * kBlockSize) std::copy_n(bytes, kBlockSize, payload.data() + size);
    size += kBlockSize;
  }
  data.payload = payload.Slice(0, size);
  return data;
}

}  // namespace

Task<Result<DeltaList>> LoadReadDeltas(SnapshotAccess& access, uint64_t snapshot_id,
                                       uint64_t end_seq) {
  const ReplicaRecord& replica = access.GetReplica();
  if (!replica.snapshots) co_return MakeError(ErrorCode::kNotFound, "the replica has no snapshots");
  while (true) {
    Result<DeltaList> deltas = replica.snapshots->ListReadDeltas(snapshot_id, replica.flushed_seq);
    if (!deltas) co_return deltas;
    const auto is_end = [end_seq](const DeltaPointer& delta) {
      return delta->HasSnapshot() && delta->GetSeq() >= end_seq;
    };
    deltas->erase(std::find_if(deltas->begin() + 1, deltas->end(), is_end), deltas->end());
    const auto is_loaded = [](const DeltaPointer& delta) { return delta->index != nullptr; };
    if (std::ranges::all_of(*deltas, is_loaded)) co_return deltas;
    const uint64_t release_count = replica.snapshots->release_count;
    const Status loaded = co_await access.LoadIndexes(std::move(*deltas));
    if (!loaded && release_count == replica.snapshots->release_count)
      co_return std::unexpected(loaded.error());
  }
}

// A deletion or a merge may free an extent between the lookup of a block and its read. The block or
// the index page then fails its checksum.
Task<Result<BlockData>> ReadSnapshotBlocks(SnapshotAccess& access, uint64_t snapshot_id,
                                           std::vector<BlockRange> ranges) {
  const auto get_release_count = [&state = access.GetReplica().snapshots] {
    return state ? state->release_count : 0;
  };
  while (true) {
    const uint64_t release_count = get_release_count();
    SnapshotRead read(access, snapshot_id);
    Result<BlockData> data = co_await read.Run(ranges);
    if (data && data->damaged_indexes.empty()) co_return data;
    if (release_count != get_release_count()) continue;
    for (size_t count = data ? data->damaged_indexes.size() : 0; count > 0; --count) {
      access.GetCore().loop.CountEvent("store.checksum_error");
      ++access.GetCore().statistics.checksum_error_count;
    }
    co_return data;
  }
}

// A block that is in no delta and in no mapped extent is a hole, so a page starts at the first
// other.
Task<Result<BlockList>> ListSnapshotAllocation(SnapshotAccess& access, uint64_t snapshot_id,
                                               uint64_t first_block, uint64_t end_block) {
  const Result<DeltaList> deltas = co_await LoadReadDeltas(access, snapshot_id);
  if (!deltas) co_return std::unexpected(deltas.error());
  uint64_t start_block = end_block;
  if (const auto index = access.GetReplica().extents.FindNextIndex(first_block / kExtentBlocks))
    start_block = std::clamp(uint64_t{*index} * kExtentBlocks, first_block, end_block);
  for (const DeltaPointer& delta : *deltas) {
    start_block = std::min(
        start_block, FindNextBlock(delta->index->GetBlocks(), first_block).value_or(end_block));
  }
  BlockList list{.end_block = std::min(end_block, start_block + kMaxLocatedBlocks)};
  const BlockRange range{start_block, static_cast<uint32_t>(list.end_block - start_block)};
  SnapshotRead read(access, snapshot_id);
  const Result<std::vector<PreservedBlock>> blocks = co_await read.LocateBlocks({&range, 1});
  if (!blocks) co_return std::unexpected(blocks.error());
  for (const PreservedBlock& block : *blocks) {
    if (block.checksum != kHoleChecksum) AppendBlock(list.ranges, block.block);
  }
  co_return list;
}

Task<Result<BlockList>> ListSnapshotChanges(SnapshotAccess& access, uint64_t snapshot_id,
                                            uint64_t end_seq, uint64_t first_block,
                                            uint64_t end_block) {
  const Result<DeltaList> deltas = co_await LoadReadDeltas(access, snapshot_id, end_seq);
  if (!deltas) co_return std::unexpected(deltas.error());
  const auto count_changes = [&](uint64_t page_end) {
    uint64_t count = 0;
    for (const DeltaPointer& delta : *deltas) {
      count += roaring_bitmap_range_cardinality(&delta->index->GetBlocks().roaring, first_block,
                                                page_end);
    }
    return count;
  };
  while (count_changes(end_block) > kMaxListedChanges)
    end_block = first_block + (end_block - first_block) / 2;
  Roaring page_blocks;
  page_blocks.addRange(first_block, end_block);
  Roaring blocks;
  for (const DeltaPointer& delta : *deltas) blocks |= delta->index->GetBlocks() & page_blocks;
  co_return ListRanges(blocks, first_block, end_block, kMaxListedChangeRanges);
}

}  // namespace walbd

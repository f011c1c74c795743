#include "store/snapshot_io.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "io/concurrency.h"
#include "protocol/block_ranges.h"

namespace walbd {
namespace {

constexpr uint64_t kLoadedPagesPerRead = 127;  // It divides kExtentBlocks.
constexpr size_t kMaxConcurrentChecksumLoads = 32;
constexpr Duration kUnreadableBlockTimeout = 30s;

uint64_t GetIndexPageOffset(const StoreCore& core, const SnapshotDelta& delta, uint64_t page) {
  return core.superblock.GetExtentOffset(delta.index_extents.at(page / kExtentBlocks)) +
         page % kExtentBlocks * kBlockSize;
}

uint64_t GetExtentEndPage(uint64_t page) { return RoundUp(page + 1, kExtentBlocks); }

std::unexpected<Error> MakeIndexError(ErrorCode code, const SnapshotDelta& delta,
                                      std::string_view state) {
  return MakeError(code, "the index of the blocks that were preserved after seq {} is {}",
                   delta.GetSeq(), state);
}

// Appends the entries of pages that are in one extent.
Task<Status> ReadStoredPages(StoreCore& core, SnapshotDelta& delta, uint64_t first_page,
                             uint64_t end_page, std::vector<PreservedBlock>& entries) {
  const Buffer bytes = Buffer::Allocate((end_page - first_page) * kBlockSize);
  const bool is_readable =
      co_await core.device.ReadAndWait(GetIndexPageOffset(core, delta, first_page), bytes);
  if (!is_readable) {
    const bool is_device_readable = co_await core.device.IsSuperblockReadable();
    if (!is_device_readable) delta.index_fault.reset();
    if (is_device_readable && !delta.index_fault)
      delta.index_fault = {first_page, end_page, core.loop.GetTime()};
    co_return MakeIndexError(ErrorCode::kUnavailable, delta, "unreadable");
  }
  const size_t entry_count = entries.size();
  entries.resize(entry_count + bytes.size() / sizeof(PreservedBlock));
  std::memcpy(entries.data() + entry_count, bytes.data(), bytes.size());
  co_return Status();
}

ByteSpan GetEntryBytes(std::span<const PreservedBlock> entries) {
  return {reinterpret_cast<const uint8_t*>(entries.data()), entries.size_bytes()};
}

Task<> LoadChecksumPage(ChecksumTable& checksums, uint32_t extent, bool& are_all_loaded) {
  const bool is_loaded = co_await checksums.Load(extent);
  are_all_loaded &= is_loaded;
}

}  // namespace

Task<Status> LoadSnapshotIndex(StoreCore& core, DeltaPointer delta) {
  if (delta->index) co_return Status();
  const DeltaHeader header = delta->header;
  const uint64_t page_count = DivideRoundingUp(header.entry_count, kIndexPageEntries);
  const auto is_in_range = [&core](const PreservedBlock& entry) {
    return !entry.HasData() ||
           (entry.extent < core.superblock.extent_count && entry.slot < kExtentBlocks);
  };
  WorkPacer pacer(core.loop, core.statistics);
  auto index = std::make_unique<SnapshotIndex>();
  bool is_valid = true;
  for (uint64_t page = 0; page < page_count && is_valid; page += kLoadedPagesPerRead) {
    std::vector<PreservedBlock> entries;
    const uint64_t end_page = std::min(page + kLoadedPagesPerRead, page_count);
    const Status read = co_await ReadStoredPages(core, *delta, page, end_page, entries);
    if (delta->index) co_return Status();  // Another load was faster.
    if (!read) co_return read;
    entries.resize(std::min(entries.size(), header.entry_count - index->GetEntryCount()));
    is_valid = std::ranges::all_of(entries, is_in_range);
    for (std::span rest = entries; !rest.empty();) {
      const size_t count = std::min<size_t>(rest.size(), kIndexPageEntries);
      index->AddEntries(rest.first(count));
      index->DropFullPages();
      rest = rest.subspan(count);
      if (pacer.CountWork(count)) co_await pacer.Yield();
    }
  }
  if (delta->index) co_return Status();
  if (!is_valid || index->GetChecksum() != header.index_checksum)
    co_return MakeIndexError(ErrorCode::kCorruption, *delta, "damaged");
  delta->index = std::move(index);
  delta->index_fault.reset();
  if (page_count > 0) core.loop.CountEvent("store.snapshot_index_loaded");
  co_return Status();
}

Task<Result<std::vector<PreservedBlock>>> ReadIndexPages(StoreCore& core, DeltaPointer delta,
                                                         uint64_t first_page, uint64_t end_page) {
  const SnapshotIndex& index = *delta->index;
  std::vector<PreservedBlock> entries;
  uint64_t page = first_page;
  while (page < std::min(end_page, index.GetStoredPageCount())) {
    const uint64_t next_page =
        std::min({end_page, index.GetStoredPageCount(), GetExtentEndPage(page)});
    const Status read = co_await ReadStoredPages(core, *delta, page, next_page, entries);
    if (!read) co_return std::unexpected(read.error());
    for (; page < next_page; ++page) {
      const ByteSpan bytes =
          GetEntryBytes(entries).subspan((page - first_page) * kBlockSize, kBlockSize);
      if (index.IsPageIntact(page, bytes)) continue;
      delta->index_fault = {page, page + 1, core.loop.GetTime(), /*is_damaged=*/true};
      co_return MakeIndexError(ErrorCode::kUnavailable, *delta, "damaged");
    }
  }
  if (std::optional<IndexFault>& fault = delta->index_fault;
      fault && first_page <= fault->first_page && fault->end_page <= end_page) {
    fault.reset();
  }
  if (page < end_page) {
    const std::span tail = index.GetTail();
    const auto get_position = [&](uint64_t tail_page) {
      const uint64_t count = (tail_page - index.GetStoredPageCount()) * kIndexPageEntries;
      return tail.begin() + static_cast<ptrdiff_t>(std::min(count, tail.size()));
    };
    entries.insert(entries.end(), get_position(page), get_position(end_page));
  }
  co_return entries;
}

Task<> WriteIndexTail(StoreCore& core, SnapshotDelta& delta) {
  SnapshotIndex& index = *delta.index;
  const ByteSpan tail = GetEntryBytes(index.GetTail());
  const Buffer pages = Buffer::AllocateZeroed(RoundUp(tail.size(), kBlockSize));
  std::ranges::copy(tail, pages.data());
  OperationCounter writes;
  for (uint64_t offset = 0, size = 0; offset < pages.size(); offset += size) {
    const uint64_t page = index.GetStoredPageCount() + offset / kBlockSize;
    size = std::min((GetExtentEndPage(page) - page) * kBlockSize, pages.size() - offset);
    core.device.Write(GetIndexPageOffset(core, delta, page), {pages.Slice(offset, size)},
                      Device::Durability::kAfterSync, writes.Start());
  }
  co_await writes.WaitUntilAtMost(0);
  index.DropFullPages();
}

PreservedBlock LocateRegionBlock(StoreCore& core, const ReplicaRecord& replica, uint32_t block) {
  const MappedExtent* mapped = replica.extents.Find(block / kExtentBlocks);
  if (mapped == nullptr) return {.block = block};
  ChecksumTable& table = core.region.GetChecksums();
  const uint32_t slot = block % kExtentBlocks;
  const ExtentChecksums* checksums = table.Find(mapped->extent);
  const uint32_t checksum =
      checksums != nullptr ? (*checksums)[slot] : table.GetKnownChecksums(mapped->extent)[slot];
  if (checksum == kHoleChecksum) return {.block = block};
  return {block, checksum, mapped->extent, slot};
}

Task<bool> LoadRegionChecksums(StoreCore& core, const ReplicaRecord& replica,
                               const Roaring& blocks) {
  ChecksumTable& table = core.region.GetChecksums();
  std::vector<uint32_t> extents;
  for (const uint32_t block : blocks) {
    const MappedExtent* mapped = replica.extents.Find(block / kExtentBlocks);
    if (mapped != nullptr && table.Find(mapped->extent) == nullptr &&
        (extents.empty() || extents.back() != mapped->extent)) {
      extents.push_back(mapped->extent);
    }
  }
  bool are_all_loaded = true;
  const IndexedTask load = [&](size_t index) {
    return LoadChecksumPage(table, extents[index], are_all_loaded);
  };
  if (!extents.empty())
    co_await RunConcurrently(core.loop, extents.size(), kMaxConcurrentChecksumLoads, load);
  co_return are_all_loaded;
}

ReadRetrier::ReadRetrier(StoreCore& core, ReplicaRecord& replica, const SnapshotDelta& delta)
    : core_(core),
      replica_(replica),
      snapshot_id_(replica.snapshots->FindGroupHead(delta.header.key)->header.snapshot_id) {}

Task<bool> ReadRetrier::WaitForRetry(const Roaring& unreadable) {
  core_.loop.CountEvent("store.snapshot_read_retry");
  const bool is_device_readable = co_await core_.device.IsSuperblockReadable();
  if (!is_device_readable) start_time_ = core_.loop.GetTime();
  if (replica_.is_deleted && !replica_.is_departing) co_return false;
  if (core_.loop.GetTime() - start_time_ >= kUnreadableBlockTimeout) {
    spdlog::error("replica {:016x} can neither read nor fetch {} blocks of snapshot {:016x}",
                  replica_.id, unreadable.cardinality(), snapshot_id_);
    co_return false;
  }
  replica_.snapshots->awaited_snapshot_id = snapshot_id_;
  std::vector<BlockRange> ranges;
  for (const uint32_t block : unreadable) AppendBlock(ranges, block);
  if (replica_.observer != nullptr && !ranges.empty())
    replica_.observer->OnSnapshotBlocksUnreadable(snapshot_id_, ranges);
  co_await Sleep(core_.loop, retry_delay_.TakeDelay());
  co_return true;
}

Task<Roaring> ReadPreservedBlocks(StoreCore& core, std::span<const PreservedBlock> blocks,
                                  Buffer destination) {
  const auto unreadable_indexes = std::make_shared<std::vector<size_t>>();
  OperationCounter reads;
  for (size_t first = 0, end = 1; first < blocks.size(); first = end++) {
    const PreservedBlock& block = blocks[first];
    if (!block.HasData()) continue;
    while (end < blocks.size() && blocks[end].extent == block.extent &&
           blocks[end].slot == block.slot + (end - first)) {
      ++end;
    }
    const uint64_t start = core.superblock.GetExtentOffset(block.extent) + block.slot * kBlockSize;
    core.device.Read(start, destination.Slice(first * kBlockSize, (end - first) * kBlockSize),
                     [unreadable_indexes, first, start, on_region_read = core.region.StartRead(),
                      on_read = reads.Start()](const UnreadableOffsets& offsets) mutable {
                       for (const uint64_t offset : offsets)
                         unreadable_indexes->push_back(first + (offset - start) / kBlockSize);
                       on_region_read();
                       on_read();
                     });
  }
  co_await reads.WaitUntilAtMost(0);
  Roaring unreadable;
  for (const size_t index : *unreadable_indexes) unreadable.add(blocks[index].block);
  co_return unreadable;
}

}  // namespace walbd

#include "store/replica_reader.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "store/stamped_batch.h"

namespace walbd {
namespace {

// A journal read continues across this much data of other replicas.
constexpr uint64_t kMaxJournalReadGap = 16 * kKiB;
constexpr uint64_t kMaxJournalReadSize = kMiB;
// What releases 0.1 and 0.2 stored for a block that was copied as damaged or lost its checksum.
constexpr uint32_t kLegacyUnknownChecksum = 1;

}  // namespace

ReplicaReader::ReplicaReader(StoreCore& core, ReplicaRecord& replica)
    : core_(core), replica_(replica), delivery_timer_(core.loop, [this] {
        StoreCore& store = core_;  // A callback may delete the replica, and this reader with it.
        for (const auto& read : std::exchange(memory_reads_, {})) FinishRead(store, *read);
      }) {}

std::optional<uint32_t> ReplicaReader::LocateBlocks(std::span<const BlockRange> ranges,
                                                    std::span<const uint32_t> unreadable_extents,
                                                    Locations& locations) {
  ChecksumTable::Checksums known_checksums;
  uint32_t known_extent = kNoExtent;
  for (const BlockRange& range : ranges) {
    for (uint64_t block = range.first; block < range.GetEnd(); ++block) {
      Location& location = locations.emplace_back();
      if (const uint64_t seq = replica_.dirty_map.Find(block); seq != 0) {
        const LogEntry& entry = replica_.GetEntry(seq).entry;
        const uint64_t index = block - entry.blocks.first;
        if (entry.kind == EntryKind::kWrite)
          location = {entry.checksums[index], &entry.payload, index * kBlockSize};
        continue;
      }
      const MappedExtent* mapped = replica_.extents.Find(block / kExtentBlocks);
      if (mapped == nullptr) continue;
      const uint32_t extent = mapped->extent;
      const ChecksumTable::Checksums* checksums = core_.region.GetChecksums().Find(extent);
      if (checksums == nullptr) {
        if (std::ranges::count(unreadable_extents, extent) == 0) return extent;
        if (std::exchange(known_extent, extent) != extent)
          known_checksums = core_.region.GetChecksums().GetKnownChecksums(extent);
        checksums = &known_checksums;
      }
      const uint64_t index = block % kExtentBlocks;
      location = {(*checksums)[index], nullptr,
                  core_.superblock.GetExtentOffset(extent) + index * kBlockSize,
                  static_cast<uint32_t>(block)};
    }
  }
  return std::nullopt;
}

void ReplicaReader::Read(std::span<const BlockRange> ranges, Callback<BlockData>&& done) {
  Locations locations;
  if (LocateBlocks(ranges, {}, locations)) {
    tasks_.Spawn(LoadPagesAndRead({ranges.begin(), ranges.end()}, std::move(done)));
  } else {
    StartRead(std::move(locations), std::move(done));
  }
}

Task<> ReplicaReader::LoadPagesAndRead(std::vector<BlockRange> ranges, Callback<BlockData> done) {
  std::vector<uint32_t> unreadable_extents;
  while (true) {
    Locations locations;
    const std::optional<uint32_t> extent = LocateBlocks(ranges, unreadable_extents, locations);
    if (!extent) co_return StartRead(std::move(locations), std::move(done));
    const bool is_loaded = co_await core_.region.GetChecksums().Load(*extent);
    if (!is_loaded) unreadable_extents.push_back(*extent);
  }
}

void ReplicaReader::StartRead(Locations&& block_locations, Callback<BlockData>&& done) {
  auto read = std::make_shared<PendingRead>();
  const Locations& locations = read->locations = std::move(block_locations);
  read->may_backfill = core_.header.GetFormatVersion() >= kIntegrityFormatVersion;
  read->done = std::move(done);
  read->replica = replica_.shared_from_this();
  size_t size = 0;
  for (const Location& location : locations) {
    read->data.checksums.push_back(location.checksum);
    if (location.checksum != kHoleChecksum) size += kBlockSize;
  }
  core_.statistics.read_blocks += locations.size();
  const Buffer& payload = read->data.payload = Buffer::Allocate(size);
  size_t offset = 0;
  for (size_t first = 0, end = 1; first < locations.size(); first = end++) {
    const Location& location = locations[first];
    if (location.checksum == kHoleChecksum) continue;
    while (location.payload == nullptr && end < locations.size() &&
           locations[end].payload == nullptr && locations[end].checksum != kHoleChecksum &&
           locations[end].offset == location.offset + (end - first) * kBlockSize) {
      ++end;
    }
    const size_t run_offset = std::exchange(offset, offset + (end - first) * kBlockSize);
    if (location.payload != nullptr) {
      std::copy_n(location.payload->data() + location.offset, kBlockSize,
                  payload.data() + run_offset);
      continue;
    }
    if (read->remaining_count++ == 0) read->on_device_done = core_.region.StartRead();
    const Buffer run = payload.Slice(run_offset, offset - run_offset);
    core_.device.Read(location.offset, run,
                      [&core = core_, read, start = location.offset,
                       bytes = run.data()](const UnreadableOffsets& unreadable_offsets) {
                        for (const uint64_t unreadable_offset : unreadable_offsets)
                          read->unreadable_blocks.insert(bytes + (unreadable_offset - start));
                        if (--read->remaining_count > 0) return;
                        read->on_device_done();
                        FinishRead(core, *read);
                      });
  }
  if (read->remaining_count > 0) return;
  memory_reads_.push_back(std::move(read));
  delivery_timer_.Defer();
}

void ReplicaReader::FinishRead(StoreCore& core, PendingRead& read) {
  if (read.replica->is_deleted || core.device.HasFailed()) return;
  BlockData& data = read.data;
  const uint8_t* input = data.payload.data();
  uint8_t* output = data.payload.data();
  for (uint32_t index = 0; index < data.checksums.size(); ++index) {
    if (data.checksums[index] == kHoleChecksum) continue;
    // The block region has a hash or, from before kIntegrityFormatVersion, a checksum.
    const uint32_t stored = data.checksums[index];
    data.checksums[index] = ComputeBlockChecksum(input);
    if (!read.unreadable_blocks.contains(input) &&
        (stored == data.checksums[index] ||
         stored == ComputeBlockHash(input, core.superblock.salt))) {
      const Location& location = read.locations[index];
      if (read.may_backfill && location.payload == nullptr && stored == data.checksums[index] &&
          core.checksum_rewriter.HasRoom(1)) {
        core.checksum_rewriter.Add(
            {read.replica, location.block, stored, ComputeBlockHash(input, core.superblock.salt)});
      }
      if (output != input) std::copy_n(input, kBlockSize, output);
      output += kBlockSize;
    } else {
      if (!read.unreadable_blocks.contains(input) &&
          stored == ComputeBlockHash(input, core.superblock.GetDoubtfulSalt())) {
        data.doubtful_blocks.push_back({index, Buffer::CopyFrom(ByteSpan(input, kBlockSize))});
      } else {
        core.loop.CountEvent("store.checksum_error");
        ++core.statistics.checksum_error_count;
      }
      data.checksums[index] = kHoleChecksum;
      data.damaged_indexes.push_back(index);
    }
    input += kBlockSize;
  }
  if (output != input) data.payload = data.payload.Slice(0, output - data.payload.data());
  read.done(std::move(data));
}

StoredHashMatch ReplicaReader::CompareStoredHash(uint64_t block, ByteSpan content) {
  WALBD_CHECK(content.size() == kBlockSize);
  const uint32_t hash = ComputeBlockHash(content.data(), core_.superblock.salt);
  uint32_t stored = kHoleChecksum;
  if (const uint64_t seq = replica_.dirty_map.Find(block); seq != 0) {
    const StoredEntry& dirty = replica_.GetEntry(seq);
    const uint64_t index = block - dirty.entry.blocks.first;
    if (index < dirty.hashes.size() && dirty.hashes[index] != kUnknownBlockHash) {
      stored = dirty.hashes[index];
    }
  } else if (const MappedExtent* mapped = replica_.extents.Find(block / kExtentBlocks)) {
    stored = core_.region.GetChecksums().GetKnownChecksums(mapped->extent)[block % kExtentBlocks];
  }
  if (stored == core_.superblock.GetDeferredChecksum()) return StoredHashMatch::kDeferred;
  if (stored == kHoleChecksum || stored == core_.superblock.GetUnknownChecksum() ||
      stored == kLegacyUnknownChecksum) {
    return StoredHashMatch::kUnknown;
  }
  if (stored == hash) return StoredHashMatch::kEqual;
  return stored == ComputeBlockChecksum(content.data()) ? StoredHashMatch::kUnknown
                                                        : StoredHashMatch::kDifferent;
}

void ReplicaReader::ReadEntries(uint64_t after_seq, uint64_t through_seq, uint32_t max_blocks,
                                Callback<Result<std::vector<LogEntry>>> done) {
  tasks_.Spawn(RunReadEntries(after_seq, through_seq, max_blocks, std::move(done)));
}

Task<> ReplicaReader::FailReadEntries(Error error, Callback<Result<std::vector<LogEntry>>> done) {
  const bool is_readable = co_await core_.device.IsSuperblockReadable();
  if (!is_readable) error = {ErrorCode::kUnavailable, "the store's device fails every read"};
  done(std::unexpected(std::move(error)));
}

// Flushed entries are read back from journal space that appends are free to overwrite. The result
// counts only if the journal's head has still not reached that space after the reads.
Task<> ReplicaReader::RunReadEntries(uint64_t after_seq, uint64_t through_seq, uint32_t max_blocks,
                                     Callback<Result<std::vector<LogEntry>>> done) {
  co_await Sleep(core_.loop, Duration::zero());
  bool is_freed = !replica_.IsReadable(after_seq + 1, core_.journal.GetIntactPosition());
  std::vector<LogEntry> entries;
  std::vector<BlockHashes> hashes;
  std::vector<std::vector<uint8_t>> displaced_bytes;
  std::vector<std::pair<size_t, uint64_t>> flushed_entries;  // Index and journal position.
  uint64_t cost = 0;
  through_seq = std::min(through_seq, replica_.durable_seq);
  for (uint64_t seq = after_seq + 1; !is_freed && seq <= through_seq; ++seq) {
    const StoredEntry& stored = replica_.GetEntry(seq);
    cost += std::max<uint32_t>(stored.entry.GetCost(), 1);
    if (cost > max_blocks && !entries.empty()) break;
    if (stored.entry.kind == EntryKind::kWrite && stored.entry.payload.empty()) {
      flushed_entries.emplace_back(entries.size(), stored.batch_position + stored.payload_offset);
    }
    entries.push_back(stored.entry);
    hashes.push_back(stored.hashes);
    displaced_bytes.push_back(stored.displaced_bytes);
  }
  OperationCounter reads;
  for (size_t first = 0, end = 0; first < flushed_entries.size(); first = end) {
    const uint64_t position = RoundDown(flushed_entries[first].second, kBlockSize);
    uint64_t end_position = position;
    for (; end < flushed_entries.size() &&
           flushed_entries[end].second - end_position <= kMaxJournalReadGap &&
           end_position - position < kMaxJournalReadSize;
         ++end) {
      end_position = flushed_entries[end].second +
                     entries[flushed_entries[end].first].blocks.count * kBlockSize;
    }
    const Buffer run = Buffer::Allocate(RoundUp(end_position - position, kBlockSize));
    core_.device.ReadRing(core_.superblock.GetJournal(), position, run, reads);
    for (size_t index = first; index < end; ++index) {
      LogEntry& entry = entries[flushed_entries[index].first];
      entry.payload =
          run.Slice(flushed_entries[index].second - position, entry.blocks.count * kBlockSize);
    }
  }
  co_await reads.WaitUntilAtMost(0);
  for (const auto& [index, position] : flushed_entries)
    RestoreDisplacedBytes(displaced_bytes[index], entries[index].payload.span());
  if (!flushed_entries.empty()) {
    core_.loop.CountEvent("store.retained_entries_read");
    is_freed = flushed_entries.front().second < core_.journal.GetIntactPosition();
  }
  if (core_.device.HasFailed()) co_return;
  if (is_freed) {
    Error error{ErrorCode::kNotFound, fmt::format("seq {} is freed", after_seq + 1)};
    co_return co_await FailReadEntries(std::move(error), std::move(done));
  }
  auto damaged = std::ranges::find_if_not(entries, [&](const LogEntry& entry) {
    return VerifyPayload(entry, core_.superblock.salt, hashes[&entry - entries.data()]);
  });
  if (damaged != entries.end() && damaged == entries.begin()) {
    // A resync replaces only committed entries, and an uncommitted one may have no other copy.
    damaged->payload = Buffer::CopyFrom(damaged->payload.span());
    if (after_seq < replica_.commit_seq ||
        !CorrectPayload(*damaged, core_.superblock.salt, hashes.front())) {
      Error error{ErrorCode::kCorruption, fmt::format("seq {} fails its checksum", after_seq + 1)};
      co_return co_await FailReadEntries(std::move(error), std::move(done));
    }
    core_.loop.CountEvent("store.payload_corrected");
    ++damaged;
  }
  entries.erase(damaged, entries.end());
  done(std::move(entries));
}

}  // namespace walbd

#include "store/checkpoint_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <utility>

namespace walbd {
namespace {

// Compaction may add this fraction to the bytes that checkpoints write.
constexpr uint64_t kLogBytesPerCompactionByte = 2;
constexpr uint64_t kMinCompactedLogSize = 256 * kKiB;
// Recovery reads the whole log, so it is limited to the larger of these. A full checkpoint has 8
// bytes per extent, so a compaction then finds about 70 updates for each delta page.
constexpr uint64_t kMaxSmallLogSize = 16 * kMiB;
constexpr uint64_t kLogBytesPerFullCheckpointByte = 4;
// A compaction is to end when the log has grown by this fraction of that limit.
constexpr double kCompactionDeadlineFraction = 0.9;
constexpr uint64_t kDiscardSize = kMiB;
constexpr uint64_t kScrubReadSize = 256 * kKiB;  // It divides the size of the log.

}  // namespace

Task<Status> StartCheckpointLog(Device& device, Superblock superblock, size_t mirror,
                                uint64_t position, BufferList full_checkpoint) {
  constexpr auto kDurability = Device::Durability::kOnCompletion;
  uint64_t offset = superblock.GetCheckpointLog(mirror).offset;
  for (const Buffer& chunk : full_checkpoint) {
    const Status written = co_await WriteDevice(device, offset, chunk, kDurability);
    if (!written) co_return written;
    offset += chunk.size();
  }
  const Buffer root = SealRecord(kRootMagic, superblock.salt, position);
  co_return co_await WriteDevice(device, superblock.GetRootOffsets()[mirror], root, kDurability);
}

Task<Status> FormatCheckpointLog(Device& device, Superblock superblock) {
  constexpr uint64_t kPosition = 0;
  const BufferList full_checkpoint = {
      SealRecord(kCheckpointMagic, superblock.salt, kPosition, Checkpoint{.is_full = true})};
  Status status;
  for (size_t mirror = 0; status && mirror < kRootOffsets.size(); ++mirror)
    status = co_await StartCheckpointLog(device, superblock, mirror, kPosition, full_checkpoint);
  co_return status;
}

CheckpointLog::CheckpointLog(EventLoop& loop, StoreDevice& device, const Superblock& superblock,
                             const StoreHeader& header, ChecksumTable& table)
    : loop_(loop),
      device_(device),
      superblock_(superblock),
      header_(header),
      table_(table),
      compacted_(loop) {}

// The log before a root is reused only after both copies have moved on, so either copy is usable.
Task<std::optional<uint64_t>> CheckpointLog::ReadRoot() {
  std::optional<uint64_t> newest_position;
  for (const uint64_t offset : superblock_.GetRootOffsets()) {
    const Buffer block = co_await device_.ReadOrZero(offset, kBlockSize);
    const std::optional<ByteSpan> body = UnsealRecord(block.span(), kRootMagic);
    uint64_t salt = 0;
    uint64_t position = 0;
    if (body && Decode(*body, salt, position) && salt == superblock_.salt &&
        position % kBlockSize == 0) {
      newest_position = std::max(newest_position.value_or(0), position);
    }
  }
  co_return newest_position;
}

Task<> CheckpointLog::WriteRoot(uint64_t position) {
  const Buffer root = SealRecord(kRootMagic, superblock_.salt, position);
  co_await device_.UpdateCopies(superblock_.GetRootOffsets(), root);
}

Task<std::optional<ByteSpan>> CheckpointLog::ReadCheckpoint(RingReader& reader, uint64_t position,
                                                            Buffer& record) {
  reader.Drop(position);
  co_await reader.WaitUntilReady(position + kBlockSize);
  record = reader.GetBytes(position, kBlockSize);
  const std::optional<Envelope> envelope =
      PeekEnvelope(record.span(), kCheckpointMagic, superblock_.checkpoint_log_size / 2);
  if (!envelope || !StartsCheckpoint(record, position)) co_return std::nullopt;
  co_await reader.WaitUntilReady(position + envelope->GetPaddedSize());
  record = reader.GetBytes(position, envelope->GetPaddedSize());
  const std::optional<ByteSpan> body = UnsealRecord(record.span(), kCheckpointMagic);
  constexpr size_t kPrefixSize = 2 * sizeof(uint64_t);
  if (!body || body->size() < kPrefixSize) co_return std::nullopt;
  co_return body->subspan(kPrefixSize);
}

bool CheckpointLog::StartsCheckpoint(const Buffer& record, uint64_t expected_position) const {
  uint64_t salt = 0;
  uint64_t position = 0;
  Decoder(record.span().subspan(sizeof(Envelope)))(salt, position);
  return salt == superblock_.salt && position == expected_position;
}

Task<Status> CheckpointLog::Recover(std::function<Status(const Checkpoint&, ByteSpan)> apply) {
  const std::optional<uint64_t> root_position = co_await ReadRoot();
  if (!root_position)
    co_return MakeError(ErrorCode::kCorruption, "both checkpoint roots are damaged");
  repair_tasks_.Spawn(RepairRoot(*root_position));
  co_await WaitUntilRepairedOrOutOfSpace();
  written_position_ = root_position_ = *root_position;
  // Write stays within one lap of root_position_, which never exceeds either copy of the root.
  stale_end_position_ = root_position_ + superblock_.checkpoint_log_size;
  RingReader first_reader(loop_, device_, superblock_.GetCheckpointLog(0), root_position_);
  RingReader second_reader(loop_, device_, superblock_.GetCheckpointLog(1), root_position_);
  while (true) {
    std::array<Buffer, 2> records;
    const std::optional<ByteSpan> first =
        co_await ReadCheckpoint(first_reader, written_position_, records[0]);
    const std::optional<ByteSpan> second =
        co_await ReadCheckpoint(second_reader, written_position_, records[1]);
    const bool is_at_root = written_position_ == root_position_;
    // If mirror 1 cannot be read, only a mirror 0 without the checkpoint shows that it is absent.
    const auto is_mirror_unreadable = [this](size_t mirror) {
      return device_.HasUnreadableBlock(superblock_.GetCheckpointLog(mirror), written_position_,
                                        kBlockSize);
    };
    const bool is_unreadable =
        is_mirror_unreadable(1) &&
        (is_mirror_unreadable(0) || StartsCheckpoint(records[0], written_position_));
    if (!first && !second && !is_at_root && !is_unreadable &&
        !StartsCheckpoint(records[1], written_position_)) {
      // In a full ring, the next block is the full checkpoint at the root.
      is_end_unreadable_ = written_position_ < stale_end_position_ &&
                           device_.HasUnreadableBlock(superblock_.GetCheckpointLog(0),
                                                      written_position_, records[0].size());
      break;
    }
    RecordStreamReader body(first.value_or(second.value_or(ByteSpan())));
    Checkpoint checkpoint;
    if (!body.Read(checkpoint) ||
        !(is_at_root ? checkpoint.is_full && table_.RestoreVersions(checkpoint.delta_page_versions)
                     : table_.RestorePendingVersions(checkpoint.delta_page_versions))) {
      co_return MakeError(ErrorCode::kCorruption,
                          "both copies of the checkpoint at position {} are damaged",
                          written_position_);
    }
    const Buffer& record = records[first ? 0 : 1];
    if (!first || !second)
      repair_tasks_.Spawn(RepairMirror(first ? 1 : 0, written_position_, record));
    co_await WaitUntilRepairedOrOutOfSpace();
    if (checkpoint.is_full) {
      full_checkpoint_position_ = written_position_;
      full_checkpoint_size_ = record.size();
    }
    if (Status applied = apply(checkpoint, body.GetRemainingBytes()); !applied) co_return applied;
    written_position_ += record.size();
  }
  prepared_position_ = written_position_;
  co_return Status();
}

Task<> CheckpointLog::WaitUntilRepairedOrOutOfSpace() {
  while (repair_tasks_.GetTaskCount() > 0 && !device_.IsWaitingForSpace())
    co_await repaired_.Wait(kNoSpacePollInterval);
}

Task<> CheckpointLog::WaitUntilRepaired() {
  while (repair_tasks_.GetTaskCount() > 0) co_await repaired_.Wait();
}

Task<> CheckpointLog::RepairRoot(uint64_t position) {
  co_await WriteRoot(position);
  repaired_.NotifyAll();
}

Task<> CheckpointLog::RepairMirror(size_t mirror, uint64_t position, Buffer record) {
  loop_.CountEvent("store.checkpoint_mirror_repaired");
  const BufferList copy = {std::move(record)};
  co_await WriteMirror(mirror, position, copy);
  repaired_.NotifyAll();
}

Task<> CheckpointLog::ScrubMirrors() {
  if (scrub_task_.GetTaskCount() == 0) scrub_task_.Spawn(RunScrub());
  while (scrub_task_.GetTaskCount() > 0 && !device_.IsWaitingForSpace())
    co_await scrubbed_.Wait(kNoSpacePollInterval);
}

Task<> CheckpointLog::RunScrub() {
  while (tasks_.GetTaskCount() > 0) co_await compacted_.Wait();
  is_scrubbing_ = true;
  co_await WriteRoot(root_position_);
  const uint64_t end_position = written_position_;
  const bool are_equal = co_await AreMirrorsEqual(end_position);
  if (!are_equal) co_await RepairCheckpoints(end_position);
  is_scrubbing_ = false;
  scrubbed_.NotifyAll();
}

Task<bool> CheckpointLog::AreMirrorsEqual(uint64_t end_position) {
  for (uint64_t position = root_position_, size = 0; position < end_position; position += size) {
    size = std::min(RoundUp(position + 1, kScrubReadSize), end_position) - position;
    std::array<Buffer, 2> copies;
    for (size_t mirror = 0; mirror < copies.size(); ++mirror) {
      const RingRegion log = superblock_.GetCheckpointLog(mirror);
      copies[mirror] = co_await device_.ReadOrZero(log.offset + position % log.size, size);
    }
    if (!std::ranges::equal(copies[0].span(), copies[1].span())) co_return false;
  }
  co_return true;
}

Task<> CheckpointLog::RepairCheckpoints(uint64_t end_position) {
  RingReader first_reader(loop_, device_, superblock_.GetCheckpointLog(0), root_position_);
  RingReader second_reader(loop_, device_, superblock_.GetCheckpointLog(1), root_position_);
  for (uint64_t position = root_position_; position < end_position;) {
    std::array<Buffer, 2> records;
    const std::optional<ByteSpan> first =
        co_await ReadCheckpoint(first_reader, position, records[0]);
    const std::optional<ByteSpan> second =
        co_await ReadCheckpoint(second_reader, position, records[1]);
    if (!first && !second) {
      spdlog::error("store {:016x} has no intact copy of the checkpoint at position {}",
                    superblock_.store_id, position);
      break;
    }
    const Buffer& record = records[first ? 0 : 1];
    if (!first || !second) co_await RepairMirror(first ? 1 : 0, position, record);
    position += record.size();
  }
}

Task<> CheckpointLog::EraseUnreadableCheckpoint() {
  if (is_end_unreadable_) co_await EraseStaleCheckpoint(written_position_);
}

void CheckpointLog::ResumeCompaction() {
  if (full_checkpoint_position_ == root_position_) return;
  loop_.CountEvent("store.compaction_resumed");
  tasks_.Spawn(Compact(full_checkpoint_position_));
}

uint64_t CheckpointLog::RequestFullCheckpoint() {
  // The record at prepared_position_ may have been started already.
  return min_root_position_ = prepared_position_ + 1;
}

uint64_t CheckpointLog::GetMaxIncrementalSize() const {
  return std::min(
      std::max(kLogBytesPerFullCheckpointByte * full_checkpoint_size_, kMaxSmallLogSize),
      superblock_.checkpoint_log_size / 8);
}

double CheckpointLog::GetDueCompactionFraction() const {
  if (root_position_ < min_root_position_) return 1;  // A caller waits for the next root.
  return static_cast<double>(GetIncrementalSize()) /
         (kCompactionDeadlineFraction * static_cast<double>(GetMaxIncrementalSize()));
}

bool CheckpointLog::NeedsFullCheckpoint() const {
  if (CanStartRequestedCheckpoint() && prepared_position_ >= min_root_position_) return true;
  return full_checkpoint_position_ == root_position_ &&
         GetIncrementalSize() > std::clamp(kLogBytesPerCompactionByte *
                                               (full_checkpoint_size_ + table_.GetCompactionSize()),
                                           kMinCompactedLogSize, GetMaxIncrementalSize());
}

RecordBuilder& CheckpointLog::StartRecord(Checkpoint checkpoint) {
  // A page's version is the log's end when its compaction starts, which is after the full
  // checkpoint.
  if (checkpoint.is_full && HasPageVersions())
    checkpoint.delta_page_versions = table_.ListVersions(prepared_position_ + 1);
  builder_.Append(superblock_.salt, prepared_position_);
  builder_.Append(checkpoint);
  return builder_;
}

Task<BufferList> CheckpointLog::FinishRecord(bool is_full, WorkPacer& pacer) {
  BufferList record = co_await builder_.Seal(kCheckpointMagic, pacer);
  if (is_full) {
    full_checkpoint_position_ = prepared_position_;
    full_checkpoint_size_ = GetTotalSize(record);
  }
  prepared_position_ += GetTotalSize(record);
  co_return record;
}

Task<> CheckpointLog::WriteMirror(size_t mirror, uint64_t position, const BufferList& record) {
  for (const Buffer& chunk : record) {
    // A device in memory would otherwise complete them all in one loop iteration.
    if (&chunk != &record.front()) co_await Sleep(loop_, Duration::zero());
    Future<> written;
    device_.WriteRing(superblock_.GetCheckpointLog(mirror), position, {chunk},
                      written.MakeCallback());
    co_await written;
    position += chunk.size();
    written_bytes_ += chunk.size();
  }
}

// If both copies of a checkpoint are damaged, recovery can end before intact later ones. A new
// checkpoint that ends where one of them starts would make it part of the log again.
Task<> CheckpointLog::EraseStaleCheckpoint(uint64_t position) {
  for (size_t mirror = 0; mirror < kRootOffsets.size(); ++mirror) {
    const RingRegion log = superblock_.GetCheckpointLog(mirror);
    const uint64_t offset = log.offset + position % log.size;
    const Buffer block = co_await device_.ReadOrZero(offset, kBlockSize);
    if (!StartsCheckpoint(block, position) &&
        !device_.HasUnreadableBlock(log, position, kBlockSize)) {
      continue;
    }
    loop_.CountEvent("store.stale_checkpoint_erased");
    const Buffer zeros = Buffer::AllocateZeroed(kBlockSize);
    co_await device_.WriteAndWait(offset, zeros, Device::Durability::kOnCompletion);
  }
}

Task<> CheckpointLog::Write(BufferList record) {
  // A repair that waits for space must not land on a later lap of the log.
  co_await WaitUntilRepaired();
  const uint64_t log_size = superblock_.checkpoint_log_size;
  const uint64_t size = GetTotalSize(record);
  const uint64_t end_position = written_position_ + size;
  // While compacting, half of the log stays free for the next full checkpoint.
  const auto must_wait = [&] {
    return end_position - root_position_ > log_size ||
           end_position - full_checkpoint_position_ > log_size / 2;
  };
  while (tasks_.GetTaskCount() > 0 && must_wait()) co_await compacted_.Wait();
  if (size > log_size / 2 || end_position - root_position_ > log_size) {
    device_.Fail(
        {ErrorCode::kNoSpace, fmt::format("a checkpoint of {} bytes does not fit its log", size)});
  }
  // The bound also excludes a full ring, in which the next block is the full checkpoint at the
  // root.
  if (end_position < stale_end_position_) co_await EraseStaleCheckpoint(end_position);
  // One mirror at a time: if the second has any part of the record, the first has all of it.
  for (size_t mirror = 0; mirror < kRootOffsets.size(); ++mirror) {
    co_await WriteMirror(mirror, written_position_, record);
  }
  if (std::exchange(written_position_, end_position) == full_checkpoint_position_) {
    tasks_.Spawn(Compact(full_checkpoint_position_));
  }
}

// Only a small part of a large log is in use, but a sparse file would grow to hold all of it.
Task<> CheckpointLog::DiscardBefore(uint64_t full_checkpoint_position) {
  for (uint64_t position = root_position_ - root_position_ % kDiscardSize;
       position + kDiscardSize <= full_checkpoint_position; position += kDiscardSize) {
    // Write uses half of the log after the full checkpoint meanwhile.
    if (full_checkpoint_position - position > superblock_.checkpoint_log_size / 2) continue;
    for (size_t mirror = 0; mirror < kRootOffsets.size(); ++mirror) {
      const RingRegion log = superblock_.GetCheckpointLog(mirror);
      const uint64_t start = position % log.size;
      co_await device_.Discard(log.offset + start, std::min(kDiscardSize, log.size - start));
    }
  }
}

Task<> CheckpointLog::Compact(uint64_t full_checkpoint_position) {
  co_await table_.Compact(written_bytes_, HasPageVersions() ? written_position_ : 0,
                          header_.GetFormatVersion() >= kFeatureFormatVersion,
                          [this] { return GetDueCompactionFraction(); });
  co_await device_.Sync();
  co_await WaitUntilRepaired();  // The repair of the earlier root must not land on the new one.
  while (is_scrubbing_) co_await scrubbed_.Wait();
  co_await WriteRoot(full_checkpoint_position);
  co_await DiscardBefore(full_checkpoint_position);
  root_position_ = full_checkpoint_position;
  loop_.CountEvent("store.compaction");
  compacted_.NotifyAll();
}

}  // namespace walbd

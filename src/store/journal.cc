#include "store/journal.h"

#include <algorithm>
#include <utility>

#include "store/batch_parity.h"
#include "store/sealed_record.h"
#include "store/stamped_batch.h"

namespace walbd {
namespace {

// Records that arrive meanwhile share the next write.
constexpr size_t kMaxBatchesInFlight = 4;
constexpr Duration kCommitDelay = 10ms;
constexpr uint64_t kMinEntryLimit = 65536;

size_t GetRecordsOffset() { return sizeof(Envelope) + GetEncodedSize(BatchHeader()); }

}  // namespace

Journal::Journal(EventLoop& loop, StoreDevice& device, const Superblock& superblock,
                 StoreHeader& header, std::move_only_function<void()> on_durable)
    : loop_(loop),
      device_(device),
      superblock_(superblock),
      header_(header),
      on_durable_(std::move(on_durable)),
      stamps_(superblock),
      stamper_(device, superblock, [this] { submit_timer_.Defer(); }),
      submit_timer_(loop, [this] { Submit(); }),
      commit_timer_(loop, [this] { AddPendingCommits(); }),
      callback_timer_(loop, [this] { RunDurableCallbacks(); }) {}

void Journal::StartRecovery(const JournalState& state) {
  tail_ = durable_position_ = submitted_position_ = state.position;
  previous_checksum_ = state.previous_checksum;
}

Batch& Journal::AddRecoveredBatch(const BatchDescriptor& descriptor, uint32_t checksum,
                                  uint32_t entry_count) {
  const BatchHeader& header = descriptor.header;
  entry_count_ += entry_count;
  durable_position_ = submitted_position_ = header.position + descriptor.size;
  previous_checksum_ = checksum;
  durable_count_ = submitted_count_ = batches_.size() + 1;
  return batches_.emplace_back(Batch{.position = header.position,
                                     .end_position = durable_position_,
                                     .boot_count = header.boot_count,
                                     .checksum = checksum,
                                     .is_next_sector_stamped = descriptor.is_next_sector_stamped,
                                     .stamping_end_position = descriptor.stamping_end_position,
                                     .payload_size = header.payload_size,
                                     .entry_count = entry_count});
}

Task<Status> Journal::StartWriting(JournalState state, uint64_t boot_count, bool has_damage) {
  boot_count_ = boot_count;
  // A store that loses its very first batch has no replica, so it casts no vote.
  if (state.is_next_sector_stamped || state.position == 0) head_stamp_ = HeadStamp::kKnown;
  // After damage, the flusher may be waiting for the boot record.
  may_fill_unstamped_ring_ = !superblock_.shard || has_damage;
  const RingRegion ring = superblock_.GetJournal();
  if (const uint64_t size = state.position % device_.GetPhysicalSectorSize(); size > 0) {
    sector_prefix_ = co_await device_.ReadRingOrZero(ring, state.position - size, size);
    if (tail_ < state.position && device_.HasUnreadableBlock(ring, state.position - size, size)) {
      co_return MakeError(ErrorCode::kIo,
                          "the journal's last sector, before position {}, has become unreadable",
                          state.position);
    }
  }
  needs_stamping_ = has_damage || !state.is_next_sector_stamped;
  if (state.position == 0 && !has_damage && header_.GetFormatVersion() >= kFeatureFormatVersion) {
    // Only a format stamps the last sector before the journal has a batch.
    const uint64_t position = ring.size - kMinSectorSize;
    const Buffer sector = co_await device_.ReadRingOrZero(ring, position, kMinSectorSize);
    needs_stamping_ = !stamps_.IsBlank(sector.data(), position);
  }
  // The boot record's batch fills the rest of its block.
  if (!needs_stamping_ && state.position < state.stamping_end_position)
    stamper_.Start(RoundUp(state.position, kBlockSize), state.stamping_end_position);
  co_return Status();
}

void Journal::Touch(Batch& batch, ReplicaRecord& replica) {
  if (std::exchange(replica.journal_cursor.touched_batch_position_, batch.position) !=
      batch.position) {
    replica.journal_cursor.touch_index_ = batch.touches.size();
    batch.touches.emplace_back();
  }
  batch.touches[replica.journal_cursor.touch_index_] = {&replica, replica.GetLastSeq(),
                                                        replica.journal_cursor.marked_commit_seq_};
}

uint64_t Journal::GetHead() const {
  return batches_.size() > submitted_count_ ? batches_.back().end_position : submitted_position_;
}

uint64_t Journal::GetIntactPosition() const {
  const uint64_t position = std::max(submitted_position_, stamper_.GetRequestedPosition());
  return position - std::min(position, superblock_.journal_size);
}

uint64_t Journal::GetMaxEntryCount() const {
  return std::max(kMinEntryLimit, superblock_.journal_size / kBlockSize);
}

Batch& Journal::GetOpenBatch(size_t record_size, size_t payload_size) {
  submit_timer_.Defer();
  if (batches_.size() > submitted_count_) {
    Batch& batch = batches_.back();
    if (GetRecordsOffset() + batch.records_size + record_size <= batch.header.size() &&
        batch.payload_size + payload_size <= kMaxBatchPayloadSize) {
      return batch;
    }
  }
  const uint64_t position = GetHead();
  Batch& batch = batches_.emplace_back();
  batch.header = batch_arena_.AllocateBlocks(RoundUp(GetRecordsOffset() + record_size, kBlockSize));
  WALBD_CHECK(batch.header.size() <= kMaxBatchHeaderSize);
  batch.position = position;
  batch.boot_count = boot_count_;
  batch.head_size = batch.header.size();
  if (header_.GetFormatVersion() < kFeatureFormatVersion) return batch;
  batch.alignment = device_.GetPhysicalSectorSize();
  batch.head_size = batch.alignment - position % batch.alignment;
  if (std::exchange(needs_stamping_, false)) {
    const uint64_t start_position = RoundUp(position, kBlockSize);
    loop_.CountEvent("store.stamping_started");
    stamper_.Start(start_position, start_position + superblock_.journal_size);
  }
  return batch;
}

void Journal::UpdateEndPosition(Batch& batch) {
  if (batch.IsStamped()) {
    const uint64_t size =
        GetStampedBatchSize(batch.head_size, batch.records_size, batch.payload_size);
    batch.end_position = RoundUp(batch.position + size, batch.alignment);
  } else {
    batch.end_position =
        batch.position + batch.head_size + batch.payload_size + (batch.has_parity ? kBlockSize : 0);
  }
}

void Journal::AppendRecord(Batch& batch, const auto&... values) {
  uint8_t* records = batch.header.data() + GetRecordsOffset();
  batch.records_size = EncodeStreamRecord(records + batch.records_size, values...) - records;
  UpdateEndPosition(batch);
}

StoredEntry Journal::AddEntry(uint64_t replica_id, const LogEntry& entry) {
  const size_t size = entry.payload.size();
  BlockHashes hashes = HashPayload(entry.payload, superblock_.salt);
  EntryExtension extension;
  if (header_.GetFormatVersion() >= kExtensibleFormatVersion) extension.hashes = hashes;
  Batch& batch =
      GetOpenBatch(GetStreamRecordSize(RecordKind::kEntry, replica_id, entry, extension), size);
  const uint32_t payload_offset = batch.head_size + batch.payload_size;
  batch.payload_size += size;
  AppendRecord(batch, RecordKind::kEntry, replica_id, entry, extension);
  ++batch.entry_count;
  ++entry_count_;
  AddParityToOpenBatch();
  batch.has_unhashed_payload |= extension.hashes.size() < hashes.size();
  StoredEntry stored{.entry = entry,
                     .hashes = std::move(hashes),
                     .batch_position = batch.position,
                     .payload_offset = payload_offset,
                     .is_stamped = batch.IsStamped()};
  if (size == 0) return stored;
  Buffer& payload = stored.entry.payload;
  if (!payload.IsAlignedForDirectIo()) {
    payload = payload_arena_.AllocateBlocks(size);
    std::copy_n(entry.payload.data(), size, payload.data());
  }
  if (batch.payloads.empty() || !batch.payloads.back().TryExtend(payload))
    batch.payloads.push_back(payload);
  return stored;
}

void Journal::AddParityToOpenBatch() {
  Batch& batch = batches_.back();
  if (batch.IsStamped() || header_.GetFormatVersion() < kIntegrityFormatVersion) return;
  batch.has_parity = true;
  UpdateEndPosition(batch);
}

void Journal::AddCommitRecord(ReplicaRecord& replica) {
  if (replica.journal_cursor.marked_commit_seq_ == replica.commit_seq) return;
  replica.journal_cursor.marked_commit_seq_ = replica.commit_seq;
  const ControlRecord record{
      .kind = RecordKind::kCommit, .replica_id = replica.id, .value = replica.commit_seq};
  Batch& batch = GetOpenBatch(GetStreamRecordSize(record), 0);
  AppendRecord(batch, record);
  AddParityToOpenBatch();
  Touch(batch, replica);
}

void Journal::AddControl(ReplicaRecord* replica, ControlRecord record) {
  if (replica != nullptr) {
    record.replica_id = replica->id;
    // Older batches must not report the dropped entries, or those that replace them, as durable.
    for (size_t index = durable_count_;
         record.kind == RecordKind::kTruncate && index < batches_.size(); ++index) {
      for (Batch::Touch& touch : batches_[index].touches) {
        if (touch.replica == replica) touch.last_seq = std::min(touch.last_seq, record.value);
      }
    }
    AddCommitRecord(*replica);
  }
  Batch& batch = GetOpenBatch(GetStreamRecordSize(record), 0);
  // A clean stop then suits a device with any sector size, and each attempt to write a boot record
  // covers the same sectors.
  if (replica == nullptr && batch.IsStamped()) batch.alignment = kBlockSize;
  AppendRecord(batch, record);
  if (replica != nullptr) {
    AddParityToOpenBatch();
    Touch(batch, *replica);
  }
  batch.controls.push_back({replica, std::move(record)});
}

void Journal::ScheduleCommit(ReplicaRecord& replica) {
  if (std::exchange(replica.journal_cursor.has_pending_commit_, true)) return;
  pending_commits_.push_back(&replica);
  if (!commit_timer_.IsPending()) commit_timer_.Start(kCommitDelay);
}

void Journal::AddPendingCommits() {
  for (ReplicaRecord* replica : pending_commits_) {
    replica->journal_cursor.has_pending_commit_ = false;
    AddCommitRecord(*replica);
  }
  pending_commits_.clear();
}

void Journal::WhenDurable(Callback<> done) {
  AddPendingCommits();
  durable_callbacks_.emplace_back(GetHead(), std::move(done));
  if (GetHead() == durable_position_) callback_timer_.Defer();
}

void Journal::Submit() {
  if (submitted_count_ == batches_.size()) return;
  AddPendingCommits();
  while (submitted_count_ < batches_.size() && HasRoomForWrite() &&
         CanSubmit(batches_[submitted_count_])) {
    if (head_stamp_ != HeadStamp::kKnown && !superblock_.shard &&
        batches_[submitted_count_].IsStamped()) {
      RecordStampedHead();
      break;
    }
    SubmitBatch(batches_[submitted_count_++]);
  }
  stamper_.StampAhead(GetHead(), GetFreeEndPosition());
}

// The last batch can still grow, so it also waits while other shards keep the device busy. Every
// shard may have one write, whose completion then submits the next (journal/node-write-path.md).
bool Journal::HasRoomForWrite() const {
  size_t write_count = submitted_count_ - durable_count_;
  if (write_count > 0 && submitted_count_ + 1 == batches_.size())
    write_count += device_.CountFlushesOfOtherShards();
  return write_count < kMaxBatchesInFlight;
}

// The sector after a stamped batch needs a stamp too, because recovery looks for a batch there.
// Only a batch that fills the journal does not wait for that.
bool Journal::CanSubmit(const Batch& batch) const {
  const uint64_t free_end_position = GetFreeEndPosition();
  const bool fills_ring = may_fill_unstamped_ring_ && batch.end_position == free_end_position;
  return batch.end_position <= free_end_position &&
         (!batch.IsStamped() ||
          stamper_.IsStamped(batch.end_position + (fills_ring ? 0 : kMinSectorSize)));
}

void Journal::RecordStampedHead() {
  if (std::exchange(head_stamp_, HeadStamp::kRecording) == HeadStamp::kRecording) return;
  header_.SetProperty(StoreProperty::kStampedPosition, Encode(submitted_position_), [this] {
    head_stamp_ = HeadStamp::kKnown;
    submit_timer_.Defer();
  });
}

void Journal::SubmitBatch(Batch& batch) {
  const BatchHeader header{.salt = superblock_.salt,
                           .position = batch.position,
                           .previous_checksum = previous_checksum_,
                           .boot_count = batch.boot_count,
                           .durable_position = durable_position_,
                           .checkpoint_position = checkpoint_position_,
                           .payload_size = batch.payload_size};
  batch.IsStamped() ? WriteStampedBatch(batch, header) : WriteUnstampedBatch(batch, header);
  if (!batch.is_next_sector_stamped) head_stamp_ = HeadStamp::kUnknown;
  may_fill_unstamped_ring_ = !superblock_.shard;
  previous_checksum_ = batch.checksum;
  submitted_position_ = batch.end_position;
  batch.submit_time = loop_.GetTime();
  ++batch_count_;
  written_bytes_ += batch.end_position - batch.position;
}

void Journal::WriteStampedBatch(Batch& batch, const BatchHeader& header) {
  batch.is_next_sector_stamped = stamper_.IsStamped(batch.end_position + kMinSectorSize);
  batch.stamping_end_position = stamper_.GetEndPosition();
  const auto size = static_cast<uint32_t>(batch.end_position - batch.position);
  const Buffer prefix = std::exchange(sector_prefix_, {});
  Buffer bytes = batch_arena_.AllocateBlocks(prefix.size() + size);
  std::copy_n(prefix.data(), prefix.size(), bytes.data());
  batch.checksum =
      EncodeStampedBatch({.header = header,
                          .size = size,
                          .head_size = batch.head_size,
                          .is_next_sector_stamped = batch.is_next_sector_stamped,
                          .stamping_end_position = batch.stamping_end_position},
                         batch.header.span().subspan(GetRecordsOffset(), batch.records_size),
                         batch.payloads, stamps_, bytes.Slice(prefix.size(), size));
  batch.header = {};
  batch.payloads.clear();
  device_.WriteRing(superblock_.GetJournal(), batch.position - prefix.size(),
                    MakeBufferList(std::move(bytes)), [this, &batch] { OnBatchWritten(batch); });
}

void Journal::WriteUnstampedBatch(Batch& batch, BatchHeader header) {
  if (batch.has_parity) header.payload_size += kBlockSize;
  EncodeTo(batch.header.data() + sizeof(Envelope), header);
  SealInPlace(batch.header, kBatchMagic, GetEncodedSize(header) + batch.records_size);
  Decoder(batch.header.span())(batch.checksum);
  if (batch.has_parity) {
    Buffer parity = MakeParityMask(superblock_.salt, batch.position);
    XorBlocks(parity, batch.header);
    for (const Buffer& payload : batch.payloads) XorBlocks(parity, payload);
    batch.payloads.push_back(std::move(parity));
  }
  if (batch.has_unhashed_payload) return WritePayloadThenHeader(batch);
  BufferList data = {std::move(batch.header)};
  for (Buffer& payload : std::exchange(batch.payloads, {})) data.push_back(std::move(payload));
  device_.WriteRing(superblock_.GetJournal(), batch.position, std::move(data),
                    [this, &batch] { OnBatchWritten(batch); });
}

// Without hashes, recovery could take the previous lap's blocks for the payload of a torn batch.
void Journal::WritePayloadThenHeader(Batch& batch) {
  device_.WriteRing(superblock_.GetJournal(), batch.position + batch.header.size(),
                    std::exchange(batch.payloads, {}), [this, &batch] {
                      device_.WriteRing(superblock_.GetJournal(), batch.position,
                                        {std::move(batch.header)},
                                        [this, &batch] { OnBatchWritten(batch); });
                    });
}

void Journal::OnBatchWritten(Batch& written_batch) {
  written_batch.is_written = true;
  write_latency_.Record(loop_.GetTime() - written_batch.submit_time);
  waits_for_device_ = loop_.GetTime() > written_batch.submit_time;
  if (!batches_[durable_count_].is_written) return;
  for (; durable_count_ < submitted_count_ && batches_[durable_count_].is_written;
       ++durable_count_) {
    const Batch& batch = batches_[durable_count_];
    durable_position_ = batch.end_position;
    for (const auto& [replica, last_seq, commit_seq] : batch.touches) {
      replica->durable_seq = std::max(replica->durable_seq, last_seq);
      replica->MarkStable(commit_seq);
      if (!std::exchange(replica->journal_cursor.has_pending_notification_, true))
        advanced_replicas_.push_back(replica);
    }
  }
  for (ReplicaRecord* replica : advanced_replicas_) {
    replica->journal_cursor.has_pending_notification_ = false;
    if (replica->observer != nullptr) replica->observer->OnDurable();
  }
  advanced_replicas_.clear();
  if (submitted_count_ < batches_.size()) submit_timer_.Defer();
  if (!durable_callbacks_.empty()) callback_timer_.Defer();
  on_durable_();
}

void Journal::RunDurableCallbacks() {
  while (!device_.HasFailed() && !durable_callbacks_.empty() &&
         durable_callbacks_.front().first <= durable_position_) {
    Callback<> done = std::move(durable_callbacks_.front().second);
    durable_callbacks_.pop_front();
    done();
  }
}

void Journal::AdvanceTail(uint64_t position) {
  tail_ = position;
  submit_timer_.Defer();
}

Batch Journal::TakeBatch() {
  WALBD_CHECK(durable_count_ > 0);
  Batch batch = std::move(batches_.front());
  batches_.pop_front();
  --durable_count_;
  --submitted_count_;
  entry_count_ -= batch.entry_count;
  return batch;
}

}  // namespace walbd

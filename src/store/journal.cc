#include "store/journal.h"

#include <algorithm>
#include <utility>

#include "store/batch_parity.h"
#include "store/sealed_record.h"

namespace walbd {
namespace {

// Records that arrive meanwhile share the next write.
constexpr size_t kMaxBatchesInFlight = 4;
constexpr Duration kCommitDelay = 10ms;
constexpr uint64_t kMinEntryLimit = 65536;

size_t GetRecordsOffset() { return sizeof(Envelope) + GetEncodedSize(BatchHeader()); }

}  // namespace

Journal::Journal(EventLoop& loop, StoreDevice& device, const Superblock& superblock,
                 const StoreHeader& header, std::move_only_function<void()> on_durable)
    : loop_(loop),
      device_(device),
      superblock_(superblock),
      header_(header),
      on_durable_(std::move(on_durable)),
      submit_timer_(loop, [this] { Submit(); }),
      commit_timer_(loop, [this] { AddPendingCommits(); }),
      callback_timer_(loop, [this] { RunDurableCallbacks(); }) {}

void Journal::StartRecovery(const JournalState& state) {
  tail_ = durable_position_ = submitted_position_ = state.position;
  previous_checksum_ = state.previous_checksum;
}

Batch& Journal::AddRecoveredBatch(const BatchHeader& header, uint32_t checksum, uint64_t size,
                                  uint32_t entry_count) {
  entry_count_ += entry_count;
  durable_position_ = submitted_position_ = header.position + size;
  previous_checksum_ = checksum;
  durable_count_ = submitted_count_ = batches_.size() + 1;
  return batches_.emplace_back(Batch{.position = header.position,
                                     .end_position = durable_position_,
                                     .boot_count = header.boot_count,
                                     .checksum = checksum,
                                     .payload_size = header.payload_size,
                                     .entry_count = entry_count});
}

void Journal::Touch(Batch& batch, ReplicaRecord& replica) {
  if (std::exchange(replica.touched_batch_position, batch.position) != batch.position) {
    replica.touch_index = batch.touches.size();
    batch.touches.emplace_back();
  }
  batch.touches[replica.touch_index] = {&replica, replica.GetLastSeq(),
                                        replica.journaled_commit_seq};
}

uint64_t Journal::GetHead() const {
  return batches_.size() > submitted_count_ ? batches_.back().end_position : submitted_position_;
}

uint64_t Journal::GetIntactPosition() const {
  return submitted_position_ - std::min(submitted_position_, superblock_.journal_size);
}

uint64_t Journal::GetMaxEntryCount() const {
  return std::max(kMinEntryLimit, superblock_.journal_size / kBlockSize);
}

Batch& Journal::GetOpenBatch(size_t record_size, size_t payload_size) {
  submit_timer_.Defer();
  if (batches_.size() > submitted_count_) {
    Batch& batch = batches_.back();
    if (sizeof(Envelope) + batch.body_size + record_size <= batch.header.size() &&
        batch.payload_size + payload_size <= kMaxBatchPayloadSize) {
      return batch;
    }
  }
  const uint64_t position = GetHead();
  Batch& batch = batches_.emplace_back();
  batch.header = Buffer::Allocate(RoundUp(GetRecordsOffset() + record_size, kBlockSize));
  WALBD_CHECK(batch.header.size() <= kMaxBatchHeaderSize);
  batch.body_size = GetRecordsOffset() - sizeof(Envelope);
  batch.position = position;
  batch.end_position = position + batch.header.size();
  batch.boot_count = boot_count_;
  return batch;
}

void Journal::AppendRecord(Batch& batch, const auto&... values) {
  uint8_t* body = batch.header.data() + sizeof(Envelope);
  batch.body_size = EncodeStreamRecord(body + batch.body_size, values...) - body;
}

StoredEntry Journal::AddEntry(uint64_t replica_id, const LogEntry& entry) {
  const size_t size = entry.payload.size();
  BlockHashes hashes = HashPayload(entry.payload, superblock_.salt);
  EntryExtension extension;
  if (header_.GetFormatVersion() >= kExtensibleFormatVersion) extension.hashes = hashes;
  Batch& batch =
      GetOpenBatch(GetStreamRecordSize(RecordKind::kEntry, replica_id, entry, extension), size);
  AppendRecord(batch, RecordKind::kEntry, replica_id, entry, extension);
  ++batch.entry_count;
  ++entry_count_;
  AddParityToOpenBatch();
  batch.has_unhashed_payload |= extension.hashes.size() < hashes.size();
  StoredEntry stored{
      .entry = entry,
      .hashes = std::move(hashes),
      .batch_position = batch.position,
      .payload_offset = static_cast<uint32_t>(batch.header.size() + batch.payload_size)};
  if (size == 0) return stored;
  Buffer& payload = stored.entry.payload;
  if (!payload.IsAlignedForDirectIo()) payload = Buffer::CopyFrom(payload.span());
  if (batch.payloads.empty() || !batch.payloads.back().TryExtend(payload))
    batch.payloads.push_back(payload);
  batch.payload_size += size;
  batch.end_position += size;
  return stored;
}

void Journal::AddParityToOpenBatch() {
  Batch& batch = batches_.back();
  if (header_.GetFormatVersion() >= kIntegrityFormatVersion &&
      !std::exchange(batch.has_parity, true))
    batch.end_position += kBlockSize;
}

void Journal::AddCommitRecord(ReplicaRecord& replica) {
  if (replica.journaled_commit_seq == replica.commit_seq) return;
  replica.journaled_commit_seq = replica.commit_seq;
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
  AppendRecord(batch, record);
  if (replica != nullptr) {
    AddParityToOpenBatch();
    Touch(batch, *replica);
  }
  batch.controls.push_back({replica, std::move(record)});
}

void Journal::ScheduleCommit(ReplicaRecord& replica) {
  if (std::exchange(replica.has_pending_commit, true)) return;
  pending_commits_.push_back(&replica);
  if (!commit_timer_.IsPending()) commit_timer_.Start(kCommitDelay);
}

void Journal::AddPendingCommits() {
  for (ReplicaRecord* replica : pending_commits_) {
    replica->has_pending_commit = false;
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
  while (submitted_count_ < batches_.size() &&
         submitted_count_ - durable_count_ < kMaxBatchesInFlight &&
         batches_[submitted_count_].end_position - tail_ <= superblock_.journal_size) {
    SubmitBatch(batches_[submitted_count_++]);
  }
}

void Journal::SubmitBatch(Batch& batch) {
  EncodeTo(batch.header.data() + sizeof(Envelope),
           BatchHeader{.salt = superblock_.salt,
                       .position = batch.position,
                       .previous_checksum = previous_checksum_,
                       .boot_count = batch.boot_count,
                       .durable_position = durable_position_,
                       .checkpoint_position = checkpoint_position_,
                       .payload_size = static_cast<uint32_t>(batch.end_position - batch.position -
                                                             batch.header.size())});
  SealInPlace(batch.header, kBatchMagic, batch.body_size);
  Decoder(batch.header.span())(batch.checksum);
  previous_checksum_ = batch.checksum;
  submitted_position_ = batch.end_position;
  batch.submit_time = loop_.GetTime();
  ++batch_count_;
  written_bytes_ += batch.end_position - batch.position;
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
  if (!batches_[durable_count_].is_written) return;
  for (; durable_count_ < submitted_count_ && batches_[durable_count_].is_written;
       ++durable_count_) {
    const Batch& batch = batches_[durable_count_];
    durable_position_ = batch.end_position;
    for (const auto& [replica, last_seq, commit_seq] : batch.touches) {
      replica->durable_seq = std::max(replica->durable_seq, last_seq);
      replica->MarkStable(commit_seq);
      if (!std::exchange(replica->has_pending_notification, true))
        advanced_replicas_.push_back(replica);
    }
  }
  for (ReplicaRecord* replica : advanced_replicas_) {
    replica->has_pending_notification = false;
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

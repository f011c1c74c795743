#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "base/buffer_arena.h"
#include "base/duration_histogram.h"
#include "store/device_io.h"
#include "store/journal_format.h"
#include "store/replica_record.h"
#include "store/ring_stamper.h"
#include "store/store_header.h"

namespace walbd {

// One journal write, from its first record until the flusher has passed it.
struct Batch {
  // The state of a replica as of the end of the batch.
  struct Touch {
    ReplicaRecord* replica = nullptr;
    uint64_t last_seq = 0;
    uint64_t commit_seq = 0;
  };
  struct Control {
    ReplicaRecord* replica = nullptr;  // Null for a record of the whole store.
    ControlRecord record;
  };

  uint64_t position = 0;
  uint64_t end_position = 0;
  uint64_t boot_count = 0;
  uint32_t checksum = 0;
  bool is_written = false;
  bool has_unhashed_payload = false;  // An entry's record has no EntryExtension.
  bool has_parity = false;
  // A stamped batch ends at a multiple of this size. It is 0 for a batch of an earlier format.
  uint32_t alignment = 0;
  uint32_t head_size = 0;  // The offset of the payloads.
  // The values of JournalState after the batch. They are set when it is submitted.
  bool is_next_sector_stamped = false;
  uint64_t stamping_end_position = 0;
  TimePoint submit_time;
  absl::InlinedVector<Touch, 2> touches;
  std::vector<Control> controls;  // Without the commit marks.
  Buffer header;                  // Has the records, until the batch is submitted.
  size_t records_size = 0;
  BufferList payloads;
  uint32_t payload_size = 0;
  uint32_t entry_count = 0;

  bool IsStamped() const { return alignment != 0; }
};

// Group-commits records to the circular journal. Positions only grow:
//
//   tail <= flushed position <= durable position <= submitted position <= head
//
// Records are always accepted, and wait in memory while the journal is full. The space below the
// tail keeps its content until it is overwritten, which is how entries are retained for peers.
class Journal {
 public:
  // `on_durable` runs after the durable position has advanced.
  Journal(EventLoop& loop, StoreDevice& device, const Superblock& superblock, StoreHeader& header,
          std::move_only_function<void()> on_durable);

  // Recovery passes the checkpoint's state, then each batch that it reads.
  void StartRecovery(const JournalState& state);
  Batch& AddRecoveredBatch(const BatchDescriptor& descriptor, uint32_t checksum,
                           uint32_t entry_count);
  static void Touch(Batch& batch, ReplicaRecord& replica);
  // Precedes the first record, which is a boot record. `state` is the end of the recovered journal.
  // If `has_damage`, the free sectors get new stamps. Fails if the first write shares a sector with
  // a recovered batch, and cannot read it again.
  Task<Status> StartWriting(JournalState state, uint64_t boot_count, bool has_damage);

  // The caller adds the result to the replica and then calls TouchOpenBatch.
  StoredEntry AddEntry(uint64_t replica_id, const LogEntry& entry);
  void TouchOpenBatch(ReplicaRecord& replica) { Touch(batches_.back(), replica); }
  // `record` has been applied to `replica`.
  void AddControl(ReplicaRecord* replica, ControlRecord record);
  // The replica's commit seq has grown.
  void ScheduleCommit(ReplicaRecord& replica);
  // Writes the pending commit marks without delay.
  void AddPendingCommits();
  void WhenDurable(Callback<> done);

  uint64_t GetTail() const { return tail_; }
  uint64_t GetHead() const;
  uint64_t GetDurablePosition() const { return durable_position_; }
  // The batches from this position on have not been overwritten.
  uint64_t GetIntactPosition() const;
  void AdvanceTail(uint64_t position);
  // The checkpoint log is durable up to `position`. Later batches record it.
  void SetCheckpointPosition(uint64_t position) { checkpoint_position_ = position; }

  // The durable batch at `index` among those that the flusher has not taken, or null.
  const Batch* PeekBatch(size_t index = 0) const {
    return index < durable_count_ ? &batches_[index] : nullptr;
  }
  Batch TakeBatch();
  // The entries in the batches that the flusher has not taken.
  uint64_t GetEntryCount() const { return entry_count_; }
  // Bounds those, and separately the flushed entries that are retained. Writes fill the journal
  // first. A discard takes a hundredth of that space, but as much memory.
  uint64_t GetMaxEntryCount() const;

  // False if the last write completed in the iteration that submitted it, as on tmpfs.
  bool WaitsForDevice() const { return waits_for_device_; }
  uint64_t GetBatchCount() const { return batch_count_; }
  uint64_t GetWrittenBytes() const { return written_bytes_; }
  const DurationHistogram& GetWriteLatency() const { return write_latency_; }

 private:
  Batch& GetOpenBatch(size_t record_size, size_t payload_size);
  static void UpdateEndPosition(Batch& batch);
  void AppendRecord(Batch& batch, const auto&... values);
  // For a batch that is acknowledged, or that may be in flight before one that is.
  void AddParityToOpenBatch();
  void AddCommitRecord(ReplicaRecord& replica);
  void Submit();
  // A batch must end at or below this position, so it never shares a block with the tail's batch.
  uint64_t GetFreeEndPosition() const {
    return RoundDown(tail_, kBlockSize) + superblock_.journal_size;
  }
  bool HasRoomForWrite() const;
  bool CanSubmit(const Batch& batch) const;
  // No descriptor tells recovery that the sector at the head has a stamp, so a property has to.
  void RecordStampedHead();
  void SubmitBatch(Batch& batch);
  void WriteStampedBatch(Batch& batch, const BatchHeader& header);
  void WriteUnstampedBatch(Batch& batch, BatchHeader header);
  void WritePayloadThenHeader(Batch& batch);
  void OnBatchWritten(Batch& batch);
  void RunDurableCallbacks();

  EventLoop& loop_;
  StoreDevice& device_;
  const Superblock& superblock_;
  StoreHeader& header_;
  std::move_only_function<void()> on_durable_;
  const SectorStamps stamps_;
  RingStamper stamper_;
  bool needs_stamping_ = false;  // The first stamped batch has to start `stamper_`.
  // Whether recovery will know that the sector at `submitted_position_` has a stamp.
  enum class HeadStamp : uint8_t { kUnknown, kRecording, kKnown };
  HeadStamp head_stamp_ = HeadStamp::kUnknown;
  // A shard cannot call RecordStampedHead, so each of its batches waits for the next sector's
  // stamp.
  bool may_fill_unstamped_ring_ = true;
  // What precedes the head in its physical sector, if the store has moved to a device with larger
  // sectors since a crash. The boot record's batch has to repeat those bytes.
  Buffer sector_prefix_;
  // Payloads are freed in about the order of their arrival, when they have been flushed.
  BufferArena payload_arena_{/*max_chunk_count=*/16};
  BufferArena batch_arena_{/*max_chunk_count=*/4};  // For the bytes of unwritten batches.
  std::deque<Batch> batches_;  // Durable, then submitted, then waiting. The last may take records.
  size_t durable_count_ = 0;
  size_t submitted_count_ = 0;
  uint64_t entry_count_ = 0;
  uint64_t tail_ = 0;
  uint64_t durable_position_ = 0;
  uint64_t submitted_position_ = 0;
  uint64_t checkpoint_position_ = 0;
  uint32_t previous_checksum_ = 0;
  uint64_t boot_count_ = 0;
  // It is emptied before a batch is submitted, so before any replica's deletion is durable.
  std::vector<ReplicaRecord*> pending_commits_;
  std::vector<ReplicaRecord*> advanced_replicas_;
  std::deque<std::pair<uint64_t, Callback<>>> durable_callbacks_;  // With the position they await.
  uint64_t batch_count_ = 0;
  uint64_t written_bytes_ = 0;
  DurationHistogram write_latency_;
  bool waits_for_device_ = false;
  Timer submit_timer_;
  Timer commit_timer_;
  Timer callback_timer_;
};

}  // namespace walbd

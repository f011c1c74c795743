#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "store/checkpoint_format.h"
#include "store/checksum_table.h"
#include "store/device_io.h"
#include "store/ring_reader.h"
#include "store/sealed_record.h"
#include "store/store_header.h"

namespace walbd {

// Writes one mirror of a log that has only `full_checkpoint`, and its root. `position` is a
// multiple of the log's size.
Task<Status> StartCheckpointLog(Device& device, Superblock superblock, size_t mirror,
                                uint64_t position, BufferList full_checkpoint);
Task<Status> FormatCheckpointLog(Device& device, Superblock superblock);

// A circular log of checkpoints, kept in two mirrors so that damage to one cannot roll the store
// back. The root names the full checkpoint at which it starts. After a new full checkpoint, a
// background compaction writes the checksum pages home, syncs and moves the root there.
class CheckpointLog {
 public:
  CheckpointLog(EventLoop& loop, StoreDevice& device, const Superblock& superblock,
                const StoreHeader& header, ChecksumTable& table);

  // Passes each checkpoint to `apply`, in order, with the encoding of its ReplicaCheckpoints, and
  // repairs a mirror that lacks one. On a full file system the repair continues in the background.
  Task<Status> Recover(std::function<Status(const Checkpoint&, ByteSpan)> apply);
  // Whether Recover ended before a block of mirror 0 that it could not read.
  bool IsEndUnreadable() const { return is_end_unreadable_; }
  // Erases the checkpoint that may be there. A later recovery could otherwise apply it, after the
  // store has used its extents differently.
  Task<> EraseUnreadableCheckpoint();
  // Resumes a compaction that a crash interrupted.
  void ResumeCompaction();
  // Rewrites each damaged copy of the root and of the checkpoints that a recovery would read.
  Task<> ScrubMirrors();

  // Makes one of the next checkpoints full. The root reaches the returned position when that
  // checkpoint's compaction is durable.
  uint64_t RequestFullCheckpoint();
  // Whether that request waits only for further checkpoints to be written.
  bool CanStartRequestedCheckpoint() const {
    return full_checkpoint_position_ == root_position_ && root_position_ < min_root_position_;
  }
  // Whether the log consists of one full checkpoint, whose compaction is durable.
  bool HasOnlyFullCheckpoint() const {
    return full_checkpoint_position_ == root_position_ &&
           prepared_position_ == root_position_ + full_checkpoint_size_;
  }
  // Whether the next checkpoint must be a full checkpoint.
  bool NeedsFullCheckpoint() const;
  // Starts the record of the next checkpoint. The caller appends the ReplicaCheckpoints.
  RecordBuilder& StartRecord(Checkpoint checkpoint);
  // The result must be passed to Write, in the same order.
  Task<BufferList> FinishRecord(bool is_full, WorkPacer& pacer);
  Task<> Write(BufferList record);

  uint64_t GetRootPosition() const { return root_position_; }
  // The end of the records that FinishRecord has returned.
  uint64_t GetPreparedPosition() const { return prepared_position_; }
  uint64_t GetDurablePosition() const { return written_position_; }
  uint64_t GetWrittenBytes() const { return written_bytes_; }

 private:
  bool HasPageVersions() const { return header_.GetFormatVersion() >= kIntegrityFormatVersion; }
  // The size of the checkpoints after the newest full one, and its limit outside a compaction.
  uint64_t GetIncrementalSize() const {
    return prepared_position_ - full_checkpoint_position_ - full_checkpoint_size_;
  }
  uint64_t GetMaxIncrementalSize() const;
  // The CompactionPacer::Schedule of the running compaction.
  double GetDueCompactionFraction() const;
  Task<std::optional<uint64_t>> ReadRoot();
  // Returns the body, after the salt and position, if `record` is a valid checkpoint.
  Task<std::optional<ByteSpan>> ReadCheckpoint(RingReader& reader, uint64_t position,
                                               Buffer& record);
  Task<> WaitUntilRepairedOrOutOfSpace();
  Task<> WaitUntilRepaired();
  Task<> RepairRoot(uint64_t position);
  Task<> RepairMirror(size_t mirror, uint64_t position, Buffer record);
  Task<> RunScrub();
  // Both cover the log from the root to `end_position`.
  Task<bool> AreMirrorsEqual(uint64_t end_position);
  Task<> RepairCheckpoints(uint64_t end_position);
  // Whether `record`, which may be damaged, was written at `expected_position`.
  bool StartsCheckpoint(const Buffer& record, uint64_t expected_position) const;
  Task<> EraseStaleCheckpoint(uint64_t position);
  Task<> WriteMirror(size_t mirror, uint64_t position, const BufferList& record);
  Task<> WriteRoot(uint64_t position);
  Task<> DiscardBefore(uint64_t full_checkpoint_position);
  Task<> Compact(uint64_t full_checkpoint_position);

  EventLoop& loop_;
  StoreDevice& device_;
  const Superblock& superblock_;
  const StoreHeader& header_;
  ChecksumTable& table_;
  uint64_t root_position_ = 0;
  uint64_t min_root_position_ = 0;         // Of the last RequestFullCheckpoint.
  uint64_t full_checkpoint_position_ = 0;  // Of the newest full checkpoint, written or prepared.
  uint64_t full_checkpoint_size_ = 0;
  uint64_t written_position_ = 0;
  uint64_t prepared_position_ = 0;
  uint64_t stale_end_position_ = 0;  // Every checkpoint of an earlier boot starts below it.
  uint64_t written_bytes_ = 0;
  bool is_end_unreadable_ = false;
  RecordBuilder builder_;
  bool is_scrubbing_ = false;  // The root does not move meanwhile.
  Condition compacted_;
  Condition scrubbed_{loop_};
  Condition repaired_{loop_};
  TaskGroup repair_tasks_;
  TaskGroup tasks_;
  TaskGroup scrub_task_;
};

}  // namespace walbd

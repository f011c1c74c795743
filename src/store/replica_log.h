#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "protocol/log_entry.h"
#include "store/snapshot_set.h"

namespace walbd {

// How some content compares with the checksum that a store has for a block.
enum class StoredHashMatch : uint8_t {
  kEqual,      // To the salted hash.
  kDifferent,  // From the salted hash, or from the CRC32C of before kIntegrityFormatVersion.
  kUnknown,    // The checksum is lost, marks a hole, or is an equal CRC32C, which proves nothing.
  kDeferred,   // The block was last written with kDeferredBlockChecksum.
};

// With a block of zeros, this checksum makes Copier::Write store the block as damaged and deferred.
inline constexpr uint32_t kDeferredBlockChecksum = 2;

// One replica's part of a store: its log, its blocks and an opaque metadata record.
//
// A mutation changes what the getters return at once, and becomes durable later. Mutations become
// durable in call order, so recovery yields the state after some prefix of the calls. Only Append
// needs admission; no other mutation is refused or waits behind the throttle. Callbacks run from
// the event loop, never inside a call, and are dropped if the replica is deleted or the store
// fails.
//
//   stable seq <= commit seq <= last seq,  stable seq <= durable seq <= last seq
class ReplicaLog {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // The durable seq or the stable seq advanced. It is called once per group of journal writes.
    virtual void OnDurable() = 0;
    // TryAdmit returned false, and may now succeed.
    virtual void OnAdmissionReady() = 0;
    // The newest committed version of `block` was found damaged outside Read.
    virtual void OnBlockDamaged(uint64_t block) = 0;
    // The flusher cannot read blocks of a snapshot that it is about to overwrite. It repeats the
    // call until it can, SnapshotSet::SupplyBlocks has them, or a timeout expires.
    virtual void OnSnapshotBlocksUnreadable(uint64_t /*snapshot_id*/,
                                            std::span<const BlockRange> /*ranges*/) {}
  };

  // Writes committed blocks from a peer straight to the block region, beneath the log. A block is
  // dropped if an entry that became stable after the copier was created covers it. The caller
  // therefore supplies versions at least as new as the stable seq at creation or later.
  // Destroying the copier drops its callbacks; a write in progress may still take effect, before
  // any later Flush completes.
  class Copier {
   public:
    virtual ~Copier() = default;
    // True if a write of `block` would be dropped.
    virtual bool IsOverwritten(uint64_t block) const = 0;
    // True if the oldest outstanding write needs more extents than the store has free.
    virtual bool IsWaitingForSpace() const = 0;
    // `data` describes the blocks of `ranges`, which may be empty, and has no damaged_indexes. A
    // block that fails its checksum is stored as damaged. A hole discards its block. `done` runs
    // when the writes are durable and checkpointed. Many calls may be outstanding.
    virtual void Write(std::vector<BlockRange> ranges, BlockData data, Callback<> done) = 0;
    // Like Write, but Read reports the blocks as damaged, and returns their content in
    // BlockData::doubtful_blocks. `data` has no holes. Needs kFeatureFormatVersion.
    virtual void WriteDoubtful(std::vector<BlockRange> ranges, BlockData data, Callback<> done) = 0;
  };

  virtual ~ReplicaLog() = default;

  virtual void SetObserver(Observer* observer) = 0;

  virtual uint64_t GetReplicaId() const = 0;
  virtual uint64_t GetBlockCount() const = 0;
  virtual LogPosition GetLastPosition() const = 0;
  // After Truncate or ResetLog, it counts only entries that are still in the log.
  virtual uint64_t GetDurableSeq() const = 0;
  virtual uint64_t GetCommitSeq() const = 0;
  // The entries up to this seq, and a commit mark that covers them, are durable.
  virtual uint64_t GetStableSeq() const = 0;
  virtual const EpochHistory& GetEpochs() const = 0;
  virtual ByteSpan GetMetadata() const = 0;
  // Set by SetSuspect, and by Store::Open for a rolled-back disk or a lost journal header.
  virtual bool IsSuspect() const = 0;

  // Returns whether `entry` may be appended now, and charges the throttle if so. It applies the
  // fair throttle, journal space, block-region space and kMaxUnstableBlocks. An epoch start is
  // always admitted.
  virtual bool TryAdmit(const LogEntry& entry) = 0;
  // The same for an entry that an epoch start waits for. On a full file system it may use a part of
  // the journal's reserve, so that a new writer can still read.
  virtual bool TryAdmitInherited(const LogEntry& entry) = 0;
  // False if the file system is full and the rest of the journal is reserved for deletions.
  virtual bool HasSpaceForAttach() const = 0;
  // Whether the store is overcommitted, and the writes in flight could use up its spare extents.
  virtual bool IsLowOnSpace() const = 0;
  // Maps the extent at `logical_index`, and keeps it mapped until an entry above `after_seq` covers
  // a part of it. Returns false if no extent is spare, or an earlier entry waits for space. A pin
  // is not durable.
  virtual bool TryPinExtent(uint32_t logical_index, uint64_t after_seq) = 0;
  virtual void UnpinExtents() = 0;
  // `entry` was just admitted, is valid, has verified checksums and has the next seq. Its payload,
  // which need not be aligned, is copied or kept. Appends of one loop iteration share a journal
  // write.
  virtual void Append(const LogEntry& entry) = 0;
  // The cost that this replica's writer may have outstanding: at least kMaxEntryBlocks, and at most
  // kMaxUnstableBlocks / 2.
  virtual uint32_t GetWindowBlocks() const = 0;
  // See Progress::flusher_load_percent.
  virtual uint8_t SampleFlusherLoadPercent() = 0;
  // A client reads or writes less than kBulkBlocks. The store's bulk work then yields for a while.
  virtual void RecordSmallRequest() = 0;
  virtual bool HasSmallRequests() const = 0;  // Of any replica of the store.

  // Raises the commit seq to `seq`, at most the last seq. The mark joins the next journal write,
  // and starts one itself only after 10 ms or when admission or another mutation waits for it.
  virtual void Commit(uint64_t seq) = 0;
  // States that no peer needs the entries up to `seq`. When a later entry is flushed, its blocks
  // are recorded durably for ListChangedBlocks, and it stays readable until the journal overwrites
  // it, too many entries follow it, or the store restarts. `seq` may decrease, may exceed the last
  // seq, and is 0 after a restart.
  virtual void Release(uint64_t seq) = 0;
  // Drops the entries above `last_seq`, which is at least the commit seq.
  virtual void Truncate(uint64_t last_seq) = 0;
  // `metadata` has at most 31 KiB.
  virtual void SetMetadata(ByteSpan metadata) = 0;
  virtual void SetSuspect(bool is_suspect) = 0;
  // A suspect replica reserves only what it has allocated. Fails with kNoSpace if the store could
  // not reserve its full size again.
  virtual Status CheckFullReservation() const = 0;
  virtual uint64_t GetAllocatedBytes() const = 0;  // In its extents.
  struct SnapshotSpace {
    uint64_t allocated_bytes = 0;
    uint64_t reserved_bytes = 0;  // With what the newest snapshot may come to preserve.
  };
  virtual SnapshotSpace GetSnapshotSpace() const = 0;
  // Fails with kNoSpace if the new size cannot be reserved.
  virtual Status Grow(uint64_t block_count) = 0;
  // Reserves `block_count` for a later Grow, until the next call or restart. Fails like Grow.
  virtual Status ReserveBlocks(uint64_t block_count) = 0;
  // At least GetBlockCount.
  virtual uint64_t GetReservedBlockCount() const = 0;
  // Runs `done` when every earlier mutation is durable. Callbacks run in call order.
  virtual void WhenDurable(Callback<> done) = 0;

  // Runs `done` when every entry that is committed now is in the block region and checkpointed.
  virtual void Flush(Callback<> done) = 0;
  // Requires that every entry is committed, a Flush has completed since, and no Copier exists.
  // Atomically sets the metadata and restarts the log, empty and committed, after `base_seq`, which
  // is above the last seq. `epochs` ends with the epoch of `base_seq`. The blocks are kept.
  virtual void ResetLog(uint64_t base_seq, EpochHistory epochs, ByteSpan metadata) = 0;
  // The caller destroys the copier before the replica is deleted.
  virtual std::unique_ptr<Copier> CreateCopier() = 0;

  // Returns the blocks of `ranges`, each as of a commit seq between the call and the callback, with
  // checksums verified. A device read error is reported as damage.
  virtual void Read(std::span<const BlockRange> ranges, Callback<BlockData> done) = 0;
  // Compares the 4 KiB of `content` with the checksum of the committed version of `block`, even if
  // that version is damaged. Call it after a Read of `block`, which loads the checksum.
  virtual StoredHashMatch CompareStoredHash(uint64_t block, ByteSpan content) = 0;
  // Returns consecutive durable entries in (after_seq, through_seq]: as many as fit in a total
  // cost of `max_blocks` (at least kMaxEntryBlocks), and at least one if any exists. The error is
  // kNotFound if the first one is flushed and no longer kept, and kCorruption if it is damaged.
  // Either becomes kUnavailable if the device fails every read.
  virtual void ReadEntries(uint64_t after_seq, uint64_t through_seq, uint32_t max_blocks,
                           Callback<Result<std::vector<LogEntry>>> done) = 0;
  // Lists the blocks in [first_block, end_block) that are not holes as of the commit seq at the
  // call. It may add blocks written since, and omit blocks discarded since. The page may end early,
  // but after `first_block`.
  virtual void ListAllocatedBlocks(uint64_t first_block, uint64_t end_block,
                                   Callback<BlockList> done) = 0;
  // Lists a superset of the blocks in [first_block, end_block) that the entries in
  // (after_seq, through_seq] write or discard. Returns nullopt if the store cannot prove that it
  // knows them all. `through_seq` is at most the commit seq. The page may end early.
  virtual void ListChangedBlocks(uint64_t after_seq, uint64_t through_seq, uint64_t first_block,
                                 uint64_t end_block, Callback<std::optional<BlockList>> done) = 0;
  // Reads the stored checksums of [first_block, end_block) that memory has too, and starts to
  // restore those that are damaged. A read of the blocks does not see such damage until a restart.
  virtual void VerifyChecksumPages(uint64_t first_block, uint64_t end_block, Callback<> done) = 0;

  virtual SnapshotSet& GetSnapshots() = 0;
};

}  // namespace walbd

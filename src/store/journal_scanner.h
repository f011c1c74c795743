#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "store/journal_format.h"
#include "store/replica_record.h"
#include "store/ring_reader.h"
#include "store/sealed_record.h"
#include "store/sector_stamp.h"

namespace walbd {

struct ScannedBatch {
  struct Record {
    ControlRecord control;
    StoredEntry stored;  // If control.kind is kEntry.
  };

  BatchDescriptor descriptor;  // An unstamped batch has only its header, size and head size.
  bool is_stamped = false;
  uint32_t checksum = 0;
  std::vector<Record> records;
  bool has_damaged_payload = false;
  uint64_t damaged_offset = 0;  // Of a damaged payload block, from the start of the batch.
};

// A batch of which one block was computed from the others.
struct RestoredBatch {
  ScannedBatch batch;
  uint64_t block_position = 0;
  Buffer block;
};

// What the stamps show about a position at which recovery has found no intact batch.
enum class StampEvidence : uint8_t {
  kNone,       // The sectors may be from before format version 4.
  kUnwritten,  // No batch was completely written there, so none was acknowledged.
  kDamaged,    // A batch may have been completely written there.
};

// Decodes and verifies the journal's batches, forward from a position.
class JournalScanner {
 public:
  JournalScanner(EventLoop& loop, StoreDevice& device, const Superblock& superblock,
                 uint64_t start_position)
      : superblock_(superblock),
        stamps_(superblock),
        reader_(loop, device, superblock.GetJournal(), RoundDown(start_position, kBlockSize)) {}

  // Returns the batch at `position`, if a valid header for that position is there. Positions do not
  // decrease between calls.
  Task<std::optional<ScannedBatch>> ReadBatch(uint64_t position);
  // Examines the position of `state`, which is that of the last ReadBatch.
  // `stamped_position` is the value of StoreProperty::kStampedPosition.
  StampEvidence ExamineStamps(const JournalState& state, ByteSpan stamped_position);
  // Returns the positions and the correct bytes of the physical sectors of the stamped `batch`,
  // from the last ReadBatch, that differ from its payloads in memory.
  std::vector<std::pair<uint64_t, Buffer>> ListCorrectedSectors(const ScannedBatch& batch,
                                                                uint64_t sector_size) const;
  // Returns whether a header near `position`, of at least `min_boot_count`, was submitted when the
  // journal was durable beyond `position`.
  Task<bool> IsKnownDurable(uint64_t position, uint64_t min_boot_count);
  // Returns the batch at `position` if its parity makes it whole. `damaged_offset` is that of
  // ReadBatch's result, or 0 if there was none. It follows an IsKnownDurable that returned false.
  Task<std::optional<RestoredBatch>> RestoreBatch(uint64_t position, uint64_t damaged_offset);
  // Returns whether a batch was written at `position`, and an unreadable block below `end_position`
  // may be the header of a later one. It follows an IsKnownDurable that returned false.
  bool HasUnreadableSuccessor(uint64_t position, uint64_t end_position);
  // The bytes at `position` that the last ReadBatch, of that position, needed to find a header.
  uint64_t GetHeaderSize(uint64_t position);
  // The highest checkpoint log position that any header so far knew to be durable.
  uint64_t GetCheckpointPosition() const { return checkpoint_position_; }

 private:
  struct SealedHeader {
    Envelope envelope;
    BatchDescriptor descriptor;
    Buffer records;  // Of an unstamped batch.

    bool IsStamped() const { return envelope.magic == kStampedBatchMagic; }
  };

  // Succeeds if a sealed header of this store, of any lap, is at `position`. The reader has the
  // bytes of the largest possible header.
  std::optional<SealedHeader> DecodeHeader(uint64_t position);
  std::optional<ScannedBatch> DecodeBatch(const SealedHeader& sealed) const;
  // Returns the size of the batch that starts with `block`, which may be damaged, if that has the
  // store's salt and `position`.
  std::optional<uint64_t> GetClaimedSize(ByteSpan block, uint64_t position) const;

  const Superblock& superblock_;
  const SectorStamps stamps_;
  RingReader reader_;
  uint64_t checkpoint_position_ = 0;
};

}  // namespace walbd

#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "store/journal_format.h"
#include "store/replica_record.h"
#include "store/ring_reader.h"
#include "store/sealed_record.h"

namespace walbd {

struct ScannedBatch {
  struct Record {
    ControlRecord control;
    StoredEntry stored;  // If control.kind is kEntry.
  };

  BatchHeader header;
  uint32_t checksum = 0;
  uint64_t size = 0;
  std::vector<Record> records;
  bool has_damaged_payload = false;
};

// Decodes and verifies the journal's batches, forward from a position.
class JournalScanner {
 public:
  JournalScanner(EventLoop& loop, StoreDevice& device, const Superblock& superblock,
                 uint64_t start_position)
      : superblock_(superblock), reader_(loop, device, superblock.GetJournal(), start_position) {}

  // Returns the batch at `position`, if a valid header for that position is there. Positions do not
  // decrease between calls.
  Task<std::optional<ScannedBatch>> ReadBatch(uint64_t position);
  // Returns whether a header near `position`, of at least `min_boot_count`, was submitted when the
  // journal was durable beyond `position`.
  Task<bool> IsKnownDurable(uint64_t position, uint64_t min_boot_count);
  // The size that the header at `position` claims, or one block. `position` is that of the last
  // ReadBatch.
  uint64_t GetHeaderSize(uint64_t position) const;
  // The highest checkpoint log position that any header so far knew to be durable.
  uint64_t GetCheckpointPosition() const { return checkpoint_position_; }

 private:
  struct SealedHeader {
    Envelope envelope;
    BatchHeader header;
    Buffer records;
  };

  // Succeeds if a sealed header of this store, of any lap, is at `position`. The reader has the
  // bytes of the largest possible header.
  std::optional<SealedHeader> DecodeHeader(uint64_t position);
  std::optional<ScannedBatch> DecodeBatch(const SealedHeader& sealed) const;

  const Superblock& superblock_;
  RingReader reader_;
  uint64_t checkpoint_position_ = 0;
};

}  // namespace walbd

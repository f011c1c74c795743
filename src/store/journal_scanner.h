#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "store/device_io.h"
#include "store/journal_format.h"
#include "store/replica_record.h"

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

// Reads the journal forward from a position, with large reads in flight ahead of it.
class JournalScanner {
 public:
  JournalScanner(StoreDevice& device, const Superblock& superblock, uint64_t start_position);

  // Returns the batch at `position`, if a valid header for that position is there. Positions do not
  // decrease between calls.
  Task<std::optional<ScannedBatch>> ReadBatch(uint64_t position);
  // Returns whether a header near `position`, of at least `min_boot_count`, was submitted when the
  // journal was durable beyond `position`.
  Task<bool> IsKnownDurable(uint64_t position, uint64_t min_boot_count);
  // The highest checkpoint log position that any header so far knew to be durable.
  uint64_t GetCheckpointPosition() const { return checkpoint_position_; }

 private:
  struct Window {
    Buffer data;
    OperationCounter read;
  };

  Task<Buffer> ReadBytes(uint64_t position, uint64_t size);
  // Returns the header's bytes and sets `header` if a sealed header of this store is at `position`.
  Task<Buffer> ReadHeader(uint64_t position, BatchHeader& header);

  StoreDevice& device_;
  const Superblock& superblock_;
  std::deque<Window> windows_;
  uint64_t first_window_position_;
  uint64_t checkpoint_position_ = 0;
};

}  // namespace walbd

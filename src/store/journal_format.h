#pragma once

// A batch is a sealed header, which holds a BatchHeader and records, followed by the payloads of
// its write entries and possibly a parity block (store/batch_parity.h).

#include <cstdint>
#include <vector>

#include "protocol/log_entry.h"

namespace walbd {

inline constexpr uint64_t kBatchMagic = 0x4a42'6462'6c61'77ULL;  // "walbdBJ"
inline constexpr uint64_t kMaxBatchHeaderSize = 32 * kKiB;
inline constexpr uint64_t kMaxBatchPayloadSize = kMiB;

struct BatchHeader {
  uint64_t salt = 0;
  uint64_t position = 0;           // In bytes, not wrapped: an earlier lap does not match.
  uint32_t previous_checksum = 0;  // A batch left from before an earlier crash does not match.
  uint64_t boot_count = 0;
  uint64_t durable_position = 0;  // When the batch was submitted. A bad batch below it is damaged.
  uint64_t checkpoint_position = 0;  // Likewise, of the checkpoint log.
  uint32_t payload_size = 0;         // With the parity block.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.salt, self.position, self.previous_checksum, self.boot_count, self.durable_position,
          self.checkpoint_position, self.payload_size);
  }
};

enum class RecordKind : uint8_t {
  kEntry,     // A LogEntry follows the replica id.
  kCommit,    // value: the commit seq.
  kTruncate,  // value: the last seq.
  kMetadata,  // metadata.
  kSuspect,   // value: 0 or 1.
  kGrow,      // value: the block count.
  kCreate,    // value: the block count; metadata.
  kDelete,
  kReset,  // value: the base seq; epochs; metadata.
  // The remaining kinds concern the whole store, and have replica id 0.
  kBoot,         // value: what is added to the journal position to give the store's progress.
  kSuspectBoot,  // Like kBoot, and every replica becomes suspect.
  kClose,
  kLast = kClose,
};

// Every record except an entry.
struct ControlRecord {
  RecordKind kind = RecordKind::kCommit;
  uint64_t replica_id = 0;
  uint64_t value = 0;
  std::vector<uint8_t> metadata;
  EpochHistory epochs;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.kind, self.replica_id);
    if (self.kind == RecordKind::kEntry) return;
    visit(self.value);
    if (self.kind != RecordKind::kCommit) visit(self.metadata, self.epochs);
  }
};

}  // namespace walbd

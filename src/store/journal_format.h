#pragma once

// A batch holds records and the payloads of its write entries. From format version 4 on it is
// stamped (store/stamped_batch.h). An earlier batch is a sealed header, which holds a BatchHeader
// and the records, followed by the payloads and possibly a parity block (store/batch_parity.h).

#include <cstdint>
#include <vector>

#include "protocol/log_entry.h"

namespace walbd {

inline constexpr uint64_t kBatchMagic = 0x4a42'6462'6c61'77ULL;         // "walbdBJ"
inline constexpr uint64_t kStampedBatchMagic = 0x5342'6462'6c61'77ULL;  // "walbdBS"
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

// Starts a stamped batch. It is sealed by itself and fits in one sector, so a torn write leaves
// either all or none of it.
struct BatchDescriptor {
  BatchHeader header;
  uint32_t size = 0;       // Of the batch, with its padding.
  uint32_t head_size = 0;  // The offset of the payloads.
  uint32_t records_size = 0;
  uint32_t records_checksum = 0;
  // The values of JournalState after this batch.
  bool is_next_sector_stamped = false;
  uint64_t stamping_end_position = 0;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.header, self.size, self.head_size, self.records_size, self.records_checksum,
          self.is_next_sector_stamped, self.stamping_end_position);
  }
};

// What a recovery has found, until the replicas carry the consequence (StoreProperty).
enum class JournalDamage : uint8_t {
  kNone,
  kLastBatch,     // The journal was cut before a damaged batch that may have been acknowledged.
  kDurableBatch,  // The journal was cut before a batch that is known durable, or is unreadable.
  kLast = kDurableBatch,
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

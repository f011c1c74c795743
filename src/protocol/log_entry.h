#pragma once

// The elements of a volume's log, shared by the wire and disk formats.

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <compare>
#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"

namespace walbd {

// Block indexes fit in 32 bits.
inline constexpr uint64_t kMaxVolumeSize = 16 * kTiB;
inline constexpr uint64_t kMaxVolumeBlocks = kMaxVolumeSize / kBlockSize;
// The most blocks in one write entry.
inline constexpr uint32_t kMaxEntryBlocks = 64;
// A replica's spill reserve: the most total cost of the entries above its stable seq.
inline constexpr uint32_t kMaxUnstableBlocks = 2048;
// A store allocates space in extents. One has as many blocks as a checksum page describes: 127 in
// each of its 8 sectors.
inline constexpr uint32_t kExtentBlocks = 1016;

using BlockChecksums = absl::InlinedVector<uint32_t, 4>;

struct BlockRange {
  uint64_t first = 0;
  uint32_t count = 0;

  uint64_t GetEnd() const { return first + count; }
  bool Contains(uint64_t block) const { return block >= first && block - first < count; }
  bool IsWithin(uint64_t block_count) const {
    return first <= block_count && count <= block_count - first;
  }
  bool operator==(const BlockRange&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.first, self.count); }
};

// The logical indexes of the extents that `blocks` overlaps, as a half-open range.
inline uint32_t GetFirstExtentIndex(BlockRange blocks) { return blocks.first / kExtentBlocks; }
inline uint32_t GetEndExtentIndex(BlockRange blocks) {
  return DivideRoundingUp(blocks.GetEnd(), kExtentBlocks);
}

// Seqs start at 1 and have no gaps. The empty log ends at (0, 0).
struct LogPosition {
  uint64_t epoch = 0;
  uint64_t seq = 0;

  auto operator<=>(const LogPosition&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.epoch, self.seq); }
};

enum class EntryKind : uint8_t {
  kWrite,
  kZero,        // Turns `blocks` into holes.
  kEpochStart,  // The first entry of every epoch.
  kSnapshot,    // A marker (protocol/snapshot_info.h). It needs kFeatureFormatVersion.
  kLast = kSnapshot,
};

struct LogEntry {
  LogPosition position;
  EntryKind kind = EntryKind::kWrite;
  BlockRange blocks;         // kWrite and kZero.
  BlockChecksums checksums;  // kWrite: one per block.
  uint64_t session_id = 0;   // kEpochStart: the last client session as of this epoch.
  uint64_t generation = 0;   // kEpochStart: the layout generation that the writer attached under.
  Buffer payload;            // kWrite: the blocks. It travels apart from the encoded fields.

  // If not, the entry has `session_id` and `generation` in place of `blocks`.
  bool HasBlocks() const { return kind <= EntryKind::kZero; }

  // The entry's share of windows, reserves and the throttle, in blocks.
  uint32_t GetCost() const {
    if (kind == EntryKind::kWrite) return blocks.count;
    return kind == EntryKind::kEpochStart ? 0 : 1;
  }

  static void VisitFields(auto& self, auto& visit) {
    visit(self.position, self.kind);
    if (self.HasBlocks()) {
      visit(self.blocks, self.checksums);
    } else {
      visit(self.session_id, self.generation);
    }
  }
};

// The fields of an epoch-start entry, kept after the entry itself is freed.
struct EpochRecord {
  uint64_t epoch = 0;
  uint64_t first_seq = 0;
  uint64_t session_id = 0;
  uint64_t generation = 0;

  bool operator==(const EpochRecord&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.epoch, self.first_seq, self.session_id, self.generation);
  }
};

// The epochs of a log in ascending order. It starts at or before the epoch that contains the stable
// seq, and is empty only for the empty log.
using EpochHistory = std::vector<EpochRecord>;

// Returns the epochs of an AttachReply or a FollowRequest, preceded by its earlier ones.
EpochHistory GetFullHistory(const auto& message) {
  EpochHistory epochs = message.earlier_epochs;
  epochs.insert(epochs.end(), message.epochs.begin(), message.epochs.end());
  return epochs;
}

// Whether a log with `epochs` has an entry of a later epoch at or before the seq of `position`.
inline bool HasReplacedEntry(const EpochHistory& epochs, LogPosition position) {
  return std::ranges::any_of(epochs, [position](const EpochRecord& record) {
    return record.epoch > position.epoch && record.first_seq <= position.seq;
  });
}

// An intact copy that a resync could prove neither current nor outdated. It counts as damaged.
struct DoubtfulContent {
  uint32_t index = 0;  // Into BlockData::checksums.
  Buffer content;
};

// The content of a list of blocks.
struct BlockData {
  BlockChecksums checksums;  // One per block. kHoleChecksum for a hole or a damaged block.
  std::vector<uint32_t> damaged_indexes;  // Ascending indexes into `checksums`.
  Buffer payload;  // The blocks whose checksum is not kHoleChecksum, in order.
  // A subset of the damaged blocks, in order. Only a local read sets it, and it is not encoded.
  std::vector<DoubtfulContent> doubtful_blocks;

  const Buffer* FindDoubtfulContent(uint32_t index) const {
    const auto position = std::ranges::find(doubtful_blocks, index, &DoubtfulContent::index);
    return position == doubtful_blocks.end() ? nullptr : &position->content;
  }

  static void VisitFields(auto& self, auto& visit) { visit(self.checksums, self.damaged_indexes); }
};

// One page of a set of blocks.
struct BlockList {
  std::vector<BlockRange> ranges;  // Ascending and disjoint.
  uint64_t end_block = 0;          // The page is complete below this block. The next starts here.

  static void VisitFields(auto& self, auto& visit) { visit(self.ranges, self.end_block); }
};

inline constexpr size_t kMaxBlockListRanges = 32768;

}  // namespace walbd

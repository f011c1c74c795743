#pragma once

// The data that simulated clients write. A block is divided into cells of irregular size, and every
// request covers whole cells. Each cell starts with a tag that names its write and its block, and
// the rest of it is derived from that tag, so any byte that is read identifies its write.

#include <array>
#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "base/units.h"

namespace walbd::sim {

inline constexpr uint64_t kCellsPerBlock = 6;
inline constexpr std::array<uint64_t, kCellsPerBlock + 1> kCellOffsets = {
    0, 512, 1001, 2048, 3584, 4083, kBlockSize};

// The cells [begin, end) of a volume. Block b holds the cells from b * kCellsPerBlock.
struct CellRange {
  static CellRange FromBlocks(uint64_t first_block, uint64_t block_count = 1) {
    return {first_block * kCellsPerBlock, (first_block + block_count) * kCellsPerBlock};
  }
  static uint64_t GetCellOffset(uint64_t cell) {
    return (cell / kCellsPerBlock * kBlockSize) + kCellOffsets[cell % kCellsPerBlock];
  }

  uint64_t GetOffset() const { return GetCellOffset(begin); }
  uint64_t GetSize() const { return GetCellOffset(end) - GetCellOffset(begin); }
  uint64_t GetFirstBlock() const { return begin / kCellsPerBlock; }
  uint64_t GetEndBlock() const { return DivideRoundingUp(end, kCellsPerBlock); }
  // Returns the part of the range that is in `block`.
  CellRange ClipToBlock(uint64_t block) const;
  bool Contains(uint64_t cell) const { return cell >= begin && cell < end; }

  uint64_t begin = 0;
  uint64_t end = 0;
};

// The content of a cell that holds only zeros. No write has this id.
inline constexpr uint64_t kZeroContent = 0;

uint64_t MakeContentTag(uint64_t write_id, uint64_t block);
uint64_t GetTaggedWriteId(uint64_t tag);
uint64_t GetTaggedBlock(uint64_t tag);
uint64_t ReadContentTag(const uint8_t* cell_bytes);
// Whether the 16 bytes at `bytes` are the first ones of a written block. In the journal, a block
// may start at any sector.
bool IsBlockStart(const uint8_t* bytes);

// While it is set, most blocks have the CRC32C of a block of zeros, and the others 0 or 1,
// whichever writes their cells come from. It applies to the whole process, and is set between
// simulations.
void SetCrcCollisions(bool has_collisions);

Buffer GenerateContent(uint64_t write_id, CellRange range);

// Returns the id of the write that `bytes` come from, kZeroContent, or nullopt if no write puts
// these bytes in `cell`. `bytes` has the size of the cell.
std::optional<uint64_t> IdentifyContent(uint64_t cell, ByteSpan bytes);

}  // namespace walbd::sim

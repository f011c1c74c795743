#include "tests/sim/checker/block_content.h"

#include <algorithm>
#include <cstring>

#include "tests/support/crc_collision.h"

namespace walbd::sim {
namespace {

constexpr unsigned kBlockIndexBits = 24;
constexpr uint64_t kWordMultiplier = 0x9e3779b97f4a7c15;

bool has_crc_collisions = false;

void FillCell(uint64_t write_id, uint64_t cell, uint8_t* output) {
  const uint64_t size = CellRange{cell, cell + 1}.GetSize();
  uint64_t word = write_id == kZeroContent ? 0 : MakeContentTag(write_id, cell / kCellsPerBlock);
  const uint64_t increment = word * kWordMultiplier * (2 * (cell % kCellsPerBlock) + 1);
  uint64_t position = 0;
  for (; position + sizeof(word) <= size; position += sizeof(word), word += increment) {
    std::memcpy(output + position, &word, sizeof(word));
  }
  std::memcpy(output + position, &word, size - position);
  if (has_crc_collisions && write_id != kZeroContent)
    ForceBlockCollision({output, size}, (cell + 1) % kCellsPerBlock == 0, write_id);
}

}  // namespace

CellRange CellRange::ClipToBlock(uint64_t block) const {
  const CellRange whole_block = FromBlocks(block);
  return {std::max(begin, whole_block.begin), std::min(end, whole_block.end)};
}

uint64_t MakeContentTag(uint64_t write_id, uint64_t block) {
  WALBD_CHECK(block >> kBlockIndexBits == 0);
  return (write_id << kBlockIndexBits) | block;
}

uint64_t GetTaggedWriteId(uint64_t tag) { return tag >> kBlockIndexBits; }

uint64_t GetTaggedBlock(uint64_t tag) { return tag & ((uint64_t{1} << kBlockIndexBits) - 1); }

uint64_t ReadContentTag(const uint8_t* cell_bytes) {
  uint64_t tag = 0;
  std::memcpy(&tag, cell_bytes, sizeof(tag));
  return tag;
}

bool IsBlockStart(const uint8_t* bytes) {
  const uint64_t tag = ReadContentTag(bytes);
  return tag != 0 && ReadContentTag(bytes + sizeof(tag)) == tag + (tag * kWordMultiplier);
}

void SetCrcCollisions(bool has_collisions) { has_crc_collisions = has_collisions; }

Buffer GenerateContent(uint64_t write_id, CellRange range) {
  Buffer data = Buffer::Allocate(range.GetSize());
  for (uint64_t cell = range.begin; cell < range.end; ++cell) {
    FillCell(write_id, cell, data.data() + CellRange{range.begin, cell}.GetSize());
  }
  return data;
}

std::optional<uint64_t> IdentifyContent(uint64_t cell, ByteSpan bytes) {
  const uint64_t write_id = GetTaggedWriteId(ReadContentTag(bytes.data()));
  std::array<uint8_t, kBlockSize> expected;
  FillCell(write_id, cell, expected.data());
  if (std::memcmp(bytes.data(), expected.data(), bytes.size()) != 0) return std::nullopt;
  return write_id;
}

}  // namespace walbd::sim

#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "base/result.h"
#include "store/superblock.h"

namespace walbd::bench {

// The state of a regenerating device, in a mapped file beside the store's. It outlives a killed
// process, as the content of a drive does. Threads may use it concurrently for different blocks.
class BlockTable {
 public:
  // bench/harness/full_node.py reads and writes the fields before `seed`.
  struct Header {
    std::atomic<uint64_t> holds_block_writes;  // While it is 1, block writes never complete.
    std::atomic<uint64_t> read_count;          // Of all regions. Devices add to these in batches.
    std::atomic<uint64_t> home_page_write_count;
    uint64_t seed;  // Of the load generator.
    uint64_t slot_count;
    uint64_t superblock_size;
    std::array<uint8_t, kMinSectorSize> superblock;
  };

  static std::string GetPath(const std::string& store_path) { return store_path + ".blocks"; }
  // The table holds up to `block_count` written blocks.
  static Status Create(const std::string& path, const Superblock& superblock, uint64_t seed,
                       uint64_t block_count);
  static Result<std::shared_ptr<BlockTable>> Open(const std::string& path);

  explicit BlockTable(std::span<uint8_t> mapping) : mapping_(mapping) {}
  BlockTable(const BlockTable&) = delete;
  BlockTable& operator=(const BlockTable&) = delete;
  ~BlockTable();

  Header& GetHeader() const { return *reinterpret_cast<Header*>(mapping_.data()); }
  const Superblock& GetSuperblock() const { return superblock_; }

  // `offset` is that of a block or a home page on the device, and is not 0.
  std::optional<uint64_t> FindValue(uint64_t offset) const;
  // Returns false if the table is full.
  bool SetValue(uint64_t offset, uint64_t value);

 private:
  struct Slot {
    std::atomic<uint64_t> offset;
    std::atomic<uint64_t> value;
  };

  // Returns the slot that has `offset` or is free, or null. `claims` gives a free one the offset.
  Slot* FindSlot(uint64_t offset, bool claims) const;

  std::span<uint8_t> mapping_;
  Superblock superblock_;
};

}  // namespace walbd::bench

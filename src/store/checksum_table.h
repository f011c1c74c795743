#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <memory>
#include <roaring/roaring.hh>
#include <vector>

#include "store/device_io.h"
#include "store/superblock.h"

namespace walbd {

// Sets `count` checksums of an extent, starting at `index`.
struct ChecksumUpdate {
  uint32_t extent = 0;
  uint16_t index = 0;
  uint16_t count = 0;
  uint32_t checksum = 0;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.extent, self.index, self.count, self.checksum);
  }
};

// The checksum of every block of the allocated extents, in one page per extent. A page is read from
// its home location on first use. Checkpoints persist the updates, and WriteDirtyPages lets the
// checkpoint log drop them. Each sector of a page has its own CRC, so a torn page is a mix of valid
// versions that the updates repair, and a damaged sector makes its blocks fail their checksums.
class ChecksumTable {
 public:
  using Checksums = std::array<uint32_t, kExtentBlocks>;

  ChecksumTable(EventLoop& loop, StoreDevice& device, const Superblock& superblock)
      : loop_(loop), device_(device), superblock_(superblock) {}

  // Null if the page is not loaded. The pointer is valid until the extent is removed.
  const Checksums* Find(uint32_t extent) const {
    const auto page = pages_.find(extent);
    return page == pages_.end() ? nullptr : page->second.checksums.get();
  }
  // Loads the page, unless its extent is removed meanwhile.
  Task<> Load(uint32_t extent);

  // Needs no loaded page.
  void Apply(const ChecksumUpdate& update);
  void Remove(uint32_t extent);

  uint64_t CountDirtyPages() const { return dirty_extents_.cardinality(); }
  // Writes the pages that are dirty now, without a sync. Returns the number of bytes.
  Task<uint64_t> WriteDirtyPages();

 private:
  struct Page {
    std::unique_ptr<Checksums> checksums;
    std::vector<ChecksumUpdate> updates;  // Applied when the page is loaded.
    uint64_t id = 0;
    bool is_dirty = false;
  };

  Page& GetPage(uint32_t extent);
  uint32_t ComputeSectorChecksum(uint32_t extent, size_t sector, const uint8_t* bytes) const;

  EventLoop& loop_;
  StoreDevice& device_;
  const Superblock& superblock_;
  absl::flat_hash_map<uint32_t, Page> pages_;
  Roaring dirty_extents_;
  uint64_t next_page_id_ = 0;
};

}  // namespace walbd

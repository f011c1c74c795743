#pragma once

// The home pages and delta pages of block checksums (docs/disk-format.md).

#include <array>
#include <bitset>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "store/superblock.h"

namespace walbd {

// The extents that share a sector of a delta page, and the entries that it holds.
inline constexpr size_t kSectorExtents = 4;
inline constexpr size_t kMaxSectorEntries = 81;

using ExtentChecksums = std::array<uint32_t, kExtentBlocks>;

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

struct HomePageVersion {
  uint32_t extent = 0;
  uint8_t version = 0;
  bool is_lost = false;  // The page may have missed its write, and still be valid under `version`.
};

// The checksums of a group of extents that are newer than their home pages. Each sector serves four
// of the extents, so a sector's atomic write is all that an extent depends on.
class DeltaPage {
 public:
  using ExtentSet = std::bitset<kGroupExtents>;

  // A sector with a version below `min_version` has missed a write, and counts as damaged. With
  // `only_extent`, the sectors that do not serve that extent are left empty.
  DeltaPage(const Superblock& superblock, uint32_t group_index, const Buffer& bytes,
            uint64_t min_version, std::optional<uint32_t> only_extent = std::nullopt);

  bool HasDamagedSector() const { return has_damaged_sector_; }
  // Whether the extent's blocks without an entry are holes, whatever its home page holds.
  bool IsHomeOmitted(uint32_t extent) const;
  // The extents whose sector was damaged or never written, since their last home page.
  ExtentSet GetLostExtents() const;
  // The extents whose checksums differ from their home pages.
  ExtentSet GetExtentsWithChanges() const;
  void ApplyTo(uint32_t extent, ExtentChecksums& checksums) const;
  // Adds `updates`, and drops the entries of `home_extents` and of enough other extents to fit.
  // Returns all dropped extents. Their home pages must be durable before this page is written.
  // With `may_omit_homes`, which needs kFeatureFormatVersion, an update that makes a whole extent
  // holes needs no home page.
  ExtentSet Merge(std::span<const ChecksumUpdate> updates, ExtentSet home_extents,
                  bool may_omit_homes = false);
  // These two need kIntegrityFormatVersion.
  void SetVersion(uint64_t version);
  // Selects a version for the next home page of `extent` under which `old_home_page`, its content
  // on the disk, is invalid. `old_home_page` is null if it is unreadable.
  void AdvanceHomeVersion(uint32_t extent, const Buffer* old_home_page);
  // Makes the checksums of `extent` without an entry unknown, whatever its home page holds.
  void MarkLost(uint32_t extent);
  // Forgets what the page has for the extent, whose home page has all of its known checksums.
  void ResetExtent(HomePageVersion home_page);
  uint8_t GetHomeVersion(uint32_t extent) const;
  Buffer Encode() const;

 private:
  struct Entry {
    uint16_t block = 0;  // Counted from the first extent of the sector.
    uint32_t checksum = 0;

    static void VisitFields(auto& self, auto& visit) { visit(self.block, self.checksum); }
  };

  // They follow the entries, where earlier format versions have zeros or no space.
  struct Versions {
    uint64_t sector = 0;
    std::array<uint8_t, 4> home_pages{};

    static void VisitFields(auto& self, auto& visit) {
      visit(self.sector);
      for (auto& version : self.home_pages) visit(version);
    }
  };

  struct Sector {
    uint8_t flags = 0;  // Bit i: extent i is lost. Bit 4 + i: its home page is omitted.
    std::vector<Entry> entries;
    Versions versions;

    static void VisitFields(auto& self, auto& visit) { visit(self.flags, self.entries); }
    // Drops the entries and the flags of the sector's extent `index`.
    void ClearExtent(size_t index);
  };

  void FitSector(size_t sector_index, ExtentSet& home_extents);

  const Superblock& superblock_;
  const uint64_t offset_;
  std::array<Sector, 8> sectors_;
  bool has_damaged_sector_ = false;
};

Buffer EncodeHomePage(const Superblock& superblock, uint32_t extent,
                      const ExtentChecksums& checksums, uint8_t version);

// Returns false if a sector is damaged or outdated. Its blocks then get the unknown checksum.
// `home_page` is not read if `delta` omits it.
bool DecodeChecksums(const Superblock& superblock, uint32_t extent, const Buffer& home_page,
                     const DeltaPage& delta, ExtentChecksums& checksums);

}  // namespace walbd

#include "store/checksum_format.h"

#include <algorithm>
#include <cstring>
#include <ranges>

#include "base/checksum.h"
#include "base/codec.h"

namespace walbd {
namespace {

constexpr size_t kSectorSize = 512;
constexpr size_t kSectorCount = kBlockSize / kSectorSize;
constexpr size_t kSectorBodySize = kSectorSize - sizeof(uint32_t);
constexpr size_t kSectorChecksums = kExtentBlocks / kSectorCount;
static_assert(kSectorExtents * kSectorCount == kGroupExtents);
constexpr unsigned kLostFlag = 1;
constexpr unsigned kOmittedHomeFlag = 1 << kSectorExtents;
// Spreads a home page's version over the bits of its checksums.
constexpr uint32_t kVersionMultiplier = 0x9e37'79b1;
// A write raises a home page's version by one of these. They are powers of 2, so that each version
// on the disk excludes at most two of them in AdvanceHomeVersion.
constexpr std::array<uint8_t, 7> kVersionIncrements = {1, 2, 4, 8, 16, 32, 64};

std::span<uint8_t> GetSectorBody(const Buffer& page, size_t sector) {
  return page.span().subspan(sector * kSectorSize, kSectorBodySize);
}

// `offset` is that of the page on the device.
uint32_t ComputeSectorChecksum(const Superblock& superblock, uint64_t offset, const Buffer& page,
                               size_t sector, uint8_t version) {
  const uint64_t index = (offset - superblock.GetChecksumPageOffset(0)) / kSectorSize + sector;
  return ComputeCrc32c(GetSectorBody(page, sector),
                       static_cast<uint32_t>(superblock.salt + index)) ^
         version * kVersionMultiplier;
}

// Returns the version times kVersionMultiplier, if the sector is intact.
uint32_t ComputeSectorResidue(const Superblock& superblock, uint64_t offset, const Buffer& page,
                              size_t sector) {
  uint32_t checksum = 0;
  Decoder(page.span().subspan(sector * kSectorSize + kSectorBodySize))(checksum);
  return checksum ^ ComputeSectorChecksum(superblock, offset, page, sector, 0);
}

// `version` is from the delta page. A home page is written first, so it may be one increment ahead.
bool IsHomeSectorValid(const Superblock& superblock, uint32_t extent, const Buffer& page,
                       size_t sector, uint8_t version) {
  const uint32_t residue =
      ComputeSectorResidue(superblock, superblock.GetChecksumPageOffset(extent), page, sector);
  const auto matches_increment = [=](uint8_t increment) {
    return residue == static_cast<uint8_t>(version + increment) * kVersionMultiplier;
  };
  return matches_increment(0) || std::ranges::any_of(kVersionIncrements, matches_increment);
}

void SealSectors(const Superblock& superblock, uint64_t offset, const Buffer& page,
                 uint8_t version = 0) {
  for (size_t sector = 0; sector < kSectorCount; ++sector) {
    EncodeTo(page.data() + sector * kSectorSize + kSectorBodySize,
             ComputeSectorChecksum(superblock, offset, page, sector, version));
  }
}

}  // namespace

DeltaPage::DeltaPage(const Superblock& superblock, uint32_t group_index, const Buffer& bytes,
                     uint64_t min_version, std::optional<uint32_t> only_extent)
    : superblock_(superblock), offset_(superblock.GetDeltaPageOffset(group_index)) {
  for (size_t index = 0; index < kSectorCount; ++index) {
    if (only_extent && *only_extent % kGroupExtents / kSectorExtents != index) continue;
    Sector& sector = sectors_[index];
    if (ComputeSectorResidue(superblock_, offset_, bytes, index) == 0) {
      Decoder decoder(GetSectorBody(bytes, index));
      decoder(sector);
      if (decoder.GetRemainingBytes().size() >= GetEncodedSize(sector.versions))
        decoder(sector.versions);
      const auto is_in_range = [](const Entry& entry) {
        return entry.block < kSectorExtents * kExtentBlocks;
      };
      if (decoder.IsValid() && sector.versions.sector >= min_version &&
          std::ranges::all_of(sector.entries, is_in_range)) {
        continue;
      }
    }
    sector = {.flags = (1 << kSectorExtents) - 1};
    has_damaged_sector_ = true;
  }
}

void DeltaPage::Sector::ClearExtent(size_t index) {
  std::erase_if(entries,
                [index](const Entry& entry) { return entry.block / kExtentBlocks == index; });
  flags &= ~((kLostFlag | kOmittedHomeFlag) << index);
}

bool DeltaPage::IsHomeOmitted(uint32_t extent) const {
  const Sector& sector = sectors_[extent % kGroupExtents / kSectorExtents];
  return (sector.flags >> extent % kSectorExtents & kOmittedHomeFlag) != 0;
}

DeltaPage::ExtentSet DeltaPage::GetLostExtents() const {
  ExtentSet extents;
  for (size_t slot = 0; slot < kGroupExtents; ++slot)
    extents[slot] =
        (sectors_[slot / kSectorExtents].flags >> slot % kSectorExtents & kLostFlag) != 0;
  return extents;
}

DeltaPage::ExtentSet DeltaPage::GetExtentsWithChanges() const {
  ExtentSet extents = GetLostExtents();
  for (uint32_t slot = 0; slot < kGroupExtents; ++slot) {
    if (IsHomeOmitted(slot)) extents.set(slot);
  }
  for (size_t index = 0; index < kSectorCount; ++index) {
    for (const Entry& entry : sectors_[index].entries)
      extents.set(index * kSectorExtents + entry.block / kExtentBlocks);
  }
  return extents;
}

void DeltaPage::ApplyTo(uint32_t extent, ExtentChecksums& checksums) const {
  const size_t slot = extent % kGroupExtents;
  if (IsHomeOmitted(extent)) checksums.fill(kHoleChecksum);
  if (GetLostExtents()[slot]) checksums.fill(superblock_.GetUnknownChecksum());
  for (const Entry& entry : sectors_[slot / kSectorExtents].entries) {
    if (entry.block / kExtentBlocks == slot % kSectorExtents)
      checksums[entry.block % kExtentBlocks] = entry.checksum;
  }
}

DeltaPage::ExtentSet DeltaPage::Merge(std::span<const ChecksumUpdate> updates,
                                      ExtentSet home_extents, bool may_omit_homes) {
  for (const ChecksumUpdate& update : updates) {
    const size_t slot = update.extent % kGroupExtents;
    Sector& sector = sectors_[slot / kSectorExtents];
    if (may_omit_homes && update.count == kExtentBlocks && update.checksum == kHoleChecksum) {
      sector.ClearExtent(slot % kSectorExtents);
      sector.flags |= kOmittedHomeFlag << slot % kSectorExtents;
      continue;
    }
    std::vector<Entry>& entries = sector.entries;
    // The second limit bounds the work of many short discards.
    if (update.count > kMaxSectorEntries || entries.size() > 4 * kMaxSectorEntries)
      home_extents[slot] = true;
    const size_t first_block = slot % kSectorExtents * kExtentBlocks + update.index;
    for (size_t index = 0; !home_extents[slot] && index < update.count; ++index)
      entries.push_back({static_cast<uint16_t>(first_block + index), update.checksum});
  }
  for (size_t index = 0; index < kSectorCount; ++index) FitSector(index, home_extents);
  return home_extents;
}

// Keeps each block's last entry, and then drops the extents with the most entries first.
void DeltaPage::FitSector(size_t sector_index, ExtentSet& home_extents) {
  Sector& sector = sectors_[sector_index];
  const size_t first_slot = sector_index * kSectorExtents;
  std::bitset<kSectorExtents * kExtentBlocks> is_listed;
  std::array<size_t, kSectorExtents> counts{};
  std::vector<Entry> entries;
  entries.reserve(sector.entries.size());
  for (const Entry& entry : sector.entries | std::views::reverse) {
    if (is_listed[entry.block] || home_extents[first_slot + entry.block / kExtentBlocks]) continue;
    is_listed[entry.block] = true;
    ++counts[entry.block / kExtentBlocks];
    entries.push_back(entry);
  }
  while (entries.size() > kMaxSectorEntries) {
    const size_t largest = std::ranges::max_element(counts) - counts.begin();
    counts[largest] = 0;
    home_extents[first_slot + largest] = true;
    std::erase_if(entries,
                  [=](const Entry& entry) { return entry.block / kExtentBlocks == largest; });
  }
  sector.entries = std::move(entries);
  for (size_t index = 0; index < kSectorExtents; ++index) {
    if (home_extents[first_slot + index]) sector.ClearExtent(index);
  }
}

void DeltaPage::SetVersion(uint64_t version) {
  for (Sector& sector : sectors_) sector.versions.sector = version;
}

void DeltaPage::AdvanceHomeVersion(uint32_t extent, const Buffer* old_home_page) {
  Versions& versions = sectors_[extent % kGroupExtents / kSectorExtents].versions;
  uint8_t& version = versions.home_pages[extent % kSectorExtents];
  const auto invalidates_old_page = [&](uint8_t increment) {
    return old_home_page != nullptr &&
           std::ranges::none_of(std::views::iota(size_t{0}, kSectorCount), [&](size_t sector) {
             return IsHomeSectorValid(superblock_, extent, *old_home_page, sector,
                                      version + increment);
           });
  };
  // The last increment is the default, because it is the least likely to have been used.
  version +=
      *std::find_if(kVersionIncrements.begin(), kVersionIncrements.end() - 1, invalidates_old_page);
}

void DeltaPage::MarkLost(uint32_t extent) {
  sectors_[extent % kGroupExtents / kSectorExtents].flags |= kLostFlag << extent % kSectorExtents;
}

void DeltaPage::ResetExtent(HomePageVersion home_page) {
  Sector& sector = sectors_[home_page.extent % kGroupExtents / kSectorExtents];
  const size_t slot = home_page.extent % kSectorExtents;
  sector.ClearExtent(slot);
  sector.versions.home_pages[slot] = home_page.version;
  if (home_page.is_lost) MarkLost(home_page.extent);
}

uint8_t DeltaPage::GetHomeVersion(uint32_t extent) const {
  return sectors_[extent % kGroupExtents / kSectorExtents]
      .versions.home_pages[extent % kSectorExtents];
}

Buffer DeltaPage::Encode() const {
  Buffer page = Buffer::AllocateZeroed(kBlockSize);
  for (size_t index = 0; index < kSectorCount; ++index) {
    const Sector& sector = sectors_[index];
    WALBD_CHECK(GetEncodedSize(sector, sector.versions) <= kSectorBodySize);
    EncodeTo(GetSectorBody(page, index).data(), sector, sector.versions);
  }
  SealSectors(superblock_, offset_, page);
  return page;
}

Buffer EncodeHomePage(const Superblock& superblock, uint32_t extent,
                      const ExtentChecksums& checksums, uint8_t version) {
  Buffer page = Buffer::Allocate(kBlockSize);
  for (size_t sector = 0; sector < kSectorCount; ++sector) {
    std::memcpy(GetSectorBody(page, sector).data(), &checksums[sector * kSectorChecksums],
                kSectorBodySize);
  }
  SealSectors(superblock, superblock.GetChecksumPageOffset(extent), page, version);
  return page;
}

bool DecodeChecksums(const Superblock& superblock, uint32_t extent, const Buffer& home_page,
                     const DeltaPage& delta, ExtentChecksums& checksums) {
  const uint8_t version = delta.GetHomeVersion(extent);
  bool is_intact = !delta.GetLostExtents()[extent % kGroupExtents];
  for (size_t sector = 0; sector < kSectorCount && !delta.IsHomeOmitted(extent); ++sector) {
    uint32_t* output = &checksums[sector * kSectorChecksums];
    if (IsHomeSectorValid(superblock, extent, home_page, sector, version)) {
      std::memcpy(output, GetSectorBody(home_page, sector).data(), kSectorBodySize);
    } else {
      is_intact = false;
      std::fill_n(output, kSectorChecksums, superblock.GetUnknownChecksum());
    }
  }
  delta.ApplyTo(extent, checksums);
  return is_intact;
}

}  // namespace walbd

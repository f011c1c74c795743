#include "tests/sim/runtime/disk_image.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace walbd::sim {
namespace {

constexpr std::array<uint8_t, kBlockSize> kZeroBlock{};

const uint8_t* GetBytes(const Buffer& version) {
  return version.empty() ? kZeroBlock.data() : version.data();
}

}  // namespace

void DiskImage::AssignContent(DiskImage other) {
  other.observer_ = std::move(observer_);
  *this = std::move(other);
}

const uint8_t* DiskImage::GetBlock(uint64_t index) const {
  const auto found = blocks_.find(index);
  if (found == blocks_.end()) return kZeroBlock.data();
  const Block& block = found->second;
  return GetBytes(block.unsynced_versions.empty() ? block.durable_bytes
                                                  : block.unsynced_versions.back().bytes);
}

bool DiskImage::IsAllocated(uint64_t index) const {
  const auto found = blocks_.find(index);
  return found != blocks_.end() && found->second.is_allocated;
}

std::vector<uint64_t> DiskImage::ListAllocatedBlocks(uint64_t begin_index,
                                                     uint64_t end_index) const {
  std::vector<uint64_t> indexes;
  for (auto entry = blocks_.lower_bound(begin_index);
       entry != blocks_.end() && entry->first < end_index; ++entry) {
    if (entry->second.is_allocated) indexes.push_back(entry->first);
  }
  return indexes;
}

void DiskImage::WriteBlock(uint64_t index, const uint8_t* bytes, bool is_durable) {
  const bool is_zero = std::memcmp(bytes, kZeroBlock.data(), kBlockSize) == 0;
  Buffer copy = is_zero ? Buffer() : Buffer::CopyFrom({bytes, kBlockSize});
  Block& block = blocks_[index];
  block.is_allocated = true;
  unreadable_indexes_.erase(index);
  if (is_durable) {
    SetDurableBytes(block, std::move(copy));
    if (!block.unsynced_versions.empty()) unsynced_indexes_.erase(index);
    block.unsynced_versions.clear();
  } else {
    block.unsynced_versions.push_back({++last_write_id_, std::move(copy)});
    unsynced_indexes_.insert(index);
  }
}

void DiskImage::DiscardBlock(uint64_t index, Random& random) {
  const uint64_t outcome = random.GenerateBelow(4);
  if (outcome != 0) {  // Otherwise the content stays.
    std::array<uint8_t, kBlockSize> content{};
    if (outcome == 1) content.fill(static_cast<uint8_t>(random.Generate()));
    WriteBlock(index, content.data(), /*is_durable=*/false);
  }
  blocks_[index].is_allocated = false;
}

void DiskImage::SyncThrough(uint64_t write_id) {
  absl::erase_if(unsynced_indexes_, [this, write_id](uint64_t index) {
    Block& block = blocks_[index];
    auto& versions = block.unsynced_versions;
    const auto end = std::ranges::upper_bound(versions, write_id, {}, &Version::write_id);
    for (auto version = versions.begin(); version != end; ++version) {
      SetDurableBytes(block, std::move(version->bytes));
    }
    versions.erase(versions.begin(), end);
    return versions.empty();
  });
}

void DiskImage::DropUnsyncedVersions(Random& random) {
  // Losing everything, keeping everything and tearing few blocks each expose different bugs.
  constexpr std::array kProbabilities = {0.0, 0.1, 0.5, 0.9, 1.0};
  const double keep_probability = random.ChooseElement(kProbabilities);
  const double mix_probability = random.ChooseElement(kProbabilities);
  for (const uint64_t index : unsynced_indexes_) {
    Block& block = blocks_[index];
    if (random.GenerateBool(mix_probability)) {
      SetDurableBytes(block, MixVersions(block, random));
    } else if (random.GenerateBool(keep_probability)) {
      SetDurableBytes(block, block.unsynced_versions.back().bytes);
    }
    block.unsynced_versions.clear();
  }
  unsynced_indexes_.clear();
}

void DiskImage::SetDurableBytes(Block& block, Buffer bytes) {
  if (observer_ && !bytes.empty()) observer_(bytes.data());
  block.durable_bytes = std::move(bytes);
}

Buffer DiskImage::MixVersions(const Block& block, Random& random) {
  Buffer mixed = Buffer::Allocate(kBlockSize);
  for (uint64_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
    const uint64_t choice = random.GenerateBelow(block.unsynced_versions.size() + 1);
    const Buffer& source =
        choice == 0 ? block.durable_bytes : block.unsynced_versions[choice - 1].bytes;
    std::copy_n(GetBytes(source) + offset, kSectorSize, mixed.data() + offset);
  }
  return mixed;
}

}  // namespace walbd::sim

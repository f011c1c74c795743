#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace walbd {

// A superset of a replica's damaged blocks whose encoded size is bounded. Region `index` consists
// of the blocks in [index << region_shift, (index + 1) << region_shift). It is part of the disk
// format.
struct DamageRecord {
  static constexpr size_t kMaxRegionCount = 128;

  uint8_t region_shift = 0;
  std::vector<uint32_t> region_indexes;  // Sorted and unique.

  // Returns false if `block` was already covered. Doubles the region size until at most
  // kMaxRegionCount regions remain.
  bool AddBlock(uint64_t block) {
    const auto index = static_cast<uint32_t>(block >> region_shift);
    const auto position = std::ranges::lower_bound(region_indexes, index);
    if (position != region_indexes.end() && *position == index) return false;
    region_indexes.insert(position, index);
    for (; region_indexes.size() > kMaxRegionCount; ++region_shift) {
      for (uint32_t& region_index : region_indexes) region_index /= 2;
      region_indexes.erase(std::ranges::unique(region_indexes).begin(), region_indexes.end());
    }
    return true;
  }

  bool operator==(const DamageRecord&) const = default;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.region_shift, self.region_indexes);
  }
};

}  // namespace walbd

#include "store/change_record.h"

#include <algorithm>
#include <array>
#include <functional>
#include <utility>

#include "store/block_set.h"

namespace walbd {
namespace {

constexpr size_t kChangedRangesPerStep = 2048;
constexpr size_t kMaxGranuleShift = 32;

Task<> VisitChangedRanges(const ReplicaRecord::Base& base, WorkPacer& pacer,
                          std::function<void(BlockRange)> visit) {
  for (uint64_t block = 0; block < base.settings.block_count;) {
    const BlockList page =
        ListRanges(base.changed_blocks, block, base.settings.block_count, kChangedRangesPerStep);
    block = page.end_block;
    for (const BlockRange& range : page.ranges) visit(range);
    if (pacer.CountWork(1 + page.ranges.size())) co_await pacer.Yield();
  }
}

}  // namespace

Task<bool> CoarsenChangeRecord(ReplicaRecord::Base& base, size_t range_budget, WorkPacer& pacer) {
  if (base.changed_blocks.cardinality() <= range_budget) co_return false;
  const uint64_t changed_after_seq = base.changed_after_seq;
  // Element `shift` counts the gaps that close first with granules of 2^shift blocks.
  std::array<size_t, kMaxGranuleShift + 1> gap_counts{};
  size_t range_count = 0;
  uint64_t last_block = 0;
  const auto count_gap = [&](BlockRange range) {
    size_t shift = 0;
    while ((last_block >> shift) + 1 < range.first >> shift) ++shift;
    if (range_count++ > 0) ++gap_counts[shift];
    last_block = range.GetEnd() - 1;
  };
  co_await VisitChangedRanges(base, pacer, count_gap);
  if (range_count <= std::max<size_t>(range_budget, 1)) co_return false;

  size_t shift = 0;
  while ((range_count -= gap_counts[shift]) > std::max<size_t>(range_budget / 2, 1)) ++shift;
  Roaring coarse_blocks;
  const auto add_granules = [&](BlockRange range) {
    const uint64_t end_block = (((range.GetEnd() - 1) >> shift) + 1) << shift;
    coarse_blocks.addRange(range.first >> shift << shift,
                           std::min(end_block, base.settings.block_count));
  };
  co_await VisitChangedRanges(base, pacer, add_granules);
  if (base.changed_after_seq != changed_after_seq) co_return false;  // A release has emptied it.
  base.changed_blocks = std::move(coarse_blocks);
  co_return true;
}

}  // namespace walbd

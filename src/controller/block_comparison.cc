#include "controller/block_comparison.h"

#include <algorithm>

#include "base/units.h"

namespace walbd {
namespace {

// A hole and a block of zeros read alike.
Hash128 GetContentHash(Hash128 hash) {
  static const Hash128 kZeroBlockHash = ComputeHash128(std::array<uint8_t, kBlockSize>{});
  return hash == Hash128{} ? kZeroBlockHash : hash;
}

}  // namespace

std::optional<BlockVerdict> BlockComparison::AddRound(const BlockSamples& samples) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const BlockSample& sample = samples[index];
    const BlockSample& next = samples[(index + 1) % kReplicaCount];
    if (!sample.hash) continue;
    if (last_hashes_[index] && last_hashes_[index] != sample.hash) has_changed_.set(index);
    last_hashes_[index] = sample.hash;
    if (!next.hash) continue;
    if (sample.is_exact && next.is_exact && sample.hash != next.hash)
      return BlockVerdict::kDifferent;
    if (GetContentHash(*sample.hash) == GetContentHash(*next.hash)) has_matched_next_.set(index);
  }
  if (has_matched_next_.count() >= kReplicaCount - 1) return BlockVerdict::kIdentical;
  if (++round_count_ < kMaxRounds) return std::nullopt;
  if (std::ranges::any_of(samples, [](const BlockSample& sample) { return !sample.hash; })) {
    return BlockVerdict::kDamaged;
  }
  return has_changed_.all() ? BlockVerdict::kUnsettled : BlockVerdict::kDifferent;
}

}  // namespace walbd

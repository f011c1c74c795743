#include "admin/block_comparison.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace walbd {
namespace {

// A hole and a block of zeros read alike.
Hash128 GetContentHash(Hash128 hash) {
  static const Hash128 kZeroBlockHash = ComputeHash128(std::array<uint8_t, kBlockSize>{});
  return hash == Hash128{} ? kZeroBlockHash : hash;
}

bool IsExactMismatch(const BlockSamples& samples) {
  std::optional<Hash128> first_hash;
  bool differs = false;
  for (const BlockSample& sample : samples) {
    if (!sample.is_exact) return false;
    if (!first_hash) first_hash = sample.hash;
    differs = differs || (sample.hash && sample.hash != first_hash);
  }
  return differs;
}

}  // namespace

std::optional<BlockVerdict> BlockComparison::AddRound(const BlockSamples& samples) {
  // A repair copies a peer's version, which may be newer than the replica's own commit seq. If so,
  // that peer shows its higher commit seq in the next round.
  const bool is_mismatch = IsExactMismatch(samples);
  if (std::exchange(had_exact_mismatch_, is_mismatch) && is_mismatch)
    return BlockVerdict::kDifferent;
  for (size_t index = 0; index < kReplicaCount; ++index) {
    const BlockSample& sample = samples[index];
    const BlockSample& next = samples[(index + 1) % kReplicaCount];
    if (!sample.hash) continue;
    if (last_hashes_[index] && last_hashes_[index] != sample.hash) has_changed_.set(index);
    last_hashes_[index] = sample.hash;
    if (!next.hash) continue;
    if (GetContentHash(*sample.hash) == GetContentHash(*next.hash)) has_matched_next_.set(index);
  }
  if (!is_mismatch && has_matched_next_.count() >= kReplicaCount - 1)
    return BlockVerdict::kIdentical;
  if (++round_count_ < kMaxRounds) return std::nullopt;
  if (std::ranges::any_of(samples, [](const BlockSample& sample) { return !sample.hash; })) {
    return BlockVerdict::kDamaged;
  }
  return has_changed_.all() ? BlockVerdict::kUnsettled : BlockVerdict::kDifferent;
}

}  // namespace walbd

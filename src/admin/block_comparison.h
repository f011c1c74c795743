#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <optional>

#include "base/checksum.h"
#include "protocol/layout.h"

namespace walbd {

// What one replica returned for a block.
struct BlockSample {
  std::optional<Hash128> hash;  // Zero for a hole. Absent for a damaged block.
  // The replica's commit seq equalled the requested one, so this is the version at that seq.
  bool is_exact = false;
};

using BlockSamples = std::array<BlockSample, kReplicaCount>;

enum class BlockVerdict : uint8_t { kIdentical, kDifferent, kDamaged, kUnsettled };

// Compares one block across the replicas while a client may be rewriting it. Each round of samples
// is requested at the highest commit seq of the round before, so a write that one replica has shown
// appears on the others in the next round.
class BlockComparison {
 public:
  static constexpr int kMaxRounds = 32;

  // Returns nothing if another round is needed, which is never the case after kMaxRounds.
  std::optional<BlockVerdict> AddRound(const BlockSamples& samples);

 private:
  int round_count_ = 0;
  bool had_exact_mismatch_ = false;  // In the last round.
  std::array<std::optional<Hash128>, kReplicaCount> last_hashes_;
  std::bitset<kReplicaCount> has_changed_;
  std::bitset<kReplicaCount> has_matched_next_;  // Replica i agreed with replica (i + 1) % 3.
};

}  // namespace walbd

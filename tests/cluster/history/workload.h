#pragma once

// Chooses requests that expose lost, stale and torn data.
//
// The first half of the volume is overwritten at random, and a quarter of all requests go to its
// first kHotBlockCount blocks. The second half is written slowly and sequentially, so that a write
// that a replica missed during a fault is still the newest one when the test ends.

#include <array>
#include <cstdint>
#include <random>

#include "tests/cluster/history/history.h"

namespace walbd::history {

enum class RequestType : uint8_t { kRead, kWrite, kWriteZeroes, kDiscard, kFindHoles };

struct Request {
  RequestType type = RequestType::kRead;
  uint64_t first_sector = 0;
  uint64_t sector_count = 0;

  bool IsRead() const { return type == RequestType::kRead || type == RequestType::kFindHoles; }
};

struct WorkloadOptions {
  uint32_t read_percent = 40;
  uint32_t sequential_period = 32;  // One in this many writes goes to the second half.
  bool has_whole_blocks_only = false;
  // Adds kDiscard, which must leave zeros, kFindHoles, and requests above kMediumRequestSectors.
  bool has_all_commands = false;
  bool has_crc_collisions = false;  // See kCrcCollisionFlag.
};

inline constexpr uint64_t kHotBlockCount = 8;
inline constexpr uint64_t kMediumRequestSectors = 32 * kSectorsPerBlock;
inline constexpr uint64_t kMaxPayloadSectors = 256 * kSectorsPerBlock;   // Several log entries.
inline constexpr uint64_t kMaxDiscardSectors = 3072 * kSectorsPerBlock;  // Several extents.
inline constexpr uint64_t kMinVolumeBlocks = 256;

class Workload {
 public:
  // `block_count` is at least kMinVolumeBlocks.
  Workload(uint64_t block_count, const WorkloadOptions& options, uint64_t seed);

  Request ChooseRequest();

 private:
  uint64_t DrawBelow(uint64_t limit) { return random_() % limit; }
  Request ChooseRange(RequestType type);
  Request ChooseRareRequest();

  uint64_t half_block_count_;
  WorkloadOptions options_;
  std::mt19937_64 random_;
  uint64_t sequential_block_;
  std::array<Request, 256> recent_writes_{};
  uint64_t write_count_ = 0;
};

}  // namespace walbd::history

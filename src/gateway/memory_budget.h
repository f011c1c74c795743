#pragma once

#include <atomic>
#include <cstdint>

#include "base/units.h"

namespace walbd {

// The memory for the client requests of a gateway: a reserve for each session, and a pool that the
// sessions of all threads share beyond their reserves.
class MemoryBudget {
 public:
  static constexpr uint64_t kPoolBytes = 128 * kMiB;
  static constexpr uint64_t kReserveBytes = 2 * kMiB;

  uint64_t GetUsedPoolBytes() const { return used_pool_bytes_; }

 private:
  friend class MemoryAccount;

  std::atomic<uint64_t> used_pool_bytes_ = 0;
};

// The memory that one session holds. It belongs to one loop, and accesses the pool only while it
// exceeds its reserve.
class MemoryAccount {
 public:
  // `budget` outlives it.
  explicit MemoryAccount(MemoryBudget& budget) : budget_(budget) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;

  // Returns false, and charges nothing, if the reserve and the pool together lack `size_bytes`.
  [[nodiscard]] bool TryCharge(uint64_t size_bytes);
  // May exceed the pool's limit.
  void Charge(uint64_t size_bytes);
  void Release(uint64_t size_bytes);

 private:
  // Returns the part of `size_bytes` that exceeds the reserve when added to `held_bytes_`.
  uint64_t GetPoolShare(uint64_t size_bytes) const;

  MemoryBudget& budget_;
  uint64_t held_bytes_ = 0;
};

}  // namespace walbd

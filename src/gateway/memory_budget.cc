#include "gateway/memory_budget.h"

#include <algorithm>

#include "base/check.h"

namespace walbd {

bool MemoryAccount::TryCharge(uint64_t size_bytes) {
  if (const uint64_t share = GetPoolShare(size_bytes); share > 0) {
    uint64_t used_bytes = budget_.used_pool_bytes_;
    do {
      if (used_bytes + share > MemoryBudget::kPoolBytes) return false;
    } while (!budget_.used_pool_bytes_.compare_exchange_weak(used_bytes, used_bytes + share));
  }
  held_bytes_ += size_bytes;
  return true;
}

void MemoryAccount::Charge(uint64_t size_bytes) {
  if (const uint64_t share = GetPoolShare(size_bytes); share > 0) budget_.used_pool_bytes_ += share;
  held_bytes_ += size_bytes;
}

void MemoryAccount::Release(uint64_t size_bytes) {
  WALBD_CHECK(size_bytes <= held_bytes_);
  held_bytes_ -= size_bytes;
  if (const uint64_t share = GetPoolShare(size_bytes); share > 0) budget_.used_pool_bytes_ -= share;
}

uint64_t MemoryAccount::GetPoolShare(uint64_t size_bytes) const {
  return std::max(held_bytes_ + size_bytes, MemoryBudget::kReserveBytes) -
         std::max(held_bytes_, MemoryBudget::kReserveBytes);
}

}  // namespace walbd

#include "gateway/memory_budget.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace walbd {
namespace {

// Code, thread stacks, the loops' receive buffers, and what the allocator has not yet returned.
constexpr uint64_t kProcessOverheadBytes = 256 * kMiB;
// One more sixth of the remainder covers the padding of allocations.
constexpr uint64_t kPoolSixths = 1;
constexpr uint64_t kSharedSixths = 4;
constexpr uint64_t kChargeStepBytes = 64 * kKiB;
// A volume retains at most this fraction of what is left for retention, so some is always left.
constexpr uint64_t kRetentionDivisor = 8;

constexpr uint64_t ComputeSixths(uint64_t limit_bytes, uint64_t sixths) {
  return (limit_bytes - kProcessOverheadBytes) / 6 * sixths;
}
static_assert(ComputeSixths(MemoryBudget::kDefaultLimitBytes, kPoolSixths) ==
              MemoryBudget::kPoolBytes);

uint64_t ComputeSteppedCharge(uint64_t size_bytes, uint64_t uncharged_bytes) {
  return RoundUp(std::max(size_bytes, uncharged_bytes) - uncharged_bytes, kChargeStepBytes);
}

uint64_t ComputeSharedCharge(uint64_t request_bytes) {
  return ComputeSteppedCharge(std::min(request_bytes, MemoryBudget::kReserveBytes),
                              MemoryBudget::kUnchargedRequestBytes);
}

uint64_t ComputePoolCharge(uint64_t request_bytes) {
  return std::max(request_bytes, MemoryBudget::kReserveBytes) - MemoryBudget::kReserveBytes;
}

}  // namespace

MemoryBudget::MemoryBudget(uint64_t limit_bytes)
    : pool_{ComputeSixths(limit_bytes, kPoolSixths)},
      shared_{ComputeSixths(limit_bytes, kSharedSixths)} {
  WALBD_CHECK(limit_bytes >= kMinLimitBytes);
}

bool MemoryBudget::Part::TryCharge(uint64_t size_bytes) {
  if (size_bytes == 0) return true;
  uint64_t previous_bytes = used_bytes;
  do {
    if (previous_bytes + size_bytes > limit_bytes) return false;
  } while (!used_bytes.compare_exchange_weak(previous_bytes, previous_bytes + size_bytes));
  return true;
}

bool MemoryAccount::TryCharge(uint64_t size_bytes) {
  const uint64_t total_bytes = request_bytes_ + size_bytes;
  const uint64_t shared_bytes =
      ComputeSharedCharge(total_bytes) - ComputeSharedCharge(request_bytes_);
  if (!budget_.shared_.TryCharge(shared_bytes)) return false;
  if (!budget_.pool_.TryCharge(ComputePoolCharge(total_bytes) -
                               ComputePoolCharge(request_bytes_))) {
    budget_.shared_.ReplaceCharge(shared_bytes, 0);
    return false;
  }
  request_bytes_ = total_bytes;
  return true;
}

void MemoryAccount::Release(uint64_t size_bytes) {
  WALBD_CHECK(size_bytes <= request_bytes_);
  SetRequestBytes(request_bytes_ - size_bytes);
}

void MemoryAccount::SetRequestBytes(uint64_t size_bytes) {
  const uint64_t previous_bytes = std::exchange(request_bytes_, size_bytes);
  budget_.shared_.ReplaceCharge(ComputeSharedCharge(previous_bytes),
                                ComputeSharedCharge(size_bytes));
  budget_.pool_.ReplaceCharge(ComputePoolCharge(previous_bytes), ComputePoolCharge(size_bytes));
}

uint64_t MemoryAccount::GetLimitBytes() const {
  const uint64_t max_bytes = budget_.shared_.limit_bytes / 4 * 3;
  const uint64_t other_bytes = budget_.shared_.used_bytes - retention_charge_bytes_;
  return kUnchargedBytes + (max_bytes - std::min(other_bytes, max_bytes)) / kRetentionDivisor;
}

void MemoryAccount::SetRetainedBytes(uint64_t size_bytes) {
  const uint64_t charge_bytes = ComputeSteppedCharge(size_bytes, kUnchargedBytes);
  budget_.shared_.ReplaceCharge(std::exchange(retention_charge_bytes_, charge_bytes), charge_bytes);
}

}  // namespace walbd

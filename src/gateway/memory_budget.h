#pragma once

#include <atomic>
#include <cstdint>

#include "base/units.h"
#include "writer/retention_account.h"

namespace walbd {

// Divides a gateway's memory limit between the sessions of all its threads (docs/nbd.md).
//
// - The *shared* part holds the first kReserveBytes of each session's requests, and the entries
//   that are retained for lagging members. Those stop growing before they have filled it.
// - The *pool* holds the requests beyond that. So a few deep queues cannot crowd out other volumes.
class MemoryBudget {
 public:
  static constexpr uint64_t kDefaultLimitBytes = kGiB;
  static constexpr uint64_t kMinLimitBytes = 384 * kMiB;
  static constexpr uint64_t kPoolBytes = 128 * kMiB;  // At the default limit.
  static constexpr uint64_t kReserveBytes = 2 * kMiB;
  static constexpr uint64_t kUnchargedRequestBytes = 32 * kKiB;  // Of each session.

  // `limit_bytes` is at least kMinLimitBytes.
  explicit MemoryBudget(uint64_t limit_bytes = kDefaultLimitBytes);

  uint64_t GetUsedPoolBytes() const { return pool_.used_bytes; }
  uint64_t GetUsedSharedBytes() const { return shared_.used_bytes; }

 private:
  friend class MemoryAccount;

  struct Part {
    // Charges nothing, and returns false, if that would exceed the limit.
    [[nodiscard]] bool TryCharge(uint64_t size_bytes);
    void ReplaceCharge(uint64_t old_size_bytes, uint64_t new_size_bytes) {
      if (old_size_bytes != new_size_bytes) used_bytes += new_size_bytes - old_size_bytes;
    }

    const uint64_t limit_bytes;
    std::atomic<uint64_t> used_bytes = 0;
  };

  Part pool_;
  Part shared_;
};

// The memory that one session holds. It belongs to one loop. The shared part is charged in steps,
// so that most requests write no memory that other threads use.
class MemoryAccount final : public RetentionAccount {
 public:
  // `budget` outlives it.
  explicit MemoryAccount(MemoryBudget& budget) : budget_(budget) {}
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;

  // The next three are for requests. Returns false, and charges nothing, without room.
  [[nodiscard]] bool TryCharge(uint64_t size_bytes);
  // May exceed the limits.
  void Charge(uint64_t size_bytes) { SetRequestBytes(request_bytes_ + size_bytes); }
  void Release(uint64_t size_bytes);

  uint64_t GetLimitBytes() const override;
  void SetRetainedBytes(uint64_t size_bytes) override;

 private:
  void SetRequestBytes(uint64_t size_bytes);

  MemoryBudget& budget_;
  uint64_t request_bytes_ = 0;
  uint64_t retention_charge_bytes_ = 0;
};

}  // namespace walbd

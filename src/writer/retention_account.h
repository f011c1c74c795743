#pragma once

#include <cstdint>

#include "base/units.h"

namespace walbd {

// Limits the memory of the committed entries that one volume's writer keeps for lagging members.
// A member whose next entry is not kept fetches it from its peers.
class RetentionAccount {
 public:
  // A writer may always keep this much, and need not report it.
  static constexpr uint64_t kUnchargedBytes = 64 * kKiB;

  virtual ~RetentionAccount() = default;

  // At least kUnchargedBytes. It shrinks while other volumes use memory.
  virtual uint64_t GetLimitBytes() const = 0;
  // Replaces the previous value. It may exceed the limit, by entries that are already in flight.
  virtual void SetRetainedBytes(uint64_t size_bytes) = 0;
};

}  // namespace walbd

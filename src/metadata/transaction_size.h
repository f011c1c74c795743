#pragma once

#include <cstddef>

#include "base/units.h"
#include "metadata/key_value_store.h"

namespace walbd {

// Whoever combines values into a transaction stops at this CountBytes. etcd refuses a request of
// more than 1.5 MiB, and a volume's record with all its snapshots has tens of KiB.
inline constexpr size_t kMaxTransactionBytes = 1 * kMiB;

// Returns the size of the keys and values.
inline size_t CountBytes(const Transaction& transaction) {
  size_t byte_count = 0;
  for (const Comparison& comparison : transaction.comparisons) byte_count += comparison.key.size();
  for (const Mutation& mutation : transaction.mutations)
    byte_count += mutation.key.size() + (mutation.value ? mutation.value->size() : 0);
  return byte_count;
}

}  // namespace walbd

#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace walbd {

// A small durable value of a whole store. The number of each is part of the disk format.
enum class StoreProperty : uint8_t {
  kHolder,
  kRevocations,
  kScrubPosition,
  kJournalDamage,
  kLast = kJournalDamage
};

// The properties share one record of 252 KiB.
constexpr size_t GetMaxPropertySize(StoreProperty key) {
  if (key == StoreProperty::kScrubPosition || key == StoreProperty::kJournalDamage) return 64;
  return key == StoreProperty::kRevocations ? 240 * kKiB : 4 * kKiB;
}

}  // namespace walbd

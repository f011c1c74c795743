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
  kCatalogWitness,
  kStampedPosition,  // See Journal::RecordStampedHead.
  kLast = kStampedPosition
};

// The properties share one record of 252 KiB. kCatalogWitness shrinks when kRevocations grows.
inline constexpr size_t kMaxRevocationsAndWitnessSize = 243 * kKiB;

constexpr size_t GetMaxPropertySize(StoreProperty key) {
  if (key == StoreProperty::kJournalDamage || key == StoreProperty::kStampedPosition) return 64;
  if (key == StoreProperty::kScrubPosition) return 256;  // 64 before kFeatureFormatVersion.
  if (key == StoreProperty::kCatalogWitness) return 48 * kKiB;
  return key == StoreProperty::kRevocations ? 240 * kKiB : 4 * kKiB;
}

}  // namespace walbd

#pragma once

// A cluster has one format version, for its messages, disks and etcd records. It rises when every
// process supports the next one. Until then nothing is stored or requested that needs it.

#include <cstdint>

namespace walbd {

inline constexpr uint32_t kFirstFormatVersion = 1;
// Adds extensions to records (base/codec.h), and with them attachment records, grants, revocations
// and the holders of stores.
inline constexpr uint32_t kExtensibleFormatVersion = 2;
// Adds the data and requests that release 0.2 would misread or drop (docs/upgrading.md).
inline constexpr uint32_t kIntegrityFormatVersion = 3;
// Adds required features, so that a later addition needs no new version, and the data and requests
// that release 0.3 would misread or drop (docs/upgrading.md).
inline constexpr uint32_t kFeatureFormatVersion = 4;
// Adds the data and requests that release 0.4 would misread or drop (docs/disk-format.md).
inline constexpr uint32_t kIdentityFormatVersion = 5;
// The lowest at which a cluster runs and a store serves. Data of a lower one is converted first.
inline constexpr uint32_t kMinRunningFormatVersion = kIntegrityFormatVersion;
// The highest that this build supports.
inline constexpr uint32_t kFormatVersion = kIdentityFormatVersion;

}  // namespace walbd

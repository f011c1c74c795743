#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

namespace walbd {

// A gateway publishes no more than this many.
inline constexpr size_t kMaxWaitingVmCount = 64;

// A running VM whose requests wait, because its gateway could not open the volume for it.
struct WaitingVm {
  std::string volume_name;
  uint64_t volume_id = 0;
  uint32_t process_id = 0;
  std::string reason;
  std::string gateway_name;  // From the record that lists it. It is not encoded.

  bool operator==(const WaitingVm&) const = default;
};

// A VM's read-only disk, which the volume's ownership record omits.
struct ReadOnlyVm {
  uint64_t volume_id = 0;
  uint64_t handover_generation = 0;  // Of the handover that it was the destination of, or 0.

  bool operator==(const ReadOnlyVm&) const = default;
};

}  // namespace walbd

#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

namespace walbd {

// A gateway publishes no more than this many.
inline constexpr size_t kMaxWaitingVmCount = 64;

// A running VM whose requests wait for a volume, or that cannot migrate.
struct WaitingVm {
  std::string volume_name;
  uint64_t volume_id = 0;
  uint32_t process_id = 0;
  std::string reason;
  std::string gateway_name;  // From the record that lists it. It is not encoded.

  bool operator==(const WaitingVm&) const = default;
};

}  // namespace walbd

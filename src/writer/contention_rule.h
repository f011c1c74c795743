#pragma once

#include <cstdint>

namespace walbd {

// What a session does about replicas that another client session has claimed.
enum class ContentionRule : uint8_t {
  kRefuse,    // The session stops with kConflict.
  kWait,      // The other claim is temporary.
  kDisplace,  // The session attaches with AttachMode::kForced.
  kSkip,      // The other session's epoch has made this one unnecessary.
};

}  // namespace walbd

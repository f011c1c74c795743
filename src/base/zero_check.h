#pragma once

#include <cstdint>
#include <cstring>
#include <span>

namespace walbd {

inline bool IsAllZero(std::span<const uint8_t> bytes) {
  return bytes.empty() ||
         (bytes[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

}  // namespace walbd

#pragma once

// The record of what clients sent to one volume and what they received.

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace walbd::history {

inline constexpr uint64_t kSectorSize = 512;
inline constexpr uint64_t kSectorsPerBlock = 8;

// A sector's value is the unique id of the write that produced it, or one of these.
inline constexpr uint64_t kZeroValue = 0;
inline constexpr uint64_t kInvalidValue = ~uint64_t{0};  // No write has this content here.

enum class Operation : uint8_t { kRead, kWrite };

enum class Outcome : uint8_t {
  kAcknowledged,
  kAbandoned,  // The connection ended first. `end_ns` is after the client closed every connection.
  kFailed,     // The server replied with an error.
};

// The part of one request that lies within one 4 KiB block and has one value. The events of a read
// are adjacent in a history, in sector order. Times are from CLOCK_MONOTONIC.
struct Event {
  int64_t start_ns = 0;
  int64_t end_ns = 0;
  uint64_t value = kZeroValue;
  uint32_t block = 0;
  uint8_t first_sector = 0;
  uint8_t sector_count = kSectorsPerBlock;
  Operation operation = Operation::kRead;
  Outcome outcome = Outcome::kAcknowledged;

  bool Covers(uint64_t sector) const {
    return sector >= first_sector && sector < first_sector + sector_count;
  }
};
static_assert(sizeof(Event) == 32);

// A history file is an array of Event. Appends the events of `path` to `events`.
Status LoadHistory(const std::string& path, std::vector<Event>& events);

std::string DescribeEvent(const Event& event);

}  // namespace walbd::history

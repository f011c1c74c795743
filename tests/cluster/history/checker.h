#pragma once

// Checks a history against promises P1, P2, P3 and P5 of docs/guarantees.md.
//
// The model: each 4 KiB block is a linearizable register that starts as zeros, and a write replaces
// any run of its sectors atomically. A write without an acknowledgement may take effect at any time
// or never, but never after a write that was sent after its `end_ns`.
//
// A reported violation is always real. For whole-block writes with unique values the check is also
// complete: it is the zone test of Gibbons and Korach, in O(n log n) time. With zeros and sub-block
// writes it tests necessary conditions only.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "tests/cluster/history/history.h"

namespace walbd::history {

enum class ViolationKind : uint8_t {
  kStaleRead,      // A read missed an acknowledged write.
  kUnwrittenData,  // A read returned data that no request had written there.
  kTornBlock,      // A read returned a mix of writes that no order of them produces.
  kRevertedRead,   // A read returned a value whose overwrite was already observed.
  kErrorReply,
};

std::string_view GetViolationName(ViolationKind kind);

struct Violation {
  ViolationKind kind;
  std::string description;
};

inline constexpr size_t kMaxReportedViolations = 20;

struct Report {
  uint64_t violation_count = 0;
  std::vector<Violation> violations;  // The first kMaxReportedViolations.
  uint64_t read_event_count = 0;
  uint64_t write_event_count = 0;
  uint64_t abandoned_write_event_count = 0;
  int64_t longest_request_ns = 0;
};

// `events` holds everything that was written to the volume since it was created.
Report CheckHistory(std::vector<Event> events);

}  // namespace walbd::history

#pragma once

// The connections of a load client to one server, over one protocol.

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "base/result.h"
#include "tests/cluster/history/sector_pattern.h"
#include "tests/cluster/history/workload.h"

namespace walbd::history {

inline constexpr int kPollTimeoutMs = 10;

// A request is identified by a slot index, which the caller reuses after its completion. The
// destructor closes all connections, and the outstanding requests never complete.
class Transport {
 public:
  struct Options {
    size_t slot_count = 0;
    uint32_t connection_count = 0;  // NBD connections or virtqueues.
    // Connect calls it while it waits, and fails once it returns false.
    std::function<bool()> should_keep_waiting;
    std::function<void(size_t slot_index, Outcome outcome)> on_completion;
    // Precedes the completion of a kFindHoles request, once for each hole.
    std::function<void(size_t slot_index, uint64_t first_sector, uint64_t sector_count)> on_hole;
  };

  virtual ~Transport() = default;

  // Returns the volume's size in bytes.
  virtual Result<uint64_t> Connect() = 0;
  // Whether the server has closed the connection, and after another Connect executes the
  // outstanding requests again from their buffers.
  virtual bool CanResume() const = 0;
  virtual bool CanFindHoles() const = 0;

  // The payload of the slot's read or write. It has kMaxPayloadSectors.
  virtual std::span<Sector> GetBuffer(size_t slot_index) = 0;
  virtual Status Submit(size_t slot_index, const Request& request) = 0;
  // Waits up to kPollTimeoutMs and reports completions. Fails if a connection has ended.
  virtual Status Poll() = 0;
};

}  // namespace walbd::history

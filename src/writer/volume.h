#pragma once

#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"

namespace walbd {

inline constexpr uint64_t kMaxRequestSize = uint64_t{32} << 20;

struct AllocationExtent {
  uint64_t size = 0;
  bool is_hole = false;  // A hole reads as zeros.

  bool operator==(const AllocationExtent&) const = default;
};

// An attached volume as front ends see it. Offsets and sizes are bytes of any alignment. The caller
// validates that a request is nonempty and within the volume, and that a read or write has at most
// kMaxRequestSize bytes, and bounds the requests that it has outstanding.
//
// A request waits for as long as the volume has no quorum or no journal space. Callbacks run from
// the event loop, never inside a call; they may submit requests and must not destroy the volume.
// Destroying the volume drops its callbacks; an outstanding write may still take effect.
class Volume {
 public:
  virtual ~Volume() = default;

  virtual uint64_t GetSize() const = 0;
  // Whether GetSize reflects every resize that had returned by `time`. Otherwise the caller polls
  // again before it refuses a request beyond the end.
  virtual bool PollSize(TimePoint /*time*/) { return true; }
  // Fails only if every replica's copy of a block is damaged.
  virtual void Read(uint64_t offset, uint64_t size, Callback<Result<BufferList>> done) = 0;
  // `done` runs when the write is durable on a quorum. Each 4 KiB block is written atomically. It
  // fails only if it covers part of a block that Read would fail on.
  virtual void Write(uint64_t offset, Buffer data, Callback<Status> done) = 0;
  // Like a write of zeros. Whole blocks become holes.
  virtual void WriteZeroes(uint64_t offset, uint64_t size, Callback<Status> done) = 0;
  // Returns consecutive extents that cover a nonempty prefix of the range.
  virtual void GetAllocation(uint64_t offset, uint64_t size,
                             Callback<std::vector<AllocationExtent>> done) = 0;
  // Only for the session of a snapshot. Like GetAllocation, but a hole is a range that has not
  // changed since an older snapshot. It fails if that is deleted.
  virtual void GetChanges(uint64_t /*base_snapshot_id*/, uint64_t /*offset*/, uint64_t /*size*/,
                          Callback<Result<std::vector<AllocationExtent>>> done) {
    done(MakeError(ErrorCode::kUnsupported, "the export is not a snapshot"));
  }
};

}  // namespace walbd

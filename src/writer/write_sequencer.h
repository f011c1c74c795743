#pragma once

#include <cstdint>
#include <list>
#include <utility>
#include <vector>

#include "base/result.h"

namespace walbd {

// Defers a write while an earlier compound write of one of its bytes is incomplete.
//
// A compound write covers a partial block and another block. The other block may commit long before
// the reply, while the partial one waits for a read. If a later write replaced it meanwhile, a
// resubmission of the unanswered compound write after a restart would revert that.
class WriteSequencer {
 public:
  // Calls `start` with the write's completion callback, at once or later. Writes that have a byte
  // in common start in the order of these calls. A write that `has_steps` is compound too.
  void Submit(uint64_t offset, uint64_t size, Callback<Status>&& done, auto start,
              bool has_steps = false) {
    const ByteRange range{offset, offset + size, has_steps};
    const bool must_wait = HasOverlap(range, writes_.end());
    if (!must_wait && !range.IsCompound()) {
      start(std::move(done));
      return;
    }
    const auto position = writes_.insert(writes_.end(), {range, std::move(done), std::move(start)});
    if (!must_wait) StartWrite(position);
  }

  // Returns the partial blocks of the started compound writes that overlap the range.
  std::vector<uint64_t> ListPartialBlocks(uint64_t offset, uint64_t size) const;

 private:
  struct ByteRange {
    uint64_t offset = 0;
    uint64_t end_offset = 0;
    bool has_steps = false;

    bool IsCompound() const;
    bool Overlaps(ByteRange other) const {
      return offset < other.end_offset && other.offset < end_offset;
    }
  };

  struct Write {
    ByteRange range;
    Callback<Status> done;
    Callback<Callback<Status>> start;  // Empty once the write has started.
  };

  using Position = std::list<Write>::iterator;

  // Whether `range` overlaps a write before `end`.
  bool HasOverlap(ByteRange range, Position end);
  void StartWrite(Position position);
  void CompleteWrite(Position position, Status status);

  std::list<Write> writes_;  // The deferred and the incomplete compound writes, oldest first.
};

}  // namespace walbd

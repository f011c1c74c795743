#include "writer/write_sequencer.h"

#include <algorithm>
#include <iterator>

#include "base/units.h"

namespace walbd {

bool WriteSequencer::ByteRange::IsCompound() const {
  if (has_steps) return true;
  return (offset % kBlockSize != 0 || end_offset % kBlockSize != 0) &&
         offset / kBlockSize != (end_offset - 1) / kBlockSize;
}

std::vector<uint64_t> WriteSequencer::ListPartialBlocks(uint64_t offset, uint64_t size) const {
  std::vector<uint64_t> blocks;
  for (const Write& write : writes_) {
    if (write.start || !write.range.Overlaps({offset, offset + size})) continue;
    for (const uint64_t boundary : {write.range.offset, write.range.end_offset}) {
      if (boundary % kBlockSize != 0) blocks.push_back(boundary / kBlockSize);
    }
  }
  return blocks;
}

bool WriteSequencer::HasOverlap(ByteRange range, Position end) {
  return std::any_of(std::make_reverse_iterator(end), writes_.rend(),
                     [range](const Write& write) { return write.range.Overlaps(range); });
}

void WriteSequencer::StartWrite(Position position) {
  Callback<Callback<Status>> start = std::exchange(position->start, nullptr);
  if (position->range.IsCompound()) {
    start([this, position](Status status) { CompleteWrite(position, std::move(status)); });
  } else {
    start(std::move(position->done));
    writes_.erase(position);
  }
}

void WriteSequencer::CompleteWrite(Position position, Status status) {
  Callback<Status> done = std::move(position->done);
  for (auto next = writes_.erase(position); next != writes_.end();) {
    const auto candidate = next++;
    if (candidate->start && !HasOverlap(candidate->range, candidate)) StartWrite(candidate);
  }
  done(std::move(status));
}

}  // namespace walbd

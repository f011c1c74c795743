#pragma once

#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "base/buffer.h"

namespace walbd {

// The completed writes that no sync has covered yet, in order, kept so that they can be repeated.
// Their size is that of the flush rounds and the compaction step in progress.
class UnsyncedWrites {
 public:
  void AddWrite(uint64_t offset, BufferList data);
  // The earlier writes to this range are no longer needed.
  void AddDiscard(uint64_t offset, uint64_t size);

  bool IsEmpty() const { return operations_.empty(); }
  // Identifies the operations so far, for RemoveBefore.
  uint64_t GetEndIndex() const { return first_index_ + operations_.size(); }
  void RemoveBefore(uint64_t end_index);

  // Returns offsets and data that cover each block once, with its last version.
  std::vector<std::pair<uint64_t, Buffer>> ListNewestVersions() const;

 private:
  struct Operation {
    uint64_t offset = 0;
    BufferList data;
    uint64_t discarded_size = 0;
  };

  std::deque<Operation> operations_;
  uint64_t first_index_ = 0;
};

}  // namespace walbd

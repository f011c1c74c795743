#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "base/result.h"
#include "tests/sim/checker/block_content.h"

namespace walbd::sim {

// Checks P1 at the moment of each acknowledgement, without waiting for a power cut to expose a
// violation. It recognizes the blocks of a write by their tag wherever they lie on a disk.
class DurabilityChecker {
 public:
  void RecordDurableBlock(size_t node_index, const uint8_t* bytes);

  // Fails unless each whole block of the write has become durable on two nodes.
  Status CheckAcknowledgedWrite(uint64_t write_id, CellRange cells) const;

 private:
  struct DurableCopies {
    size_t first_node_index = 0;
    bool has_second_node = false;
  };

  absl::flat_hash_map<uint64_t, DurableCopies> copies_by_tag_;
};

}  // namespace walbd::sim

#pragma once

#include <cstdint>
#include <vector>

#include "gateway/nbd/protocol.h"

namespace walbd {

// The SavedConnection::front_end_state of an NBD connection. It is outside namespace nbd, whose
// field encoders would hide those of base/codec.h.
struct SavedNbdState {
  nbd::Features features;
  std::vector<uint8_t> unconsumed_bytes;  // They begin with a request.
  std::vector<uint8_t> unsent_bytes;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.features.has_structured_replies, self.features.has_allocation_context,
          self.unconsumed_bytes, self.unsent_bytes);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(245, self.features.base_snapshot_ids);
  }
};

}  // namespace walbd

#pragma once

// A confined gateway reads a clone's ancestors with tickets, which the clone's replicas issue while
// they grant it the clone. These messages need kFeatureFormatVersion.

#include <cstdint>

#include "base/units.h"
#include "protocol/layout.h"

namespace walbd {

// The nodes' clocks must differ by less than half of it.
inline constexpr Duration kAncestorTicketLifetime = 60s;

// It admits one gateway to one snapshot.
struct AncestorTicket {
  uint64_t expiry_unix_time_s = 0;
  LayoutSignature signature;

  bool operator==(const AncestorTicket&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.expiry_unix_time_s, self.signature);
  }
};

// Fails with kNotFound unless `snapshot_id` is that of an ancestor in the replica's layout.
struct GetAncestorTicketRequest {
  using Reply = AncestorTicket;
  uint64_t replica_id = 0;  // Of the clone.
  uint64_t snapshot_id = 0;

  static void VisitFields(auto& self, auto& visit) { visit(self.replica_id, self.snapshot_id); }
};

}  // namespace walbd

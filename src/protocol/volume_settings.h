#pragma once

// What an operator sets on a volume. Settings are part of the layout, so replicas pass a change to
// the attached writer and reject one that attaches with older settings.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/clone_settings.h"
#include "protocol/snapshot_settings.h"
#include "protocol/volume_labels.h"

namespace walbd {

// A token bucket.
struct RateLimit {
  uint64_t per_second = 0;  // Zero is unlimited.
  uint64_t burst = 0;       // What an idle volume may use at once.

  bool operator==(const RateLimit&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.per_second, self.burst); }
};

// Permits one gateway to take the volume from its owner. Once it has, no other can attach.
struct Handover {
  std::string destination_name;
  uint64_t generation = 0;  // Of the layout that started it. It identifies the handover.
  bool adds_grant = false;  // The destination had no grant before, and loses it on cancellation.
  // Admits one incoming VM at the destination without a check of its version. Format version 4.
  bool is_unverified = false;

  bool operator==(const Handover&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.destination_name, self.generation);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.adds_grant);
    visit(160, self.is_unverified);
  }
};

// A request to end the grant of one gateway, or all grants.
struct GrantRemoval {
  std::string gateway_name;  // Empty for all gateways.

  bool Covers(std::string_view name) const { return gateway_name.empty() || gateway_name == name; }

  bool operator==(const GrantRemoval&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.gateway_name); }
};

struct VolumeSettings {
  RateLimit request_limit;
  RateLimit byte_limit;
  bool is_read_only = false;
  bool is_importing = false;  // Its content is incomplete, and gateways do not export it.
  std::optional<Handover> handover;
  std::vector<std::string> granted_gateways;  // The confined ones that may use the volume. Sorted.
  // Only release 0.3 sets it: a handover that has ended, until `granted_gateways` reflects its
  // outcome. Absent while `handover` is present.
  std::optional<Handover> unsettled_handover;
  // A detach without force, until it is known which of its grants are in use (see
  // controller/grant_settlement.h).
  std::optional<GrantRemoval> unsettled_detach;
  SnapshotSettings snapshots;
  CloneSettings clone;
  std::optional<Rollback> rollback;
  // The last of each kind since the last forced recovery. Format version 5.
  std::vector<EndedOperation> ended_operations;
  // If it is not empty, replicas are placed only on stores of this class. Format version 4.
  std::string device_class;
  Labels labels;  // Format version 4.

  bool HasUnsettledGrants() const { return unsettled_handover || unsettled_detach; }
  // Whether the settlement of `unsettled_detach` may end a grant of `gateway_name`.
  bool IsBeingDetached(std::string_view gateway_name) const {
    return unsettled_detach && unsettled_detach->Covers(gateway_name) &&
           std::ranges::binary_search(granted_gateways, gateway_name);
  }
  bool IsHandoverDestination(std::string_view gateway_name) const {
    return handover && handover->destination_name == gateway_name;
  }
  // Whether every writer that `previous` admits is still admitted, with the same handover. If not,
  // the writer must attach again, because the replicas decide on access when it attaches. It also
  // must when a clone loses its parent, so that a quorum has that layout before a hole means zeros.
  bool KeepsAccessOf(const VolumeSettings& previous) const {
    return handover == previous.handover && (!rollback || rollback == previous.rollback) &&
           clone.HasParent() == previous.clone.HasParent() &&
           (!unsettled_handover || unsettled_handover == previous.unsettled_handover) &&
           (!unsettled_detach || unsettled_detach == previous.unsettled_detach) &&
           std::ranges::includes(granted_gateways, previous.granted_gateways);
  }

  bool operator==(const VolumeSettings&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.request_limit, self.byte_limit, self.is_read_only, self.is_importing, self.handover);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.granted_gateways);
    visit(2, self.unsettled_handover);
    visit(3, self.unsettled_detach);
    visit(80, self.snapshots);
    visit(248, self.clone);
    visit(249, self.rollback);
    visit(250, self.ended_operations);
    visit(252, self.labels);
    visit(254, self.device_class);
  }
};

}  // namespace walbd

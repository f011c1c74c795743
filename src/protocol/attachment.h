#pragma once

// Which virtual machine has a volume. The replicas keep this record, so it outlives connections,
// gateway processes and etcd's data.

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/volume_settings.h"

namespace walbd {

// One process, among all that any host has ever run.
struct VmIdentity {
  uint64_t boot_id = 0;  // A hash of the random id that the host's kernel draws when it boots.
  uint32_t process_id = 0;
  uint64_t process_token = 0;  // Differs between processes of one boot that have the same id.

  auto operator<=>(const VmIdentity&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.boot_id, self.process_id, self.process_token);
  }
};

struct Attachment {
  std::string gateway_name;
  VmIdentity vm;

  bool operator==(const Attachment&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.gateway_name, self.vm); }
};

struct OwnershipRecord {
  std::optional<Attachment> attachment;

  bool operator==(const OwnershipRecord&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.attachment); }
};

// Whether the confined gateway `gateway_name` may use a volume.
inline bool IsGatewayGranted(const VolumeSettings& settings, const OwnershipRecord& /*ownership*/,
                             std::string_view gateway_name) {
  return std::ranges::binary_search(settings.granted_gateways, gateway_name);
}

}  // namespace walbd

#pragma once

#include <compare>
#include <cstdint>

namespace walbd {

// One process, among all that any host has ever run.
struct VmIdentity {
  uint64_t host_id = 0;  // Constant across reboots, and different on a cloned host.
  uint64_t boot_id = 0;  // A hash of the random id that the host's kernel draws when it boots.
  uint32_t process_id = 0;
  uint64_t process_token = 0;  // Differs between processes of one boot that have the same id.

  auto operator<=>(const VmIdentity&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.host_id, self.boot_id, self.process_id, self.process_token);
  }
};

}  // namespace walbd

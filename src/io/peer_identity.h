#pragma once

#include <string>

#include "io/role.h"

namespace walbd {

// What a certificate says about its holder.
struct PeerIdentity {
  Role role = Role::kNbdClient;
  std::string name;
  bool is_confined = false;  // A gateway that may use only the volumes that were granted to it.
};

}  // namespace walbd

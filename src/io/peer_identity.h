#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "io/role.h"

namespace walbd {

// What a certificate says about its holder.
struct PeerIdentity {
  // Release 0.1's gateway certificates share one etcd user, and do not bind the gateway's name.
  bool IsLegacyGateway() const { return role == Role::kGateway && key_id == 0 && !is_confined; }
  // Any other gateway certificate has an etcd user of its own, and binds the name.
  bool IsNamedGateway() const { return role == Role::kGateway && !IsLegacyGateway(); }
  bool operator==(const PeerIdentity&) const = default;

  Role role = Role::kNbdClient;
  std::string name;
  bool is_confined = false;  // A gateway that may use only the volumes that were granted to it.
  uint64_t key_id = 0;       // A hash of the public key. It is 0 for a legacy gateway.
};

// A certificate's id survives its renewal. It is "ROLE:NAME:KEY_ID", followed by ":all-volumes" for
// a trusted gateway, or "gateway:NAME" for a legacy gateway.
std::string FormatCertificateId(const PeerIdentity& identity);
// Accepts only what FormatCertificateId returns.
std::optional<PeerIdentity> ParseCertificateId(std::string_view id);

// Returns the certificate's common name, which is also the name of its etcd user: the id for a
// named gateway, and the role for all others.
std::string GetCommonName(const PeerIdentity& identity);

}  // namespace walbd

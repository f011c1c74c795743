#include "io/peer_identity.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <vector>

namespace walbd {

std::string FormatCertificateId(const PeerIdentity& identity) {
  std::string id = fmt::format("{}:{}", GetRoleName(identity.role), identity.name);
  if (identity.IsLegacyGateway()) return id;
  const bool is_trusted = identity.role == Role::kGateway && !identity.is_confined;
  return fmt::format("{}:{:016x}{}", id, identity.key_id, is_trusted ? ":all-volumes" : "");
}

std::optional<PeerIdentity> ParseCertificateId(std::string_view id) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(id), ':');
  const std::optional<Role> role = ParseRole(fields.front());
  if (!role || fields.size() < 2) return std::nullopt;
  PeerIdentity identity{.role = *role,
                        .name = fields[1],
                        .is_confined = *role == Role::kGateway && fields.size() == 3};
  if (fields.size() > 2 && !absl::SimpleHexAtoi(fields[2], &identity.key_id)) return std::nullopt;
  if (FormatCertificateId(identity) != id) return std::nullopt;
  return identity;
}

std::string GetCommonName(const PeerIdentity& identity) {
  return identity.IsNamedGateway() ? FormatCertificateId(identity)
                                   : std::string(GetRoleName(identity.role));
}

}  // namespace walbd

#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string_view>
#include <utility>

namespace walbd {

// What a certificate entitles its holder to do (docs/security.md).
enum class Role : uint8_t { kAdmin, kController, kNode, kGateway, kEtcd, kNbdClient, kProvisioner };

// Indexed by Role.
inline constexpr std::array<std::string_view, 7> kCertificateRoleNames = {
    "admin", "controller", "node", "gateway", "etcd", "nbd-client", "provisioner"};

constexpr std::string_view GetRoleName(Role role) {
  return kCertificateRoleNames.at(std::to_underlying(role));
}

constexpr std::optional<Role> ParseRole(std::string_view name) {
  for (size_t index = 0; index < kCertificateRoleNames.size(); ++index) {
    if (kCertificateRoleNames.at(index) == name) return static_cast<Role>(index);
  }
  return std::nullopt;
}

class RoleSet {
 public:
  constexpr RoleSet() = default;
  constexpr RoleSet(std::initializer_list<Role> roles) {
    for (const Role role : roles) bits_ |= GetBit(role);
  }

  constexpr bool Contains(Role role) const { return (bits_ & GetBit(role)) != 0; }

 private:
  static constexpr uint32_t GetBit(Role role) { return 1U << std::to_underlying(role); }

  uint32_t bits_ = 0;
};

}  // namespace walbd

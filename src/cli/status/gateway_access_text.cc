#include "cli/status/gateway_access_text.h"

#include <fmt/format.h>

#include <array>
#include <vector>

namespace walbd {
namespace {

struct AccessLine {
  GatewayAccess access;
  const char* label;
  const char* advice;
};

constexpr std::array kAccessLines = {
    AccessLine{GatewayAccess::kUnconfined, "Unconfined:",
               " (a certificate of release 0.1 reaches every volume; run `walbd cluster reissue`)"},
    AccessLine{GatewayAccess::kAllVolumes, "Trusted:", ""},
    AccessLine{GatewayAccess::kRevoked, "Revoked:", ""}};

}  // namespace

std::string FormatGatewayAccess(const GatewayCertificates& certificates) {
  std::string text;
  for (const auto& [access, label, advice] : kAccessLines) {
    std::vector<std::string> names;
    for (const std::string& name : certificates.registered_names) {
      if (certificates.GetAccess(name) == access) names.push_back(name);
    }
    if (!names.empty()) text += fmt::format("{:13}{}{}\n", label, fmt::join(names, ", "), advice);
  }
  return text;
}

Json ToJson(const std::vector<Registered<GatewayRecord>>& gateways,
            const GatewayCertificates& certificates) {
  Json array = ToJson(gateways);
  for (size_t index = 0; index < gateways.size(); ++index) {
    array[index]["access"] =
        GetGatewayAccessName(certificates.GetAccess(gateways[index].record.name));
  }
  return array;
}

}  // namespace walbd

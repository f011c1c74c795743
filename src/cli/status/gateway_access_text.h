#pragma once

#include <string>

#include "cli/status/status_json.h"
#include "metadata/gateway_certificates.h"

namespace walbd {

// Returns a line for the registered gateways of each GatewayAccess but kConfined, if there are any.
std::string FormatGatewayAccess(const GatewayCertificates& certificates);

Json ToJson(const std::vector<Registered<GatewayRecord>>& gateways,
            const GatewayCertificates& certificates);

}  // namespace walbd

#pragma once

// What the certificate list means for the registered gateways.

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "metadata/certificate_list.h"

namespace walbd {

// The most that an unrevoked certificate of a gateway permits, in ascending order.
enum class GatewayAccess : uint8_t {
  kRevoked,
  kConfined,
  kAllVolumes,
  kUnconfined,  // A legacy certificate.
};

// Returns "revoked", "confined", "all-volumes" or "unconfined".
std::string_view GetGatewayAccessName(GatewayAccess access);

// What a named gateway writes before it registers. A legacy gateway may not write it.
struct GatewayReport {
  PeerIdentity certificate;
  uint32_t list_digest = 0;  // Of the list that it applies to NBD clients. 0 if it has no TCP port.
};

// Only there can a client present a certificate to a gateway.
bool HasTcpAddress(const std::vector<std::string>& nbd_addresses);
Task<Status> WriteGatewayReport(KeyValueStore& store, GatewayReport report);

struct GatewayCertificates {
  GatewayAccess GetAccess(const std::string& name) const;
  // Returns the unrevoked legacy certificates: those that `list` names, and those of the registered
  // gateways for which it names none.
  std::vector<PeerIdentity> ListLegacyCertificates() const;
  // Returns the unrevoked legacy certificate that the record of gateway `name` states.
  std::optional<PeerIdentity> FindLegacyCertificate(const std::string& name) const;
  // Returns the registered gateways whose record states `certificate`.
  std::vector<std::string> ListUsers(const PeerIdentity& certificate) const;
  // Returns the registered gateways that may run with any legacy certificate: an earlier release
  // wrote their record, and no certificate has their name.
  std::vector<std::string> ListUnidentifiedGateways() const;
  // Returns the revocations that are due: each unused certificate whose replacement is in use, and
  // kLegacyGatewayUser once the last legacy certificate is revoked.
  CertificateList FindDueRevocations() const;

  CertificateList list;
  std::set<std::string> registered_names;
  std::map<std::string, GatewayReport> reports;                 // By gateway name.
  std::map<std::string, std::string> legacy_certificate_names;  // Likewise.
};

Task<Result<GatewayCertificates>> ReadGatewayCertificates(KeyValueStore& store);

}  // namespace walbd

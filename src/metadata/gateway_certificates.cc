#include "metadata/gateway_certificates.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "io/address.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace walbd {
namespace {

PeerIdentity MakeLegacyIdentity(const std::string& name) {
  return {.role = Role::kGateway, .name = name};
}

GatewayAccess GetCertificateAccess(const PeerIdentity& certificate) {
  if (certificate.IsLegacyGateway()) return GatewayAccess::kUnconfined;
  return certificate.is_confined ? GatewayAccess::kConfined : GatewayAccess::kAllVolumes;
}

// A report is "ID DIGEST".
std::optional<GatewayReport> ParseReport(const std::string& text) {
  const std::pair<std::string, std::string> fields = absl::StrSplit(text, ' ');
  const std::optional<PeerIdentity> certificate = ParseCertificateId(fields.first);
  uint32_t list_digest = 0;
  if (!certificate || !absl::SimpleHexAtoi(fields.second, &list_digest)) return std::nullopt;
  return GatewayReport{*certificate, list_digest};
}

// Returns whether gateway `name` runs with a legacy certificate that no command has recorded yet.
bool HasUnlistedCertificate(const GatewayCertificates& gateways, const std::string& name) {
  return !gateways.reports.contains(name) && !gateways.legacy_certificate_names.contains(name) &&
         gateways.list.ListIssued(name).empty() &&
         !gateways.list.IsRevoked(MakeLegacyIdentity(name));
}

}  // namespace

std::string_view GetGatewayAccessName(GatewayAccess access) {
  constexpr std::array kNames{"revoked", "confined", "all-volumes", "unconfined"};
  return kNames.at(std::to_underlying(access));
}

bool HasTcpAddress(const std::vector<std::string>& nbd_addresses) {
  return std::ranges::any_of(nbd_addresses, [](const std::string& text) {
    return !ParseAddress(text).value_or(Address()).IsUnix();
  });
}

Task<Status> WriteGatewayReport(KeyValueStore& store, GatewayReport report) {
  const std::string key = keys::kGatewayReportPrefix + report.certificate.name;
  const std::string value =
      fmt::format("{} {:08x}", FormatCertificateId(report.certificate), report.list_digest);
  const Result<KeyValue> entry = co_await store.Get(key);
  if (!entry) co_return std::unexpected(entry.error());
  if (entry->value == value) co_return Status();
  Transaction transaction;
  transaction.mutations.push_back({key, value});
  const Result<Revision> written = co_await store.Commit(std::move(transaction));
  if (!written) co_return std::unexpected(written.error());
  co_return Status();
}

GatewayAccess GatewayCertificates::GetAccess(const std::string& name) const {
  if (HasUnlistedCertificate(*this, name) || FindLegacyCertificate(name)) {
    return GatewayAccess::kUnconfined;
  }
  std::vector<PeerIdentity> certificates = list.ListUnrevoked(name);
  // The reported certificate counts too, because etcd may have lost its `issued/` entry.
  if (const auto report = reports.find(name);
      report != reports.end() && !list.IsRevoked(report->second.certificate)) {
    certificates.push_back(report->second.certificate);
  }
  GatewayAccess access = GatewayAccess::kRevoked;
  for (const PeerIdentity& certificate : certificates) {
    access = std::max(access, GetCertificateAccess(certificate));
  }
  return access;
}

std::vector<PeerIdentity> GatewayCertificates::ListLegacyCertificates() const {
  std::vector<PeerIdentity> certificates = list.ListUnrevoked();
  std::erase_if(certificates, std::mem_fn(&PeerIdentity::IsNamedGateway));
  for (const std::string& name : registered_names) {
    if (HasUnlistedCertificate(*this, name)) certificates.push_back(MakeLegacyIdentity(name));
    const std::optional<PeerIdentity> stated = FindLegacyCertificate(name);
    if (stated && std::ranges::count(certificates, *stated) == 0) certificates.push_back(*stated);
  }
  return certificates;
}

std::optional<PeerIdentity> GatewayCertificates::FindLegacyCertificate(
    const std::string& name) const {
  const auto entry = legacy_certificate_names.find(name);
  if (entry == legacy_certificate_names.end()) return std::nullopt;
  PeerIdentity certificate = MakeLegacyIdentity(entry->second);
  if (list.IsRevoked(certificate)) return std::nullopt;
  return certificate;
}

std::vector<std::string> GatewayCertificates::ListUsers(const PeerIdentity& certificate) const {
  std::vector<std::string> names;
  for (const auto& [name, certificate_name] : legacy_certificate_names) {
    if (MakeLegacyIdentity(certificate_name) == certificate) names.push_back(name);
  }
  return names;
}

std::vector<std::string> GatewayCertificates::ListUnidentifiedGateways() const {
  std::vector<std::string> names;
  std::ranges::copy_if(
      registered_names, std::back_inserter(names),
      [this](const std::string& name) { return HasUnlistedCertificate(*this, name); });
  return names;
}

CertificateList GatewayCertificates::FindDueRevocations() const {
  GatewayCertificates after = *this;
  for (const auto& [name, report] : reports) {
    for (const PeerIdentity& certificate : list.ListUnrevoked(name)) {
      if (!list.IsReplacedBy(certificate, report.certificate)) continue;
      if (!ListUsers(certificate).empty()) continue;
      after.list.AddRevoked(FormatCertificateId(certificate));
    }
  }
  if (std::ranges::any_of(list.ListIssued(), &PeerIdentity::IsLegacyGateway) &&
      after.ListLegacyCertificates().empty()) {
    after.list.AddRevoked(kLegacyGatewayUser);
  }
  return after.list.Subtract(list);
}

// A named gateway reports before it registers, so the registrations are read first.
Task<Result<GatewayCertificates>> ReadGatewayCertificates(KeyValueStore& store) {
  const Result<RangePage> records = co_await store.ReadPrefix(keys::kGatewayPrefix);
  if (!records) co_return std::unexpected(records.error());
  const Result<RangePage> reports = co_await store.ReadPrefix(keys::kGatewayReportPrefix);
  if (!reports) co_return std::unexpected(reports.error());
  Result<RecordedCertificates> recorded = co_await ReadCertificates(store);
  if (!recorded) co_return std::unexpected(recorded.error());
  GatewayCertificates gateways{.list = std::move(recorded->list)};
  for (const KeyValue& entry : records->entries) {
    const std::string name = entry.key.substr(std::strlen(keys::kGatewayPrefix));
    gateways.registered_names.insert(name);
    const Result<GatewayRecord> record = DecodeRecord<GatewayRecord>(entry);
    if (record && !record->legacy_certificate_name.empty()) {
      gateways.legacy_certificate_names[name] = record->legacy_certificate_name;
    }
  }
  for (const KeyValue& entry : reports->entries) {
    const std::optional<GatewayReport> report = ParseReport(entry.value);
    if (report && entry.key == keys::kGatewayReportPrefix + report->certificate.name) {
      gateways.reports[report->certificate.name] = *report;
      // A named gateway must not keep a legacy certificate from being revoked.
      gateways.legacy_certificate_names.erase(report->certificate.name);
    }
  }
  co_return gateways;
}

}  // namespace walbd

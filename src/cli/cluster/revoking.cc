#include "cli/cluster/revoking.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "admin/audit_batch.h"
#include "cli/cluster/enrollment.h"
#include "cli/output.h"
#include "config/certificate_files.h"
#include "controller/survey.h"
#include "io/concurrency.h"
#include "metadata/access_policy.h"
#include "metadata/gateway_certificates.h"
#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr Duration kConfirmationTimeout = 10s;
constexpr Duration kPollInterval = 100ms;
constexpr size_t kMaxConcurrency = 256;
constexpr RoleSet kNbdClientRoles = {Role::kNbdClient, Role::kAdmin};

using Lines = std::vector<std::string>;

Result<std::vector<PeerIdentity>> FindCertificates(const ClusterClient& client,
                                                   const CertificateList& list,
                                                   const std::string& name) {
  const std::filesystem::path directory = client.GetDirectory();
  const PeerIdentity& own = tls::GetProcessCredentials()->GetIdentity();
  Result<PeerIdentity> issued = name == own.name ? own : ReadIdentity(directory / name);
  // The first administrator's certificate is in the cluster directory itself.
  if (const Result<PeerIdentity> first = ReadIdentity(directory);
      !issued && first && first->name == name) {
    issued = first;
  }
  if (!issued || issued->role == Role::kGateway) {
    for (const Role role : kRevocableRoles) {
      if (!list.ListUnrevoked(name, role).empty()) return list.ListIssued(name, role);
    }
    for (const Role role : kRevocableRoles) {
      std::vector<PeerIdentity> revoked = list.ListIssued(name, role);
      if (revoked.empty()) continue;
      fmt::print(stderr,
                 "note: every recorded certificate of {} was revoked before; for one that was "
                 "issued without etcd since, pass the cluster's --dir\n",
                 name);
      return revoked;
    }
    return MakeError(ErrorCode::kNotFound,
                     "no gateway is named {}, and '{}' holds no certificate; pass the cluster's "
                     "--dir",
                     name, (directory / name).string());
  }
  if (*issued == own) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} is the certificate that this command uses; revoke it as another "
                     "administrator",
                     name);
  }
  if (issued->role == Role::kEtcd) {
    return MakeError(ErrorCode::kUnsupported,
                     "etcd does not check revocations; remove the member {} with `etcdctl member "
                     "remove`, and replace the CA",
                     name);
  }
  std::vector<PeerIdentity> certificates = list.ListUnrevoked(name, issued->role);
  std::erase(certificates, own);
  if (std::ranges::count(certificates, *issued) == 0) certificates.push_back(*issued);
  return certificates;
}

// Fails if gateway `name` runs with the legacy certificate of another name.
Status CheckGatewayHasOwnCertificate(ClusterClient& client, const std::string& name) {
  const Result<GatewayCertificates> gateways = CollectGatewayCertificates(client);
  if (!gateways) return std::unexpected(gateways.error());
  const std::optional<PeerIdentity> certificate = gateways->FindLegacyCertificate(name);
  if (certificate && certificate->name != name) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "gateway {0} runs with the certificate of {1}; `walbd cluster revoke {1}` ends the "
        "access of: {2}",
        name, certificate->name, fmt::join(gateways->ListUsers(*certificate), " "));
  }
  return {};
}

// Returns the certificates that the removal of gateway `name` leaves without a user.
std::vector<PeerIdentity> ListUnusedCertificates(GatewayCertificates gateways,
                                                 const CertificateList& list,
                                                 const std::string& name) {
  std::vector<PeerIdentity> certificates = list.ListIssued(name);
  if (const auto stated = gateways.FindLegacyCertificate(name);
      stated && !gateways.registered_names.contains(stated->name)) {
    certificates.push_back(*stated);
  }
  gateways.registered_names.erase(name);
  gateways.legacy_certificate_names.erase(name);
  std::erase_if(certificates, [&](const PeerIdentity& certificate) {
    if (!certificate.IsLegacyGateway() || list.IsRevoked(certificate)) return false;
    Lines users = gateways.ListUsers(certificate);
    std::ranges::move(gateways.ListUnidentifiedGateways(), std::back_inserter(users));
    if (users.empty()) return false;
    fmt::print(
        stderr,
        "note: the certificate of {0} stays valid, because these gateways may run with it: {1}; "
        "`walbd cluster revoke {0}` revokes it\n",
        certificate.name, fmt::join(users, " "));
    return true;
  });
  return certificates;
}

// A node may write the certificate list, to restore it, but not the audit log or etcd's users.
Status RequireUnrestrictedRole() {
  if (kUnrestrictedRoles.Contains(tls::GetProcessCredentials()->GetRole())) return {};
  return MakeError(ErrorCode::kPermissionDenied, "permission denied: this role may not revoke");
}

Status RecordRevocations(ClusterClient& client, CertificateList list,
                         const std::vector<PeerIdentity>& certificates) {
  Lines actions;
  for (const PeerIdentity& certificate : certificates) {
    if (list.IsRevoked(certificate)) continue;
    list.AddRevoked(FormatCertificateId(certificate));
    actions.push_back("revoke certificate " + FormatCertificateId(certificate));
  }
  KeyValueStore& store = client.GetAccess().metadata;
  AuditBatch audit(store, std::move(actions));
  client.GetLoop().RunTask(audit.RecordStart());
  const Result<RecordedCertificates> merged =
      client.GetLoop().RunTask(MergeCertificates(store, list));
  const Status recorded = merged ? Status() : std::unexpected(merged.error());
  client.GetLoop().RunTask(audit.RecordResult(recorded));
  return recorded ? PublishCertificates(client, list) : recorded;
}

// A revoked gateway can still renew its lease, so its liveness key would not expire.
Task<Status> DeleteLiveKey(KeyValueStore& store, std::string gateway_name) {
  Transaction transaction;
  transaction.mutations.push_back({keys::kLiveGatewayPrefix + gateway_name, std::nullopt});
  const Result<Revision> deleted = co_await store.Commit(std::move(transaction));
  if (!deleted) co_return std::unexpected(deleted.error());
  co_return Status();
}

Lines DescribeEtcdAccess(const GatewayCertificates& gateways, const PeerIdentity& certificate) {
  if (certificate.role == Role::kNbdClient || certificate.role == Role::kProvisioner ||
      certificate.IsNamedGateway())
    return {};
  if (certificate.role != Role::kGateway) {
    return {
        fmt::format("etcd still admits it, because every {} has the same user there; only "
                    "replacing the CA ends that",
                    GetRoleName(certificate.role))};
  }
  if (gateways.list.GetRevokedIds().contains(std::string(kLegacyGatewayUser))) return {};
  Lines names;
  for (const PeerIdentity& other : gateways.ListLegacyCertificates()) names.push_back(other.name);
  return {
      fmt::format("etcd still admits it, as the user that release 0.1's certificates share; "
                  "that ends when you have reissued or revoked these: {}",
                  fmt::join(names, " "))};
}

// A store that misses `list` stays unconfirmed.
Task<> SendCertificates(ClusterAccess cluster, const std::vector<StoreAddress>& stores,
                        const CertificateList& list) {
  const MergeCertificatesRequest request{list.FormatForStore()};
  std::vector<Result<DoneReply>> replies(stores.size());
  const IndexedTask send_request = [&](size_t index) {
    return AssignResult(cluster.stores.Call(stores[index], request, kSurveyTimeout),
                        replies[index]);
  };
  co_await RunConcurrently(cluster.stores.GetLoop(), stores.size(), kMaxConcurrency, send_request);
}

// Also sends `list` to those that answer, because they may be cut off from etcd.
Task<Result<Lines>> ListUnconfirmedStores(ClusterAccess cluster, const CertificateList& list) {
  const uint32_t list_digest = list.ComputeDigest();
  const Result<Topology> topology = co_await ReadTopology(cluster.metadata);
  if (!topology) co_return std::unexpected(topology.error());
  SurveyRequests requests = RequestStatistics(*topology);
  const Survey survey = co_await SurveyStores(cluster.stores, *topology, std::move(requests));
  Lines lines;
  std::vector<StoreAddress> outdated_stores;
  for (const auto& [store_id, location] : topology->GetStores()) {
    const GetStatusReply* reply = survey.FindReply(store_id);
    if (reply != nullptr && reply->certificate_digest == list_digest) continue;
    if (reply != nullptr) outdated_stores.push_back(location.record.store);
    lines.push_back(fmt::format(
        "store {} of node {} {}; it applies the revocation when it reconnects to etcd or restarts",
        location.record.store.address, location.node_name,
        reply != nullptr ? "has not confirmed" : "does not answer"));
  }
  if (!outdated_stores.empty()) co_await SendCertificates(cluster, outdated_stores, list);
  co_return lines;
}

// Describes each gateway with a TCP address that has not reported the current list's digest.
Task<Result<Lines>> ListUnconfirmedGateways(KeyValueStore& store,
                                            const GatewayCertificates& certificates) {
  Catalog catalog(store);
  const auto gateways = co_await catalog.ListGateways();
  if (!gateways) co_return std::unexpected(gateways.error());
  const uint32_t list_digest = certificates.list.ComputeDigest();
  Lines lines;
  for (const auto& [record, is_live] : *gateways) {
    const auto report = certificates.reports.find(record.name);
    const bool has_report = report != certificates.reports.end();
    if (!HasTcpAddress(record.nbd_addresses) ||
        (has_report && report->second.list_digest == list_digest)) {
      continue;
    }
    lines.push_back(fmt::format(
        "gateway {} {}; it applies the revocation when it reads etcd or restarts", record.name,
        has_report ? "has not confirmed" : "cannot confirm with a certificate of release 0.1"));
  }
  co_return lines;
}

Task<Result<Lines>> ListUnconfirmedProcesses(ClusterAccess cluster, Role role) {
  const Result<GatewayCertificates> gateways = co_await ReadGatewayCertificates(cluster.metadata);
  if (!gateways) co_return std::unexpected(gateways.error());
  Result<Lines> lines;
  // The API reads the revocation from etcd for each request.
  if (role != Role::kNbdClient && role != Role::kProvisioner) {
    lines = co_await ListUnconfirmedStores(cluster, gateways->list);
  }
  if (!lines || !kNbdClientRoles.Contains(role)) co_return lines;
  Result<Lines> gateway_lines = co_await ListUnconfirmedGateways(cluster.metadata, *gateways);
  if (gateway_lines) gateway_lines->insert(gateway_lines->begin(), lines->begin(), lines->end());
  co_return gateway_lines;
}

Task<Result<Lines>> WaitForConfirmations(ClusterAccess cluster, Role role) {
  EventLoop& loop = cluster.stores.GetLoop();
  const TimePoint deadline = loop.GetTime() + kConfirmationTimeout;
  for (;; co_await Sleep(loop, kPollInterval)) {
    Result<Lines> lines = co_await ListUnconfirmedProcesses(cluster, role);
    if ((lines && lines->empty()) || loop.GetTime() >= deadline) co_return lines;
  }
}

// Appends what `certificates` may still do in etcd.
Status AddEtcdAccess(ClusterClient& client, const std::vector<PeerIdentity>& certificates,
                     Lines& lines) {
  const Result<GatewayCertificates> gateways =
      client.GetLoop().RunTask(ReadGatewayCertificates(client.GetAccess().metadata));
  if (!gateways) return std::unexpected(gateways.error());
  for (const PeerIdentity& certificate : certificates) {
    std::ranges::move(DescribeEtcdAccess(*gateways, certificate), std::back_inserter(lines));
  }
  return {};
}

}  // namespace

Status RevokeCertificate(ClusterClient& client, const std::string& name) {
  Status status = ValidateName("certificate", name);
  if (status) status = RequireUnrestrictedRole();
  if (status) status = CheckGatewayHasOwnCertificate(client, name);
  if (!status) return status;
  const Result<CertificateList> list = CollectCertificates(client, name);
  if (!list) return std::unexpected(list.error());
  const Result<std::vector<PeerIdentity>> certificates = FindCertificates(client, *list, name);
  if (!certificates) return std::unexpected(certificates.error());
  const Role role = certificates->front().role;
  status = RecordRevocations(client, *list, *certificates);
  if (status && role == Role::kGateway) {
    status = client.GetLoop().RunTask(DeleteLiveKey(client.GetAccess().metadata, name));
  }
  if (!status) return status;

  Result<Lines> remaining = client.Run(WaitForConfirmations, role);
  if (!remaining) return std::unexpected(remaining.error());
  if (status = AddEtcdAccess(client, *certificates, *remaining); !status) return status;
  if (!remaining->empty()) {
    return MakeError(ErrorCode::kUnavailable, "the revocation of {} {} is recorded, but:\n  {}",
                     GetRoleName(role), name, fmt::join(*remaining, "\n  "));
  }
  PrintResult({{"name", name}, {"role", GetRoleName(role)}},
              fmt::format("Revoked {} {}\n", GetRoleName(role), name));
  if (role == Role::kGateway) {
    fmt::print(stderr,
               "note: etcd cannot end a watch that the host has open, which shows it changes of "
               "records; if it is compromised, restart etcd's members one at a time\n");
  }
  return {};
}

Status RemoveAndRevokeGateway(ClusterClient& client, const std::string& name) {
  if (Status permitted = RequireUnrestrictedRole(); !permitted) return permitted;
  // CollectCertificates finds a legacy certificate by the record that RemoveGateway deletes.
  const Result<CertificateList> list = CollectCertificates(client, name);
  if (!list) return std::unexpected(list.error());
  const Result<GatewayCertificates> gateways = CollectGatewayCertificates(client);
  if (!gateways) return std::unexpected(gateways.error());
  Status status = client.Execute(RemoveGatewayOperation{name});
  std::vector<PeerIdentity> certificates;
  if (status) {
    certificates = ListUnusedCertificates(*gateways, *list, name);
  } else {
    // An earlier attempt may have ended between the two steps. A certificate of release 0.1 may be
    // in use under another name.
    certificates = list->ListUnrevoked(name);
    std::erase_if(certificates, std::mem_fn(&PeerIdentity::IsLegacyGateway));
    if (status.error().code != ErrorCode::kNotFound || certificates.empty()) return status;
  }
  Lines remaining;
  status = RecordRevocations(client, *list, certificates);
  if (status) status = AddEtcdAccess(client, certificates, remaining);
  for (const std::string& line : remaining) {
    fmt::print(stderr, "note: the certificate of {} is revoked, but {}\n", name, line);
  }
  return status;
}

}  // namespace walbd

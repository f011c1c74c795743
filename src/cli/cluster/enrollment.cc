#include "cli/cluster/enrollment.h"

#include <utility>

#include "admin/audit_batch.h"
#include "config/certificate_files.h"
#include "config/cluster_directory.h"
#include "metadata/access_policy.h"
#include "metadata/catalog.h"
#include "metadata/gateway_certificates.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;

// Distinguishes the directory of `cluster init` from one that `cluster issue admin` wrote.
bool IsClusterDirectory(const fs::path& directory) {
  std::error_code ignored;
  return fs::exists(directory / kEtcdPeerDirectoryName, ignored);
}

Task<Result<CertificateList>> RecordDueRevocations(KeyValueStore& store) {
  Result<GatewayCertificates> gateways = co_await ReadGatewayCertificates(store);
  if (!gateways) co_return std::unexpected(gateways.error());
  const CertificateList due = gateways->FindDueRevocations();
  if (due.IsEmpty()) co_return std::move(gateways->list);
  Result<RecordedCertificates> merged = co_await MergeCertificates(store, due);
  if (!merged) co_return std::unexpected(merged.error());
  std::vector<std::string> actions;
  for (const std::string& id : due.GetRevokedIds()) {
    actions.push_back(id == kLegacyGatewayUser
                          ? "revoke the shared etcd user of release 0.1's gateway certificates"
                          : fmt::format("revoke certificate {}, whose replacement is in use", id));
  }
  AuditBatch audit(store, std::move(actions));
  co_await audit.RecordResult(Status());
  co_return std::move(merged->list);
}

}  // namespace

Task<Status> SynchronizeAccess(KeyValueStore& store, Config config, CertificateList additions) {
  const Result<CertificateList> file_list = ReadCertificateFile(config.path.parent_path());
  if (!file_list) co_return std::unexpected(file_list.error());
  additions.Merge(*file_list);
  const Result<RecordedCertificates> merged = co_await MergeCertificates(store, additions);
  if (!merged) co_return std::unexpected(merged.error());
  const Result<CertificateList> list = co_await RecordDueRevocations(store);
  if (!list) co_return std::unexpected(list.error());
  co_return co_await ApplyAccessPolicy(store, config.etcd, *list);
}

Task<Status> EnrollFromFile(KeyValueStore& store, Config config) {
  const Result<CertificateList> file_list = ReadCertificateFile(config.path.parent_path());
  if (!file_list) co_return std::unexpected(file_list.error());
  if (file_list->IsEmpty()) co_return Status();
  const Result<RecordedCertificates> recorded = co_await ReadCertificates(store);
  if (!recorded) co_return std::unexpected(recorded.error());
  if (file_list->Subtract(recorded->list).IsEmpty()) co_return Status();
  co_return co_await SynchronizeAccess(store, std::move(config), *file_list);
}

Result<GatewayCertificates> CollectGatewayCertificates(ClusterClient& client) {
  const fs::path directory = client.GetDirectory();
  Result<GatewayCertificates> gateways =
      client.GetLoop().RunTask(ReadGatewayCertificates(client.GetAccess().metadata));
  if (!gateways || !IsClusterDirectory(directory)) return gateways;
  const Result<CertificateList> directory_list = ScanClusterDirectory(directory);
  if (!directory_list) return std::unexpected(directory_list.error());
  gateways->list.Merge(*directory_list);
  return gateways;
}

Result<CertificateList> CollectCertificates(ClusterClient& client,
                                            const std::string& gateway_name) {
  Result<GatewayCertificates> gateways = CollectGatewayCertificates(client);
  if (!gateways) return std::unexpected(gateways.error());
  // The list is permanent, so it does not get the guessed certificates of the other gateways.
  for (const std::string& name : gateways->ListUnidentifiedGateways()) {
    if (name != gateway_name) gateways->registered_names.erase(name);
  }
  CertificateList list = gateways->list;
  for (const PeerIdentity& legacy : gateways->ListLegacyCertificates()) list.AddIssued(legacy);
  return list;
}

Status PublishCertificates(ClusterClient& client, const CertificateList& list) {
  const fs::path directory = client.GetDirectory();
  const Status saved =
      IsClusterDirectory(directory) ? UpdateCertificateFiles(directory, list) : Status();
  client.PublishAuditLines();
  const Status applied = client.GetLoop().RunTask(client.ApplyAccessPolicy(list));
  return applied ? saved : applied;
}

Status RecordReplacement(const fs::path& directory, CertificateList& list) {
  const Result<PeerIdentity> identity = ReadIdentity(directory);
  if (!identity) return std::unexpected(identity.error());
  list.AddReplacement(*identity);
  return {};
}

}  // namespace walbd

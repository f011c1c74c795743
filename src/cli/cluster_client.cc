#include "cli/cluster_client.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "cli/cluster/deferred_audit.h"
#include "cli/cluster/enrollment.h"
#include "hypervisor/attach_arguments.h"
#include "io/address.h"
#include "io/tls/certificate.h"
#include "io/tls/revocation.h"
#include "metadata/access_policy.h"
#include "metadata/catalog.h"
#include "metadata/etcd_client.h"
#include "metadata/format_status.h"
#include "metadata/registration.h"

namespace walbd {
namespace {

constexpr Backoff kJoinBackoff(20ms, 500ms);
// The leases of killed processes end, and a controller then converts the cluster.
constexpr Duration kConversionTimeout = 2 * kLeaseTimeToLive;

bool IsRefusedAsUser(const PeerIdentity& identity, const Error& error) {
  return identity.role == Role::kGateway && IsDeniedByEtcd(error);
}

Error ExplainRefusal(const PeerIdentity& gateway, const Error& error) {
  return {
      error.code,
      fmt::format("{}: the certificate {} is revoked{}; `walbd cluster reissue {}` makes a new one",
                  error.message, FormatCertificateId(gateway),
                  gateway.IsLegacyGateway()
                      ? ""
                      : ", or has no user yet, which any command with the cluster directory's "
                        "walbd.toml creates",
                  gateway.name)};
}

}  // namespace

ClusterClient::ClusterClient(Config config, const LayoutKey& layout_key,
                             std::unique_ptr<UringLoop> loop,
                             std::unique_ptr<KeyValueStore> metadata)
    : config_(std::move(config)),
      layout_key_(layout_key),
      loop_(std::move(loop)),
      metadata_(std::move(metadata)),
      stores_(*loop_, config_.cluster_id) {}

Result<std::unique_ptr<ClusterClient>> ClusterClient::Create(const Config& config) {
  Result<std::shared_ptr<tls::Credentials>> credentials =
      tls::Credentials::Load(config.credentials);
  if (!credentials) return std::unexpected(credentials.error());
  const Result<LayoutKey> layout_key = kLayoutKeyRoles.Contains((*credentials)->GetRole())
                                           ? tls::ReadSecret(config.layout_key_file)
                                           : LayoutKey();
  if (!layout_key) return std::unexpected(layout_key.error());
  tls::SetProcessCredentials(std::move(*credentials));
  Result<std::unique_ptr<UringLoop>> loop = UringLoop::Create();
  if (!loop) return std::unexpected(loop.error());
  Result<std::unique_ptr<KeyValueStore>> metadata = CreateEtcdClient(**loop, config.etcd);
  if (!metadata) return std::unexpected(metadata.error());
  return std::unique_ptr<ClusterClient>(
      new ClusterClient(config, *layout_key, std::move(*loop), std::move(*metadata)));
}

Result<std::unique_ptr<ClusterClient>> ClusterClient::Connect(const Config& config) {
  Result<std::unique_ptr<ClusterClient>> client = Create(config);
  if (!client) return client;
  Catalog catalog(*(*client)->metadata_);
  const Status status =
      (*client)->CheckClusterId((*client)->loop_->RunTask(catalog.GetClusterId()));
  const PeerIdentity& identity = tls::GetProcessCredentials()->GetIdentity();
  if (!status && IsRefusedAsUser(identity, status.error())) {
    return std::unexpected(ExplainRefusal(identity, status.error()));
  }
  if (!status) return std::unexpected(status.error());
  const Status converted =
      (*client)->loop_->RunTask(CheckClusterIsConverted(*(*client)->metadata_));
  if (!converted) return std::unexpected(converted.error());
  const Result<RecordedCertificates> certificates =
      (*client)->loop_->RunTask(ReadCertificates(*(*client)->metadata_));
  if (!certificates) return std::unexpected(certificates.error());
  tls::RevokeCertificates(certificates->list.GetRevokedIds());
  if (identity.role != Role::kAdmin) return client;
  const Status enrolled = (*client)->loop_->RunTask(EnrollFromFile(*(*client)->metadata_, config));
  if (!enrolled) spdlog::warn("cannot enroll the issued gateways: {}", enrolled.error().message);
  (*client)->PublishAuditLines();
  return client;
}

void ClusterClient::PublishAuditLines() {
  const Status published = loop_->RunTask(PublishDeferredAuditLines(*metadata_, GetDirectory()));
  if (!published) spdlog::warn("audit lines stay deferred: {}", published.error().message);
}

Task<Status> ClusterClient::JoinCluster() {
  const PeerIdentity identity = tls::GetProcessCredentials()->GetIdentity();
  std::optional<TimePoint> enrollment_deadline;
  std::optional<TimePoint> conversion_deadline;
  for (Backoff backoff = kJoinBackoff;; co_await Sleep(*loop_, backoff.TakeDelay())) {
    const Result<uint64_t> recorded_id = co_await InitializeOrGetClusterId();
    if (!recorded_id && IsRefusedAsUser(identity, recorded_id.error())) {
      const Error refusal = ExplainRefusal(identity, recorded_id.error());
      if (!enrollment_deadline) {
        spdlog::warn("waiting up to {} s: {}", kEnrollmentTimeout / 1s, refusal.message);
        enrollment_deadline = loop_->GetTime() + kEnrollmentTimeout;
      }
      if (loop_->GetTime() < *enrollment_deadline) continue;
      co_return std::unexpected(refusal);
    }
    if (!recorded_id && recorded_id.error().code == ErrorCode::kConflict) {
      if (!conversion_deadline) {
        spdlog::warn("waiting up to {} s: {}", kConversionTimeout / 1s,
                     recorded_id.error().message);
        conversion_deadline = loop_->GetTime() + kConversionTimeout;
      }
      if (loop_->GetTime() < *conversion_deadline) continue;
    }
    if (recorded_id ||
        (!IsTransient(recorded_id.error()) && recorded_id.error().code != ErrorCode::kNotFound)) {
      co_return CheckClusterId(recorded_id);
    }
    if (backoff.GetDelay() == kJoinBackoff.GetDelay()) {
      spdlog::warn("waiting for etcd, and for a controller to initialize it: {}",
                   recorded_id.error().message);
    }
  }
}

Task<Status> ClusterClient::ApplyAccessPolicy(CertificateList additions) {
  // The policy of a later release, or of a cluster that is not converted, must not be replaced.
  const Status supported = co_await CheckClusterIsConverted(*metadata_);
  if (!supported &&
      (supported.error().code == ErrorCode::kUnsupported ||
       supported.error().code == ErrorCode::kConflict || IsTransient(supported.error()))) {
    co_return supported;
  }
  co_return co_await SynchronizeAccess(*metadata_, config_, std::move(additions));
}

// The id is recorded last, so no node or gateway starts while etcd admits every certificate.
Task<Result<uint64_t>> ClusterClient::InitializeOrGetClusterId() {
  Catalog catalog(*metadata_);
  if (!kUnrestrictedRoles.Contains(tls::GetProcessCredentials()->GetRole())) {
    const Status converted = co_await CheckClusterIsConverted(*metadata_);
    if (!converted) co_return std::unexpected(converted.error());
    co_return co_await catalog.GetClusterId();
  }
  // In a new etcd, the controller may have no access before it has applied the policy.
  const Status converted = co_await ConvertStoppedCluster(*metadata_);
  if (!converted && !IsDeniedByEtcd(converted.error()))
    co_return std::unexpected(converted.error());
  const Status applied = co_await ApplyAccessPolicy();
  if (!applied) co_return std::unexpected(applied.error());
  co_return co_await catalog.InitializeCluster(config_.cluster_id, config_.initial_format_version);
}

Status ClusterClient::AddRoleHint(Status status) const {
  const Role role = tls::GetProcessCredentials()->GetRole();
  if (!status && status.error().code == ErrorCode::kPermissionDenied &&
      !kUnrestrictedRoles.Contains(role)) {
    status.error().message +=
        fmt::format("; the certificate of '{}' has the role '{}': use an administrator's --config",
                    config_.path.string(), GetRoleName(role));
  }
  return status;
}

Result<GatewayRecord> ClusterClient::FindGateway(std::string name, const VolumeLayout& layout) {
  Catalog catalog(*metadata_);
  auto gateways = loop_->RunTask(catalog.ListGateways());
  if (!gateways) return std::unexpected(gateways.error());
  if (gateways->empty()) return MakeError(ErrorCode::kNotFound, "no gateway is registered");
  if (name.empty() && config_.gateway) name = config_.gateway->name;
  std::erase_if(*gateways,
                [&](const auto& gateway) { return !name.empty() && gateway.record.name != name; });
  if (gateways->empty()) {
    return MakeError(ErrorCode::kNotFound, "gateway '{}' is not registered", name);
  }
  if (!gateway_certificates_) {
    Result<GatewayCertificates> certificates = loop_->RunTask(ReadGatewayCertificates(*metadata_));
    if (!certificates) return std::unexpected(certificates.error());
    gateway_certificates_ = std::move(*certificates);
  }
  const auto may_use_volume = [&](const GatewayRecord& gateway) {
    return gateway_certificates_->GetAccess(gateway.name) != GatewayAccess::kConfined ||
           std::ranges::binary_search(layout.settings.granted_gateways, gateway.name);
  };
  const auto& [record, is_live] =
      *std::ranges::max_element(*gateways, {}, [&](const auto& gateway) {
        return std::pair(gateway.is_live, may_use_volume(gateway.record));
      });
  if ((is_live && may_use_volume(record)) || std::exchange(has_reported_gateway_, true)) {
    return record;
  }
  if (!is_live) fmt::print(stderr, "note: gateway '{}' is not running\n", record.name);
  if (!may_use_volume(record)) {
    fmt::print(stderr, "note: gateway '{1}' needs a grant: walbd volume grant {0} --to {1}\n",
               layout.name, record.name);
  }
  return record;
}

Result<std::string> ClusterClient::GetVolumeUri(ExportName name, const std::string& gateway_name,
                                                bool requires_tcp) {
  Catalog catalog(*metadata_);
  const Result<VolumeLayout> layout = loop_->RunTask(
      catalog.LookUpVolume(name.volume_name, name.snapshot_name.empty() ? LookupTarget::kLiveBlocks
                                                                        : LookupTarget::kSnapshot));
  if (!layout) return std::unexpected(layout.error());
  if (!name.snapshot_name.empty()) {
    const Result<SnapshotRecord> snapshot = FindSnapshot(*layout, name.snapshot_name);
    if (!snapshot) return std::unexpected(snapshot.error());
    // A client that reconnects must not get a later snapshot of that name.
    const Result<bool> has_ids = loop_->RunTask(catalog.HasFormatVersion(kIdentityFormatVersion));
    if (!has_ids) return std::unexpected(has_ids.error());
    if (*has_ids) name.snapshot_id = snapshot->id;
  }
  const Result<GatewayRecord> gateway = FindGateway(gateway_name, *layout);
  if (!gateway) return std::unexpected(gateway.error());
  if (!name.attachment_name.empty()) name.volume_id = layout->volume_id;
  const std::string export_name = name.Format();
  for (const std::string& text : gateway->nbd_addresses) {
    const Result<Address> address = ParseAddress(text);
    if (address && !(requires_tcp && address->IsUnix())) return FormatNbdUri(text, export_name);
  }
  return MakeError(ErrorCode::kNotFound,
                   "gateway '{}' has no TCP address; add one to its `listen`, or for a local "
                   "cluster run `walbd dev up --nbd-tcp --dir DIRECTORY`",
                   gateway->name);
}

Status ClusterClient::CheckClusterId(const Result<uint64_t>& recorded_id) const {
  if (!recorded_id) return std::unexpected(recorded_id.error());
  if (*recorded_id == config_.cluster_id) return {};
  return MakeError(ErrorCode::kInvalidArgument, "etcd holds cluster {}, but {} has cluster.id {}",
                   FormatId(*recorded_id), config_.path.string(), FormatId(config_.cluster_id));
}

}  // namespace walbd

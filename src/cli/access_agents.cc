#include "cli/access_agents.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "io/tls/revocation.h"
#include "metadata/audit_log.h"
#include "metadata/gateway_certificates.h"

namespace walbd {
namespace {

constexpr Duration kPolicyCheckInterval = 5s;
constexpr Duration kRetryInterval = 500ms;

}  // namespace

ControllerAccessAgent::ControllerAccessAgent(ClusterClient& client)
    : client_(client),
      list_updated_(client.GetLoop()),
      mirror_(client.GetAccess().metadata, {.on_updated = [this] {
                tls::RevokeCertificates(mirror_.GetList().GetRevokedIds());
                is_policy_current_ = false;
                list_updated_.NotifyAll();
              }}) {
  tasks_.Spawn(MaintainAccessPolicy());
  tasks_.Spawn(FollowAuditLog(client.GetAccess().metadata));
}

Task<> ControllerAccessAgent::MaintainAccessPolicy() {
  while (true) {
    is_policy_current_ = true;
    const Status applied = co_await client_.ApplyAccessPolicy(mirror_.GetList());
    if (!applied && !IsTransient(applied.error())) {
      spdlog::warn("cannot apply etcd's access policy: {}", applied.error().message);
    }
    if (is_policy_current_) co_await list_updated_.Wait(kPolicyCheckInterval);
  }
}

Status CheckOwnCertificate() {
  const std::shared_ptr<tls::Credentials> credentials = tls::GetProcessCredentials();
  const PeerIdentity identity = credentials->GetCurrentIdentity();
  const bool is_revoked = tls::IsRevokedInProcess(identity);
  if (!is_revoked && std::chrono::system_clock::now() <= credentials->GetExpiryTime()) return {};
  return MakeError(ErrorCode::kPermissionDenied, "the certificate {} {}",
                   FormatCertificateId(identity),
                   is_revoked ? "is revoked" : "has expired; run `walbd cluster renew`");
}

GatewayAccessAgent::GatewayAccessAgent(ClusterClient& client, const GatewayOptions& options)
    : client_(client),
      identity_(tls::GetProcessCredentials()->GetIdentity()),
      name_(options.name),
      has_tcp_address_(HasTcpAddress(options.nbd_addresses)),
      report_written_(client.GetLoop()) {}

Task<Status> GatewayAccessAgent::Start() {
  if (identity_.IsNamedGateway() && identity_.name != name_) {
    co_return MakeError(ErrorCode::kPermissionDenied,
                        "gateway.name is {0}, but the certificate was issued for {1}; change the "
                        "name, or run `walbd cluster issue gateway {0}`",
                        name_, identity_.name);
  }
  mirror_.emplace(client_.GetAccess().metadata,
                  CertificateMirror::Options{.restores_entries = false,
                                             .on_updated = [this] { OnListUpdated(); }});
  co_await mirror_->WaitUntilRead();
  while (!is_revoked_ && report_task_.GetTaskCount() > 0) co_await report_written_.Wait();
  if (!is_revoked_) co_return Status();
  co_return MakeError(ErrorCode::kPermissionDenied,
                      "the certificate {} is revoked; `walbd cluster reissue {}` makes a new one",
                      FormatCertificateId(identity_), identity_.name);
}

void GatewayAccessAgent::OnListUpdated() {
  const CertificateList& list = mirror_->GetList();
  tls::RevokeCertificates(list.GetRevokedIds());
  report_task_.CancelAll();
  if (!list.IsRevoked(identity_)) {
    if (identity_.IsNamedGateway()) report_task_.Spawn(WriteReport());
  } else if (!std::exchange(is_revoked_, true)) {
    spdlog::error("the certificate {} is revoked", FormatCertificateId(identity_));
    report_written_.NotifyAll();
  }
}

Task<> GatewayAccessAgent::WriteReport() {
  const GatewayReport report{identity_, has_tcp_address_ ? mirror_->GetList().ComputeDigest() : 0};
  for (;; co_await Sleep(client_.GetLoop(), kRetryInterval)) {
    const Status written = co_await WriteGatewayReport(client_.GetAccess().metadata, report);
    if (written) break;
  }
  report_written_.NotifyAll();
}

}  // namespace walbd

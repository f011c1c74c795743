#pragma once

// The background work by which controllers and gateways apply the certificate list. A store's is in
// node/revocation_agent.h. `client` outlives each agent.

#include <optional>

#include "base/result.h"
#include "base/task.h"
#include "cli/cluster_client.h"
#include "gateway/gateway.h"
#include "metadata/certificate_mirror.h"

namespace walbd {

// Keeps etcd's users in step with the list and its authentication on, also after etcd has lost its
// data or was restored, and copies the audit log to the process's own.
class ControllerAccessAgent {
 public:
  explicit ControllerAccessAgent(ClusterClient& client);

 private:
  Task<> MaintainAccessPolicy();

  ClusterClient& client_;
  bool is_policy_current_ = false;
  Condition list_updated_;
  CertificateMirror mirror_;
  TaskGroup tasks_;
};

// Fails if the certificate of this process has expired or is revoked.
Status CheckOwnCertificate();

// Refuses revoked NBD clients and stores, and reports the certificate that the gateway runs with.
class GatewayAccessAgent {
 public:
  GatewayAccessAgent(ClusterClient& client, const GatewayOptions& options);

  // Waits for etcd. It fails if the certificate is revoked, or is another gateway's.
  Task<Status> Start();

 private:
  void OnListUpdated();
  Task<> WriteReport();

  ClusterClient& client_;
  const PeerIdentity identity_;
  const std::string name_;
  const bool has_tcp_address_;
  bool is_revoked_ = false;
  std::optional<CertificateMirror> mirror_;
  Condition report_written_;
  TaskGroup report_task_;
};

}  // namespace walbd

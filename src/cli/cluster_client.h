#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "admin/audit_batch.h"
#include "admin/operations.h"
#include "admin/suspension_watch.h"
#include "base/result.h"
#include "base/task.h"
#include "config/config.h"
#include "controller/admin.h"
#include "controller/command_scope.h"
#include "gateway/export_name.h"
#include "io/uring_loop.h"
#include "metadata/gateway_certificates.h"
#include "metadata/key_value_store.h"
#include "protocol/store_client.h"

namespace walbd {

// A process's event loop with its clients of etcd and the stores. Methods block, and belong to the
// thread that created the object.
class ClusterClient {
 public:
  // Contacts nothing. It makes the configured certificate the process's own.
  static Result<std::unique_ptr<ClusterClient>> Create(const Config& config);
  // Like Create, and checks that etcd answers and holds the configured cluster. The process
  // then refuses revoked certificates. An administrator also enrolls the gateways that were issued
  // while etcd was unreachable, and calls PublishAuditLines.
  static Result<std::unique_ptr<ClusterClient>> Connect(const Config& config);

  UringLoop& GetLoop() const { return *loop_; }
  // Of the configuration file.
  std::filesystem::path GetDirectory() const { return config_.path.parent_path(); }
  ClusterAccess GetAccess() {
    return {*metadata_, stores_, layout_key_, nullptr, scope_ ? &*scope_ : nullptr};
  }
  // For a command of several operations: `layout.name` stands for this volume in all later ones.
  void BindVolume(const VolumeLayout& layout) {
    scope_ = CommandScope{.volume_ids = {{layout.name, layout.volume_id}}};
  }

  // Makes a change of admin/operations.h.
  auto Execute(const auto& operation) {
    CommandScope scope = scope_.value_or(CommandScope());
    SuspensionWatch watch(*loop_);
    scope.check_requester = watch.MakeCheck();
    ClusterAccess cluster = GetAccess();
    cluster.scope = &scope;
    return loop_->RunTask(ExecuteOperation(cluster, operation));
  }
  // The same for a step that only the command line takes, such as "complete the import of ...".
  template <typename T>
  Result<T> RunAudited(std::string action, Task<Result<T>> change) {
    return loop_->RunTask(walbd::RunAudited(GetAccess(), std::move(action), std::move(change)));
  }
  // See cli/cluster/deferred_audit.h. A failure is logged.
  void PublishAuditLines();
  // Runs a function that takes a ClusterAccess, such as a query of controller/admin.h.
  template <typename Operation, typename... Arguments>
  auto Run(Operation operation, Arguments&&... arguments) {
    return loop_->RunTask(operation(GetAccess(), std::forward<Arguments>(arguments)...));
  }

  // For servers: waits for as long as etcd is unreachable, and fails if it holds another
  // cluster. A controller initializes an empty etcd and converts that of a stopped cluster of
  // format version 1 or 2, and the other roles wait for that.
  Task<Status> JoinCluster();
  // See SynchronizeAccess in cli/cluster/enrollment.h.
  Task<Status> ApplyAccessPolicy(CertificateList additions = {});

  // Adds to a refusal that the configured certificate is not an administrator's, if so.
  Status AddRoleHint(Status status) const;

  // An empty `name` selects the configuration's own gateway, or else the first that is running,
  // preferring one that may use the volume. It notes on stderr, once, what the selected one lacks.
  Result<GatewayRecord> FindGateway(std::string name, const VolumeLayout& layout);
  // Returns the NBD URI of an existing volume on the gateway that FindGateway selects.
  // It sets the volume's id in the name of an attachment.
  Result<std::string> GetVolumeUri(ExportName name, const std::string& gateway_name = "",
                                   bool requires_tcp = false);

 private:
  ClusterClient(Config config, const LayoutKey& layout_key, std::unique_ptr<UringLoop> loop,
                std::unique_ptr<KeyValueStore> metadata);

  Task<Result<uint64_t>> InitializeOrGetClusterId();
  Status CheckClusterId(const Result<uint64_t>& recorded_id) const;

  const Config config_;
  const LayoutKey layout_key_;  // Zero for a role that has none. Such a role cannot write a record.
  std::unique_ptr<UringLoop> loop_;
  std::unique_ptr<KeyValueStore> metadata_;
  StoreClient stores_;
  std::optional<CommandScope> scope_;
  std::optional<GatewayCertificates> gateway_certificates_;  // Read by the first FindGateway.
  bool has_reported_gateway_ = false;
};

}  // namespace walbd

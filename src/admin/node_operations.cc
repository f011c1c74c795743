#include "admin/node_operations.h"

#include <fmt/format.h>

#include <string_view>
#include <utility>

#include "admin/audit_batch.h"
#include "io/address.h"
#include "metadata/format_status.h"

namespace walbd {
namespace {

// The audit line is `action`, followed by the names.
Task<Status> ChangeNodes(ClusterAccess cluster, NodeNames node_names, std::string action,
                         Task<Status> change) {
  if (node_names.empty()) co_return MakeError(ErrorCode::kInvalidArgument, "node_names is empty");
  for (const std::string& name : node_names) {
    if (Status valid = ValidateName("node", name); !valid) co_return valid;
  }
  action += fmt::format(" {}", fmt::join(node_names, ", "));
  co_return co_await RunAudited(cluster, action, std::move(change));
}

}  // namespace

Task<Status> ExecuteOperation(ClusterAccess cluster, const StartDrainOperation& operation) {
  return ChangeNodes(cluster, operation.node_names,
                     operation.is_forced ? "force the drain of" : "drain",
                     StartDrain(cluster, operation.node_names, operation.is_forced));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, const CancelDrainOperation& operation) {
  return ChangeNodes(cluster, operation.node_names, "end the drain of",
                     CancelDrain(cluster, operation.node_names));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, const StartStoreDrainOperation& operation) {
  const auto& [node_name, store_name, is_forced] = operation;
  return ChangeNodes(
      cluster, {node_name},
      fmt::format("{} store {} of", is_forced ? "force the drain of" : "drain", store_name),
      StartStoreDrain(cluster, node_name, store_name, is_forced));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, const CancelStoreDrainOperation& operation) {
  const auto& [node_name, store_name] = operation;
  return ChangeNodes(cluster, {node_name}, fmt::format("end the drain of store {} of", store_name),
                     CancelStoreDrain(cluster, node_name, store_name));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, const RemoveNodesOperation& operation) {
  return ChangeNodes(cluster, operation.node_names, "remove",
                     RemoveNodes(cluster, operation.node_names, operation.ignores_absent_stores));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, const StartMaintenanceOperation& operation) {
  return ChangeNodes(cluster, operation.node_names,
                     fmt::format("start {} s of maintenance of", operation.duration / 1s),
                     StartMaintenance(cluster, operation.node_names, operation.duration));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, const EndMaintenanceOperation& operation) {
  return ChangeNodes(cluster, operation.node_names, "end the maintenance of",
                     EndMaintenance(cluster, operation.node_names));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, AdoptStoreOperation operation) {
  const StoreAdoption& adoption = operation.adoption;
  if (Status valid = ValidateName("node", adoption.node_name); !valid) co_return valid;
  if (const Result<Address> address = ParseAddress(adoption.store.address); !address) {
    co_return std::unexpected(address.error());
  }
  const std::string action =
      fmt::format("adopt store {:016x} on node {}{}", adoption.store.store_id, adoption.node_name,
                  adoption.is_forced ? " by force" : "");
  co_return co_await RunAudited(cluster, action, AdoptStore(cluster, adoption));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, const RemoveGatewayOperation& operation) {
  return RunAudited(cluster, "remove gateway " + operation.name,
                    RemoveGateway(cluster, operation.name));
}

Task<Status> ExecuteOperation(ClusterAccess cluster, const RemoveControllerOperation& operation) {
  return RunAudited(cluster, "remove controller " + operation.name,
                    RemoveProcessRecord(cluster.metadata, Role::kController, operation.name));
}

}  // namespace walbd

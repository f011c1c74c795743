#pragma once

// The operations of admin/operations.h on nodes and gateways. admin/node_admin.h and
// admin/store_adoption.h have their contracts.

#include <string>

#include "admin/node_admin.h"
#include "admin/store_adoption.h"

namespace walbd {

struct StartDrainOperation {
  NodeNames node_names;
  bool is_forced = false;
};
Task<Status> ExecuteOperation(ClusterAccess cluster, const StartDrainOperation& operation);

struct CancelDrainOperation {
  NodeNames node_names;
};
Task<Status> ExecuteOperation(ClusterAccess cluster, const CancelDrainOperation& operation);

struct StartStoreDrainOperation {
  std::string node_name;
  std::string store_name;
  bool is_forced = false;
};
Task<Status> ExecuteOperation(ClusterAccess cluster, const StartStoreDrainOperation& operation);

struct CancelStoreDrainOperation {
  std::string node_name;
  std::string store_name;
};
Task<Status> ExecuteOperation(ClusterAccess cluster, const CancelStoreDrainOperation& operation);

struct RemoveNodesOperation {
  NodeNames node_names;
  bool ignores_absent_stores = false;
};
Task<Status> ExecuteOperation(ClusterAccess cluster, const RemoveNodesOperation& operation);

struct StartMaintenanceOperation {
  NodeNames node_names;
  Duration duration{};
};
Task<Status> ExecuteOperation(ClusterAccess cluster, const StartMaintenanceOperation& operation);

struct EndMaintenanceOperation {
  NodeNames node_names;
};
Task<Status> ExecuteOperation(ClusterAccess cluster, const EndMaintenanceOperation& operation);

struct AdoptStoreOperation {
  StoreAdoption adoption;
};
Task<Status> ExecuteOperation(ClusterAccess cluster, AdoptStoreOperation operation);

// The gateway's certificate stays valid.
struct RemoveGatewayOperation {
  std::string name;
};
Task<Status> ExecuteOperation(ClusterAccess cluster, const RemoveGatewayOperation& operation);

// Fails with kConflict while the controller holds its lease.
struct RemoveControllerOperation {
  std::string name;
};
Task<Status> ExecuteOperation(ClusterAccess cluster, const RemoveControllerOperation& operation);

}  // namespace walbd

#pragma once

// The operations of admin/operations.h on who may use a volume. controller/attachment_admin.h has
// the contracts of their steps.

#include <string>
#include <vector>

#include "controller/attachment_admin.h"
#include "metadata/gateway_certificates.h"

namespace walbd {

// Fails with kNotFound unless the gateway has registered, or has a certificate.
Task<Result<GatewayAccess>> GetGatewayAccess(ClusterAccess cluster, std::string gateway_name);
// Fails unless the gateway has registered, and is not revoked.
Task<Status> CheckGatewayExists(ClusterAccess cluster, std::string gateway_name);

// The gateway need not have started yet.
struct GrantVolumeOperation {
  std::string name;
  std::string gateway_name;
};
Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster, GrantVolumeOperation operation);
// The same without the checks of the gateway, whose certificate the caller is about to issue.
Task<Result<VolumeLayout>> GrantVolume(ClusterAccess cluster, std::string name,
                                       std::string gateway_name);

struct DetachVolumeOperation {
  // Such as "volume vm1 from all gateways".
  std::string DescribeSubject() const;

  std::string name;
  DetachOptions options;
};
Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster, DetachVolumeOperation operation);

struct StartHandoverOperation {
  std::string name;
  std::string gateway_name;
  bool is_unverified = false;
};
Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            StartHandoverOperation operation);

struct EndHandoverOperation {
  std::string name;
};
Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            const EndHandoverOperation& operation);

struct TakeOverVolumeOperation {
  std::string name;
  std::string gateway_name;
};
Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            TakeOverVolumeOperation operation);

// Returns the volumes that the gateway uses or is granted, and those whose holders are unknown.
Task<Result<std::vector<VolumeStatus>>> ListVolumesOfGateway(ClusterAccess cluster,
                                                             std::string gateway_name);

// Fences only the clients of `source_name`, because other hosts may share a read-only volume.
struct EvacuateVolumeOperation {
  VolumeStatus volume;  // From ListVolumesOfGateway.
  std::string source_name;
  std::string gateway_name;  // It gets a grant, unless it is empty.
};
Task<Status> ExecuteOperation(ClusterAccess cluster, EvacuateVolumeOperation operation);

// Also grants the volume to the attachment's gateway.
struct CreateAttachmentOperation {
  std::string volume_name;
  CreateAttachmentCommand attachment;
};
Task<Result<VolumeLayout>> ExecuteOperation(ClusterAccess cluster,
                                            CreateAttachmentOperation operation);

// Succeeds if the volume has no such attachment.
struct DeleteAttachmentOperation {
  std::string volume_name;
  std::string name;
};
Task<Status> ExecuteOperation(ClusterAccess cluster, DeleteAttachmentOperation operation);

}  // namespace walbd

#pragma once

// Brings issued and revoked certificates into effect in etcd. The process is an administrator or a
// controller.

#include <filesystem>

#include "base/result.h"
#include "base/task.h"
#include "cli/cluster_client.h"
#include "config/config.h"
#include "metadata/certificate_list.h"
#include "metadata/gateway_certificates.h"

namespace walbd {

// Adds to etcd's certificate list `additions`, the file beside the configuration, and the
// revocations that are due. Then it applies the access policy for that list.
Task<Status> SynchronizeAccess(KeyValueStore& store, Config config, CertificateList additions);

// Like SynchronizeAccess, if the file has an entry that etcd lacks. It then costs one read.
Task<Status> EnrollFromFile(KeyValueStore& store, Config config);

// The following use the cluster directory too, if the client's configuration is in one.

Result<GatewayCertificates> CollectGatewayCertificates(ClusterClient& client);
// Returns every certificate that is on record, and those that the registered legacy gateways state.
// If `gateway_name` states none, it is assumed to have the legacy certificate of its name.
Result<CertificateList> CollectCertificates(ClusterClient& client,
                                            const std::string& gateway_name = "");
// Records `list`, and applies it to etcd's users.
Status PublishCertificates(ClusterClient& client, const CertificateList& list);

// Adds the new certificate in `directory` to `list`, in place of the earlier ones.
Status RecordReplacement(const std::filesystem::path& directory, CertificateList& list);

}  // namespace walbd

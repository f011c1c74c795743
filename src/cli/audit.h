#pragma once

#include <string>
#include <utility>

#include "admin/audit_batch.h"
#include "cli/cluster_client.h"

namespace walbd {

// Returns `client.Run(operation, arguments...)`, and records `action` before and after it.
auto RunAudited(ClusterClient& client, std::string action, auto operation, auto&&... arguments) {
  AuditBatch audit(client.GetAccess().metadata, {std::move(action)});
  client.GetLoop().RunTask(audit.RecordStart());
  auto result = client.Run(operation, std::forward<decltype(arguments)>(arguments)...);
  client.GetLoop().RunTask(audit.RecordResult(result ? Status() : std::unexpected(result.error())));
  return result;
}

}  // namespace walbd

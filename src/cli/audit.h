#pragma once

// Writes the lines of metadata/audit_log.h on behalf of this process.

#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "cli/cluster_client.h"

namespace walbd {

// Prefixes each of `actions` with the time, the certificate, and the local user and host. If etcd
// fails, it logs the lines instead, because the actions have happened.
Task<> RecordAudit(KeyValueStore& store, std::vector<std::string> actions);

// Appends an operation that ended with `status` to `actions`, unless it was refused.
void AddAuditedAction(std::string action, const Status& status, std::vector<std::string>& actions);

// Records `action`, such as "delete volume vm1", unless `result` is a refusal. Returns `result`.
template <typename T>
Result<T> AuditResult(ClusterClient& client, std::string action, Result<T> result) {
  std::vector<std::string> actions;
  AddAuditedAction(std::move(action), result ? Status() : std::unexpected(result.error()), actions);
  client.GetLoop().RunTask(RecordAudit(client.GetAccess().metadata, std::move(actions)));
  return result;
}

}  // namespace walbd

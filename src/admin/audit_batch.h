#pragma once

// Writes the lines of metadata/audit_log.h on behalf of this process.

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "controller/admin.h"

namespace walbd {

// The audit lines of `actions`, such as "delete volume vm1". Each starts with the time, the
// certificate, and the local user and host or the controller that serves `requester`. `store`
// outlives it.
class AuditBatch {
 public:
  AuditBatch(KeyValueStore& store, std::vector<std::string> actions,
             const PeerIdentity* requester = nullptr);
  AuditBatch(ClusterAccess cluster, std::vector<std::string> actions)
      : AuditBatch(cluster.metadata, std::move(actions), cluster.requester) {}

  // Writes the lines as "not confirmed", which is what an interrupted command leaves.
  Task<> RecordStart();
  // Replaces them. `results` has one element for each action. If etcd fails, it logs the lines.
  Task<> RecordResults(std::vector<Status> results);
  // For actions that succeed or fail together.
  Task<> RecordResult(const Status& result) {
    return RecordResults(std::vector<Status>(actions_.size(), result));
  }

 private:
  KeyValueStore& store_;
  const uint64_t batch_id_;
  const std::vector<std::string> actions_;
  const std::string author_;
};

// Returns the line of an `action` that the local user has done now as `actor`, without a
// certificate.
std::string FormatLocalAuditLine(std::string_view actor, std::string_view action);

// Runs `change`, which has not started, and records `action` before and after it.
template <typename T>
Task<Result<T>> RunAudited(ClusterAccess cluster, std::string action, Task<Result<T>> change) {
  AuditBatch audit(cluster, std::vector(1, action));
  co_await audit.RecordStart();
  Result<T> result = co_await std::move(change);
  const Status status = result ? Status() : std::unexpected(result.error());
  co_await audit.RecordResult(status);
  co_return result;
}

}  // namespace walbd

#pragma once

// Who deleted, took over, recovered, granted or revoked what. Each line is one key in etcd, and the
// controllers copy it to their logs.

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "metadata/key_value_store.h"

namespace walbd {

inline constexpr size_t kMaxAuditLineCount = 10'000;

// `batch_id` is random. A second call with the same id replaces the lines of the first.
Task<Status> WriteAuditLines(KeyValueStore& store, uint64_t batch_id,
                             std::vector<std::string> lines);
// Returns the entries in the order in which they were written. Each value is a line.
Task<Result<RangePage>> ReadAuditLog(KeyValueStore& store);
// Logs each line that is written or replaced from now on, and deletes the oldest ones beyond
// kMaxAuditLineCount. It survives any outage of etcd, and never returns.
Task<> FollowAuditLog(KeyValueStore& store);

}  // namespace walbd

#pragma once

// Two running gateways must not have one name: attachments, handovers and grants refer to it. The
// value of a gateway's liveness key identifies its process. The name is free once that key has
// expired, or at once if this kernel shows that the process has exited.

#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "metadata/key_value_store.h"
#include "metadata/records.h"

namespace walbd {

// Returns the value for the liveness key of this process: its host name, pid, start time and pid
// namespace.
std::string DescribeOwnProcess();

// Returns the liveness key of `record`'s name. Fails with kAlreadyExists if a process other than
// `own_process` holds the name.
Task<Result<KeyValue>> CheckGatewayName(KeyValueStore& store, GatewayRecord record,
                                        std::string own_process);

// Reserves the name for a Registration that follows within kLeaseTimeToLive. Fails with
// kAlreadyExists if its holder keeps running. It waits for as long as etcd is unreachable.
Task<Status> ClaimGatewayName(KeyValueStore& store, GatewayRecord record, std::string own_process);

// Returns a printable line for each name under which two gateways are running.
Task<Result<std::vector<std::string>>> ListGatewayNameConflicts(KeyValueStore& store);

}  // namespace walbd

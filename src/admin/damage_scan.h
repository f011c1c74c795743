#pragma once

#include <cstdint>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "controller/cluster_status.h"
#include "protocol/store_client.h"

namespace walbd {

// Reads every allocated block of `member`, which makes its store count the damaged ones. Returns
// whether a block stays damaged or unreadable there although one of `peers` has it intact. All of
// them can serve, and have resolved addresses. Fails with kUnavailable if one does not answer.
Task<Result<bool>> ScanForExclusiveDamage(StoreClient& client, MemberStatus member,
                                          std::vector<MemberStatus> peers);

}  // namespace walbd

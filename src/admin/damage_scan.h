#pragma once

#include <cstdint>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "controller/cluster_status.h"
#include "protocol/store_client.h"

namespace walbd {

// Reads every allocated block of `member`, and what it has preserved for the snapshots of `layout`,
// which makes its store count and repair the damaged ones. Returns whether a block stays damaged or
// unreadable there although one of `peers` that can serve has it intact. A suspect peer only makes
// the scan wait for the repair. All have resolved addresses. Fails with kUnavailable if one that
// can serve does not answer.
Task<Result<bool>> ScanForExclusiveDamage(StoreClient& client, const VolumeLayout& layout,
                                          MemberStatus member, std::vector<MemberStatus> peers);

}  // namespace walbd

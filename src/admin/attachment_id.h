#pragma once

// The id of a named attachment in an export name (ExportName::attachment_id). A gateway of release
// 0.4 rejects such a name, so the id is 0 until the cluster has switched to format version 5.

#include <cstdint>
#include <string>

#include "base/result.h"
#include "controller/admin.h"

namespace walbd {

Task<Result<bool>> MayExportAttachmentIds(ClusterAccess cluster);

// Also returns 0 if no replica shows the attachment to this process, because it may be created
// later.
Task<Result<uint64_t>> FindExportedAttachmentId(ClusterAccess cluster, std::string volume_name,
                                                std::string attachment_name);

}  // namespace walbd

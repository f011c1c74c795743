#pragma once

#include "base/result.h"
#include "controller/admin.h"
#include "gateway/export_name.h"

namespace walbd {

// Whether `volume` shows the named attachment of `export_name`, and not a later one of its name.
bool HasNamedAttachment(const VolumeStatus& volume, const ExportName& export_name);

// Returns true only on proof that the named attachment of `export_name`, which has a volume id, has
// ended: a quorum of the replicas lacks it or refuses this gateway, or the volume has a tombstone.
// A missing record is no proof, because etcd may have lost it.
Task<Result<bool>> IsAttachmentFenced(ClusterAccess cluster, ExportName export_name);

}  // namespace walbd

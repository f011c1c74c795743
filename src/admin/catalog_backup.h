#pragma once

// Backups of the records in etcd. The comments at the top of controller/admin.h apply.
//
// A backup is one line of JSON, and a second line with the 128-bit hash of the first.

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "controller/admin.h"

namespace walbd {

struct CatalogBackup {
  size_t CountVolumes() const;

  ClusterRecord cluster;
  std::vector<KeyValue> entries;  // In ascending order of key, without revisions.
};

// Reads every durable record at one revision. Fails while the catalog is unconfirmed.
Task<Result<CatalogBackup>> CreateCatalogBackup(ClusterAccess cluster);

std::string EncodeCatalogBackup(const CatalogBackup& backup);
// Fails with kInvalidArgument for another kind of file, with kCorruption for a damaged backup, and
// with kUnsupported for one of a later release.
Result<CatalogBackup> DecodeCatalogBackup(std::string_view text);

// Adds the records of `backup` that etcd lacks, and leaves the catalog unconfirmed. It replaces no
// record, and skips a volume whose id has a record or a tombstone. etcd may be empty. Returns the
// number of volume records that it has added. RebuildCatalog adds the later volumes.
Task<Result<size_t>> RestoreCatalogBackup(ClusterAccess cluster, CatalogBackup backup);

}  // namespace walbd

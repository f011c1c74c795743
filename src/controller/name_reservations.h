#pragma once

// A volume that has replicas and no record keeps its name through a key under
// keys::kReservedNamePrefix, whose value lists the volume ids. Catalog::GetVolume reports such a
// name as neither absent nor free.

#include <cstdint>
#include <map>

#include "controller/admin.h"
#include "controller/survey.h"

namespace walbd {

struct StoredVolume {
  Member newest_replica;
  uint64_t generation = 0;  // Of its layout.
};

// By volume id.
using StoredVolumes = std::map<uint64_t, StoredVolume>;

StoredVolumes ListStoredVolumes(const Topology& topology, const Survey& survey);

// Reserves the names of the `volumes` that have neither a record nor a tombstone that covers them,
// and releases those of the volumes that have one now. With `has_all_stores`, `volumes` is
// complete, and the names of all other volumes are released too.
Task<Status> UpdateNameReservations(ClusterAccess cluster, StoredVolumes volumes,
                                    bool has_all_stores);

// Succeeds only if neither etcd nor a store that answers has a volume `name`, and fails with
// kAlreadyExists if it has a record. Unlike Catalog::GetVolume, it does not rely on a report of a
// loss of etcd, which takes time. It surveys every store.
Task<Status> CheckVolumeIsAbsent(ClusterAccess cluster, std::string name);

}  // namespace walbd

#pragma once

// What a volume's health depends on beside its own replicas: its ancestors, and its rollback.

#include <span>

#include "controller/admin.h"

namespace walbd {

// The owner name of the session of an incremental import.
inline constexpr const char* kImportOwnerName = "walbd volume import";

// `volumes` are those of the catalog, in ascending order of name.
void AddDependentHealth(std::span<VolumeStatus> volumes);
// The same for one volume. It inspects the ancestors.
Task<Status> FetchDependentHealth(ClusterAccess cluster, VolumeStatus& volume);

}  // namespace walbd

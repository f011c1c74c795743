#include "controller/clone_health.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string>

#include "controller/assessment.h"
#include "io/tls/credentials.h"
#include "metadata/volume_tracker.h"

namespace walbd {
namespace {

void MarkUnavailable(VolumeStatus& volume, const std::string& problem) {
  volume.problem = volume.problem.empty() ? problem : problem + "; " + volume.problem;
  volume.health = Health::kUnavailable;
}

void CheckRollback(VolumeStatus& volume) {
  // A running import is the volume's client, although its layout has a rollback.
  if (volume.record.layout.settings.rollback && volume.owner_name != kImportOwnerName)
    MarkUnavailable(volume, "it is being rolled back, and admits no client until that ends");
}

// Stores do not show a confined gateway the replicas of an ancestor.
bool CanSeeAncestors() {
  const std::shared_ptr<tls::Credentials> credentials = tls::GetProcessCredentials();
  return !credentials || !credentials->GetIdentity().is_confined;
}

// `status` is that of the volume with the ancestor's id, or null.
void CheckAncestor(VolumeStatus& clone, const Ancestor& ancestor, const VolumeStatus* status) {
  std::string problem;
  if (status == nullptr) {
    problem = "is not in the catalog";
  } else if (!status->record.layout.settings.snapshots.HasId(ancestor.snapshot_id)) {
    problem = fmt::format("lacks snapshot {:016x}", ancestor.snapshot_id);
  } else if (FindMember(*status, CanServe) == nullptr && CanSeeAncestors()) {
    problem = "has no replica that can serve reads";
  } else if (FindMember(*status, CanServe) != nullptr &&
             std::ranges::none_of(status->members, [&ancestor](const MemberStatus& member) {
               return CanServe(member) && !member.replica->LacksSnapshot(ancestor.snapshot_id);
             })) {
    problem = fmt::format("has no readable copy of snapshot {:016x}", ancestor.snapshot_id);
  } else {
    return;
  }
  MarkUnavailable(clone, fmt::format("its ancestor {} {}", ancestor.volume_name, problem));
}

}  // namespace

void AddDependentHealth(std::span<VolumeStatus> volumes) {
  absl::flat_hash_map<uint64_t, const VolumeStatus*> volumes_by_id;
  for (const VolumeStatus& volume : volumes)
    volumes_by_id[volume.record.layout.volume_id] = &volume;
  for (VolumeStatus& volume : volumes) {
    CheckRollback(volume);
    for (const Ancestor& ancestor : volume.record.layout.settings.clone.ancestors) {
      CheckAncestor(volume, ancestor, volumes_by_id[ancestor.volume_id]);
    }
  }
}

Task<Status> FetchDependentHealth(ClusterAccess cluster, VolumeStatus& volume) {
  CheckRollback(volume);
  VolumeTracker tracker(cluster.metadata);
  for (const Ancestor& ancestor : volume.record.layout.settings.clone.ancestors) {
    const Result<VolumeRecord> record =
        co_await tracker.FindVolume(ancestor.volume_id, ancestor.volume_name);
    if (!record) {
      CheckAncestor(volume, ancestor, nullptr);
      continue;
    }
    const Result<VolumeInspection> inspection =
        co_await InspectVolume(cluster, record->layout.name);
    if (!inspection) co_return std::unexpected(inspection.error());
    CheckAncestor(volume, ancestor, &inspection->status);
  }
  co_return Status();
}

}  // namespace walbd

#include "controller/clone_health.h"

#include <algorithm>
#include <string>

#include "controller/assessment.h"
#include "io/tls/credentials.h"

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

// `status` is that of the volume with the ancestor's name, or null.
void CheckAncestor(VolumeStatus& clone, const Ancestor& ancestor, const VolumeStatus* status) {
  std::string problem;
  if (status == nullptr || status->record.layout.volume_id != ancestor.volume_id) {
    problem = "is not in the catalog";
  } else if (!status->record.layout.settings.snapshots.HasId(ancestor.snapshot_id)) {
    problem = fmt::format("lacks snapshot {:016x}", ancestor.snapshot_id);
  } else if (FindMember(*status, CanServe) == nullptr && CanSeeAncestors()) {
    problem = "has no replica that can serve reads";
  } else {
    return;
  }
  MarkUnavailable(clone, fmt::format("its ancestor {} {}", ancestor.volume_name, problem));
}

}  // namespace

void AddDependentHealth(std::span<VolumeStatus> volumes) {
  const auto get_name = [](const VolumeStatus& volume) -> const std::string& {
    return volume.record.layout.name;
  };
  for (VolumeStatus& volume : volumes) {
    CheckRollback(volume);
    for (const Ancestor& ancestor : volume.record.layout.settings.clone.ancestors) {
      const auto found = std::ranges::equal_range(volumes, ancestor.volume_name, {}, get_name);
      CheckAncestor(volume, ancestor, found.empty() ? nullptr : &found.front());
    }
  }
}

Task<Status> FetchDependentHealth(ClusterAccess cluster, VolumeStatus& volume) {
  CheckRollback(volume);
  for (const Ancestor& ancestor : volume.record.layout.settings.clone.ancestors) {
    const Result<VolumeInspection> inspection =
        co_await InspectVolume(cluster, ancestor.volume_name);
    if (!inspection && inspection.error().code != ErrorCode::kNotFound)
      co_return std::unexpected(inspection.error());
    CheckAncestor(volume, ancestor, inspection ? &inspection->status : nullptr);
  }
  co_return Status();
}

}  // namespace walbd

#include "cli/status/catalog_problems.h"

#include <algorithm>

#include "metadata/catalog_epoch.h"

namespace walbd {
namespace {

// Returns "COUNT (FIRST, SECOND and more)".
std::string FormatCountedItems(const auto& items, auto describe) {
  constexpr size_t kMaxDescribedItems = 4;
  std::string text;
  for (size_t index = 0; index < std::min(items.size(), kMaxDescribedItems); ++index) {
    text += (index == 0 ? "" : "; ") + describe(items[index]);
  }
  return fmt::format("{} ({}{})", items.size(), text,
                     items.size() > kMaxDescribedItems ? " and more" : "");
}

}  // namespace

std::string DescribeKeptReplica(const KeptReplica& replica) {
  return fmt::format("{:016x} of {} on {}, whose log ends at epoch {}, seq {}", replica.replica_id,
                     replica.volume_name, replica.node_name, replica.last_position.epoch,
                     replica.last_position.seq);
}

std::vector<Problem> ListCatalogProblems(const ClusterStatus& cluster) {
  const CatalogStatus& catalog = cluster.catalog;
  std::vector<Problem> problems;
  if (!catalog.is_confirmed) {
    problems.push_back(
        {fmt::format("The catalog is unconfirmed: etcd has lost data or was restored{}{}",
                     catalog.absent_stores.empty() ? "" : ", and ", catalog.absent_stores),
         fmt::format("No volume can be newly attached, deleted or recovered. {}.",
                     kConfirmationAdvice)});
  }
  if (!cluster.kept_replicas.empty()) {
    problems.push_back(
        {"Replicas that a forced recovery has kept: " +
             FormatCountedItems(cluster.kept_replicas, DescribeKeptReplica),
         "They may have writes that the volume lacks. To use one instead of the volume's present "
         "content, run `walbd volume force-recover NAME --from ID`. Otherwise run `walbd volume "
         "discard-kept NAME`."});
  }
  if (!catalog.undeleted_volumes.empty()) {
    const auto describe = [](const VolumeLayout& layout) {
      return fmt::format("{}, id {:016x}", layout.name, layout.volume_id);
    };
    problems.push_back({"Deleted volumes that may have been written after their deletion: " +
                            FormatCountedItems(catalog.undeleted_volumes, describe),
                        "etcd had lost the deletion, so they were kept. Delete each again, or run "
                        "`walbd catalog rebuild ID` to keep it."});
  }
  if (!catalog.pending_deletions.empty()) {
    const auto describe = [](const PendingDeletion& deletion) { return deletion.volume_name; };
    problems.push_back(
        {"Pending deletions: " + FormatCountedItems(catalog.pending_deletions, describe),
         "A loss of etcd would undo them. A controller completes them when two nodes answer."});
  }
  return problems;
}

}  // namespace walbd

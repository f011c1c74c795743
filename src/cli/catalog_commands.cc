#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "admin/catalog_rebuild.h"
#include "cli/cluster_command.h"
#include "cli/commands.h"
#include "metadata/catalog.h"
#include "metadata/format_status.h"

namespace walbd {
namespace {

struct RebuildArguments {
  RebuildOptions options;
  bool prints_json = false;
};

std::string DescribeOutcome(const UnrecordedVolume& volume) {
  switch (volume.outcome) {
    case RebuildOutcome::kStoreAbsent:
      return "a member's store is not registered or does not answer; start its node, or pass "
             "--ignore-absent-stores if it is gone and two other replicas answer";
    case RebuildOutcome::kNoQuorum:
      return "too few replicas are left, as after a deletion; pass its id to restore it for "
             "`volume force-recover` or `volume delete`";
    case RebuildOutcome::kReplicaDeleted:
      return "a store no longer has its replica, as after a deletion with --ignore-unreachable; "
             "pass its id to restore it";
    case RebuildOutcome::kNameConflict:
      return "another volume has its name; delete that one if it is outdated, or pass this id, "
             "which renames this volume unless it is in use";
    default:
      return volume.error;
  }
}

Json FormatVolumesAsJson(const std::vector<UnrecordedVolume>& volumes) {
  Json array = Json::array();
  for (const UnrecordedVolume& volume : volumes) {
    array.push_back({{"name", volume.layout.name},
                     {"id", FormatId(volume.layout.volume_id)},
                     {"size_bytes", volume.layout.size_bytes},
                     {"replica_count", volume.replica_count},
                     {"owner", volume.owner_name},
                     {"outcome", GetRebuildOutcomeName(volume.outcome)},
                     {"error", DescribeOutcome(volume)}});
  }
  return array;
}

void PrintVolumes(const std::vector<UnrecordedVolume>& volumes, const RebuildOptions& options) {
  size_t restored_count = 0;
  for (const UnrecordedVolume& volume : volumes) {
    const bool is_restored = volume.outcome == RebuildOutcome::kRestored;
    restored_count += is_restored ? 1 : 0;
    if (is_restored && options.volume_ids.empty()) continue;
    fmt::print("{} (id {}, {}, {} replicas{}){}\n", volume.layout.name,
               FormatId(volume.layout.volume_id), FormatSize(volume.layout.size_bytes),
               volume.replica_count,
               volume.owner_name.empty() ? "" : ", attached by " + volume.owner_name,
               is_restored ? "" : " is skipped: " + DescribeOutcome(volume));
  }
  fmt::print("{} {} of {} volumes that had no record\n",
             options.is_dry_run ? "Would restore" : "Restored", restored_count, volumes.size());
}

// An etcd that has lost its data has no cluster id either, until a controller restarts.
Status RestoreClusterId(const Config& config) {
  const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Create(config);
  if (!client) return std::unexpected(client.error());
  Status applied = (*client)->GetLoop().RunTask((*client)->ApplyAccessPolicy());
  if (!applied) return applied;
  Catalog catalog((*client)->GetAccess().metadata);
  const Result<uint64_t> cluster_id = (*client)->GetLoop().RunTask(
      catalog.InitializeCluster(config.cluster_id, config.initial_format_version));
  if (!cluster_id) return std::unexpected(cluster_id.error());
  return {};
}

// Raises the cluster's format version if etcd has lost the switch. The volume records to restore
// may need that version, and a controller, which would also raise it, may not be running.
Task<Status> RestoreFormatVersion(ClusterAccess cluster) {
  const Result<FormatStatus> status = co_await ReadFormatStatus(cluster.metadata);
  if (!status) co_return std::unexpected(status.error());
  if (!status->HasLostSwitch()) co_return Status();
  const Status raised = co_await RaiseClusterFormatVersion(cluster.metadata, *status);
  co_return !raised && raised.error().code == ErrorCode::kConflict ? Status() : raised;
}

Status RunRebuild(const Config& config, const RebuildArguments& arguments) {
  if (Status restored = RestoreClusterId(config); !restored) return restored;
  const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Connect(config);
  if (!client) return std::unexpected(client.error());
  if (Status restored = (*client)->Run(RestoreFormatVersion); !restored) return restored;
  const RebuildOptions& options = arguments.options;
  const Result<RebuildReport> report = (*client)->Run(RebuildCatalog, options);
  if (!report) return std::unexpected(report.error());
  if (arguments.prints_json) {
    PrintJson(FormatVolumesAsJson(report->volumes));
  } else {
    PrintVolumes(report->volumes, options);
  }
  std::vector<std::string> failures;
  const auto skipped_count = std::ranges::count_if(
      report->volumes,
      [](const UnrecordedVolume& volume) { return volume.outcome != RebuildOutcome::kRestored; });
  if (skipped_count > 0) failures.push_back(fmt::format("{} volumes were skipped", skipped_count));
  if (!report->silent_node_names.empty() && !options.ignores_absent_stores &&
      options.volume_ids.empty()) {
    failures.push_back(fmt::format(
        "stores of {} do not answer, and may hold volumes without a record; start them, or pass "
        "--ignore-absent-stores if they are gone",
        fmt::join(report->silent_node_names, ", ")));
  }
  if (failures.empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "{}", fmt::join(failures, "; "));
}

}  // namespace

void AddCatalogCommands(CommandLine& command_line) {
  auto arguments = std::make_shared<RebuildArguments>();
  CLI::App& catalog =
      *command_line.GetRoot().add_subcommand("catalog", "Repair the records in etcd");
  command_line.AddConfigOption(catalog);
  CLI::App& rebuild = *catalog.add_subcommand(
      "rebuild", "Restore missing volume records from the stores, after etcd has lost data");
  const auto parse_ids = [arguments](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      if (absl::SimpleHexAtoi(text, &arguments->options.volume_ids.emplace_back())) continue;
      throw CLI::ValidationError("ID", fmt::format("'{}' is not a hexadecimal volume id", text));
    }
  };
  rebuild.add_option_function<std::vector<std::string>>(
      "ID", parse_ids, "Restore only these volumes, even if they would be skipped");
  rebuild.add_flag("--dry-run", arguments->options.is_dry_run, "Restore no volume record");
  rebuild.add_flag("--ignore-absent-stores", arguments->options.ignores_absent_stores,
                   "Restore volumes that have a quorum although a member's store is absent");
  AddJsonFlag(rebuild, arguments->prints_json);
  command_line.SetConfiguredAction(
      rebuild, [arguments](const Config& config) { return RunRebuild(config, *arguments); });
}

}  // namespace walbd

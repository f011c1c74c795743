#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "admin/catalog_backup.h"
#include "admin/catalog_rebuild.h"
#include "cli/cluster_command.h"
#include "cli/commands.h"
#include "config/files.h"
#include "io/durable_file.h"
#include "metadata/catalog.h"
#include "metadata/format_status.h"

namespace walbd {
namespace {

struct CatalogArguments {
  RebuildOptions options;
  std::string path;  // Of a backup.
};

std::string DescribeOutcome(const UnrecordedVolume& volume) {
  switch (volume.outcome) {
    case RebuildOutcome::kStoreAbsent:
      return "a member's store is not registered or does not answer; start its node, or pass "
             "--ignore-absent-stores if it is gone and two other replicas answer";
    case RebuildOutcome::kNoQuorum:
      return "too few replicas are left, as after a deletion; pass its id to restore it for "
             "`volume force-recover` or `volume delete`";
    case RebuildOutcome::kNameConflict:
      return "another volume has its name; delete that one if it is outdated, or pass this id, "
             "which renames this volume unless it is in use or has been cloned";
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

void PrintConfirmation(const ConfirmationReport& report) {
  for (const uint64_t volume_id : report.deleted_volume_ids) {
    fmt::print("Volume id {} is deleted again\n", FormatId(volume_id));
  }
  if (report.was_unconfirmed && report.absent_stores.empty()) {
    fmt::print("The catalog is confirmed\n");
  }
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

Status RunRebuild(const Config& config, const CatalogArguments& arguments) {
  if (Status restored = RestoreClusterId(config); !restored) return restored;
  const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Connect(config);
  if (!client) return std::unexpected(client.error());
  if (Status restored = (*client)->Run(RestoreFormatVersion); !restored) return restored;
  const RebuildOptions& options = arguments.options;
  const Result<RebuildReport> report = (*client)->Run(RebuildCatalog, options);
  if (!report) return std::unexpected(report.error());
  if (IsJsonOutput()) {
    PrintJson(FormatVolumesAsJson(report->volumes));
  } else {
    PrintVolumes(report->volumes, options);
    PrintConfirmation(report->confirmation);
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
  if (!report->confirmation.absent_stores.empty() && options.volume_ids.empty()) {
    failures.push_back(
        report->silent_node_names.empty()
            ? fmt::format("the catalog stays unconfirmed, because {}; start every node, or pass "
                          "--ignore-absent-stores if some are gone",
                          report->confirmation.absent_stores)
            : "the catalog stays unconfirmed until then");
  }
  if (failures.empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "{}", fmt::join(failures, "; "));
}

Status RunBackup(ClusterClient& client, const CatalogArguments& arguments) {
  std::error_code error;
  if (std::filesystem::exists(std::filesystem::symlink_status(arguments.path, error))) {
    return MakeError(ErrorCode::kAlreadyExists, "'{}' exists; name a new file", arguments.path);
  }
  const Result<CatalogBackup> backup = client.Run(CreateCatalogBackup);
  if (!backup) return std::unexpected(backup.error());
  Status written = WriteDurableFile(arguments.path, EncodeCatalogBackup(*backup));
  if (written) {
    PrintResult({{"path", arguments.path}, {"volume_count", backup->CountVolumes()}},
                fmt::format("Wrote the catalog, with {} volumes, to {}\n", backup->CountVolumes(),
                            arguments.path));
  }
  return written;
}

Result<CatalogBackup> ReadBackupFile(const std::string& path, uint64_t cluster_id) {
  constexpr uint64_t kMaxBackupSize = 8 * kGiB;  // The most that etcd is recommended to hold.
  std::ifstream file(path, std::ios::binary);
  if (!file) return MakeFileError("open", path);
  std::error_code error;
  std::ostringstream text;
  if (std::filesystem::file_size(path, error) <= kMaxBackupSize) text << file.rdbuf();
  Result<CatalogBackup> backup = DecodeCatalogBackup(text.view());
  if (!backup) {
    return MakeError(backup.error().code, "cannot restore '{}': {}", path, backup.error().message);
  }
  if (backup->cluster.cluster_id == cluster_id) return backup;
  return MakeError(ErrorCode::kInvalidArgument,
                   "cannot restore '{}': it is of cluster {}, and the configuration is of {}", path,
                   FormatId(backup->cluster.cluster_id), FormatId(cluster_id));
}

Status RunRestore(const Config& config, const CatalogArguments& arguments) {
  const Result<CatalogBackup> backup = ReadBackupFile(arguments.path, config.cluster_id);
  if (!backup) return std::unexpected(backup.error());
  if (Status restored = RestoreClusterId(config); !restored) return restored;
  const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Connect(config);
  if (!client) return std::unexpected(client.error());
  const Result<size_t> volume_count = (*client)->Run(RestoreCatalogBackup, *backup);
  if (!volume_count) return (*client)->AddRoleHint(std::unexpected(volume_count.error()));
  fmt::print("Restored {} of the backup's {} volumes\n", *volume_count, backup->CountVolumes());
  std::fflush(stdout);
  return RunRebuild(config, arguments);
}

}  // namespace

void AddCatalogCommands(CommandLine& command_line) {
  auto arguments = std::make_shared<CatalogArguments>();
  CLI::App& catalog = *command_line.GetRoot().add_subcommand(
      "catalog", "Back up, restore and repair the records in etcd");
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
  command_line.SetConfiguredAction(
      rebuild, [arguments](const Config& config) { return RunRebuild(config, *arguments); });

  CLI::App& backup = *catalog.add_subcommand("backup", "Write the records in etcd to a new file");
  SetClusterAction(command_line, backup, arguments, RunBackup);
  CLI::App& restore = *catalog.add_subcommand(
      "restore", "Add the records of a backup that etcd lacks, and then rebuild the catalog");
  command_line.SetConfiguredAction(
      restore, [arguments](const Config& config) { return RunRestore(config, *arguments); });
  for (CLI::App* command : {&backup, &restore}) {
    command->add_option("FILE", arguments->path, "Backup file")->required();
  }
  for (CLI::App* command : {&rebuild, &restore}) {
    command_line.UseGenericExitStatus(*command);
    command->add_flag("--ignore-absent-stores", arguments->options.ignores_absent_stores,
                      "Give up the absent stores: confirm the catalog without them, and restore "
                      "the volumes that have a quorum");
  }
}

}  // namespace walbd

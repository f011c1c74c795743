#include <memory>
#include <string>

#include "admin/operations.h"
#include "cli/cluster_command.h"
#include "cli/confirmation.h"
#include "cli/volume/commands.h"
#include "cli/volume/progress_bar.h"

namespace walbd {
namespace {

struct RestoreArguments {
  std::string name;
  std::string snapshot_name;
  bool abandons = false;
  bool is_confirmed = false;
};

Result<VolumeLayout> FlattenWithProgress(ClusterClient& client, const std::string& name) {
  ProgressBar progress("Flattening");
  const auto update_progress = [&progress](uint64_t done_block_count, uint64_t block_count) {
    progress.Update(done_block_count * kBlockSize, block_count * kBlockSize);
  };
  return client.Execute(FlattenVolumeOperation{name, update_progress});
}

Status RunFlatten(ClusterClient& client, const RestoreArguments& arguments) {
  const Result<VolumeLayout> layout = FlattenWithProgress(client, arguments.name);
  if (!layout) return std::unexpected(layout.error());
  PrintResult(ToJson(*layout), fmt::format("Volume {} has no parent\n", arguments.name));
  return {};
}

Status RunAbandonRollback(ClusterClient& client, const RestoreArguments& arguments) {
  Status status =
      Confirm(arguments.is_confirmed,
              fmt::format("leave volume '{}' with a mix of its old content and the snapshot's",
                          arguments.name));
  if (status) status = client.Execute(AbandonRollbackOperation{arguments.name});
  if (!status) return status;
  PrintResult({{"name", arguments.name}},
              fmt::format("Volume {} is not being rolled back\n", arguments.name));
  return {};
}

Status RunRollback(ClusterClient& client, const RestoreArguments& arguments) {
  if (arguments.abandons) return RunAbandonRollback(client, arguments);
  const Status confirmed = Confirm(
      arguments.is_confirmed, fmt::format("discard the changes to volume '{}' since snapshot {}",
                                          arguments.name, arguments.snapshot_name));
  if (!confirmed) return confirmed;
  const Result<uint64_t> size_bytes =
      client.Execute(RollBackVolumeOperation{arguments.name, arguments.snapshot_name});
  if (!size_bytes) return std::unexpected(size_bytes.error());
  PrintResult({{"name", arguments.name},
               {"snapshot", arguments.snapshot_name},
               {"restored_bytes", *size_bytes}},
              fmt::format("Rolled volume {} back to snapshot {} ({} had changed)\n", arguments.name,
                          arguments.snapshot_name, FormatSize(*size_bytes)));
  return {};
}

}  // namespace

void AddFlattenAndRollbackCommands(CommandLine& command_line, CLI::App& volume) {
  auto arguments = std::make_shared<RestoreArguments>();
  CLI::App& flatten = *volume.add_subcommand(
      "flatten", "End a clone's dependence on its parent, even while it is attached");
  SetClusterAction(command_line, flatten, arguments, RunFlatten);
  AddVolumeName(flatten, arguments->name);

  CLI::App& rollback =
      *volume.add_subcommand("rollback", "Return a volume that is not attached to a snapshot");
  SetClusterAction(command_line, rollback, arguments, RunRollback);
  AddVolumeName(rollback, arguments->name);
  CLI::Option* snapshot = AddNameOption(rollback, "--snapshot", arguments->snapshot_name,
                                        "snapshot", "The snapshot. Newer ones are kept");
  rollback
      .add_flag("--abandon", arguments->abandons,
                "End a rollback that cannot finish, and keep the mixed content")
      ->excludes(snapshot);
  rollback.add_flag("-y,--yes", arguments->is_confirmed, "Do not ask for confirmation");
  SetUsageCheck(rollback, [arguments]() -> Status {
    if (arguments->abandons || !arguments->snapshot_name.empty()) return {};
    return MakeError(ErrorCode::kInvalidArgument, "--snapshot is required");
  });
}

}  // namespace walbd

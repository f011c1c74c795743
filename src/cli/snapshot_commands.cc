#include <fmt/chrono.h>

#include <memory>
#include <string>
#include <vector>

#include "cli/cluster_command.h"
#include "cli/commands.h"
#include "cli/confirmation.h"
#include "cli/text_table.h"

namespace walbd {
namespace {

struct SnapshotArguments {
  std::string volume_name;
  std::string name;
  std::vector<std::string> creation_names;  // The volumes, and then the snapshot.
  bool is_confirmed = false;
  bool is_idempotent = false;
};

Json FormatSnapshotJson(const std::string& volume_name, const SnapshotRecord& snapshot) {
  return {{"volume", volume_name},
          {"name", snapshot.name},
          {"id", fmt::format("{:016x}", snapshot.id)},
          {"size_bytes", snapshot.size_bytes},
          {"unix_time_s", snapshot.unix_time_s}};
}

// One volume has an object as its result, and several have an array.
Status RunCreateSnapshot(ClusterClient& client, const SnapshotArguments& arguments) {
  const std::vector<std::string>& names = arguments.creation_names;
  const CreateSnapshotOperation operation{
      {names.begin(), names.end() - 1}, names.back(), arguments.is_idempotent};
  const Result<std::vector<SnapshotRecord>> snapshots = client.Execute(operation);
  if (!snapshots) return std::unexpected(snapshots.error());
  Json elements = Json::array();
  std::string text;
  for (size_t index = 0; index < snapshots->size(); ++index) {
    elements.push_back(FormatSnapshotJson(names[index], (*snapshots)[index]));
    text += fmt::format("Created snapshot {} of volume {}\n", operation.name, names[index]);
  }
  PrintResult(elements.size() == 1 ? elements.front() : elements, text);
  return {};
}

Status RunDeleteSnapshot(ClusterClient& client, const SnapshotArguments& arguments) {
  const std::string subject =
      fmt::format("snapshot {} of volume {}", arguments.name, arguments.volume_name);
  Status status = Confirm(arguments.is_confirmed, "delete " + subject);
  if (status)
    status = client.Execute(
        DeleteSnapshotOperation{arguments.volume_name, arguments.name, arguments.is_idempotent});
  if (!status) return status;
  if (IsJsonOutput()) {
    PrintJson({{"volume", arguments.volume_name}, {"name", arguments.name}});
  } else {
    fmt::print("Deleted {}\n", subject);
  }
  return {};
}

Status RunListSnapshots(ClusterClient& client, const SnapshotArguments& arguments) {
  const Result<std::vector<SnapshotStatus>> snapshots =
      client.Run(ListSnapshots, arguments.volume_name);
  if (!snapshots) return std::unexpected(snapshots.error());
  Json elements = Json::array();
  std::vector<TableRow> rows{{"NAME", "CREATED (UTC)", "SIZE", "ALLOCATED", "COPIES"}};
  for (const SnapshotStatus& snapshot : *snapshots) {
    const SnapshotRecord& record = snapshot.record;
    Json element = FormatSnapshotJson(arguments.volume_name, record);
    element["creating"] = record.IsCreating();
    element["copy_count"] = snapshot.copy_count;
    element["allocated_bytes"] = snapshot.allocated_bytes;
    elements.push_back(std::move(element));
    std::string time = "unknown";
    if (record.unix_time_s != 0)
      time = fmt::format("{:%F %T}", fmt::gmtime(static_cast<time_t>(record.unix_time_s)));
    rows.push_back({record.name, record.IsCreating() ? "not yet" : time,
                    FormatSize(record.size_bytes), FormatSize(snapshot.allocated_bytes),
                    std::to_string(snapshot.copy_count)});
  }
  IsJsonOutput() ? PrintJson(elements) : fmt::print("{}", FormatTable(rows));
  return {};
}

}  // namespace

void AddSnapshotCommands(CommandLine& command_line) {
  auto arguments = std::make_shared<SnapshotArguments>();
  CLI::App& parent =
      *command_line.GetRoot().add_subcommand("snapshot", "Keep a volume's content at one instant");
  command_line.AddConfigOption(parent);
  CLI::App& create = *parent.add_subcommand(
      "create", "Take a snapshot of volumes at one instant. The last name is the snapshot's");
  CLI::App& remove = *parent.add_subcommand("delete", "Delete a snapshot");
  CLI::App& list = *parent.add_subcommand("list", "List a volume's snapshots");
  SetClusterAction(command_line, create, arguments, RunCreateSnapshot);
  SetClusterAction(command_line, remove, arguments, RunDeleteSnapshot);
  SetClusterAction(command_line, list, arguments, RunListSnapshots);
  create
      .add_option("NAMES", arguments->creation_names,
                  "VOLUME... NAME: the volumes, and then the snapshot's name")
      ->required();
  SetUsageCheck(create, [arguments]() -> Status {
    const std::vector<std::string>& names = arguments->creation_names;
    if (names.size() < 2)
      return MakeError(ErrorCode::kInvalidArgument, "NAME is required after VOLUME");
    return ValidateSnapshotSpec({{names.begin(), names.end() - 1}, names.back()});
  });
  for (CLI::App* command : {&remove, &list}) {
    AddNameOption(*command, "VOLUME", arguments->volume_name, "volume", "Volume name")->required();
    if (command != &list)
      AddNameOption(*command, "NAME", arguments->name, "snapshot", "Snapshot name")->required();
  }
  create.add_flag("--if-not-exists", arguments->is_idempotent, "Succeed if the snapshot exists");
  remove.add_flag("--if-exists", arguments->is_idempotent, "Succeed if it does not exist");
  remove.add_flag("-y,--yes", arguments->is_confirmed, "Do not ask for confirmation");
}

}  // namespace walbd

#include <fmt/format.h>

#include <algorithm>

#include "admin/attachment_id.h"
#include "admin/replica_discard.h"
#include "admin/visible_status.h"
#include "cli/cluster_command.h"
#include "cli/commands.h"
#include "cli/confirmation.h"
#include "cli/status/catalog_problems.h"
#include "cli/status/status_text.h"
#include "cli/volume/attach_command.h"
#include "cli/volume/commands.h"
#include "cli/volume/label_options.h"
#include "cli/volume/progress_bar.h"
#include "cli/volume/settings_options.h"
#include "controller/assessment.h"

namespace walbd {
namespace {

struct VolumeArguments {
  std::string name;
  std::vector<std::string> names;  // Of `delete`.
  std::string new_name;
  CloneSource source;
  std::optional<uint64_t> volume_id;
  LabelFilter label_filter;
  bool is_idempotent = false;
  uint64_t size_bytes = 0;
  uint32_t count = 0;
  std::string gateway_name;
  std::string recovery_source;
  SettingsOptions settings;
  ExportAccess access = ExportAccess::kReadWrite;
  bool requires_tcp = false;
  std::string attachment_name;
  std::string snapshot_name;
  bool is_confirmed = false;
  bool ignores_unreachable = false;
  bool is_forced = false;
  bool is_client_stopped = false;
};

Status CreateManyVolumes(ClusterClient& client, const VolumeArguments& arguments,
                         const CreateVolumeOperation& volume) {
  auto results = client.Execute(CreateVolumeSeriesOperation{volume, arguments.count});
  if (!results) return std::unexpected(results.error());
  std::vector<VolumeLayout> layouts;
  std::optional<Error> first_error;
  for (Result<VolumeLayout>& layout : *results) {
    if (layout) {
      layouts.push_back(std::move(*layout));
    } else if (!first_error) {
      first_error = layout.error();
    }
  }
  PrintValue(layouts, [&](const auto& created) {
    return fmt::format("Created {} volume{} of {}\n", created.size(),
                       created.size() == 1 ? "" : "s",
                       FormatSize(created.empty() ? arguments.size_bytes : created[0].size_bytes));
  });
  if (!first_error) return {};
  return MakeError(first_error->code, "{} of {} volumes were not created; first error: {}",
                   arguments.count - layouts.size(), arguments.count, first_error->message);
}

Status PrintChangedLayout(const Result<VolumeLayout>& layout, std::string_view verb) {
  if (!layout) return std::unexpected(layout.error());
  PrintValue(*layout, [&](const VolumeLayout& changed) {
    return fmt::format("{} volume {} ({})\n", verb, changed.name, FormatSize(changed.size_bytes));
  });
  return {};
}

Status RunCreate(ClusterClient& client, const VolumeArguments& arguments) {
  CreateVolumeOperation volume{.name = arguments.name,
                               .size_bytes = arguments.size_bytes,
                               .settings = arguments.settings,
                               .allows_existing = arguments.is_idempotent};
  if (!arguments.source.volume_name.empty()) volume.source = arguments.source;
  if (arguments.count != 0) return CreateManyVolumes(client, arguments, volume);
  return PrintChangedLayout(client.Execute(volume), "Created");
}

Status RunResize(ClusterClient& client, const VolumeArguments& arguments) {
  const auto print_move = [](const std::string& text) { fmt::print(stderr, "{}\n", text); };
  return PrintChangedLayout(
      client.Execute(ResizeVolumeOperation{arguments.name, arguments.size_bytes, print_move}),
      "Resized");
}

Status RunRename(ClusterClient& client, const VolumeArguments& arguments) {
  return PrintChangedLayout(client.Execute(RenameVolumeOperation{arguments.name, arguments.new_name,
                                                                 arguments.volume_id}),
                            fmt::format("Renamed {} to", arguments.name));
}

Status RunList(ClusterClient& client, const VolumeArguments& arguments) {
  Result<ClusterStatus> cluster = client.Run(GetVisibleClusterStatus);
  if (!cluster) return std::unexpected(cluster.error());
  std::erase_if(cluster->volumes, [&](const VolumeStatus& volume) {
    return !arguments.label_filter.Matches(volume.record.layout.settings.labels);
  });
  PrintValue(cluster->volumes, FormatVolumeList);
  return {};
}

Status RunInfo(ClusterClient& client, const VolumeArguments& arguments) {
  const Result<VolumeStatus> volume = client.Run(GetVisibleVolumeStatus, arguments.name);
  if (!volume) return std::unexpected(volume.error());
  PrintValue(*volume, FormatVolumeDetails);
  return {};
}

std::string DescribeDeletion(const std::vector<VolumeLayout>& layouts) {
  uint64_t size_bytes = 0;
  for (const VolumeLayout& layout : layouts) size_bytes += layout.size_bytes;
  if (layouts.size() == 1) {
    return fmt::format("delete volume '{}' ({}) and its data", layouts.front().name,
                       FormatSize(size_bytes));
  }
  return fmt::format("delete these {} volumes ({}) and their data", layouts.size(),
                     FormatSize(size_bytes));
}

// If etcd does not answer, every deletion counts as pending.
void PrintDeletedVolumes(ClusterClient& client, const std::vector<VolumeLayout>& layouts) {
  Catalog catalog(client.GetAccess().metadata);
  Result<std::vector<PendingDeletion>> pending;
  if (!layouts.empty()) pending = client.GetLoop().RunTask(catalog.ListPendingDeletions());
  Json array = Json::array();
  for (const VolumeLayout& layout : layouts) {
    const bool is_pending =
        !pending || std::ranges::any_of(*pending, [&](const PendingDeletion& deletion) {
          return deletion.tombstone.volume_id == layout.volume_id;
        });
    array.emplace_back(ToJson(layout))["pending"] = is_pending;
    if (IsJsonOutput()) continue;
    fmt::print("Deleted volume {}{}\n", layout.name,
               is_pending ? " (pending: a loss of etcd can undo it until two nodes answer)" : "");
  }
  if (IsJsonOutput()) PrintJson(array);
}

Status RunDelete(ClusterClient& client, const VolumeArguments& arguments) {
  const Result<std::vector<VolumeLayout>> layouts =
      client.Run(FindLayouts, arguments.names, arguments.is_idempotent);
  if (!layouts) return std::unexpected(layouts.error());
  if (Status confirmed =
          Confirm(arguments.is_confirmed || layouts->empty(), DescribeDeletion(*layouts));
      !confirmed) {
    return confirmed;
  }
  const std::vector<Status> results = client.Execute(DeleteVolumesOperation{
      *layouts, arguments.ignores_unreachable, arguments.is_forced, arguments.is_idempotent});
  std::vector<VolumeLayout> deleted_layouts;
  Status status;
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index]) deleted_layouts.push_back((*layouts)[index]);
    if (status) status = results[index];
  }
  PrintDeletedVolumes(client, deleted_layouts);
  if (status || results.size() == 1) return status;
  return MakeError(status.error().code, "{} of {} volumes were not deleted; first error: {}",
                   results.size() - deleted_layouts.size(), results.size(), status.error().message);
}

Status RunUri(ClusterClient& client, const VolumeArguments& arguments) {
  const Result<uint64_t> attachment_id =
      client.Run(FindExportedAttachmentId, arguments.name, arguments.attachment_name);
  if (!attachment_id) return std::unexpected(attachment_id.error());
  const Result<std::string> uri =
      client.GetVolumeUri({.volume_name = arguments.name,
                           .access = arguments.access,
                           .attachment_name = arguments.attachment_name,
                           .snapshot_name = arguments.snapshot_name,
                           .attachment_id = *attachment_id},
                          arguments.gateway_name, arguments.requires_tcp);
  if (!uri) return std::unexpected(uri.error());
  PrintResult({{"uri", *uri}}, *uri + "\n");
  return {};
}

std::string FormatVerifyReport(const VerifyReport& report) {
  std::string compared = fmt::format("Compared {} blocks ({})", report.compared_block_count,
                                     FormatSize(report.compared_block_count * kBlockSize));
  if (report.compared_snapshot_count > 0)
    compared += fmt::format(" of the volume and its {} snapshots", report.compared_snapshot_count);
  if (report.repaired_block_count > 0) {
    compared +=
        fmt::format(" and repaired a damaged copy of {} of them", report.repaired_block_count);
  }
  if (report.unsettled_block_count > 0) {
    compared += fmt::format(", except {} that changed too often", report.unsettled_block_count);
  }
  if (report.IsIdentical()) return compared + ": the replicas are identical\n";
  std::string text = fmt::format("{}: {} differ, {} are damaged\n", compared,
                                 report.differing_block_count, report.damaged_block_count);
  if (!report.bad_blocks.empty())
    text += fmt::format("First affected blocks: {}\n", fmt::join(report.bad_blocks, " "));
  if (!report.bad_snapshot_names.empty())
    text += fmt::format("Affected snapshots: {}\n", fmt::join(report.bad_snapshot_names, " "));
  return text;
}

Status RunVerify(ClusterClient& client, const VolumeArguments& arguments) {
  // VerifyVolume would wait silently for a node that is down.
  const Result<VolumeStatus> volume = client.Run(GetVisibleVolumeStatus, arguments.name);
  if (!volume) return std::unexpected(volume.error());
  for (const MemberStatus& member : volume->members) {
    const MemberRole role = member.member.role;
    if (member.condition != MemberCondition::kUnreachable || role == MemberRole::kLearner ||
        role == MemberRole::kLeaving)
      continue;
    return MakeError(ErrorCode::kUnavailable, "cannot verify volume {}: {}", arguments.name,
                     DescribeMember(member));
  }
  VerifyOptions options;
  options.on_progress = [progress = std::make_unique<ProgressBar>("Comparing")](
                            uint64_t next_block, uint64_t block_count) {
    progress->Update(next_block * kBlockSize, block_count * kBlockSize);
  };
  const Result<VerifyReport> report = client.Run(VerifyVolume, arguments.name, std::move(options));
  if (!report) return std::unexpected(report.error());
  PrintValue(*report, FormatVerifyReport);
  if (report->IsIdentical()) return {};
  return MakeError(ErrorCode::kCorruption, "the replicas of volume '{}' are not identical",
                   arguments.name);
}

Result<VolumeLayout> ConfirmAndRecover(ClusterClient& client, const VolumeArguments& arguments,
                                       const RecoveryPlan& plan) {
  fmt::print("{}\n", plan.description);
  std::fflush(stdout);
  RecoveryOptions options{.is_client_stopped = arguments.is_client_stopped};
  Status status = CheckClientIsStopped(plan, options);
  if (status) {
    status = Confirm(arguments.is_confirmed,
                     fmt::format("recover volume '{}' with this loss", arguments.name));
  }
  if (!status) return std::unexpected(status.error());
  options.unix_time = std::chrono::floor<std::chrono::milliseconds>(
      std::chrono::system_clock::now().time_since_epoch());
  return client.Execute(ForceRecoveryOperation{plan, options});
}

// A controller may add a learner at any time, which outdates a plan. A new plan is printed and
// confirmed like the first. One with another survivor could lose more, so it ends the command.
Status RunForceRecover(ClusterClient& client, const VolumeArguments& arguments) {
  constexpr int kMaxPlanCount = 5;
  Result<VolumeLayout> layout;
  std::optional<uint64_t> survivor_id;
  for (int index = 0; index < kMaxPlanCount; ++index) {
    const Result<RecoveryPlan> plan =
        client.Run(PlanForcedRecoveryFrom, arguments.name, arguments.recovery_source);
    if (!plan) return std::unexpected(plan.error());
    if (survivor_id) {
      if (*survivor_id != plan->survivor.replica_id) break;
      fmt::print(stderr, "note: volume '{}' has changed, so it has a new plan\n", arguments.name);
    }
    survivor_id = plan->survivor.replica_id;
    layout = ConfirmAndRecover(client, arguments, *plan);
    if (layout || layout.error().code != ErrorCode::kConflict) break;
  }
  return PrintChangedLayout(layout, "Started recovery of");
}

Status RunDiscardKept(ClusterClient& client, const VolumeArguments& arguments) {
  const Result<std::vector<KeptReplica>> replicas = client.Run(ListKeptReplicas, arguments.name);
  if (!replicas) return std::unexpected(replicas.error());
  Json ids = Json::array();
  for (const KeptReplica& replica : *replicas) {
    ids.push_back(FormatId(replica.replica_id));
    fmt::print("Kept replica {}\n", DescribeKeptReplica(replica));
  }
  std::fflush(stdout);
  Status status = Confirm(arguments.is_confirmed, "discard these replicas and their data");
  if (status) status = client.Execute(DiscardKeptReplicasOperation{arguments.name, *replicas});
  if (!status) return status;
  PrintResult({{"name", arguments.name}, {"replica_ids", ids}},
              "Discarded. The controller deletes them when the volume is healthy\n");
  return {};
}

void AddUriOptions(CLI::App& uri, VolumeArguments& arguments) {
  uri.add_option("--gateway", arguments.gateway_name,
                 "Gateway name (default: the configuration's own, or a running one)");
  AddAccessFlags(uri, arguments.access);
  AddAttachmentOption(uri, arguments.attachment_name);
  AddNameOption(uri, "--snapshot", arguments.snapshot_name, "snapshot",
                "Read this snapshot. The volume may be attached")
      ->type_name("NAME")
      ->excludes("--live", "--attachment");
  uri.add_flag("--tcp", arguments.requires_tcp, "Use a TCP address, not a Unix socket");
}

}  // namespace

void AddVolumeCommands(CommandLine& command_line) {
  auto arguments = std::make_shared<VolumeArguments>();
  CLI::App& volume = *command_line.GetRoot().add_subcommand("volume", "Manage volumes");
  command_line.AddConfigOption(volume);
  const auto add_command = [&](const std::string& name, const std::string& description,
                               auto action) -> CLI::App& {
    CLI::App& command = *volume.add_subcommand(name, description);
    SetClusterAction(command_line, command, arguments, action);
    if (action == RunDelete) {
      AddVolumeName(command, arguments->names);
    } else if (action != RunList) {
      AddVolumeName(command, arguments->name);
    }
    return command;
  };

  CLI::App& create = add_command("create", "Create a thin volume with three replicas", RunCreate);
  CLI::App& clone = *volume.add_subcommand("clone", "Create a thin, writable copy of a snapshot");
  SetClusterAction(command_line, clone, arguments, RunCreate);
  AddNameOption(clone, "VOLUME", arguments->source.volume_name, "volume", "The parent")->required();
  AddVolumeName(clone, arguments->name);
  AddNameOption(clone, "--snapshot", arguments->source.snapshot_name, "snapshot",
                "The parent's snapshot")
      ->type_name("NAME")
      ->required();
  AddSizeOption(clone, "--size", arguments->size_bytes, "Volume size (default: the snapshot's)");
  SetUsageCheck(clone, [&command_line, &clone, arguments] {
    if (arguments->count != 0) command_line.UseGenericExitStatus(clone);
    return arguments->settings.ValidateForNewVolume();
  });
  CLI::App& list = add_command("list", "List the volumes", RunList);
  add_command("info", "Show a volume and its replicas", RunInfo);
  CLI::App& remove = add_command("delete", "Delete volumes that are not attached", RunDelete);
  CLI::App& resize = add_command("resize", "Grow a volume", RunResize);
  CLI::App& rename = add_command("rename", "Rename a volume that is not attached", RunRename);
  CLI::App& uri = add_command("uri", "Print the NBD URI of a volume", RunUri);
  CLI::App& verify = add_command("verify", "Check that the replicas are identical", RunVerify);
  CLI::App& recover = add_command(
      "force-recover", "Recover a volume from one replica, and lose the writes that it lacks",
      RunForceRecover);
  CLI::App& discard = add_command(
      "discard-kept", "Discard the replicas that a forced recovery has kept", RunDiscardKept);

  AddSettingsCommands(command_line, volume);
  AddImageCommands(command_line, volume);
  AddDoubtfulCommands(command_line, volume);
  AddMoveCommand(command_line, volume);
  AddFlattenAndRollbackCommands(command_line, volume);
  AddAttachCommand(command_line, volume);
  AddMapCommands(command_line, volume);

  for (CLI::App* command : {&create, &resize}) {
    AddSizeOption(*command, "--size", arguments->size_bytes, "Volume size, such as 100G")
        ->required();
    SetUsageCheck(*command, [&command_line, command, arguments] {
      if (arguments->count != 0) command_line.UseGenericExitStatus(*command);
      const Status valid = VolumeSpec{arguments->name, arguments->size_bytes}.Validate();
      return valid ? arguments->settings.ValidateForNewVolume() : valid;
    });
  }
  command_line.UseGenericExitStatus(verify);
  SetUsageCheck(remove, [&command_line, &remove, arguments] {
    if (arguments->names.size() > 1) command_line.UseGenericExitStatus(remove);
    return Status();
  });
  for (CLI::App* command : {&remove, &recover, &discard}) {
    command->add_flag("-y,--yes", arguments->is_confirmed, "Do not ask for confirmation");
  }
  for (CLI::App* command : {&create, &clone}) {
    command->add_option("--count", arguments->count, "Create this many volumes, from NAME-0 on")
        ->check(CLI::Range(1U, CreateVolumeSeriesOperation::kMaxCount));
    arguments->settings.AddTo(*command);
    command->add_flag("--if-not-exists", arguments->is_idempotent,
                      "Succeed if the volume exists with this size and these settings");
  }
  AddLabelFilterOption(list, arguments->label_filter);
  AddNameOption(rename, "NEW_NAME", arguments->new_name, "volume", "A name that is free")
      ->required();
  rename.add_option_function<std::string>(
      "--id",
      [arguments](const std::string& text) {
        const Result<uint64_t> id = ParseClusterId(text);
        if (!id) throw CLI::ValidationError("--id", id.error().message);
        arguments->volume_id = *id;
      },
      "Rename only the volume with this id, and succeed if it has NEW_NAME already");
  remove.add_flag("--if-exists", arguments->is_idempotent, "Skip the names that do not exist");
  remove.add_flag("--force", arguments->is_forced,
                  "Delete even if it is attached. Its client loses the disk");
  remove.add_flag("--ignore-unreachable", arguments->ignores_unreachable,
                  "Delete even if too few replicas answer to show that it is not attached");
  recover.add_flag("--client-stopped", arguments->is_client_stopped,
                   "State that the volume's client is stopped, or that its host is powered off");
  recover
      .add_option("--from", arguments->recovery_source,
                  "The replica to keep, by its id or its node (default: the highest log)")
      ->type_name("REPLICA");
  AddUriOptions(uri, *arguments);
}

}  // namespace walbd

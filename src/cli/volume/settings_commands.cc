#include "cli/audit.h"
#include "cli/cluster_command.h"
#include "cli/confirmation.h"
#include "cli/status/visible_status.h"
#include "cli/volume/commands.h"
#include "cli/volume/grant_commands.h"
#include "cli/volume/settings_format.h"
#include "cli/volume/settings_options.h"
#include "controller/assessment.h"
#include "controller/attachment_admin.h"
#include "controller/grant_settlement.h"
#include "controller/settings_update.h"

namespace walbd {
namespace {

struct SettingsArguments {
  std::string name;
  std::string gateway_name;
  std::string source_name;
  SettingsOptions settings;
  bool is_unverified = false;
  bool prints_json = false;
  bool is_confirmed = false;
};

Status PrintLayout(const Result<VolumeLayout>& layout, const SettingsArguments& arguments,
                   const std::string& text) {
  if (!layout) return std::unexpected(layout.error());
  PrintValue(*layout, arguments.prints_json, [&text](const VolumeLayout&) { return text + "\n"; });
  return {};
}

Status RunSet(ClusterClient& client, const SettingsArguments& arguments) {
  const auto edit = [&](const VolumeStatus& volume, VolumeSettings& settings) -> Status {
    const std::optional<std::string> owner = DescribeOwner(volume);
    if (arguments.settings.is_read_only == true && !settings.is_read_only && owner) {
      return MakeError(ErrorCode::kConflict,
                       "volume {} is attached by {}, whose writes would fail; detach it first",
                       arguments.name, *owner);
    }
    // A destination's client that has only read has neither a claim nor a record.
    if (arguments.settings.is_read_only == true && !settings.is_read_only && settings.handover &&
        !volume.ownership.HasCompletedHandover(settings)) {
      return MakeError(
          ErrorCode::kConflict,
          "volume {0} is being handed over to {1}, which may have a client; run `walbd "
          "volume handover end {0}` first",
          arguments.name, settings.handover->destination_name);
    }
    return arguments.settings.ApplyTo(settings);
  };
  if (arguments.settings.is_read_only == true) {
    if (Status waited = client.Run(WaitForReturningClient, arguments.name); !waited) return waited;
  }
  const Result<VolumeLayout> layout = client.Run(UpdateSettings, arguments.name, edit);
  if (!layout) return std::unexpected(layout.error());
  return PrintLayout(layout, arguments,
                     fmt::format("Volume {}: {}", arguments.name,
                                 FormatSettings(layout->settings, "writable, no limits")));
}

Status RunStartHandover(ClusterClient& client, const SettingsArguments& arguments) {
  if (Status exists = CheckGatewayExists(client, arguments.gateway_name); !exists) return exists;
  return PrintLayout(
      RunAudited(client,
                 fmt::format("start {} handover of volume {} to gateway {}",
                             arguments.is_unverified ? "an unverified" : "a", arguments.name,
                             arguments.gateway_name),
                 arguments.is_unverified ? StartUnverifiedHandover : StartHandover, arguments.name,
                 arguments.gateway_name),
      arguments,
      fmt::format("{1} may now open volume {0}, and takes it with its first write.\n"
                  "When one of the two VMs has exited, run: walbd volume handover end {0}",
                  arguments.name, arguments.gateway_name));
}

Status RunEndHandover(ClusterClient& client, const SettingsArguments& arguments) {
  const Result<VolumeLayout> layout = RunAudited(
      client, "end the handover of volume " + arguments.name, EndHandover, arguments.name);
  return PrintLayout(layout, arguments,
                     fmt::format("Volume {} has no open handover", arguments.name));
}

// Fences only the clients of the failed host, because other hosts may share a read-only volume.
Status EvacuateVolume(ClusterClient& client, const VolumeLayout& layout,
                      const SettingsArguments& arguments) {
  const std::string& name = layout.name;
  Result<VolumeLayout> changed = RunAudited(
      client, fmt::format("takeover of volume {} from gateway {}", name, arguments.source_name),
      DetachVolume, name, DetachOptions{arguments.source_name, /*is_forced=*/true});
  if (changed && layout.settings.IsHandoverDestination(arguments.source_name)) {
    changed = RunAudited(client, "end the handover of volume " + name, EndHandover, name);
  }
  if (changed && !arguments.gateway_name.empty()) {
    changed = GrantVolume(client, name, arguments.gateway_name);
  }
  return changed ? Status() : std::unexpected(changed.error());
}

Status RunEvacuation(ClusterClient& client, const SettingsArguments& arguments) {
  const std::string& source_name = arguments.source_name;
  Status valid = ValidateName("gateway", source_name);
  if (valid && !arguments.gateway_name.empty()) {
    valid = CheckGatewayExists(client, arguments.gateway_name);
  }
  if (!valid) return valid;
  Result<ClusterStatus> cluster = GetVisibleClusterStatus(client);
  if (!cluster) return std::unexpected(cluster.error());
  // The holders of a volume without a quorum are unknown, so its failure is reported.
  std::erase_if(cluster->volumes, [&](const VolumeStatus& volume) {
    return !IsUsedByGateway(volume, source_name) && HasQuorum(volume, CanVote) &&
           !std::ranges::binary_search(volume.record.layout.settings.granted_gateways, source_name);
  });
  valid = cluster->volumes.empty()
              ? CheckGatewayExists(client, source_name)
              : Confirm(arguments.is_confirmed,
                        fmt::format("take {} volumes from gateway '{}', and fence its VMs for good",
                                    cluster->volumes.size(), source_name));
  if (!valid) return valid;
  std::vector<std::string> names;
  for (const VolumeStatus& volume : cluster->volumes) {
    const VolumeLayout& layout = volume.record.layout;
    const Status evacuated =
        HasQuorum(volume, CanVote)
            ? EvacuateVolume(client, layout, arguments)
            : MakeError(ErrorCode::kUnavailable, "its clients are unknown: {}", volume.problem);
    if (evacuated) {
      names.push_back(layout.name);
    } else {
      fmt::print(stderr, "error: volume {}: {}\n", layout.name, evacuated.error().message);
    }
  }
  if (arguments.prints_json) {
    PrintJson({{"volumes", names}});
  } else {
    for (const std::string& name : names) fmt::print("Took volume {} from {}\n", name, source_name);
    if (cluster->volumes.empty()) fmt::print("Gateway {} has no volume\n", source_name);
  }
  if (names.size() == cluster->volumes.size()) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "{} of {} volumes were not taken; run the command again",
                   cluster->volumes.size() - names.size(), cluster->volumes.size());
}

Status RunTakeover(ClusterClient& client, const SettingsArguments& arguments) {
  if (!arguments.source_name.empty()) return RunEvacuation(client, arguments);
  if (Status exists = CheckGatewayExists(client, arguments.gateway_name); !exists) return exists;
  const Result<VolumeStatus> volume = GetVisibleVolumeStatus(client, arguments.name);
  if (!volume) return std::unexpected(volume.error());
  Status confirmed =
      Confirm(arguments.is_confirmed,
              fmt::format("take volume '{}' from {} and drop its unacknowledged writes",
                          arguments.name, DescribeOwner(*volume).value_or("its last owner")));
  if (!confirmed) return confirmed;
  const Result<VolumeLayout> layout = RunAudited(
      client,
      fmt::format("takeover of volume {} for gateway {}", arguments.name, arguments.gateway_name),
      TakeOverVolume, arguments.name, arguments.gateway_name);
  if (!layout) return std::unexpected(layout.error());
  const Result<VolumeStatus> result = GetVisibleVolumeStatus(client, arguments.name);
  if (result && result->ownership.HasHolders()) {
    fmt::print(stderr,
               "note: {} keeps the volume, because it is at the destination and has missed no "
               "write\n",
               DescribeOwner(*result).value_or(""));
  }
  return PrintLayout(
      layout, arguments,
      fmt::format(
          "Only {1} can attach volume {0} now.\n"
          "When the new VM runs and the old one is gone, run: walbd volume handover end {0}",
          arguments.name, arguments.gateway_name));
}

}  // namespace

void AddSettingsCommands(CommandLine& command_line, CLI::App& volume) {
  auto arguments = std::make_shared<SettingsArguments>();
  AddGrantCommands(command_line, volume);
  const auto add_command = [&](CLI::App& parent, const std::string& name,
                               const std::string& description, auto action) -> CLI::App& {
    CLI::App& command = *parent.add_subcommand(name, description);
    SetClusterAction(command_line, command, arguments, action);
    AddVolumeName(command, arguments->name);
    AddJsonFlag(command, arguments->prints_json);
    return command;
  };

  CLI::App& set =
      add_command(volume, "set", "Change a volume's rate limits or make it read-only", RunSet);
  arguments->settings.AddTo(set);
  SetUsageCheck(set, [arguments] {
    if (arguments->settings != SettingsOptions()) return arguments->settings.Validate();
    throw CLI::RequiredError("--iops, --bandwidth, a burst, --read-only or --writable");
  });
  CLI::App& handover =
      *volume.add_subcommand("handover", "Pass a volume to another gateway for a live migration");
  command_line.AddConfigOption(handover);
  CLI::App& start = add_command(
      handover, "start", "Let a second gateway open the volume and take it", RunStartHandover);
  add_command(handover, "end", "Finish or cancel a handover or a takeover", RunEndHandover);
  start.add_option("--to", arguments->gateway_name, "The destination gateway")
      ->type_name("GATEWAY")
      ->required();
  start.add_flag("--unverified", arguments->is_unverified,
                 "Admit one migrated or restored guest without checking that its state is current");
  CLI::App& takeover =
      add_command(volume, "takeover", "Fence a hung host and pass its volumes on", RunTakeover);
  takeover.add_option("--to", arguments->gateway_name, "The destination gateway")
      ->type_name("GATEWAY");
  takeover
      .add_option("--from", arguments->source_name,
                  "Take all volumes of this gateway, instead of NAME")
      ->type_name("GATEWAY")
      ->excludes(takeover.get_option("NAME")->required(false));
  SetUsageCheck(takeover, [arguments] {
    if (!arguments->source_name.empty()) return Status();
    if (arguments->name.empty()) throw CLI::RequiredError("NAME or --from");
    if (arguments->gateway_name.empty()) throw CLI::RequiredError("--to");
    return Status();
  });
  takeover.add_flag("-y,--yes", arguments->is_confirmed, "Do not ask for confirmation");
}

}  // namespace walbd

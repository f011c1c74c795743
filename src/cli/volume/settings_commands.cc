#include "admin/visible_status.h"
#include "cli/cluster_command.h"
#include "cli/confirmation.h"
#include "cli/volume/commands.h"
#include "cli/volume/grant_commands.h"
#include "cli/volume/settings_format.h"
#include "cli/volume/settings_options.h"

namespace walbd {
namespace {

struct SettingsArguments {
  std::string name;
  std::string gateway_name;
  std::string source_name;
  SettingsOptions settings;
  bool is_unverified = false;
  bool is_confirmed = false;
};

Status PrintLayout(const Result<VolumeLayout>& layout, const std::string& text) {
  if (!layout) return std::unexpected(layout.error());
  PrintValue(*layout, [&text](const VolumeLayout&) { return text + "\n"; });
  return {};
}

Status RunSet(ClusterClient& client, const SettingsArguments& arguments) {
  const Result<VolumeLayout> layout =
      client.Execute(ChangeSettingsOperation{arguments.name, arguments.settings});
  if (!layout) return std::unexpected(layout.error());
  return PrintLayout(layout, fmt::format("Volume {}: {}", arguments.name,
                                         FormatSettings(layout->settings, "writable, no limits")));
}

Status RunStartHandover(ClusterClient& client, const SettingsArguments& arguments) {
  return PrintLayout(
      client.Execute(
          StartHandoverOperation{arguments.name, arguments.gateway_name, arguments.is_unverified}),
      fmt::format("{1} may now open volume {0}, and takes it with its first write.\n"
                  "When one of the two VMs has exited, run: walbd volume handover end {0}",
                  arguments.name, arguments.gateway_name));
}

Status RunEndHandover(ClusterClient& client, const SettingsArguments& arguments) {
  const Result<VolumeLayout> layout = client.Execute(EndHandoverOperation{arguments.name});
  return PrintLayout(layout, fmt::format("Volume {} has no open handover", arguments.name));
}

Status RunEvacuation(ClusterClient& client, const SettingsArguments& arguments) {
  const std::string& source_name = arguments.source_name;
  Status valid;
  if (!arguments.gateway_name.empty())
    valid = client.Run(CheckGatewayExists, arguments.gateway_name);
  if (!valid) return valid;
  const Result<std::vector<VolumeStatus>> volumes = client.Run(ListVolumesOfGateway, source_name);
  if (!volumes) return std::unexpected(volumes.error());
  valid = Confirm(arguments.is_confirmed || volumes->empty(),
                  fmt::format("take {} volumes from gateway '{}', and fence its VMs for good",
                              volumes->size(), source_name));
  if (!valid) return valid;
  std::vector<std::string> names;
  for (const VolumeStatus& volume : *volumes) {
    const VolumeLayout& layout = volume.record.layout;
    const Status evacuated =
        client.Execute(EvacuateVolumeOperation{volume, source_name, arguments.gateway_name});
    if (evacuated) {
      names.push_back(layout.name);
    } else {
      fmt::print(stderr, "error: volume {}: {}\n", layout.name, evacuated.error().message);
    }
  }
  if (IsJsonOutput()) {
    PrintJson({{"volumes", names}});
  } else {
    for (const std::string& name : names) fmt::print("Took volume {} from {}\n", name, source_name);
    if (volumes->empty()) fmt::print("Gateway {} has no volume\n", source_name);
  }
  if (names.size() == volumes->size()) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "{} of {} volumes were not taken; run the command again",
                   volumes->size() - names.size(), volumes->size());
}

Status RunTakeover(ClusterClient& client, const SettingsArguments& arguments) {
  if (!arguments.source_name.empty()) return RunEvacuation(client, arguments);
  if (Status exists = client.Run(CheckGatewayExists, arguments.gateway_name); !exists)
    return exists;
  const Result<VolumeStatus> volume = client.Run(GetVisibleVolumeStatus, arguments.name);
  if (!volume) return std::unexpected(volume.error());
  Status confirmed =
      Confirm(arguments.is_confirmed,
              fmt::format("take volume '{}' from {} and drop its unacknowledged writes",
                          arguments.name, DescribeOwner(*volume).value_or("its last owner")));
  if (!confirmed) return confirmed;
  const Result<VolumeLayout> layout =
      client.Execute(TakeOverVolumeOperation{arguments.name, arguments.gateway_name});
  if (!layout) return std::unexpected(layout.error());
  const Result<VolumeStatus> result = client.Run(GetVisibleVolumeStatus, arguments.name);
  if (result && result->ownership.HasHolders()) {
    fmt::print(stderr,
               "note: {} keeps the volume, because it is at the destination and has missed no "
               "write\n",
               DescribeOwner(*result).value_or(""));
  }
  return PrintLayout(
      layout,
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
    return command;
  };

  CLI::App& set = add_command(volume, "set", "Change a volume's settings", RunSet);
  arguments->settings.AddTo(set);
  SetUsageCheck(set, [arguments] {
    if (arguments->settings != SettingsOptions()) return arguments->settings.Validate();
    throw CLI::RequiredError("--iops, --bandwidth, a burst, a label, --read-only or --writable");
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
  CLI::App& takeover = add_command(
      volume, "takeover",
      "Take one volume, or all volumes of a failed host, from their clients for good", RunTakeover);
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

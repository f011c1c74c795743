#include "admin/settings_update.h"
#include "cli/audit.h"
#include "cli/cluster_command.h"
#include "cli/confirmation.h"
#include "cli/status/visible_status.h"
#include "cli/volume/commands.h"
#include "cli/volume/grant_commands.h"
#include "cli/volume/settings_format.h"
#include "cli/volume/settings_options.h"
#include "controller/attachment_admin.h"
#include "metadata/keys.h"
#include "protocol/attachment_text.h"

namespace walbd {
namespace {

struct SettingsArguments {
  std::string name;
  std::string gateway_name;
  SettingsOptions settings;
  bool prints_json = false;
  bool is_confirmed = false;
};

Status PrintLayout(const Result<VolumeLayout>& layout, const SettingsArguments& arguments,
                   const std::string& text) {
  if (!layout) return std::unexpected(layout.error());
  PrintValue(*layout, arguments.prints_json, [&text](const VolumeLayout&) { return text + "\n"; });
  return {};
}

// A mistyped or revoked destination would lock every real gateway out.
Status CheckGatewayExists(ClusterClient& client, const std::string& name) {
  if (Status valid = ValidateName("gateway", name); !valid) return valid;
  const Result<KeyValue> entry =
      client.GetLoop().RunTask(client.GetAccess().metadata.Get(keys::kGatewayPrefix + name));
  if (!entry) return std::unexpected(entry.error());
  if (entry->revision == 0)
    return MakeError(ErrorCode::kNotFound, "gateway {} does not exist", name);
  const Result<GatewayCertificates> certificates =
      client.GetLoop().RunTask(ReadGatewayCertificates(client.GetAccess().metadata));
  if (!certificates) return std::unexpected(certificates.error());
  if (certificates->GetAccess(name) != GatewayAccess::kRevoked) return {};
  return MakeError(ErrorCode::kInvalidArgument, "gateway {} is revoked", name);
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
                 fmt::format("start a handover of volume {} to gateway {}", arguments.name,
                             arguments.gateway_name),
                 StartHandover, arguments.name, arguments.gateway_name),
      arguments,
      fmt::format("{1} may now open volume {0}, and takes it with its first write.\n"
                  "When one of the two VMs has exited, run: walbd volume handover end {0}",
                  arguments.name, arguments.gateway_name));
}

Status RunEndHandover(ClusterClient& client, const SettingsArguments& arguments) {
  const Result<VolumeLayout> layout = RunAudited(
      client, "end the handover of volume " + arguments.name, EndHandover, arguments.name);
  if (!layout) return std::unexpected(layout.error());
  const Result<VolumeStatus> volume = GetVisibleVolumeStatus(client, arguments.name);
  if (volume && volume->ownership.attachment && volume->ownership.destination) {
    fmt::print(
        stderr,
        "note: neither VM has exited. {} keeps the volume, and {} gets it only if that VM exits "
        "without another write. Both gateways have a grant until one of the VMs is stopped\n",
        FormatAttachment(*volume->ownership.attachment),
        FormatAttachment(volume->ownership.destination->attachment));
  }
  return PrintLayout(layout, arguments,
                     fmt::format("Volume {} has no open handover", arguments.name));
}

Status RunTakeover(ClusterClient& client, const SettingsArguments& arguments) {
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
  if (result && result->ownership.attachment && volume->record.layout.settings.handover) {
    fmt::print(stderr,
               "note: {0} has the volume, as the destination of the open handover. To fence that "
               "VM, run `walbd volume handover end {1}` and then this command again\n",
               FormatAttachment(*result->ownership.attachment), arguments.name);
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
  CLI::App& takeover =
      add_command(volume, "takeover", "Fence a hung host and pass its volume on", RunTakeover);
  for (CLI::App* command : {&start, &takeover}) {
    command->add_option("--to", arguments->gateway_name, "The destination gateway")
        ->type_name("GATEWAY")
        ->required();
  }
  takeover.add_flag("-y,--yes", arguments->is_confirmed, "Do not ask for confirmation");
}

}  // namespace walbd

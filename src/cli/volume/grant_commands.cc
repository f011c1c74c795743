#include "cli/volume/grant_commands.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "cli/audit.h"
#include "cli/cluster_command.h"
#include "cli/status/visible_status.h"
#include "cli/volume/commands.h"
#include "controller/attachment_admin.h"
#include "controller/grant_settlement.h"
#include "controller/settings_update.h"
#include "metadata/gateway_certificates.h"
#include "metadata/keys.h"

namespace walbd {
namespace {

// Keeps an encoded layout within 8 KiB, also after a handover has added one more grant.

struct GrantArguments {
  std::string name;
  std::optional<std::string> gateway_name;
  bool is_forced = false;
  bool prints_json = false;
};

Result<GatewayAccess> GetGatewayAccess(ClusterClient& client, const std::string& name) {
  if (Status valid = ValidateName("gateway", name); !valid) return std::unexpected(valid.error());
  const Result<GatewayCertificates> gateways =
      client.GetLoop().RunTask(ReadGatewayCertificates(client.GetAccess().metadata));
  if (!gateways) return std::unexpected(gateways.error());
  if (gateways->registered_names.contains(name) || !gateways->list.ListIssued(name).empty()) {
    return gateways->GetAccess(name);
  }
  return MakeError(ErrorCode::kNotFound,
                   "gateway {0} does not exist; `walbd cluster issue gateway {0}` creates it",
                   name);
}

void NoteIfGrantIsUnneeded(const std::string& gateway_name, GatewayAccess access) {
  if (access <= GatewayAccess::kConfined) return;
  fmt::print(stderr, "note: gateway {} is not confined, and reaches every volume without a grant\n",
             gateway_name);
}

Status RunAttach(ClusterClient& client, const GrantArguments& arguments) {
  const std::string gateway_name = arguments.gateway_name.value_or("");
  if (const auto volume = GetVisibleVolumeStatus(client, arguments.name); !volume) {
    return std::unexpected(volume.error());
  }
  const Result<GatewayAccess> access = GetGatewayAccess(client, gateway_name);
  if (!access) return std::unexpected(access.error());
  if (*access == GatewayAccess::kRevoked) {
    return MakeError(ErrorCode::kConflict,
                     "gateway {0} is revoked; `walbd cluster reissue {0}` makes a new certificate",
                     gateway_name);
  }
  const Result<VolumeLayout> layout = GrantVolume(client, arguments.name, gateway_name);
  if (!layout) return std::unexpected(layout.error());
  PrintValue(*layout, arguments.prints_json, [](const VolumeLayout& granted) {
    return fmt::format("Volume {} is granted to {}\n", granted.name,
                       fmt::join(granted.settings.granted_gateways, ", "));
  });
  NoteIfGrantIsUnneeded(gateway_name, *access);
  return {};
}

Status RunDetach(ClusterClient& client, const GrantArguments& arguments) {
  const Result<VolumeStatus> volume = GetVisibleVolumeStatus(client, arguments.name);
  if (!volume) return std::unexpected(volume.error());
  if (const std::optional<std::string>& name = arguments.gateway_name) {
    // A gateway that was removed may still have a grant, or a recorded VM.
    const Result<GatewayAccess> access = GetGatewayAccess(client, *name);
    if (!access && !IsUsedByGateway(*volume, *name) &&
        !std::ranges::binary_search(volume->record.layout.settings.granted_gateways, *name)) {
      return std::unexpected(access.error());
    }
    if (access) NoteIfGrantIsUnneeded(*name, *access);
  }
  const std::string subject =
      fmt::format("volume {} from {}", arguments.name,
                  arguments.gateway_name ? "gateway " + *arguments.gateway_name : "all gateways");
  const Result<VolumeLayout> layout = RunAudited(
      client, fmt::format("detach {}{}", subject, arguments.is_forced ? " by force" : ""),
      DetachVolume, arguments.name, DetachOptions{arguments.gateway_name, arguments.is_forced});
  if (!layout) return std::unexpected(layout.error());
  PrintValue(*layout, arguments.prints_json,
             [&](const VolumeLayout&) { return fmt::format("Detached {}\n", subject); });
  return {};
}

}  // namespace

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

Result<VolumeLayout> GrantVolume(ClusterClient& client, const std::string& volume_name,
                                 const std::string& gateway_name) {
  const auto edit = [&](const VolumeStatus& volume, VolumeSettings& settings) -> Status {
    if (volume.ownership.HasCompletedHandover(settings) &&
        !settings.IsHandoverDestination(gateway_name)) {
      return MakeError(
          ErrorCode::kConflict,
          "volume {0} was handed over to {1}; run `walbd volume handover end {0}` first",
          volume_name, settings.handover.value_or(Handover()).destination_name);
    }
    // The grant now outlasts a cancellation of the handover.
    std::optional<Handover>& handover = settings.handover;
    if (handover && handover->destination_name == gateway_name) handover->adds_grant = false;
    AddGrant(settings, gateway_name);
    return {};
  };
  return RunAudited(client, fmt::format("grant volume {} to gateway {}", volume_name, gateway_name),
                    UpdateSettings, volume_name, edit);
}

void AddGrantCommands(CommandLine& command_line, CLI::App& volume) {
  auto arguments = std::make_shared<GrantArguments>();
  CLI::App& attach = *volume.add_subcommand("attach", "Grant a volume to a confined gateway");
  CLI::App& detach = *volume.add_subcommand("detach", "End a volume's grants");
  SetClusterAction(command_line, attach, arguments, RunAttach);
  SetClusterAction(command_line, detach, arguments, RunDetach);
  for (CLI::App* command : {&attach, &detach}) {
    AddVolumeName(*command, arguments->name);
    AddJsonFlag(*command, arguments->prints_json);
  }
  attach.add_option("--to", arguments->gateway_name, "The gateway that may use the volume")
      ->type_name("GATEWAY")
      ->required();
  detach.add_option("--from", arguments->gateway_name, "Only this gateway (default: all)")
      ->type_name("GATEWAY");
  detach.add_flag("--force", arguments->is_forced,
                  "Also disconnect a client, or take the volume from a VM for good");
}

}  // namespace walbd

#include "tests/sim/cluster/volume_commands.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "controller/attachment_admin.h"
#include "controller/settings_update.h"

namespace walbd::sim {
namespace {

void ConfirmEnds(Cluster& cluster, CheckedVolume& volume, LogicalTime begin_time,
                 const std::function<bool(const std::string&)>& is_ended) {
  for (const GatewayHost& gateway : cluster.GetGateways()) {
    if (!gateway.IsConfined() || !is_ended(gateway.GetName())) continue;
    spdlog::info("the grant of {} to {} has ended", volume.name, gateway.GetName());
    cluster.GetSimulation().CountEvent("client.grant_ended");
    volume.grants.ConfirmEnd(gateway.GetName(), begin_time);
  }
}

}  // namespace

Task<Status> GrantVolume(Cluster& cluster, CheckedVolume& volume, GatewayHost& gateway) {
  if (!gateway.IsConfined()) co_return Status();
  const std::string& name = gateway.GetName();
  spdlog::info("granting {} to {}", volume.name, name);
  const SettingsEditor edit = [&name](const VolumeStatus& /*volume*/, VolumeSettings& settings) {
    AddGrant(settings, name);
    return Status();
  };
  volume.grants.BeginGrant(name);
  const Result<VolumeLayout> layout =
      co_await UpdateSettings(cluster.GetAdminAccess(), volume.name, edit);
  volume.grants.FinishGrant(name);
  if (!layout) co_return std::unexpected(layout.error());
  co_return Status();
}

Task<Status> EndGrants(Cluster& cluster, CheckedVolume& volume,
                       std::optional<std::string> gateway_name) {
  spdlog::info("ending the grant of {} to {}", volume.name, gateway_name.value_or("any gateway"));
  const auto is_ended = [&](const std::string& name) {
    return gateway_name.value_or(name) == name;
  };
  const SettingsEditor edit = [&](const VolumeStatus& /*volume*/, VolumeSettings& settings) {
    std::erase_if(settings.granted_gateways, is_ended);
    return Status();
  };
  const LogicalTime begin_time = volume.grants.AdvanceTime();
  const Result<VolumeLayout> layout =
      co_await UpdateSettings(cluster.GetAdminAccess(), volume.name, edit);
  if (!layout) co_return std::unexpected(layout.error());
  ConfirmEnds(cluster, volume, begin_time, is_ended);
  co_return Status();
}

Task<Status> DetachIdleVolume(Cluster& cluster, CheckedVolume& volume,
                              std::optional<std::string> gateway_name) {
  spdlog::info("detaching {} from {}", volume.name, gateway_name.value_or("any gateway"));
  const LogicalTime begin_time = volume.grants.AdvanceTime();
  const DetachOptions options{.gateway_name = gateway_name};
  const Result<VolumeLayout> layout =
      co_await DetachVolume(cluster.GetAdminAccess(), volume.name, options);
  if (!layout) co_return std::unexpected(layout.error());
  ConfirmEnds(cluster, volume, begin_time,
              [&](const std::string& name) { return gateway_name.value_or(name) == name; });
  co_return Status();
}

Task<Status> DetachVolumeByForce(Cluster& cluster, CheckedVolume& volume,
                                 std::optional<std::string> gateway_name) {
  const Status ended = co_await EndGrants(cluster, volume, gateway_name);
  if (!ended) co_return ended;
  spdlog::info("detaching {} from {} by force", volume.name, gateway_name.value_or("any gateway"));
  co_return co_await RevokeAttachment(cluster.GetAdminAccess(), volume.name, gateway_name);
}

Task<Status> OpenHandover(Cluster& cluster, CheckedVolume& volume, std::string destination_name,
                          bool is_takeover) {
  spdlog::info("{} {} to {}", is_takeover ? "taking over" : "handing over", volume.name,
               destination_name);
  const LogicalTime begin_time = volume.grants.AdvanceTime();
  volume.grants.BeginGrant(destination_name);
  Task<Result<VolumeLayout>> command = (is_takeover ? TakeOverVolume : StartHandover)(
      cluster.GetAdminAccess(), volume.name, destination_name);
  const Result<VolumeLayout> layout = co_await command;
  volume.grants.FinishGrant(destination_name);
  if (!layout) co_return std::unexpected(layout.error());
  ConfirmEnds(cluster, volume, begin_time,
              [&](const std::string& name) { return is_takeover && name != destination_name; });
  co_return Status();
}

}  // namespace walbd::sim

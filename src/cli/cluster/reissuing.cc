#include "cli/cluster/reissuing.h"

#include "cli/cluster/deferred_audit.h"
#include "cli/cluster/enrollment.h"
#include "cli/output.h"
#include "config/certificate_files.h"
#include "controller/assessment.h"
#include "controller/grant_settlement.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;

struct Reissue {
  fs::path directory;
  tls::Subject subject;
  std::chrono::days validity{};
};

Result<Reissue> PlanReissue(const ClusterDirectoryOptions& options, const std::string& name,
                            bool reaches_all_volumes) {
  if (Status valid = ValidateName("gateway", name); !valid) return std::unexpected(valid.error());
  const fs::path directory = options.directory / name;
  const Result<PeerIdentity> identity = ReadIdentity(directory);
  if (!identity) return std::unexpected(identity.error());
  if (identity->role != Role::kGateway) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} has the role '{}', and only a gateway is reissued; revoke it, and run "
                     "`walbd cluster issue` again",
                     name, GetRoleName(identity->role));
  }
  const Result<tls::CertificatePointer> previous =
      tls::ReadCertificate(directory / kCertificateFileName);
  if (!previous) return std::unexpected(previous.error());
  return Reissue{
      directory,
      {Role::kGateway, name, tls::ListHosts(**previous), GetGatewayTrust(reaches_all_volumes)},
      options.GetValidity().value_or(tls::GetValidity(**previous))};
}

// Grants each of `gateway_names` the volumes that it has attached. Otherwise its VMs would lose
// their disks when it restarts with a confined certificate.
Status GrantAttachedVolumes(ClusterClient& client, const std::vector<std::string>& gateway_names) {
  const Result<ClusterStatus> cluster = client.Run(GetClusterStatus);
  if (!cluster) return std::unexpected(cluster.error());
  if (!cluster->unrecorded_replicas.empty()) {
    return MakeError(ErrorCode::kUnavailable,
                     "cannot tell which volumes are attached, so no certificate was replaced: etcd "
                     "lacks the current record of some; run `walbd catalog rebuild`");
  }
  for (const VolumeStatus& volume : cluster->volumes) {
    const bool may_have_client = MayHaveReturningClient(volume);
    const bool is_use_known = !may_have_client && HasQuorum(volume, [](const MemberStatus& member) {
      return member.replica.has_value();
    });
    for (const std::string& gateway_name : gateway_names) {
      const VolumeLayout& recorded = volume.record.layout;
      if (!is_use_known &&
          std::ranges::count(recorded.settings.granted_gateways, gateway_name) == 0) {
        return MakeError(
            ErrorCode::kUnavailable,
            "cannot tell whether {} has volume {} attached, so no certificate was "
            "replaced: {}",
            gateway_name, recorded.name,
            may_have_client ? "its nodes have just restarted; retry in 10 s" : volume.problem);
      }
      if (!IsUsedByGateway(volume, gateway_name)) continue;
      const Result<VolumeLayout> layout =
          client.Run(GrantVolume, volume.record.layout.name, gateway_name);
      if (!layout) return std::unexpected(layout.error());
      fmt::print("Granted volume {} to {}, which has it attached\n", layout->name, gateway_name);
    }
  }
  return {};
}

}  // namespace

Status ReissueGateways(const ClusterDirectoryOptions& options, const Result<Config>& config,
                       const std::vector<std::string>& names, bool reaches_all_volumes) {
  const Result<Issuer> issuer = Issuer::Load(options.directory);
  if (!issuer) return std::unexpected(issuer.error());
  std::vector<Reissue> plans;
  for (const std::string& name : names) {
    const Result<Reissue> plan = PlanReissue(options, name, reaches_all_volumes);
    if (!plan) return std::unexpected(plan.error());
    plans.push_back(*plan);
  }
  if (!config) return std::unexpected(config.error());
  const Result<std::unique_ptr<ClusterClient>> client = ClusterClient::Connect(*config);
  if (!client) return std::unexpected(client.error());
  Result<CertificateList> list = CollectCertificates(**client);
  if (!list) return std::unexpected(list.error());
  if (!reaches_all_volumes) {
    if (Status granted = GrantAttachedVolumes(**client, names); !granted) return granted;
  }

  Json directories = Json::array();
  for (const auto& [directory, subject, validity] : plans) {
    Status status = issuer->Reissue(subject, validity, directory);
    if (status) DeferAuditLine(options.directory, "reissue gateway certificates", {subject.name});
    if (status) status = RecordReplacement(directory, *list);
    if (!status) return status;
    fmt::print(
        "Copy {} and {} to the host of {}, and restart it. That revokes its old certificate.\n",
        (directory / kKeyFileName).string(), (directory / kCertificateFileName).string(),
        subject.name);
    directories.push_back(directory.string());
  }
  PrintResult({{"directories", directories}}, "");
  return PublishCertificates(**client, *list);
}

}  // namespace walbd

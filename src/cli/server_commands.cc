#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <optional>

#include "api/api_service.h"
#include "base/checksum.h"
#include "cli/access_agents.h"
#include "cli/cluster_command.h"
#include "cli/commands.h"
#include "cli/process_restart.h"
#include "cli/server.h"
#include "config/files.h"
#include "gateway/catalog_gate.h"
#include "io/file_device.h"
#include "metadata/access_policy.h"
#include "metadata/format_status.h"
#include "metrics/service_metrics.h"
#include "node/node.h"

namespace walbd {
namespace {

class NodeService final : public Service {
 public:
  NodeService(ClusterClient& client, const Config& config, const NodeOptions& options)
      : node_(client.GetLoop(), client.GetAccess().metadata, config.cluster_id, config.etcd,
              options) {
    tasks_.Spawn(RestoreLostAccessPolicy(client.GetAccess().metadata, config.etcd, options.name));
  }

  Task<Status> Start() override { return node_.Start(); }
  Task<Status> Stop() override {
    tasks_.CancelAll();
    return node_.Stop();
  }
  void AddMetrics(LoopSampler& sampler) const override { AddNodeMetrics(sampler, node_); }

 private:
  Node node_;
  TaskGroup tasks_;
};

std::string ComputeCredentialsDigest(const tls::CredentialOptions& options) {
  const std::string text = ReadTextFile(options.ca_file).value_or("") +
                           ReadTextFile(options.certificate_file).value_or("");
  const Hash128 hash = ComputeHash128({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
  return fmt::format("{:016x}{:016x} {}", hash.high, hash.low, options.encrypts_local_connections);
}

class GatewayService final : public Service {
 public:
  GatewayService(ClusterClient& client, GatewayOptions options, bool exports_volume_series,
                 InheritedState inherited)
      : client_(client),
        options_(std::move(options)),
        exports_volume_series_(exports_volume_series),
        inherited_(std::move(inherited)),
        access_agent_(client, options_) {
    const PeerIdentity identity = tls::GetProcessCredentials()->GetIdentity();
    options_.is_confined = identity.is_confined;
    if (identity.IsLegacyGateway()) options_.legacy_certificate_name = identity.name;
  }

  Task<Status> Start() override {
    const Status admitted = co_await access_agent_.Start();
    if (!admitted) co_return admitted;
    Task<Result<std::unique_ptr<Gateway>>> starting =
        Gateway::Start(client_.GetLoop(), client_.GetAccess().metadata, options_,
                       std::move(inherited_.saved_gateway));
    Result<std::unique_ptr<Gateway>> gateway = co_await std::move(starting);
    if (!gateway) co_return std::unexpected(gateway.error());
    gateway_ = std::move(*gateway);
    co_return Status();
  }

  Task<Status> Stop() override {
    if (gateway_) co_await gateway_->Stop();
    co_return Status();
  }

  Task<Status> RestartInPlace() override {
    const Status checked = co_await CheckNextExecutable(client_.GetLoop());
    if (!checked) {
      spdlog::error("gateway {} continues without a restart: {}", options_.name,
                    checked.error().message);
      co_return Status();
    }
    spdlog::info("gateway {}: restarting", options_.name);
    const SavedGateway saved = co_await gateway_->SaveConnections();
    co_return std::unexpected(ExecuteNextExecutable(saved, inherited_.launcher_descriptors));
  }

  void AddMetrics(LoopSampler& sampler) const override {
    AddGatewayMetrics(sampler, *gateway_, exports_volume_series_);
  }

 private:
  ClusterClient& client_;
  GatewayOptions options_;
  bool exports_volume_series_;
  InheritedState inherited_;  // Start takes its connections.
  GatewayAccessAgent access_agent_;
  std::unique_ptr<Gateway> gateway_;
};

class ControllerService final : public Service {
 public:
  ControllerService(ClusterClient& client, const Config& config)
      : client_(client), config_(config), options_(config.controller) {}

  Task<Status> Start() override {
    if (config_.api.is_enabled) {
      const Status started = co_await StartApi();
      if (!started) co_return started;
    }
    options_.check_certificate = CheckOwnCertificate;
    const std::filesystem::path epoch_path =
        config_.controller_state_directory /
        fmt::format("controller-epoch-{:016x}-{}", config_.cluster_id, options_.name);
    options_.saved_epoch = LoadCatalogEpoch(epoch_path);
    options_.save_epoch = std::bind_front(SaveCatalogEpoch, epoch_path);
    controller_ = Controller::Start(client_.GetAccess(), options_);
    access_agent_.emplace(client_);
    co_return Status();
  }

  Task<Status> Stop() override {
    api_.reset();
    if (!controller_) co_return Status();
    const Status resigned = co_await controller_->Stop();
    if (!resigned) spdlog::warn("leadership not resigned: {}", resigned.error().message);
    co_return Status();
  }

  void AddMetrics(LoopSampler& sampler) const override {
    AddControllerMetrics(sampler, client_.GetLoop(), *controller_);
  }

 private:
  // The previous address is only a preference, so a failure to read it is ignored.
  Task<Status> StartApi() {
    Catalog catalog(client_.GetAccess().metadata);
    const auto controllers = co_await catalog.ListControllers();
    std::string previous_address;
    for (const auto& [record, is_live] :
         controllers.value_or(std::vector<Registered<ProcessRecord>>())) {
      if (record.name == options_.name) previous_address = record.api_address;
    }
    auto api = api::ApiService::Start(config_, client_.GetAccess().layout_key, previous_address);
    if (!api) co_return std::unexpected(api.error());
    api_ = std::move(*api);
    options_.api_address = api_->GetAddress();
    spdlog::info("{} serves the API at https://{}", options_.name, options_.api_address);
    co_return Status();
  }

  ClusterClient& client_;
  const Config& config_;
  ControllerOptions options_;
  std::unique_ptr<api::ApiService> api_;
  std::unique_ptr<Controller> controller_;
  std::optional<ControllerAccessAgent> access_agent_;
};

struct NodeServerArguments {
  bool volatile_cache = false;
  std::string store_path;
  bool force = false;
};

std::unexpected<Error> MakeMissingSectionError(const Config& config, std::string_view section) {
  return MakeError(ErrorCode::kInvalidArgument, "{} has no [{}] section", config.path.string(),
                   section);
}

Status RunNode(const Config& config, const NodeServerArguments& arguments) {
  if (!config.node) return MakeMissingSectionError(config, "node");
  NodeOptions options = *config.node;
  options.volatile_cache = arguments.volatile_cache;
  return RunServer(Role::kNode, options.name, config, config.metrics.node_address,
                   [&](ClusterClient& client) {
                     options.replica.layout_key = client.GetAccess().layout_key;
                     return std::make_unique<NodeService>(client, config, options);
                   });
}

Status FormatNodeStore(const Config& config, const NodeServerArguments& arguments) {
  if (!config.node) return MakeMissingSectionError(config, "node");
  const auto path =
      std::filesystem::weakly_canonical(std::filesystem::absolute(arguments.store_path));
  const auto store = std::ranges::find(config.node->stores, path, [](const auto& candidate) {
    return std::filesystem::weakly_canonical(candidate.path);
  });
  if (store == config.node->stores.end()) {
    return MakeError(ErrorCode::kNotFound, "'{}' is not the path of a store in {}", path.string(),
                     config.path.string());
  }
  const Result<std::unique_ptr<UringLoop>> loop = UringLoop::Create();
  if (!loop) return std::unexpected(loop.error());
  const Result<std::unique_ptr<Device>> device =
      OpenFileDevice(**loop, store->path, store->create_size);
  if (!device) return std::unexpected(device.error());
  const FormatOptions options = {.cluster_id = config.cluster_id,
                                 .journal_size = store->journal_size,
                                 .force = arguments.force};
  const Result<StoreIdentity> identity = (*loop)->RunTask(FormatStore(**loop, **device, options));
  if (!identity) {
    return MakeError(identity.error().code, "cannot format '{}'{}: {}", store->path,
                     arguments.force ? "" : " without --force", identity.error().message);
  }
  const std::string store_id = FormatId(identity->store_id);
  PrintResult({{"path", store->path}, {"store_id", store_id}},
              fmt::format("Formatted {} as store {}\n", store->path, store_id));
  return {};
}

Status CheckGateway(const Config& config, const GatewayOptions& options) {
  if (Status valid = ValidateGatewayOptions(options); !valid) return valid;
  const Result<std::unique_ptr<ClusterClient>> client = CreateServerClient(Role::kGateway, config);
  if (!client) return std::unexpected(client.error());
  UringLoop& loop = (*client)->GetLoop();
  if (Status joined = loop.RunTask((*client)->JoinCluster()); !joined) return joined;
  GatewayAccessAgent access_agent(**client, options);
  return loop.RunTask(access_agent.Start());
}

Status RunGateway(const Config& config, bool only_checks) {
  if (!config.gateway) return MakeMissingSectionError(config, "gateway");
  if (only_checks) return CheckGateway(config, *config.gateway);
  Result<InheritedState> inherited = TakeInheritedState();
  if (!inherited) return std::unexpected(inherited.error());
  GatewayOptions options = *config.gateway;
  options.credentials_digest = ComputeCredentialsDigest(config.credentials);
  return RunServer(Role::kGateway, config.gateway->name, config, config.metrics.gateway_address,
                   [&](ClusterClient& client) {
                     return std::make_unique<GatewayService>(client, options,
                                                             config.metrics.exports_volume_series,
                                                             std::move(*inherited));
                   });
}

Status RunController(const Config& config) {
  return RunServer(
      Role::kController, config.controller.name, config, config.metrics.controller_address,
      [&](ClusterClient& client) { return std::make_unique<ControllerService>(client, config); });
}

struct RemovalArguments {
  std::string name;
};

Status RemoveController(ClusterClient& client, const RemovalArguments& arguments) {
  Status removed = client.Execute(RemoveControllerOperation{arguments.name});
  if (!removed) return removed;
  PrintResult({{"name", arguments.name}}, fmt::format("Removed: {}\n", arguments.name));
  return {};
}

}  // namespace

void AddServerCommands(CommandLine& command_line) {
  CLI::App& root = command_line.GetRoot();
  auto arguments = std::make_shared<NodeServerArguments>();

  CLI::App& node = *root.add_subcommand("node", "Run a storage node, or manage nodes");
  node.add_flag("--volatile-cache", arguments->volatile_cache,
                "For fault tests: keep unsynced writes in memory, so that SIGKILL is a power cut");
  command_line.SetConfiguredAction(
      node, [arguments](const Config& config) { return RunNode(config, *arguments); });

  CLI::App& format = *node.add_subcommand("format", "Format one configured store");
  format.add_option("PATH", arguments->store_path, "Path of the store")->required();
  format.add_flag("--force", arguments->force, "Erase whatever the device holds");
  command_line.SetConfiguredAction(
      format, [arguments](const Config& config) { return FormatNodeStore(config, *arguments); });

  CLI::App& gateway = *root.add_subcommand(
      "gateway", "Run a gateway, which serves volumes over NBD and vhost-user");
  auto only_checks = std::make_shared<bool>(false);
  gateway.add_flag("--check", *only_checks,
                   "Only check the configuration, the certificate and the connection to etcd");
  command_line.SetConfiguredAction(
      gateway, [only_checks](const Config& config) { return RunGateway(config, *only_checks); });

  CLI::App& controller = *root.add_subcommand(
      "controller", "Run a controller, which keeps every volume at three current replicas");
  command_line.SetConfiguredAction(controller, RunController);
  auto removal = std::make_shared<RemovalArguments>();
  CLI::App& remove = *controller.add_subcommand("remove", "Forget a stopped controller");
  remove.add_option("NAME", removal->name, "Controller name")->required();
  SetClusterAction(command_line, remove, removal, RemoveController);
}

}  // namespace walbd

#include <fmt/format.h>

#include "admin/node_admin.h"
#include "admin/store_adoption.h"
#include "cli/cluster_command.h"
#include "cli/commands.h"
#include "io/address.h"

namespace walbd {
namespace {

constexpr Duration kNodePollInterval = 500ms;
constexpr size_t kMaxListedBlockers = 10;

struct NodeArguments {
  NodeNames node_names;
  std::string rack;
  std::string store_name;  // Of `drain` and `undrain`.
  bool is_forced = false;
  bool ignores_absent_stores = false;
  bool waits = false;
  uint32_t timeout_seconds = 0;  // 0 waits without a limit.
  uint32_t maintenance_seconds = 3600;
};

// Paces the attempts of a command with --wait.
class Poller {
 public:
  Poller(EventLoop& loop, const NodeArguments& arguments)
      : loop_(loop), arguments_(arguments), start_time_(loop.GetTime()) {}

  bool MayRetry() const {
    return arguments_.waits &&
           (arguments_.timeout_seconds == 0 ||
            loop_.GetTime() - start_time_ < std::chrono::seconds(arguments_.timeout_seconds));
  }

  // Prints `progress` if it has changed. In a large cluster, pauses as long as an attempt took.
  Task<> Pause(std::string progress) {
    if (progress != std::exchange(progress_, progress)) fmt::print(stderr, "{}\n", progress);
    co_await Sleep(loop_, std::max(kNodePollInterval, loop_.GetTime() - attempt_time_));
    attempt_time_ = loop_.GetTime();
  }

 private:
  EventLoop& loop_;
  const NodeArguments& arguments_;
  const TimePoint start_time_;
  TimePoint attempt_time_ = start_time_;
  std::string progress_;
};

// Runs `operation` on `node_names` until `is_done` accepts its value, for as long as --wait allows.
auto Poll(ClusterClient& client, const NodeArguments& arguments, const NodeNames& node_names,
          auto operation, auto is_done, auto describe) {
  Poller poller(client.GetLoop(), arguments);
  while (true) {
    auto result = client.Run(operation, node_names);
    if ((result ? is_done(*result) : !IsTransient(result.error())) || !poller.MayRetry()) {
      return result;
    }
    client.GetLoop().RunTask(poller.Pause(result ? describe(*result) : result.error().message));
  }
}

std::string JoinNames(const NodeNames& node_names) {
  return fmt::format("{}", fmt::join(node_names, ", "));
}

std::string DescribeDrain(const DrainProgress& progress) {
  if (progress.remaining_replica_count == 0) return "no replica is left";
  std::string text =
      fmt::format("{} replicas left, {} being copied ({} to go)", progress.remaining_replica_count,
                  progress.moving_replica_count, FormatSize(progress.remaining_copy_bytes));
  if (!progress.blocker.empty()) text += "; blocked: " + progress.blocker;
  return text;
}

Status CheckStoreSelection(const NodeArguments& arguments, const NodeNames& names) {
  if (arguments.store_name.empty() || names.size() == 1) return {};
  return MakeError(ErrorCode::kInvalidArgument, "--store needs one node, not {}", names.size());
}

std::string DescribeSelection(const NodeArguments& arguments, const NodeNames& names) {
  if (arguments.store_name.empty()) return JoinNames(names);
  return fmt::format("store {} of {}", arguments.store_name, names.front());
}

Status RunDrain(ClusterClient& client, const NodeArguments& arguments, const NodeNames& names) {
  if (Status valid = CheckStoreSelection(arguments, names); !valid) return valid;
  const std::string& store_name = arguments.store_name;
  Status started = store_name.empty()
                       ? client.Execute(StartDrainOperation{names, arguments.is_forced})
                       : client.Execute(StartStoreDrainOperation{names.front(), store_name,
                                                                 arguments.is_forced});
  if (!started) return started;
  const auto get_progress = [&](ClusterAccess cluster, const NodeNames& node_names) {
    return store_name.empty() ? GetDrainProgress(cluster, node_names)
                              : GetStoreDrainProgress(cluster, node_names.front(), store_name);
  };
  const auto is_drained = [](const DrainProgress& progress) {
    return progress.remaining_replica_count == 0;
  };
  const Result<DrainProgress> progress =
      Poll(client, arguments, names, get_progress, is_drained, DescribeDrain);
  if (!progress) return std::unexpected(progress.error());
  if (IsJsonOutput()) {
    PrintJson({{"nodes", names},
               {"drained", is_drained(*progress)},
               {"remaining_replica_count", progress->remaining_replica_count},
               {"moving_replica_count", progress->moving_replica_count},
               {"remaining_copy_bytes", progress->remaining_copy_bytes},
               {"blocker", progress->blocker}});
  } else {
    fmt::print("{} {}: {}\n", is_drained(*progress) ? "Drained" : "Draining",
               DescribeSelection(arguments, names), DescribeDrain(*progress));
  }
  if (!arguments.waits || is_drained(*progress)) return {};
  return MakeError(ErrorCode::kTimeout, "the drain has not finished after {} s, and continues",
                   arguments.timeout_seconds);
}

// Completes a command that prints only the nodes that it has changed.
Status PrintChange(const Status& status, const NodeArguments& arguments, const NodeNames& names,
                   std::string_view description) {
  if (!status) return status;
  if (IsJsonOutput()) {
    PrintJson({{"nodes", names}});
  } else {
    fmt::print("{}: {}\n", description, DescribeSelection(arguments, names));
  }
  return {};
}

Status RunUndrain(ClusterClient& client, const NodeArguments& arguments, const NodeNames& names) {
  if (Status valid = CheckStoreSelection(arguments, names); !valid) return valid;
  const Status status =
      arguments.store_name.empty()
          ? client.Execute(CancelDrainOperation{names})
          : client.Execute(CancelStoreDrainOperation{names.front(), arguments.store_name});
  return PrintChange(status, arguments, names, "No longer draining");
}

Status RunRemove(ClusterClient& client, const NodeArguments& arguments, const NodeNames& names) {
  return PrintChange(client.Execute(RemoveNodesOperation{names, arguments.ignores_absent_stores}),
                     arguments, names, "Removed");
}

Status RunMaintenanceStart(ClusterClient& client, const NodeArguments& arguments,
                           const NodeNames& names) {
  const Duration duration = std::chrono::seconds(arguments.maintenance_seconds);
  return PrintChange(client.Execute(StartMaintenanceOperation{names, duration}), arguments, names,
                     fmt::format("In maintenance for {} s", arguments.maintenance_seconds));
}

Status RunMaintenanceEnd(ClusterClient& client, const NodeArguments& arguments,
                         const NodeNames& names) {
  return PrintChange(client.Execute(EndMaintenanceOperation{names}), arguments, names,
                     "No longer in maintenance");
}

std::string DescribeBlockers(const std::vector<StopBlocker>& blockers) {
  return fmt::format("{} volumes would lose their quorum, such as {}: {}", blockers.size(),
                     blockers.front().volume_name, blockers.front().reason);
}

Status RunSafeToStop(ClusterClient& client, const NodeArguments& arguments,
                     const NodeNames& names) {
  const Result<std::vector<StopBlocker>> blockers =
      Poll(client, arguments, names, FindStopBlockers, std::ranges::empty, DescribeBlockers);
  if (!blockers) return std::unexpected(blockers.error());
  if (IsJsonOutput()) {
    Json volumes = Json::array();
    for (const StopBlocker& blocker : *blockers) {
      volumes.push_back({{"name", blocker.volume_name}, {"reason", blocker.reason}});
    }
    PrintJson({{"nodes", names}, {"safe", blockers->empty()}, {"volumes", std::move(volumes)}});
  } else if (blockers->empty()) {
    fmt::print("Safe to stop: {}\n", JoinNames(names));
  } else {
    for (const StopBlocker& blocker :
         std::span(*blockers).first(std::min(blockers->size(), kMaxListedBlockers))) {
      fmt::print("{}: {}\n", blocker.volume_name, blocker.reason);
    }
  }
  if (blockers->empty()) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "not safe to stop {}: {} volumes would lose their quorum", JoinNames(names),
                   blockers->size());
}

struct AdoptArguments {
  std::string store_id;
  StoreAdoption adoption;
};

Status RunAdopt(ClusterClient& client, const AdoptArguments& arguments) {
  StoreAdoption adoption = arguments.adoption;
  adoption.store.store_id = ParseClusterId(arguments.store_id).value_or(0);
  Status adopted = client.Execute(AdoptStoreOperation{adoption});
  if (!adopted) return adopted;
  const std::string store_id = FormatId(adoption.store.store_id);
  PrintResult(
      {{"store_id", store_id}, {"node", adoption.node_name}, {"address", adoption.store.address}},
      fmt::format("Store {} now belongs to {} at {}. Start that node.\n", store_id,
                  adoption.node_name, adoption.store.address));
  return {};
}

void AddAdoptCommand(CommandLine& command_line, CLI::App& node) {
  auto arguments = std::make_shared<AdoptArguments>();
  StoreAdoption& adoption = arguments->adoption;
  CLI::App& adopt =
      *node.add_subcommand("adopt", "Give a store to another node after an unclean stop");
  adopt.add_option("STORE_ID", arguments->store_id, "As the refused node prints it")->required();
  adopt.add_option("--node", adoption.node_name, "The node that has the disk now")->required();
  adopt.add_option("--address", adoption.store.address, "The store's advertised address there")
      ->required();
  adopt.add_flag("--force", adoption.is_forced, "Also if the old node cannot be fenced");
  SetUsageCheck(adopt, [arguments]() -> Status {
    const Result<uint64_t> store_id = ParseClusterId(arguments->store_id);
    if (!store_id) return std::unexpected(store_id.error());
    const Result<Address> address = ParseAddress(arguments->adoption.store.address);
    return address ? Status() : std::unexpected(address.error());
  });
  SetClusterAction(command_line, adopt, arguments, RunAdopt);
}

using NodeAction = Status (*)(ClusterClient&, const NodeArguments&, const NodeNames&);

template <NodeAction kAction>
Status RunOnSelectedNodes(ClusterClient& client, const NodeArguments& arguments) {
  const Result<NodeNames> names = client.Run(SelectNodes, arguments.node_names, arguments.rack);
  if (!names) return std::unexpected(names.error());
  return kAction(client, arguments, *names);
}

template <NodeAction kAction>
CLI::App& AddNodeCommand(CommandLine& command_line, CLI::App& parent,
                         const std::shared_ptr<NodeArguments>& arguments, const std::string& name,
                         const std::string& description) {
  CLI::App& command = *parent.add_subcommand(name, description);
  CLI::Option* nodes = command.add_option("NODE", arguments->node_names, "Names of nodes");
  CLI::Option* rack = command.add_option("--rack", arguments->rack, "All nodes of this rack");
  SetUsageCheck(command, [nodes, rack]() -> Status {
    if (!nodes->empty() || !rack->empty()) return {};
    return MakeError(ErrorCode::kInvalidArgument, "NODE or --rack is required");
  });
  SetClusterAction(command_line, command, arguments, RunOnSelectedNodes<kAction>);
  return command;
}

void AddWaitOptions(CLI::App& command, NodeArguments& arguments, const std::string& description) {
  CLI::Option* wait = command.add_flag("--wait", arguments.waits, description);
  AddSecondsOption(command, "--timeout", arguments.timeout_seconds, "Fail after this long")
      ->needs(wait);
}

}  // namespace

void AddNodeCommands(CommandLine& command_line) {
  auto arguments = std::make_shared<NodeArguments>();
  CLI::App& node = *command_line.GetRoot().get_subcommand("node");

  CLI::App& drain = AddNodeCommand<RunDrain>(command_line, node, arguments, "drain",
                                             "Move all replicas off nodes, or show the progress");
  drain.add_flag("--force", arguments->is_forced,
                 "Start although space is short, or replicas will share a rack");
  AddWaitOptions(drain, *arguments, "Wait until no replica is left");
  CLI::App& undrain =
      AddNodeCommand<RunUndrain>(command_line, node, arguments, "undrain", "End or undo a drain");
  for (CLI::App* command : {&drain, &undrain}) {
    command->add_option("--store", arguments->store_name, "Only this store, by its address or id")
        ->check(CLI::Validator(
            [](const std::string& name) { return name.empty() ? "it is empty" : ""; }, ""));
  }
  AddNodeCommand<RunRemove>(command_line, node, arguments, "remove",
                            "Forget stopped nodes that hold no replica")
      .add_flag("--ignore-absent-stores", arguments->ignores_absent_stores,
                "Forget them although they may hold volumes that etcd has no record of");
  AddAdoptCommand(command_line, node);

  CLI::App& maintenance = *node.add_subcommand(
      "maintenance", "Keep the replicas of nodes in place while they are down");
  maintenance.require_subcommand(1);
  command_line.AddConfigOption(maintenance);
  CLI::App& start = AddNodeCommand<RunMaintenanceStart>(
      command_line, maintenance, arguments, "start",
      "Start or extend a maintenance, during which the nodes' replicas are not replaced");
  AddSecondsOption(start, "--duration", arguments->maintenance_seconds,
                   "When it ends by itself; at most 24h")
      ->check(CLI::Range(int64_t{1}, kMaxMaintenanceDuration / 1s).description(""))
      ->default_str("1h");
  AddNodeCommand<RunMaintenanceEnd>(command_line, maintenance, arguments, "end",
                                    "End a maintenance");

  CLI::App& safe_to_stop = AddNodeCommand<RunSafeToStop>(
      command_line, node, arguments, "safe-to-stop",
      "Exit with 0 if every volume keeps its quorum without the nodes");
  command_line.UseGenericExitStatus(safe_to_stop);
  AddWaitOptions(safe_to_stop, *arguments, "Wait until it is safe");
}

}  // namespace walbd

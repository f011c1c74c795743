#include "admin/operations.h"
#include "cli/cluster_command.h"
#include "cli/volume/commands.h"

namespace walbd {
namespace {

struct MoveArguments {
  std::string name;
  MoveOptions options;
  uint32_t timeout_seconds = 0;  // 0 waits without a limit.
};

Status RunMove(ClusterClient& client, const MoveArguments& arguments) {
  MoveOptions options = arguments.options;
  if (arguments.timeout_seconds > 0) {
    options.timeout = std::chrono::seconds(arguments.timeout_seconds);
  }
  const Result<Member> member = client.Execute(MoveReplicaOperation{arguments.name, options});
  if (!member) return std::unexpected(member.error());
  PrintResult(
      {{"name", arguments.name},
       {"store_id", FormatId(member->store.store_id)},
       {"address", member->store.address},
       {"completed", options.waits}},
      fmt::format("{} the replica of {} from {} to {}\n", options.waits ? "Moved" : "Moving",
                  arguments.name, options.source, member->store.address));
  return {};
}

}  // namespace

void AddMoveCommand(CommandLine& command_line, CLI::App& volume) {
  auto arguments = std::make_shared<MoveArguments>();
  MoveOptions& options = arguments->options;
  CLI::App& command = *volume.add_subcommand("move", "Move one replica to another store");
  SetClusterAction(command_line, command, arguments, RunMove);
  AddVolumeName(command, arguments->name);
  command.add_option("--from", options.source, "Its node, or its store's address or id")
      ->type_name("STORE")
      ->required();
  command.add_option("--to", options.target, "A node or a store (default: chosen as for a drain)")
      ->type_name("STORE");
  command.add_flag("--force", options.may_share_rack, "Even if replicas will share a rack");
  CLI::Option* wait = command.add_flag("--wait", options.waits, "Wait until the move has ended");
  AddSecondsOption(command, "--timeout", arguments->timeout_seconds, "Fail after this long")
      ->needs(wait);
}

}  // namespace walbd

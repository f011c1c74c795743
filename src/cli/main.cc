#include <fcntl.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include "cli/bench/bench_command.h"
#include "cli/cluster/cluster_commands.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/dev/dev_command.h"
#include "cli/log_sink.h"
#include "cli/top/top_command.h"

namespace {

// A process has one connection per store or gateway of the cluster.
void RaiseOpenFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// Otherwise the next file or socket would take the place of a closed standard stream. Each use of
// that stream fails. An output gets a directory, so that opening /dev/stdout fails too.
void ReserveStandardDescriptors() {
  if (fcntl(STDIN_FILENO, F_GETFD) < 0) open("/dev/null", O_WRONLY);
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/", O_PATH);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  ReserveStandardDescriptors();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("walbd", walbd::CreateLogSink()));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %^%l%$ %v");
  spdlog::cfg::load_env_levels();
  RaiseOpenFileLimit();

  walbd::CommandLine command_line;
  walbd::AddDevCommand(command_line);
  walbd::AddClusterCommands(command_line);
  walbd::AddVolumeCommands(command_line);
  walbd::AddSnapshotCommands(command_line);
  walbd::AddAttachmentCommands(command_line);
  walbd::AddServerCommands(command_line);
  walbd::AddStatusCommands(command_line);
  walbd::AddNodeCommands(command_line);
  walbd::AddGatewayCommands(command_line);
  walbd::AddCatalogCommands(command_line);
  walbd::AddApiCommands(command_line);
  walbd::AddHypervisorCommands(command_line);
  walbd::AddTopCommand(command_line);
  walbd::AddBenchCommand(command_line);
  walbd::AddHelpCommands(command_line);
  return command_line.Run(argument_count, arguments);
}

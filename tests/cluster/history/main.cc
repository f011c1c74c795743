// nbd_history records the requests of an NBD or vhost-user client under load and checks the record.

#include <CLI/CLI.hpp>
#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>

#include "tests/cluster/history/checker.h"
#include "tests/cluster/history/load_client.h"

namespace walbd::history {
namespace {

volatile std::sig_atomic_t stop_requested = 0;

Status CheckFiles(const std::vector<std::string>& paths) {
  std::vector<Event> events;
  for (const std::string& path : paths) {
    if (Status status = LoadHistory(path, events); !status) return status;
  }
  const Report report = CheckHistory(std::move(events));
  for (const Violation& violation : report.violations) {
    std::cerr << GetViolationName(violation.kind) << ": " << violation.description << '\n';
  }
  std::cout << nlohmann::json{{"violation_count", report.violation_count},
                              {"read_event_count", report.read_event_count},
                              {"write_event_count", report.write_event_count},
                              {"abandoned_write_event_count", report.abandoned_write_event_count},
                              {"longest_request_seconds", report.longest_request_ns / 1e9}}
            << '\n';
  if (report.violation_count > 0) {
    return MakeError(ErrorCode::kCorruption, "{} violations", report.violation_count);
  }
  if (report.read_event_count == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "the history has no completed read to check");
  }
  return {};
}

void AddRecordOptions(CLI::App& command, LoadOptions& options) {
  command
      .add_option("--uri", options.uris,
                  "NBD URIs or vhost-user:SOCKET of one volume, tried in turn")
      ->required();
  command.add_option("--history", options.history_path, "File to append to")->required();
  command.add_flag("--scan", options.scan_only, "Only read the whole volume once");
  command.add_option("--duration", options.duration_seconds, "Seconds")->check(CLI::PositiveNumber);
  command.add_option("--connections", options.connection_count)->check(CLI::Range(1, 64));
  command.add_option("--depth", options.queue_depth, "In total")->check(CLI::Range(1, 1024));
  command.add_option("--read-percent", options.workload.read_percent)->check(CLI::Range(0, 100));
  command
      .add_option("--sequential-period", options.workload.sequential_period,
                  "One in this many writes goes to the second half of the volume")
      ->check(CLI::PositiveNumber);
  command.add_flag("--whole-blocks", options.workload.has_whole_blocks_only,
                   "No sub-block requests");
  command.add_flag("--all-commands", options.workload.has_all_commands,
                   "Also discards, allocation queries and large requests");
  command.add_flag("--crc-collisions", options.workload.has_crc_collisions,
                   "Write blocks whose CRC32Cs are equal: that of zeros, 0 or 1");
  command.add_option("--timeout", options.timeout_seconds, "Seconds without a reply to reconnect")
      ->check(CLI::PositiveNumber);
  command
      .add_option("--reconnect-interval", options.reconnect_interval_seconds,
                  "Seconds between reconnects with requests in flight")
      ->check(CLI::PositiveNumber);
}

int RunCommand(int argc, char** argv) {
  CLI::App app("Records what an NBD client sends and receives, and checks the record.");
  app.require_subcommand(1);
  app.option_defaults()->always_capture_default();
  LoadOptions options;
  CLI::App* record = app.add_subcommand("record", "Overwrite a volume until SIGINT or SIGTERM");
  AddRecordOptions(*record, options);
  std::vector<std::string> paths;
  app.add_subcommand("check", "Check all histories of one volume, recorded on one machine")
      ->add_option("history", paths)
      ->required();
  CLI11_PARSE(app, argc, argv);

  if (record->parsed()) {
    for (const int number : {SIGINT, SIGTERM}) std::signal(number, [](int) { stop_requested = 1; });
  }
  const Status status = record->parsed() ? RunLoad(options, stop_requested) : CheckFiles(paths);
  if (!status) std::cerr << "error: " << status.error().message << '\n';
  return status ? 0 : 1;
}

}  // namespace
}  // namespace walbd::history

int main(int argc, char** argv) { return walbd::history::RunCommand(argc, argv); }

#include "cli/bench/bench_command.h"

#include <fmt/core.h>

#include <csignal>
#include <cstdio>
#include <iostream>
#include <memory>
#include <random>

#include "cli/bench/target_set.h"
#include "load_generator/benchmark.h"
#include "load_generator/nbd_uri.h"
#include "load_generator/report.h"

namespace walbd {
namespace bench {
namespace {

struct BenchOptions {
  TargetOptions targets;
  Workload workload;
  bool may_overwrite = false;
  bool keeps_volumes = false;
  bool is_quiet = false;
};

std::atomic<int> interrupt_count = 0;

// Unlike CLI::Range, it prints whole bounds without decimals.
CLI::Validator MakeRangeValidator(double minimum, double maximum) {
  const auto validate = [=](const std::string& text) {
    double value = 0;
    const bool is_valid =
        CLI::detail::lexical_cast(text, value) && value >= minimum && value <= maximum;
    return is_valid ? "" : fmt::format("{} is not a number from {} to {}", text, minimum, maximum);
  };
  return {validate, ""};
}

template <typename Number>
CLI::Option* AddNumberOption(CLI::App& command, const std::string& name, Number& value,
                             double minimum, double maximum, const std::string& description) {
  return command.add_option(name, value, description)
      ->check(MakeRangeValidator(minimum, maximum))
      ->capture_default_str();
}

void AddTargetOptions(CLI::App& command, BenchOptions& options) {
  TargetOptions& targets = options.targets;
  command.option_defaults()->group("Targets");
  command.add_option("volumes", targets.volume_names, "Existing volumes of the cluster");
  command.add_option("--uri", targets.uris, "NBD export of any server; repeatable")
      ->allow_extra_args(false);
  command.add_flag("--overwrite", options.may_overwrite,
                   "Allow writes to existing volumes and URIs, which destroys their data");
  CLI::Option* create = AddNumberOption(command, "--create", targets.create_count, 1, 1e6,
                                        "Create this many volumes, and delete them afterwards");
  AddSizeOption(command, "--size", targets.size_bytes, "Size of each created volume")
      ->needs(create);
  command.add_option("--name-prefix", targets.name_prefix, "Created volumes are named PREFIX-N")
      ->capture_default_str()
      ->needs(create);
  command.add_flag("--keep", options.keeps_volumes, "Keep the created volumes")->needs(create);
  command.add_option("--gateway", targets.gateway_names, "Gateways to use in turn; repeatable")
      ->allow_extra_args(false);
  CLI::Option* vhost_user = command
                                .add_flag("--vhost-user", targets.uses_vhost_user,
                                          "Reach the volumes through vhost-user, not NBD")
                                ->excludes("--uri");
  AddNumberOption(command, "--queues", targets.queue_count, 1, 256, "Virtqueues per volume")
      ->needs(vhost_user);
  command
      .add_option("--only-node", targets.only_node_name,
                  "Drive only this node's replicas of the created volumes, without a gateway")
      ->needs(create)
      ->excludes("volumes", "--uri", "--gateway", "--vhost-user");
}

void AddLoadOptions(CLI::App& command, Workload& workload) {
  command.option_defaults()->group("Load");
  command
      .add_option_function<std::string>(
          "--pattern",
          [&workload](const std::string& name) { workload.pattern = GetPatternsByName().at(name); },
          "How offsets are chosen (default: uniform)")
      ->check(CLI::IsMember(GetPatternsByName()));
  AddNumberOption(command, "--zipf", workload.zipf_exponent, 0, 4, "Exponent of the zipf pattern");
  AddSizeOption(command, "--record-size", workload.record_size, "Record of the append pattern");
  AddSizeOption(command, "--block-size", workload.block_size, "Request size, a multiple of 512");
  AddSizeOption(command, "--span", workload.span_bytes, "Use only this prefix of each volume");
  AddNumberOption(command, "--read-percent", workload.read_percent, 0, 100, "Share of reads");
  AddNumberOption(command, "--depth", workload.depth, 1, 4096, "Requests in flight per volume");
  AddNumberOption(command, "--rate", workload.rate, 0, kMaxRate,
                  "Open loop: total requests/s, with latency from the intended send time");
  AddNumberOption(command, "--rate-limit", workload.rate_limit, 0, kMaxRate,
                  "Closed loop: the most total requests/s");
  AddNumberOption(command, "--volume-zipf", workload.volume_zipf_exponent, 0, 4,
                  "Zipf exponent with which the rate is divided among the volumes");
  AddNumberOption(command, "--burst-volumes", workload.burst_volume_count, 0, 1e6,
                  "Volumes that run at full depth at any time, in addition to the rate");
  AddNumberOption(command, "--burst-ms", workload.burst_ms, 10, 1e6, "Duration of a burst");
}

void AddRunOptions(CLI::App& command, BenchOptions& options) {
  Workload& workload = options.workload;
  command.option_defaults()->group("Run");
  CLI::Option* prefill = command.add_flag_callback(
      "--prefill", [&workload] { workload.prefill_passes = 1; }, "Write every block first");
  AddNumberOption(command, "--prefill-passes", workload.prefill_passes, 1, 1000,
                  "Write every block this many times first")
      ->excludes(prefill);
  // Only for the device of bench/full_node, so --help omits it.
  command.add_flag("--filled", workload.is_filled)
      ->group("")
      ->needs("--only-node")
      ->excludes("--prefill", "--prefill-passes");
  AddNumberOption(command, "--warmup", workload.warmup_seconds, 0, kMaxDurationSeconds,
                  "Seconds before measuring");
  AddNumberOption(command, "--duration", workload.duration_seconds, kMinDurationSeconds,
                  kMaxDurationSeconds, "Seconds to measure");
  command
      .add_flag("--steps", workload.has_steps,
                "Measure once for each line 'RATE WARMUP DURATION' of stdin")
      ->excludes("--rate", "--rate-limit", "--warmup", "--duration");
  command.add_flag("--read-back", workload.reads_back, "Read and check every block at the end");
  command.add_flag("!--no-verify", workload.verifies, "Do not check reads");
  AddNumberOption(command, "--threads", workload.thread_count, 1, 1024, "Client threads");
  AddNumberOption(command, "--poll-us", workload.poll_us, 0, 1e6,
                  "Time for which a client thread polls before it sleeps");
  AddNumberOption(command, "--timeout", workload.timeout_seconds, 0.1, 1e6,
                  "Seconds without a reply from a volume after which the run fails");
  command.add_option("--seed", workload.seed, "Seed of offsets and data (default: random)");
  command.add_flag("--quiet", options.is_quiet, "Print no progress");
}

Status ValidateOptions(const BenchOptions& options) {
  const TargetOptions& targets = options.targets;
  const bool has_existing_targets = !targets.uris.empty() || !targets.volume_names.empty();
  if (!has_existing_targets && targets.create_count == 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "no target: pass --create COUNT, volume names or --uri URI");
  }
  for (const std::string& uri : targets.uris) {
    if (const Result<NbdUri> parsed = ParseNbdUri(uri); !parsed) {
      return std::unexpected(parsed.error());
    }
  }
  const bool has_writes =
      options.workload.read_percent < 100 || options.workload.prefill_passes > 0;
  if (has_existing_targets && has_writes && !options.may_overwrite) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "this workload destroys the data of its targets: pass --overwrite to allow "
                     "that, or --create COUNT to use new volumes");
  }
  const uint64_t block_size = options.workload.block_size;
  if (!targets.only_node_name.empty() &&
      (block_size % kBlockSize != 0 || block_size > kMaxReadBlocks * kBlockSize)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--only-node needs a --block-size that is a multiple of {} and at most {}",
                     kBlockSize, kMaxReadBlocks * kBlockSize);
  }
  if (Status valid = VolumeSpec{targets.name_prefix, targets.size_bytes}.Validate(); !valid) {
    return valid;
  }
  return options.workload.Validate();
}

Result<std::optional<Step>> ReadStep() {
  std::string line;
  if (!std::getline(std::cin, line)) return std::nullopt;
  return ParseStep(line);
}

Status RunAndReport(const BenchOptions& options, std::span<const Target> targets) {
  const auto print_progress = [&options](std::string_view line) {
    if (!options.is_quiet) fmt::print(stderr, "{}\n", line);
  };
  const auto print_report = [&options](const Workload& workload, const BenchmarkResult& result) {
    if (IsJsonOutput()) {
      fmt::print(GetResultStream(), "{}", FormatJsonReport(workload, result));
    } else if (result.measured_duration > 0s) {
      fmt::print("{}", FormatTextReport(workload, result));
    }
    std::fflush(GetResultStream());
  };
  const BenchmarkResult result =
      RunBenchmark(options.workload, targets, interrupt_count, print_progress,
                   {.read_step = ReadStep, .report_step = print_report});
  print_report(options.workload, result);
  return result.status;
}

Status RunBenchCommand(const BenchOptions& options, const CommandLine& command_line) {
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { ++interrupt_count; });
  }
  TargetSet target_set(options.workload.depth);
  Status status = target_set.AddTargets(options.targets, command_line, interrupt_count);
  if (status) status = RunAndReport(options, target_set.GetTargets());
  if (options.keeps_volumes) return status;
  const Status delete_status = target_set.DeleteCreatedVolumes();
  return status ? delete_status : status;
}

}  // namespace
}  // namespace bench

void AddBenchCommand(CommandLine& command_line) {
  auto options = std::make_shared<bench::BenchOptions>();
  options->workload.seed = std::random_device()();
  CLI::App& command = *command_line.GetRoot().add_subcommand(
      "bench", "Generate load, check every read, and report rates and latencies");
  command_line.AddConfigOption(command);
  bench::AddTargetOptions(command, *options);
  bench::AddLoadOptions(command, options->workload);
  bench::AddRunOptions(command, *options);
  SetUsageCheck(command, [options] { return bench::ValidateOptions(*options); });
  command_line.SetAction(
      command, [options, &command_line] { return bench::RunBenchCommand(*options, command_line); });
}

}  // namespace walbd

#include "cli/top/top_command.h"

#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <memory>
#include <set>
#include <utility>

#include "cli/cluster_command.h"
#include "cli/top/frame.h"
#include "cli/volume/label_options.h"
#include "config/files.h"
#include "controller/topology.h"
#include "io/concurrency.h"

namespace walbd {
namespace {

constexpr Duration kStoreTimeout = 1s;
constexpr Duration kTopologyInterval = 30s;
constexpr size_t kMaxConcurrentRequests = 1024;
constexpr uint32_t kDefaultRowCount = 20;

struct TopArguments {
  double interval_seconds = 1;
  uint64_t frame_count = UINT64_MAX;
  std::optional<uint32_t> row_count;
  VolumeOrder order = VolumeOrder::kRequests;
  bool is_batch = false;
  LabelFilter label_filter;
};

Task<> SampleStore(StoreClient& client, StoreAddress address, GetActivityRequest request,
                   top::StoreSample& sample) {
  Result<StoreActivity> activity = co_await client.Call(std::move(address), request, kStoreTimeout);
  if (activity) {
    sample.activity = std::move(*activity);
  } else {
    sample.error = std::move(activity.error().message);
  }
}

top::ClusterSample SampleStores(ClusterClient& client, const Topology& topology,
                                const GetActivityRequest& request) {
  top::ClusterSample sample;
  std::vector<StoreAddress> addresses;
  for (const auto& [store_id, location] : topology.GetStores()) {
    sample[store_id] = {location.node_name, location.record.store.address};
    addresses.push_back(location.record.store);
  }
  const IndexedTask sample_store = [&](size_t index) {
    return SampleStore(client.GetAccess().stores, addresses[index], request,
                       sample.at(addresses[index].store_id));
  };
  client.GetLoop().RunTask(
      RunConcurrently(client.GetLoop(), addresses.size(), kMaxConcurrentRequests, sample_store));
  return sample;
}

// Returns nothing for an empty `filter`.
Result<std::optional<std::set<std::string>>> ListMatchingNames(ClusterClient& client,
                                                               const LabelFilter& filter) {
  if (filter.IsEmpty()) return std::nullopt;
  Catalog catalog(client.GetAccess().metadata);
  const Result<std::vector<VolumeRecord>> records = client.GetLoop().RunTask(catalog.ListVolumes());
  if (!records) return std::unexpected(records.error());
  std::set<std::string> names;
  for (const VolumeRecord& record : *records) {
    if (filter.Matches(record.layout.settings.labels)) names.insert(record.layout.name);
  }
  return names;
}

// The stores know no filter, so with `names` they report every active volume.
top::ClusterSample SampleVolumes(ClusterClient& client, const Topology& topology,
                                 const GetActivityRequest& request,
                                 const std::optional<std::set<std::string>>& names) {
  if (!names) return SampleStores(client, topology, request);
  top::ClusterSample sample = SampleStores(client, topology, {request.order, UINT32_MAX});
  for (auto& [store_id, store] : sample) {
    if (!store.activity) continue;
    std::erase_if(store.activity->volumes,
                  [&](const ActiveVolume& volume) { return !names->contains(volume.name); });
  }
  return sample;
}

// Divides the terminal between the two tables.
uint32_t GetTerminalRowCount() {
  constexpr uint32_t kOtherLineCount = 6;
  winsize size{};
  if (ioctl(STDOUT_FILENO, TIOCGWINSZ, &size) != 0 || size.ws_row == 0) return kDefaultRowCount;
  return (std::max<uint32_t>(size.ws_row, kOtherLineCount + 2) - kOtherLineCount) / 2;
}

Status RunTop(ClusterClient& client, const TopArguments& arguments) {
  // Clears the screen, and cuts long lines instead of wrapping them.
  constexpr std::string_view kScreenFormat = "\x1b[H\x1b[J\x1b[?7l{}\x1b[?7h";
  const bool redraws = !arguments.is_batch && !IsJsonOutput() && isatty(STDOUT_FILENO) != 0;
  const auto interval =
      std::chrono::round<Duration>(std::chrono::duration<double>(arguments.interval_seconds));
  UringLoop& loop = client.GetLoop();
  Result<Topology> topology = loop.RunTask(ReadTopology(client.GetAccess().metadata));
  if (!topology) return std::unexpected(topology.error());
  auto names = ListMatchingNames(client, arguments.label_filter);
  if (!names) return std::unexpected(names.error());
  TimePoint topology_time = loop.GetTime();
  TimePoint sample_time = loop.GetTime();
  top::ClusterSample earlier = SampleStores(client, *topology, {});
  for (uint64_t index = 0; index < arguments.frame_count; ++index) {
    if (loop.GetTime() >= topology_time + kTopologyInterval) {
      Result<Topology> current = loop.RunTask(ReadTopology(client.GetAccess().metadata));
      if (current) topology = std::move(current);
      auto current_names = ListMatchingNames(client, arguments.label_filter);
      if (current_names) names = std::move(current_names);
      topology_time = loop.GetTime();
    }
    loop.RunTask(Sleep(loop, sample_time + interval - loop.GetTime()));
    sample_time = loop.GetTime();
    const GetActivityRequest request{
        arguments.order,
        arguments.row_count.value_or(redraws ? GetTerminalRowCount() : kDefaultRowCount)};
    top::ClusterSample later = SampleVolumes(client, *topology, request, *names);
    const top::Frame frame = top::MakeFrame(earlier, later, request);
    earlier = std::move(later);
    if (IsJsonOutput()) {
      fmt::print(GetResultStream(), "{}\n", FormatJson(top::ToJson(frame)));
    } else if (redraws) {
      fmt::print(kScreenFormat, top::FormatFrame(frame, request.max_volume_count));
    } else {
      fmt::print("{}{}", index > 0 ? "\n" : "", top::FormatFrame(frame, request.max_volume_count));
    }
    if (std::fflush(GetResultStream()) != 0) return MakeFileError("write", "stdout");
  }
  return {};
}

}  // namespace

void AddTopCommand(CommandLine& command_line) {
  auto arguments = std::make_shared<TopArguments>();
  CLI::App& top = *command_line.GetRoot().add_subcommand(
      "top", "Show the live rates and latencies of volumes and stores");
  top.add_option("-d,--interval", arguments->interval_seconds, "Seconds between frames")
      ->check(CLI::Range(0.1, 3600.0).description(""))
      ->capture_default_str();
  top.add_option("-n,--count", arguments->frame_count, "Exit after this many frames")
      ->check(CLI::Range(1, INT32_MAX).description(""));
  top.add_option("--rows", arguments->row_count, "Rows per table (default: what fits, or 20)")
      ->check(CLI::Range(1, INT32_MAX).description(""));
  top.add_option_function<std::string>(
         "--sort",
         [arguments](const std::string& name) {
           arguments->order = name == "bytes"     ? VolumeOrder::kBytes
                              : name == "latency" ? VolumeOrder::kLatency
                                                  : VolumeOrder::kRequests;
         },
         "Order of the volumes (default: requests)")
      ->check(CLI::IsMember({"requests", "bytes", "latency"}))
      ->type_name("KEY");
  top.add_flag("-b,--batch", arguments->is_batch, "Append frames, as when stdout is no terminal");
  AddLabelFilterOption(top, arguments->label_filter);
  SetClusterAction(command_line, top, arguments, RunTop);
}

}  // namespace walbd

#include "launcher/local_cluster.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <ranges>

#include "config/certificate_files.h"
#include "config/cluster_directory.h"
#include "config/files.h"
#include "config/shell_quoting.h"
#include "config/size.h"
#include "launcher/ports.h"
#include "store/store.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;

// The longest time in which no process becomes ready. A new store writes its whole journal.
constexpr Duration kReadyTimeout = 300s;

Status ApplyOptions(const DevUpOptions& options, bool is_new, DevLayout& layout) {
  Status status;
  const auto apply = [&](std::string_view name, const auto& requested, auto& value, bool may_set) {
    if (!requested || *requested == value) return;
    if (!may_set) {
      status = MakeError(ErrorCode::kInvalidArgument,
                         "the cluster in '{}' has {} {}, which cannot change to {}; omit the "
                         "option or use another --dir",
                         layout.directory.string(), name, value, *requested);
    }
    value = *requested;
  };
  apply("--nodes", options.node_count, layout.node_count,
        is_new || options.node_count > layout.node_count);
  apply("--nodes-per-rack", options.nodes_per_rack, layout.nodes_per_rack, is_new);
  apply("--stores-per-node", options.stores_per_node, layout.stores_per_node, is_new);
  apply("--gateways", options.gateway_count, layout.gateway_count, is_new);
  apply("--etcd-members", options.etcd_member_count, layout.etcd_member_count, is_new);
  apply("--controllers", options.controller_count, layout.controller_count, is_new);
  if (is_new) layout.encrypt_local = true;  // A saved layout without the key is unencrypted.
  apply("--encrypt-local", options.encrypt_local, layout.encrypt_local, is_new);
  apply("--connection-per-volume", options.connection_per_volume, layout.connection_per_volume,
        is_new);
  apply("--base-port", options.base_port, layout.base_port, is_new);
  apply("--journal-size", options.journal_size, layout.journal_size, is_new);
  apply("--store-size", options.store_size, layout.store_size, is_new);
  apply("--volatile-cache", options.volatile_cache, layout.volatile_cache, true);
  apply("--nbd-tcp", options.nbd_tcp, layout.nbd_tcp, true);
  return status;
}

Status ValidateLayout(const DevLayout& layout) {
  if (layout.base_port + layout.GetPortCount() - 1 > UINT16_MAX) {
    return MakeError(ErrorCode::kInvalidArgument, "{} ports from --base-port {} exceed port {}",
                     layout.GetPortCount(), layout.base_port, UINT16_MAX);
  }
  if (layout.journal_size < kMinJournalSize || layout.journal_size >= layout.store_size) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--journal-size {} must be at least {} and less than --store-size {}",
                     FormatSize(layout.journal_size), FormatSize(kMinJournalSize),
                     FormatSize(layout.store_size));
  }
  const uint64_t required_bytes = GetUnformattedJournalBytes(layout);
  const uint64_t available_bytes = fs::space(layout.directory).available;
  if (required_bytes > available_bytes) {
    return MakeError(ErrorCode::kNoSpace,
                     "the journals need {}, but '{}' has {} available; pass a smaller "
                     "--journal-size",
                     FormatSize(required_bytes), layout.directory.string(),
                     FormatSize(available_bytes));
  }
  return {};
}

Result<DevLayout> MakeNewLayout(const fs::path& directory, const DevUpOptions& options) {
  DevLayout layout{.directory = directory, .cluster_id = GenerateClusterId()};
  if (fs::exists(layout.GetClientConfigPath())) {
    return MakeError(ErrorCode::kAlreadyExists, "'{}' exists, but '{}' does not; use another --dir",
                     layout.GetClientConfigPath().string(), layout.GetLayoutPath().string());
  }
  WALBD_CHECK(ApplyOptions(options, /*is_new=*/true, layout));
  if (!layout.nbd_tcp && layout.gateway_count > 0 &&
      !layout.FitsNbdSocket(layout.gateway_count - 1)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "'{}' is too long for a Unix socket; use a shorter --dir, or pass --nbd-tcp "
                     "to serve NBD to every local user",
                     directory.string());
  }
  if (options.base_port) return layout;
  const Result<uint32_t> base_port = FindFreePorts(layout.GetPortCount(), layout.cluster_id);
  if (!base_port) return std::unexpected(base_port.error());
  layout.base_port = *base_port;
  return layout;
}

// Stops each gateway whose port changes, so that none runs with an outdated configuration.
Status UpdateNbdPorts(const DevLayout& layout) {
  std::vector<ProcessSpec> outdated_gateways;
  for (const ProcessSpec& process : ListDevProcesses(layout).clients) {
    const Result<bool> has_changed = UpdateNbdPort(layout, process);
    if (!has_changed) return std::unexpected(has_changed.error());
    if (*has_changed) outdated_gateways.push_back(process);
  }
  return StopProcesses(outdated_gateways);
}

// A revoked gateway would fail and stop the whole cluster, without which it cannot be reissued.
Status SkipRevokedGateways(const DevLayout& layout, std::vector<ProcessSpec>& processes) {
  const Result<CertificateList> certificates = ReadCertificateFile(layout.directory);
  if (!certificates) return std::unexpected(certificates.error());
  std::erase_if(processes, [&](const ProcessSpec& process) {
    const Result<PeerIdentity> identity = ReadIdentity(process.directory);
    if (!identity || identity->role != Role::kGateway || !certificates->IsRevoked(*identity)) {
      return false;
    }
    fmt::print(
        "{0} is revoked or removed, and is not started; `walbd cluster reissue {0} --all-volumes "
        "--dir {1}` makes a new certificate\n",
        process.name, QuoteShellWord(layout.directory));
    return true;
  });
  return {};
}

// etcd is ready before the others start, so they never reach another etcd that has its port.
Status StartAllProcesses(const DevLayout& layout) {
  DevProcesses processes = ListDevProcesses(layout);
  if (Status skipped = SkipRevokedGateways(layout, processes.clients); !skipped) return skipped;
  const std::vector<ProcessSpec> specs = processes.ListAll();
  std::vector<StartedProcess> started;
  Status status = StartProcesses(processes.etcd, started);
  if (status) status = WaitUntilReady(started, kReadyTimeout);
  const size_t ready_count = started.size();
  if (status) status = StartProcesses(std::span(specs).subspan(processes.etcd.size()), started);
  if (status) status = WaitUntilReady(std::span(started).subspan(ready_count), kReadyTimeout);
  if (status) return status;

  std::vector<ProcessSpec> started_specs;
  for (const StartedProcess& process : started | std::views::reverse) {
    started_specs.push_back(process.spec);
  }
  if (const Status stopped = StopProcesses(started_specs); !stopped) {
    status.error().message += "\n" + stopped.error().message;
  }
  return status;
}

void PrintUsageHint(const DevLayout& layout) {
  fmt::print(
      "The cluster is ready on ports {} to {}. To use it:\n"
      "  export WALBD_CONFIG={}\n"
      "  walbd volume create vm1 --size 100G\n"
      "  walbd volume uri vm1\n",
      layout.base_port, layout.base_port + layout.GetPortCount() - 1,
      QuoteShellWord(layout.GetClientConfigPath()));
}

std::string FormatNames(std::string_view prefix, uint32_t count) {
  return count == 1 ? fmt::format("{}0", prefix) : fmt::format("{0}0 to {0}{1}", prefix, count - 1);
}

Result<ProcessSpec> FindProcess(const DevLayout& layout, const std::string& name) {
  const std::vector<ProcessSpec> specs = ListDevProcesses(layout).ListAll();
  const auto spec = std::ranges::find(specs, name, &ProcessSpec::name);
  if (spec != specs.end()) return *spec;
  return MakeError(
      ErrorCode::kNotFound, "'{}' has no process '{}'; it has {}, {}, {}, {} and {}",
      layout.directory.string(), name, FormatNames("etcd", layout.etcd_member_count),
      FormatNames("controller", layout.controller_count), FormatNames("node", layout.node_count),
      FormatNames("gateway", layout.gateway_count), FormatNames("relay", layout.gateway_count));
}

}  // namespace

Status StartLocalCluster(const fs::path& directory, const DevUpOptions& options,
                         bool starts_processes) {
  if (const Result<bool> created = CreatePrivateDirectory(directory); !created) {
    return std::unexpected(created.error());
  }
  const FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock.IsValid() || flock(lock.Get(), LOCK_EX) != 0) return MakeFileError("lock", directory);

  Result<DevLayout> layout = LoadDevLayout(fs::canonical(directory));
  const bool is_new = !layout && layout.error().code == ErrorCode::kNotFound;
  if (is_new) layout = MakeNewLayout(fs::canonical(directory), options);
  if (!layout) return std::unexpected(layout.error());

  std::vector<fs::path> created_paths = {layout->GetLayoutPath(), layout->GetNbdTcpFlagPath()};
  const uint32_t old_port_count = is_new ? 0 : layout->GetPortCount();
  Status status = ApplyOptions(options, is_new, *layout);
  if (status) status = ValidateLayout(*layout);
  // Before the layout is saved, because --nodes cannot be lowered again.
  if (status && starts_processes) {
    status = CheckPortsAreFree(
        {layout->base_port + old_port_count, layout->GetPortCount() - old_port_count});
  }
  if (status) status = SaveDevLayout(*layout);
  if (status) status = CreateMissingDevFiles(*layout, created_paths);
  if (status) status = UpdateNbdPorts(*layout);
  if (status && starts_processes) status = StartAllProcesses(*layout);
  if (status && starts_processes) PrintUsageHint(*layout);
  // The next attempt may then choose other ports or sizes.
  if (!status && is_new) {
    for (const fs::path& path : created_paths) fs::remove_all(path);
  }
  return status;
}

Status StopLocalCluster(const fs::path& directory) {
  const Result<DevLayout> layout = LoadDevLayout(directory);
  if (!layout) return std::unexpected(layout.error());
  const DevProcesses processes = ListDevProcesses(*layout);
  std::ranges::for_each(processes.etcd, ResumeProcess);  // The others publish their final state.
  Status status;
  std::vector<std::span<const ProcessSpec>> stages = {processes.clients, processes.nodes};
  // etcd's leader waits 7 s for a successor that is stopping too.
  for (const ProcessSpec& member : processes.etcd) stages.emplace_back(&member, 1);
  for (const std::span<const ProcessSpec> stage : stages) {
    if (const Status stopped = StopProcesses(stage); !stopped) status = stopped;
  }
  return status;
}

Status StartLocalProcess(const fs::path& directory, const std::string& name,
                         bool waits_until_ready) {
  const Result<DevLayout> layout = LoadDevLayout(fs::weakly_canonical(fs::absolute(directory)));
  if (!layout) return std::unexpected(layout.error());
  const Result<ProcessSpec> spec = FindProcess(*layout, name);
  if (!spec) return std::unexpected(spec.error());

  std::vector<fs::path> created_paths;
  std::vector<StartedProcess> started;
  Status status = CreateMissingDevFiles(*layout, created_paths);
  if (status && !IsProcessRunning(*spec)) {
    if (const Result<bool> updated = UpdateNbdPort(*layout, *spec); !updated) {
      return std::unexpected(updated.error());
    }
  }
  if (status) status = StartProcesses(std::span(&*spec, 1), started);
  if (!status) return status;
  if (started.empty()) {
    fmt::print("{} is already running\n", name);
    return {};
  }
  const std::vector<ProcessSpec> etcd = ListDevProcesses(*layout).etcd;
  if (std::ranges::count_if(etcd, IsProcessRunning) <= std::ssize(etcd) / 2) {
    fmt::print("{} has started and waits for a majority of etcd's members to run\n", name);
    return {};
  }
  return waits_until_ready ? WaitUntilReady(started, kReadyTimeout) : Status();
}

Status StopLocalProcess(const fs::path& directory, const std::string& name) {
  const Result<DevLayout> layout = LoadDevLayout(directory);
  if (!layout) return std::unexpected(layout.error());
  const Result<ProcessSpec> spec = FindProcess(*layout, name);
  if (!spec) return std::unexpected(spec.error());
  return StopProcesses(std::span(&*spec, 1));
}

}  // namespace walbd

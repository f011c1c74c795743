#include "metadata/format_status.h"

#include <algorithm>
#include <array>

#include "metadata/keys.h"

namespace walbd {
namespace {

// The permanent value of keys::kVersion1Leader after the switch to `format_version`. It is not a
// valid controller name. A release that does not support the version takes it for another leader.
std::string FormatLeaderRedirect(uint32_t format_version) {
  return fmt::format("(format version {})", format_version);
}

bool IsLeaderRedirect(const std::string& value) {
  for (uint32_t version = kExtensibleFormatVersion; version <= kFormatVersion; ++version) {
    if (value == FormatLeaderRedirect(version)) return true;
  }
  return false;
}

struct ProcessKeys {
  Role role;
  const char* record_prefix;
  const char* live_prefix;
};

constexpr std::array kProcessKeys = {
    ProcessKeys{Role::kController, keys::kControllerPrefix, keys::kLiveControllerPrefix},
    ProcessKeys{Role::kNode, keys::kNodePrefix, keys::kLiveNodePrefix},
    ProcessKeys{Role::kGateway, keys::kGatewayPrefix, keys::kLiveGatewayPrefix}};

Task<Status> ReadProcesses(KeyValueStore& store, ProcessKeys kind,
                           std::vector<ProcessStatus>& processes) {
  const Result<RangePage> records = co_await store.ReadPrefix(kind.record_prefix);
  if (!records) co_return std::unexpected(records.error());
  const Result<RangePage> live_keys = co_await store.ReadPrefix(kind.live_prefix);
  if (!live_keys) co_return std::unexpected(live_keys.error());
  for (const KeyValue& entry : records->entries) {
    ProcessRecord record = DecodeRecord<ProcessRecord>(entry).value_or(ProcessRecord());
    record.name = entry.key.substr(std::string_view(kind.record_prefix).size());
    if (!ValidateName("process", record.name)) continue;
    const bool is_live = std::ranges::binary_search(
        live_keys->entries, kind.live_prefix + record.name, {}, &KeyValue::key);
    processes.push_back({kind.role, std::move(record), is_live});
  }
  co_return Status();
}

std::unexpected<Error> MakeConversionError(uint32_t format_version, std::string_view obstacle) {
  return MakeError(
      ErrorCode::kConflict,
      "the cluster has format version {}{}; this release runs only from version {} on. Upgrade "
      "the running cluster to release 0.3 first, or stop every server and VM and then start a "
      "controller of this release (docs/upgrading.md)",
      format_version, obstacle, kMinRunningFormatVersion);
}

}  // namespace

uint32_t FormatStatus::GetHighestStoreVersion() const {
  uint32_t version = kFirstFormatVersion;
  for (const ProcessStatus& process : processes) {
    if (process.role == Role::kNode) version = std::max(version, process.record.record_version);
  }
  return version;
}

std::vector<std::string> FormatStatus::ListBlockers() const {
  std::vector<std::string> blockers;
  for (const auto& [role, record, is_live] : processes) {
    if (!is_live) {
      blockers.push_back(
          fmt::format("{0} {1} is down (start it with this release, or run `walbd {0} remove {1}`)",
                      GetRoleName(role), record.name));
    } else if (record.max_format_version < kFormatVersion) {
      blockers.push_back(fmt::format("{} {} runs release {} (restart it with this release)",
                                     GetRoleName(role), record.name, record.release));
    }
  }
  // A controller makes the switch. Without a node, etcd may have just lost its records.
  for (const Role role : {Role::kController, Role::kNode}) {
    if (std::ranges::count(processes, role, &ProcessStatus::role) > 0) continue;
    blockers.push_back(fmt::format("no {} is registered (start one)", GetRoleName(role)));
  }
  return blockers;
}

Task<Result<FormatStatus>> ReadFormatStatus(KeyValueStore& store) {
  const RangeRequest request{.begin_key = keys::kCluster,
                             .end_key = std::string(keys::kCluster) + '\0'};
  const Result<RangePage> page = co_await store.ReadRange(request);
  if (!page) co_return std::unexpected(page.error());
  const Result<ClusterRecord> cluster =
      DecodeClusterEntry(page->entries.empty() ? KeyValue() : page->entries.front());
  if (!cluster) co_return std::unexpected(cluster.error());
  FormatStatus status{.cluster = *cluster, .revision = page->revision};
  for (const ProcessKeys& kind : kProcessKeys) {
    const Status read = co_await ReadProcesses(store, kind, status.processes);
    if (!read) co_return std::unexpected(read.error());
  }
  co_return status;
}

Task<Status> RaiseClusterFormatVersion(KeyValueStore& store, FormatStatus status) {
  Transaction transaction;
  transaction.comparisons.push_back({keys::kCluster, status.cluster.revision});
  const bool has_lost_switch = status.HasLostSwitch();
  if (!has_lost_switch) {
    for (const ProcessKeys& kind : kProcessKeys) {
      transaction.comparisons.push_back({kind.record_prefix, status.revision, /*is_prefix=*/true});
    }
  }
  status.cluster.format_version = status.GetNextVersion();
  AddClusterMutations(status.cluster, transaction);
  // After a lost switch, the leader may be of an earlier release.
  if (has_lost_switch) transaction.mutations.push_back({keys::kLeader, std::nullopt});
  const Result<Revision> revision = co_await store.Commit(std::move(transaction));
  if (!revision) co_return std::unexpected(revision.error());
  co_return Status();
}

Task<Status> CheckClusterIsConverted(KeyValueStore& store) {
  const Result<KeyValue> entry = co_await store.Get(keys::kCluster);
  if (!entry) co_return std::unexpected(entry.error());
  if (entry->revision == 0) co_return Status();
  const Result<ClusterRecord> cluster = DecodeClusterEntry(*entry);
  if (!cluster) co_return std::unexpected(cluster.error());
  if (cluster->format_version >= kMinRunningFormatVersion) co_return Status();
  // The role of a node or a gateway may be unable to read the other processes' records.
  const Result<FormatStatus> status = co_await ReadFormatStatus(store);
  if (status && status->HasLostSwitch()) co_return Status();
  co_return MakeConversionError(cluster->format_version, "");
}

Task<Status> ConvertStoppedCluster(KeyValueStore& store) {
  const Status converted = co_await CheckClusterIsConverted(store);
  if (converted || converted.error().code != ErrorCode::kConflict) co_return converted;
  Result<FormatStatus> status = co_await ReadFormatStatus(store);
  if (!status) co_return std::unexpected(status.error());
  if (status->cluster.format_version >= kMinRunningFormatVersion) co_return Status();
  // A controller of release 0.1 does not register. Its standbys never lead after the conversion.
  const Result<KeyValue> leader = co_await ReadLeaderEntry(store);
  if (!leader) co_return std::unexpected(leader.error());
  std::string running_process = leader->revision == 0 ? "" : "controller " + leader->value;
  for (const auto& [role, record, is_live] : status->processes) {
    if (!is_live || record.max_format_version >= kFormatVersion) continue;
    running_process = fmt::format("{} {}", GetRoleName(role), record.name);
  }
  if (!running_process.empty()) {
    co_return MakeConversionError(status->cluster.format_version,
                                  fmt::format(", and {} is running", running_process));
  }
  Transaction transaction;
  transaction.comparisons.push_back({keys::kCluster, status->cluster.revision});
  transaction.comparisons.push_back({leader->key, 0});
  for (const ProcessKeys& kind : kProcessKeys) {
    transaction.comparisons.push_back({kind.live_prefix, status->revision, /*is_prefix=*/true});
  }
  status->cluster.format_version = kMinRunningFormatVersion;
  AddClusterMutations(status->cluster, transaction);
  const Result<Revision> revision = co_await store.Commit(std::move(transaction));
  if (!revision) co_return std::unexpected(revision.error());
  co_return Status();
}

Task<Status> RemoveProcessRecord(KeyValueStore& store, Role role, std::string name) {
  const std::string_view role_name = GetRoleName(role);
  if (Status valid = ValidateName(role_name, name); !valid) co_return valid;
  const ProcessKeys& kind = *std::ranges::find(kProcessKeys, role, &ProcessKeys::role);
  const std::string key = kind.record_prefix + name;
  const Result<KeyValue> entry = co_await store.Get(key);
  if (!entry) co_return std::unexpected(entry.error());
  if (entry->revision == 0) {
    co_return MakeError(ErrorCode::kNotFound, "{} {} is not registered", role_name, name);
  }
  Transaction transaction;
  transaction.comparisons.push_back({kind.live_prefix + name, 0});
  transaction.mutations.push_back({key, std::nullopt});
  const Result<Revision> revision = co_await store.Commit(std::move(transaction));
  if (revision) co_return Status();
  if (revision.error().code != ErrorCode::kConflict) co_return std::unexpected(revision.error());
  co_return MakeError(ErrorCode::kConflict,
                      "{} {} is running, or its lease has not expired yet; stop it first",
                      role_name, name);
}

Task<Result<KeyValue>> ReadLeaderEntry(KeyValueStore& store) {
  Result<KeyValue> entry = co_await store.Get(keys::kVersion1Leader);
  if (!entry || !IsLeaderRedirect(entry->value)) co_return entry;
  co_return co_await store.Get(keys::kLeader);
}

void AddClusterMutations(const ClusterRecord& cluster, Transaction& transaction) {
  transaction.mutations.push_back({keys::kCluster, EncodeRecord(cluster)});
  transaction.mutations.push_back(
      {keys::kVersion1Leader, FormatLeaderRedirect(cluster.format_version)});
}

}  // namespace walbd

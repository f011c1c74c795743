#include "controller/format_upgrader.h"

#include <spdlog/spdlog.h>

#include "metadata/catalog.h"
#include "metadata/keys.h"
#include "metadata/registration.h"

namespace walbd {
namespace {

constexpr Duration kPollInterval = 1s;

}  // namespace

Task<> FormatUpgrader::Run() {
  while (true) {
    if (const Status status = co_await TryUpgrade(); !status) {
      spdlog::debug("format version not raised: {}", status.error().message);
      readiness_.reset();
    }
    co_await Sleep(loop_, kPollInterval);
  }
}

Task<Status> FormatUpgrader::TryUpgrade() {
  Catalog catalog(store_);
  const Result<uint32_t> version = co_await catalog.GetFormatVersion();
  if (!version) co_return std::unexpected(version.error());
  if (*version == kFormatVersion) {
    readiness_.reset();
    co_return Status();
  }
  Result<FormatStatus> status = co_await ReadFormatStatus(store_);
  if (!status) co_return std::unexpected(status.error());
  if (!status->IsUpgradePending()) co_return Status();
  if (!status->HasLostSwitch()) {
    if (!status->ListBlockers().empty()) {
      readiness_.reset();
      co_return Status();
    }
    // After etcd was lost or restored, a running process registers again within one lease period.
    if (!readiness_ || status->revision < readiness_->revision) {
      readiness_ = {loop_.GetTime(), status->revision};
    }
    if (loop_.GetTime() - readiness_->time < kLeaseTimeToLive) co_return Status();
    status->revision = readiness_->revision;
  }
  const Status raised = co_await RaiseClusterFormatVersion(store_, *status);
  if (!raised) co_return raised;
  loop_.CountEvent("controller.format_version_raised");
  spdlog::info("the cluster has format version {}", status->GetNextVersion());
  co_return Status();
}

Task<> FormatUpgrader::RunNodeFencing() {
  while (true) {
    co_await FenceOutdatedNodes();
    co_await Sleep(loop_, kPollInterval);
  }
}

Task<> FormatUpgrader::FenceOutdatedNodes() {
  const Result<ClusterRecord> cluster =
      DecodeClusterEntry((co_await store_.Get(keys::kCluster)).value_or(KeyValue()));
  if (!cluster) co_return;
  const Result<RangePage> page = co_await store_.ReadPrefix(keys::kNodePrefix);
  if (!page) co_return;
  for (const KeyValue& entry : page->entries) co_await FenceIfOutdated(entry);
  WatchHandler on_event = [this](const WatchEvent& event) {
    if (event.value) tasks_.Spawn(FenceIfOutdated({event.key, *event.value, event.revision}));
  };
  std::ignore = co_await store_.Watch(keys::kNodePrefix, page->revision, std::move(on_event));
}

Task<> FormatUpgrader::FenceIfOutdated(KeyValue entry) {
  while (true) {
    const Status status = co_await TryFenceIfOutdated(entry);
    if (status || !IsTransient(status.error())) co_return;
    co_await Sleep(loop_, kPollInterval);
  }
}

Task<Status> FormatUpgrader::TryFenceIfOutdated(KeyValue entry) {
  const Result<ProcessRecord> process = DecodeRecord<ProcessRecord>(entry);
  if (!process) co_return std::unexpected(process.error());
  const uint32_t node_version = std::max(process->max_format_version, process->record_version);
  if (node_version == kFormatVersion) co_return Status();
  const Result<KeyValue> cluster_entry = co_await store_.Get(keys::kCluster);
  if (!cluster_entry) co_return std::unexpected(cluster_entry.error());
  const Result<ClusterRecord> cluster = DecodeClusterEntry(*cluster_entry);
  if (!cluster) co_return std::unexpected(cluster.error());
  // An earlier record may be from a snapshot, and describe a node that has been upgraded since.
  if (node_version >= cluster->format_version || entry.revision <= cluster->revision) {
    co_return Status();
  }
  Result<NodeRecord> node = DecodeRecord<NodeRecord>(entry);
  if (!node || node->stores.empty()) co_return Status();
  const std::string failure = fmt::format(
      "node {} runs release {}, which is too old for the cluster; restart it with a later one",
      node->name, process->release);
  spdlog::warn("{}", failure);
  for (StoreRecord& store : node->stores) {
    store.failure = failure;
    store.format_version = cluster->format_version;
  }
  Transaction transaction;
  transaction.comparisons.push_back({entry.key, entry.revision});
  transaction.mutations.push_back({entry.key, EncodeRecord(*node)});
  const Result<Revision> revision = co_await store_.Commit(std::move(transaction));
  if (!revision) co_return std::unexpected(revision.error());
  co_return Status();
}

}  // namespace walbd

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
      co_return co_await RecordVersion1Leader(*status);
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
  spdlog::info("the cluster has format version {}", kFormatVersion);
  co_return Status();
}

// The record makes a leader of release 0.1 count after it has stopped, like any other process.
Task<Status> FormatUpgrader::RecordVersion1Leader(const FormatStatus& status) {
  for (const auto& [role, record, is_live] : status.processes) {
    if (role != Role::kController || !is_live || record.max_format_version > kFirstFormatVersion) {
      continue;
    }
    Transaction transaction;
    transaction.comparisons.push_back({keys::kControllerPrefix + record.name, 0});
    transaction.mutations.push_back({keys::kControllerPrefix + record.name, EncodeRecord(record)});
    const Result<Revision> revision = co_await store_.Commit(std::move(transaction));
    if (!revision) co_return std::unexpected(revision.error());
  }
  co_return Status();
}

}  // namespace walbd

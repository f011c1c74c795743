#include "node/store_host.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "metadata/catalog.h"
#include "metadata/node_agent.h"
#include "node/damaged_store.h"

namespace walbd {
namespace {

constexpr Duration kProgressInterval = NodeAgent::kPublishInterval / 4;
// The kernel releases the sockets of a killed process's io_uring shortly after the process's exit.
constexpr Duration kReleaseTimeout = 2s;
constexpr Duration kReleasePollInterval = 10ms;

// An etcd that has lost its cluster record raises nothing.
Task<Result<uint32_t>> WaitForFormatVersion(EventLoop& loop, KeyValueStore& metadata) {
  Catalog catalog(metadata);
  while (true) {
    const Result<uint32_t> version = co_await catalog.GetFormatVersion();
    if (!version && version.error().code == ErrorCode::kNotFound) co_return kFirstFormatVersion;
    if (version || !IsTransient(version.error())) co_return version;
    co_await Sleep(loop, kProgressInterval);
  }
}

}  // namespace

StoreHost::StoreHost(EventLoop& loop, KeyValueStore& metadata, StoreHostOptions options)
    : loop_(loop),
      metadata_(metadata),
      options_(std::move(options)),
      peers_(loop, options_.cluster_id),
      report_timer_(loop, [this] { options_.on_report(StoreReport(report_)); }),
      progress_timer_(loop, [this] { SampleProgress(); }),
      failure_timer_(loop, [this] { OnStoreFailure(); }) {
  report_.record.store.address = options_.disk.advertised_address;
  tasks_.Spawn(OpenOrRebuild());
}

void StoreHost::Execute(StoreCommand command) {
  if (is_stopping_) return;
  if (command == StoreCommand::kServe && report_.phase != StorePhase::kOpened) return;
  is_stopping_ = command == StoreCommand::kStop;
  tasks_.CancelAll();
  tasks_.Spawn(is_stopping_ ? Close() : Serve());
}

Task<> StoreHost::OpenOrRebuild() {
  Status status = co_await Open(/*forces_format=*/false);
  if (is_damaged_) {
    loop_.CountEvent("node.store_damaged");
    SetFailure(StorePhase::kDamaged, status.error());
    co_await WaitUntilStoreIsRedundant(peers_, metadata_, report_.record.store.store_id);
    loop_.CountEvent("node.damaged_store_formatted");
    status = co_await Open(/*forces_format=*/true);
  }
  if (!status) {
    const bool is_conflict = status.error().code == ErrorCode::kConflict;
    SetFailure(is_conflict ? StorePhase::kConflict : StorePhase::kFailed, status.error());
    co_return;
  }
  const auto capacity_bytes = static_cast<double>(store_->GetStatistics().capacity_bytes);
  report_.record.reservable_bytes =
      static_cast<uint64_t>(capacity_bytes * options_.store.overcommit_ratio);
  report_.record.failure.clear();
  store_->SetFailureHandler([this](Error error) {
    store_failure_ = std::move(error);
    failure_timer_.Defer();
  });
  SampleProgress();
  SetPhase(StorePhase::kOpened);
}

Task<Status> StoreHost::Open(bool forces_format) {
  Result<std::unique_ptr<Device>> device = options_.open_device();
  if (!device) co_return std::unexpected(device.error());
  const Result<StoreIdentity> identity = co_await IdentifyOrFormat(**device, forces_format);
  if (!identity) co_return std::unexpected(identity.error());

  const Result<std::optional<StoreProgress>> published =
      co_await WaitForPublishedProgress(loop_, metadata_, identity->store_id);
  if (!published) co_return std::unexpected(published.error());
  options_.store.published_progress = *published;
  const Result<uint32_t> format_version = co_await WaitForFormatVersion(loop_, metadata_);
  if (!format_version) co_return std::unexpected(format_version.error());
  options_.store.min_format_version = *format_version;
  Task<Result<std::unique_ptr<Store>>> opening =
      Store::Open(loop_, std::move(*device), options_.store);
  Result<std::unique_ptr<Store>> store = co_await std::move(opening);
  report_.record.store.store_id = identity->store_id;
  if (!store) {
    is_damaged_ = store.error().code == ErrorCode::kCorruption;
    co_return std::unexpected(store.error());
  }
  store_ = std::move(*store);
  co_return Status();
}

Task<Result<StoreIdentity>> StoreHost::IdentifyOrFormat(Device& device, bool forces_format) {
  const Result<StoreIdentity> identity = co_await ReadStoreIdentity(device);
  if (!identity && identity.error().code == ErrorCode::kIo) co_return identity;
  const bool is_blank = !identity && identity.error().code == ErrorCode::kNotFound;
  // The device was unlocked while the damaged store waited, so it may be another one by now.
  const bool is_expendable =
      forces_format && identity && identity->store_id == report_.record.store.store_id;
  if (is_blank || is_expendable) {
    spdlog::info("formatting store {}", options_.disk.path);
    const FormatOptions format = {.cluster_id = options_.cluster_id,
                                  .journal_size = options_.disk.journal_size,
                                  .force = is_expendable};
    co_return co_await FormatStore(loop_, device, format);
  }
  if (identity && identity->cluster_id == options_.cluster_id) co_return identity;
  const std::string cause = identity ? fmt::format("it belongs to cluster {:016x}, not to {:016x}",
                                                   identity->cluster_id, options_.cluster_id)
                                     : identity.error().message;
  co_return MakeError(ErrorCode::kUnsupported,
                      "{}; it was left unchanged, and `walbd node format --force` erases it",
                      cause);
}

Task<> StoreHost::Serve() {
  const TimePoint deadline = loop_.GetTime() + kReleaseTimeout;
  while (true) {
    Result<std::unique_ptr<StoreServer>> server =
        StoreServer::Start(loop_, *store_, options_.disk.listen_address, options_.replica);
    if (server) {
      server_ = std::move(*server);
      break;
    }
    if (loop_.GetTime() >= deadline) {
      SetFailure(StorePhase::kConflict, server.error());
      co_return;
    }
    co_await Sleep(loop_, kReleasePollInterval);
  }
  spdlog::info("store {:016x} on {} serves {} replicas at {}", report_.record.store.store_id,
               options_.disk.path, store_->GetReplicas().size(), options_.disk.listen_address);
  SetPhase(StorePhase::kServing);
  co_await FollowFormatVersion();
}

Task<> StoreHost::FollowFormatVersion() {
  while (store_->GetFormatVersion() < kFormatVersion) {
    const Result<uint32_t> version = co_await WaitForFormatVersion(loop_, metadata_);
    if (version) store_->RaiseFormatVersion(*version);
    co_await Sleep(loop_, kProgressInterval);
  }
}

Task<> StoreHost::Close() {
  server_.reset();
  if (store_) {
    const Status closed = co_await store_->Close();
    SampleProgress();
    progress_timer_.Stop();
    if (!closed) SetFailure(StorePhase::kStopped, closed.error());
  }
  SetPhase(StorePhase::kStopped);
}

void StoreHost::OnStoreFailure() {
  loop_.CountEvent("node.store_failed");
  tasks_.CancelAll();
  progress_timer_.Stop();
  server_.reset();
  store_.reset();
  SetFailure(is_stopping_ ? StorePhase::kStopped : StorePhase::kFailed, *store_failure_);
}

void StoreHost::SampleProgress() {
  progress_timer_.Start(kProgressInterval);
  if (report_.progress == store_->GetProgress() &&
      report_.record.format_version == store_->GetFormatVersion()) {
    return;
  }
  report_.progress = store_->GetProgress();
  report_.record.format_version = store_->GetFormatVersion();
  report_timer_.Defer();
}

void StoreHost::SetPhase(StorePhase phase) {
  report_.phase = phase;
  report_timer_.Defer();
}

void StoreHost::SetFailure(StorePhase phase, const Error& error) {
  report_.record.failure = fmt::format("store {}: {}", options_.disk.path, error.message);
  spdlog::error("{}", report_.record.failure);
  SetPhase(phase);
}

}  // namespace walbd

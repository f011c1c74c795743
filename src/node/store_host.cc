#include "node/store_host.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/backoff.h"
#include "base/codec.h"
#include "metadata/catalog.h"
#include "metadata/node_agent.h"
#include "node/damaged_store.h"
#include "node/split_schedule.h"
#include "node/store_admission.h"

namespace walbd {
namespace {

constexpr Duration kProgressInterval = NodeAgent::kPublishInterval / 4;
// The kernel releases the sockets of a killed process's io_uring shortly after the process's exit.
constexpr Duration kReleaseTimeout = 2s;
constexpr Duration kReleasePollInterval = 10ms;
constexpr Backoff kReopenBackoff(500ms, 15s);
// How often a start is repeated after an I/O error, which may be transient.
constexpr int kMaxIoRetryCount = 3;
// How long a block that recovery needs stays unreadable before it is given up: with a quorum
// elsewhere for every volume of the store, and without.
constexpr Duration kMinUnreadableTime = 20s;
constexpr Duration kMaxUnreadableTime = 2min;

bool HasErrorCode(const Status& status, ErrorCode code) {
  return !status && status.error().code == code;
}

// Returns the cluster's format version, and at least kMinRunningFormatVersion: etcd may be empty or
// restored from an old backup. It waits for as long as etcd is unreachable.
Task<Result<uint32_t>> ReadClusterFormatVersion(EventLoop& loop, KeyValueStore& metadata) {
  Catalog catalog(metadata);
  while (true) {
    const Result<uint32_t> version = co_await catalog.GetFormatVersion();
    if (version) co_return std::max(*version, kMinRunningFormatVersion);
    if (version.error().code == ErrorCode::kNotFound) co_return kMinRunningFormatVersion;
    if (!IsTransient(version.error())) co_return version;
    co_await Sleep(loop, kProgressInterval);
  }
}

}  // namespace

StoreHost::StoreHost(EventLoop& loop, KeyValueStore& metadata, StoreHostOptions options)
    : loop_(loop),
      metadata_(metadata),
      options_(std::move(options)),
      peers_(loop, options_.cluster_id),
      reopen_backoff_(kReopenBackoff),
      shards_(loop, options_.further_loops,
              [this](Error error) {
                store_failure_ = std::move(error);
                failure_timer_.Defer();
              }),
      report_timer_(loop, [this] { options_.on_report(StoreReport(report_)); }),
      progress_timer_(loop, [this] { SampleProgress(); }),
      failure_timer_(loop, [this] { OnStoreFailure(); }) {
  report_.record.store.address = options_.disk.advertised_address;
  report_.record.device_class = options_.disk.device_class;
  tasks_.Spawn(Identify());
}

// The server uses the witness, which uses the store.
StoreHost::~StoreHost() {
  tasks_.CancelAll();
  shards_.StopServer();
}

void StoreHost::Execute(StoreCommand command) {
  if (is_stopping_) return;
  if (command == StoreCommand::kOpen && report_.phase == StorePhase::kIdentified) {
    tasks_.Spawn(OpenOrRebuild(OpenStore()));
  } else if (command == StoreCommand::kServe && report_.phase == StorePhase::kOpened) {
    tasks_.CancelAll();
    tasks_.Spawn(Serve());
  } else if (command == StoreCommand::kYield) {
    DropStore();
    SetPhase(StorePhase::kRefused);
  } else if (command == StoreCommand::kStop) {
    is_stopping_ = true;
    tasks_.CancelAll();
    tasks_.Spawn(Close());
  }
}

Task<> StoreHost::Identify() {
  // Opening a hung disk blocks, so it runs on the store's thread and not in the constructor.
  co_await Sleep(loop_, Duration::zero());
  Status status = co_await OpenDevice(/*forces_format=*/false);
  for (int count = 0; count < kMaxIoRetryCount && HasErrorCode(status, ErrorCode::kIo); ++count) {
    co_await Sleep(loop_, kReopenBackoff.GetDelay());
    status = co_await OpenDevice(/*forces_format=*/false);
  }
  if (HasErrorCode(status, ErrorCode::kNoSpace))
    SetFailure(StorePhase::kOutOfSpace, status.error());
  if (HasDeviceIoError(status)) SetFailure(StorePhase::kIoError, status.error());
  for (Backoff backoff = kReopenBackoff;
       HasErrorCode(status, ErrorCode::kNoSpace) || HasDeviceIoError(status); backoff.Increase()) {
    co_await Sleep(loop_, backoff.GetDelay());
    status = co_await OpenDevice(/*forces_format=*/false);
  }
  report_.record.failure.clear();
  status ? SetPhase(StorePhase::kIdentified) : SetOpenFailure(status.error());
}

Task<> StoreHost::OpenOrRebuild(Task<Status> first_attempt) {
  Status status = co_await std::move(first_attempt);
  for (int count = 0; count < kMaxIoRetryCount && HasErrorCode(status, ErrorCode::kIo); ++count) {
    co_await Sleep(loop_, kReopenBackoff.GetDelay());
    status = co_await ReopenStore(/*forces_format=*/false);
  }
  const auto may_retry = [&] {
    return HasDeviceIoError(status) && report_.record.store.store_id != 0;
  };
  if (may_retry()) SetFailure(StorePhase::kIoError, status.error());
  for (Backoff backoff = kReopenBackoff; may_retry(); backoff.Increase()) {
    co_await Sleep(loop_, backoff.GetDelay());
    status = co_await ReopenStore(/*forces_format=*/false);
  }
  if (HasErrorCode(status, ErrorCode::kCorruption) || HasUnreadableBlock(status)) {
    loop_.CountEvent("node.store_damaged");
    SetFailure(StorePhase::kDamaged, status.error());
    if (report_.record.store.store_id == 0) co_return;  // It may be a copy of another node's disk.
    status = co_await ReopenOrFormatDamagedStore();
  }
  if (!status) {
    SetOpenFailure(status.error());
    co_return;
  }
  const auto capacity_bytes = static_cast<double>(store_->GetStatistics().capacity_bytes);
  report_.record.reservable_bytes =
      static_cast<uint64_t>(capacity_bytes * options_.store.overcommit_ratio);
  report_.record.boot_count = store_->GetProgress().boot_count;
  co_await WaitForConversion();
  co_await HandleDamagedLastBatch();
  co_await RecordHolderOnDisk();
  options_.replica.witness = &witness_.emplace(*store_, metadata_);
  co_await revocations_.emplace(*store_, metadata_, *witness_, options_.enforce_revocations)
      .WaitUntilCurrent();
  co_await witness_->WaitUntilChecked();
  report_.record.failure.clear();
  SampleProgress();
  SetPhase(StorePhase::kOpened);
}

// What looked like damage may have been a read error, so only a store that has just failed to open
// once more is formatted.
Task<Status> StoreHost::ReopenOrFormatDamagedStore() {
  const uint64_t store_id = report_.record.store.store_id;
  const TimePoint start_time = loop_.GetTime();
  for (Backoff backoff = kReopenBackoff;; backoff.Increase()) {
    co_await Sleep(loop_, backoff.GetDelay());
    const Status opened = co_await ReopenStore(/*forces_format=*/false);
    if (HasUnreadableBlock(opened)) {
      const Status redundant = co_await CheckStoreIsRedundant(peers_, metadata_, store_id);
      if (loop_.GetTime() - start_time >= (redundant ? kMinUnreadableTime : kMaxUnreadableTime) &&
          !std::exchange(options_.store.accepts_read_errors, true)) {
        spdlog::error("store {:016x} gives up the blocks that it cannot read", store_id);
        backoff.Reset();
      }
      continue;
    }
    if (HasErrorCode(opened, ErrorCode::kIo) || HasErrorCode(opened, ErrorCode::kConflict))
      continue;
    if (!HasErrorCode(opened, ErrorCode::kCorruption)) co_return opened;
    if (report_.record.store.store_id != store_id) co_return opened;
    // Another loop releases the device's lock.
    co_await Sleep(loop_, kReopenBackoff.GetDelay());
    const Status redundant = co_await CheckStoreIsRedundant(peers_, metadata_, store_id);
    if (redundant) break;
    loop_.CountEvent("node.damaged_store_kept");
    spdlog::warn("damaged store {:016x} is not erased yet: {}", store_id,
                 redundant.error().message);
  }
  loop_.CountEvent("node.damaged_store_formatted");
  co_return co_await ReopenStore(/*forces_format=*/true);
}

// A failed claim may have the same code, but clears the store id.
bool StoreHost::HasUnreadableBlock(const Status& opened) const {
  return HasErrorCode(opened, ErrorCode::kUnavailable) && report_.record.store.store_id != 0;
}

// A path that cannot be opened has the same code, but is usually a mistake in the configuration.
bool StoreHost::HasDeviceIoError(const Status& status) const {
  return HasErrorCode(status, ErrorCode::kIo) && was_path_opened_;
}

Task<Status> StoreHost::ReopenStore(bool forces_format) {
  const Status status = co_await OpenDevice(forces_format);
  if (!status) co_return status;
  co_return co_await OpenStore();
}

Task<Status> StoreHost::ReopenAfterBackoff() {
  co_await Sleep(loop_, reopen_backoff_.TakeDelay());
  co_return co_await ReopenStore(/*forces_format=*/false);
}

Task<Status> StoreHost::OpenDevice(bool forces_format) {
  co_await shards_.WaitUntilDropped();
  Result<std::unique_ptr<Device>> device = options_.open_device();
  was_path_opened_ = device.has_value();
  if (!device) co_return std::unexpected(device.error());
  const Result<StoreIdentity> identity = co_await IdentifyOrFormat(**device, forces_format);
  if (!identity) co_return std::unexpected(identity.error());
  device_ = std::move(*device);
  report_.record.store.store_id = identity->store_id;
  co_return Status();
}

Task<Status> StoreHost::ClaimStoreId() {
  const StoreClaimant claimant = {.node_name = options_.node_name,
                                  .node_addresses = options_.node_addresses,
                                  .store = report_.record.store,
                                  .device_id = options_.get_device_id(),
                                  .is_new_store = is_new_store_};
  const Result<StoreAdmission> admission =
      co_await AdmitStore(peers_, metadata_, *device_, claimant);
  if (admission && admission->refusal.empty()) {
    report_.claim = admission->claim;
    if (!std::exchange(report_.is_admitted, true)) report_timer_.Defer();
    report_.record.boot_count = admission->claim.boot_count;
    options_.store.published_progress = admission->published_progress;
    co_return Status();
  }
  report_.record.store.store_id = 0;
  if (!admission) co_return std::unexpected(admission.error());
  loop_.CountEvent("node.store_refused");
  report_.record.is_refused = true;
  co_return MakeError(admission->has_holder_name ? ErrorCode::kConflict : ErrorCode::kAlreadyExists,
                      "{}", admission->refusal);
}

// Fails with kCorruption if the store is damaged. The device is closed after any failure.
Task<Status> StoreHost::OpenStore() {
  const Result<uint32_t> format_version = co_await ReadClusterFormatVersion(loop_, metadata_);
  Status status;
  if (format_version) {
    options_.store.min_format_version = *format_version;
    status = co_await ClaimStoreId();
  } else {
    status = MakeError(ErrorCode::kUnsupported, "{}", format_version.error().message);
  }
  if (!status) {
    // The device must not be destroyed inside its own callback.
    co_await Sleep(loop_, Duration::zero());
    device_.reset();
    co_return status;
  }
  Task<Status> opening = shards_.Open(std::move(device_), options_.store);
  status = co_await std::move(opening);
  store_ = shards_.GetFirstShard();
  co_return status;
}

// Store::Open has raised the store's format version, unless its file system is full.
Task<> StoreHost::WaitForConversion() {
  if (store_->GetFormatVersion() >= kMinRunningFormatVersion) co_return;
  SetFailure(StorePhase::kOutOfSpace,
             {ErrorCode::kNoSpace,
              fmt::format("its file system has no space for the conversion from format version {}; "
                          "the store serves once there is 1 MiB",
                          store_->GetFormatVersion())});
  co_await store_->WaitForFormatVersion(kMinRunningFormatVersion);
}

Task<> StoreHost::HandleDamagedLastBatch() {
  if (!store_->HasDamagedLastBatch()) co_return;
  spdlog::warn(
      "the last journal batch of store {} is damaged, and may have been acknowledged. Each of its "
      "replicas counts toward a quorum only after both other replicas have answered",
      options_.disk.path);
  co_await shards_.MarkAllReplicasUnverified();
  co_await store_->ClearDamagedLastBatch();
}

Task<> StoreHost::RecordHolderOnDisk() {
  DiskHolder recorded;
  if (!Decode(store_->GetProperty(StoreProperty::kHolder), recorded)) recorded = {};
  // A restored etcd may have forgotten an adoption.
  StoreClaim& claim = report_.claim;
  claim.adoption_count = std::max(claim.adoption_count, recorded.adoption_count);
  DiskHolder holder = {options_.node_name,          claim.address,
                       claim.adoption_count,        options_.get_file_identity(),
                       options_.machine_generation, options_.disk.restore_label};
  // A generation id that is unreadable, or a label that was removed, says nothing about the disk.
  if (holder.machine_generation == 0) holder.machine_generation = recorded.machine_generation;
  if (holder.restore_label.empty()) holder.restore_label = recorded.restore_label;
  if (holder == recorded) co_return;
  const uint64_t replica_id_sum = co_await shards_.SumReplicaIds();
  // The old record is the evidence, so it stays until the marks are durable.
  if (MayBeCopy(recorded, holder, claim, replica_id_sum, options_.node_addresses)) {
    loop_.CountEvent("node.store_unverified");
    spdlog::warn(
        "store {} was restored, or last ran on another node, address, file or device. Each of its "
        "replicas counts toward a quorum only after both other replicas have answered",
        options_.disk.path);
    co_await shards_.MarkAllReplicasUnverified();
  }
  Future<> durable;
  store_->SetProperty(StoreProperty::kHolder, Encode(holder), durable.MakeCallback());
  co_await durable;
}

Task<Result<StoreIdentity>> StoreHost::IdentifyOrFormat(Device& device, bool forces_format) {
  const Result<StoreIdentity> identity = co_await ReadStoreIdentity(device);
  if (!identity && identity.error().code == ErrorCode::kIo) co_return identity;
  const bool is_blank = !identity && identity.error().code == ErrorCode::kNotFound;
  // The device was unlocked while the damaged store waited, so it may be another one by now.
  const bool is_expendable =
      forces_format && identity && identity->store_id == report_.record.store.store_id;
  if (is_blank || is_expendable) {
    is_new_store_ = true;
    spdlog::info("formatting store {}", options_.disk.path);
    const FormatOptions format = {
        .cluster_id = options_.cluster_id,
        .journal_size = options_.disk.journal_size,
        .force = is_expendable,
        .min_shard_capacity = static_cast<uint32_t>(
            std::clamp<uint64_t>(options_.disk.journal_size / options_.store.min_shard_journal_size,
                                 1, options_.store.max_shard_count))};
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

Task<Status> StoreHost::StartServer() {
  options_.replica.address = report_.record.store.address;
  options_.replica.merge_certificates = [this](std::string_view list_text) {
    if (revocations_) revocations_->MergeCertificates(list_text);
  };
  Status status = co_await shards_.StartServer(options_.replica);
  if (!status) co_return status;
  for (const TimePoint deadline = loop_.GetTime() + kReleaseTimeout;;) {
    status = shards_.GetServer()->Listen(options_.disk.listen_address);
    if (status || loop_.GetTime() >= deadline) co_return status;
    co_await Sleep(loop_, kReleasePollInterval);
  }
}

Task<> StoreHost::Serve() {
  const Status started = co_await StartServer();
  if (!started) {
    shards_.StopServer();
    SetFailure(StorePhase::kConflict, started.error());
    co_return;
  }
  const ShardRouter* router = shards_.GetServer()->GetRouter();
  spdlog::info("store {:016x} on {} serves {} replicas at {}, in {} shards",
               report_.record.store.store_id, options_.disk.path,
               router != nullptr ? router->ListReplicaIds().size() : store_->GetReplicas().size(),
               options_.disk.listen_address, store_->GetShardCount());
  SetPhase(StorePhase::kServing);
  co_await FollowFormatVersion();
  if (store_->CanSplit()) co_await ReopenWithShards();
}

Task<> StoreHost::ReopenWithShards() {
  co_await WaitUntilStoreMayRestart(peers_, metadata_, report_.record.store.store_id);
  loop_.CountEvent("node.store_reopened_for_split");
  spdlog::info("store {:016x} restarts to get its shards", report_.record.store.store_id);
  SetPhase(StorePhase::kIdentifying);
  // After a failure the store is as after a crash, from which the opening recovers.
  std::ignore = co_await CloseStore();
  co_await Sleep(loop_, Duration::zero());  // The store must not be destroyed in its own callback.
  shards_.Drop();
  store_ = nullptr;
  co_await OpenOrRebuild(ReopenStore(/*forces_format=*/false));
}

Task<> StoreHost::FollowFormatVersion() {
  while (store_->GetFormatVersion() < kFormatVersion) {
    const Result<uint32_t> version = co_await ReadClusterFormatVersion(loop_, metadata_);
    if (version) store_->RaiseFormatVersion(*version);
    co_await Sleep(loop_, kProgressInterval);
  }
}

Task<Status> StoreHost::CloseStore() {
  shards_.StopServer();
  revocations_.reset();
  witness_.reset();
  progress_timer_.Stop();
  const Status closed = co_await shards_.Close();
  store_ = shards_.GetFirstShard();
  if (store_ != nullptr) SampleProgress();
  progress_timer_.Stop();
  co_return closed;
}

Task<> StoreHost::Close() {
  device_.reset();
  const Status closed = co_await CloseStore();
  closed ? SetPhase(StorePhase::kStopped) : SetFailure(StorePhase::kStopped, closed.error());
}

void StoreHost::DropStore() {
  tasks_.CancelAll();
  progress_timer_.Stop();
  shards_.StopServer();
  revocations_.reset();
  witness_.reset();
  shards_.Drop();
  store_ = nullptr;
}

void StoreHost::OnStoreFailure() {
  loop_.CountEvent("node.store_failed");
  DropStore();
  if (!is_stopping_ && report_.phase != StorePhase::kServing &&
      report_.phase != StorePhase::kRefused && store_failure_->code == ErrorCode::kIo) {
    SetFailure(StorePhase::kIoError, *store_failure_);
    tasks_.Spawn(OpenOrRebuild(ReopenAfterBackoff()));
    return;
  }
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

void StoreHost::SetOpenFailure(const Error& error) {
  const StorePhase phase = report_.record.is_refused ? StorePhase::kRefused : StorePhase::kFailed;
  SetFailure(error.code == ErrorCode::kConflict ? StorePhase::kConflict : phase, error);
}

void StoreHost::SetFailure(StorePhase phase, const Error& error) {
  report_.record.failure = fmt::format("store {}: {}", options_.disk.path, error.message);
  spdlog::error("{}", report_.record.failure);
  SetPhase(phase);
}

}  // namespace walbd

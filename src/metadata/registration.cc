#include "metadata/registration.h"

#include <spdlog/spdlog.h>

#include "metadata/gateway_name.h"
#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr Duration kRenewalInterval = kLeaseTimeToLive / 3;
constexpr Duration kRegistrationRetryInterval = 500ms;

}  // namespace

Registration::Registration(EventLoop& loop, KeyValueStore& store, const NodeRecord& record,
                           NameCheck check_stores)
    : Registration(loop, store, keys::kNodePrefix + record.name,
                   keys::kLiveNodePrefix + record.name, EncodeOwnRecord(record)) {
  node_ = record;
  check_stores_ = std::move(check_stores);
}

Registration::Registration(EventLoop& loop, KeyValueStore& store, const GatewayRecord& record,
                           std::string own_process)
    : Registration(loop, store, keys::kGatewayPrefix + record.name,
                   keys::kLiveGatewayPrefix + record.name, EncodeOwnRecord(record)) {
  gateway_ = record;
  live_value_ = std::move(own_process);
}

Registration::Registration(EventLoop& loop, KeyValueStore& store, const ProcessRecord& record)
    : Registration(loop, store, keys::kControllerPrefix + record.name,
                   keys::kLiveControllerPrefix + record.name, EncodeOwnRecord(record)) {}

Registration::Registration(EventLoop& loop, KeyValueStore& store, std::string record_key,
                           std::string live_key, std::string value)
    : store_(store),
      record_key_(std::move(record_key)),
      live_key_(std::move(live_key)),
      value_(std::move(value)),
      value_changed_(loop),
      registered_(loop) {
  tasks_.Spawn(Run());
  tasks_.Spawn(WatchForRestore());
}

void Registration::UpdateRecord(const NodeRecord& record) { SetValue(EncodeOwnRecord(record)); }

void Registration::UpdateRecord(const GatewayRecord& record) { SetValue(EncodeOwnRecord(record)); }

void Registration::SetValue(std::string value) {
  was_updated_ = was_updated_ || value != value_;
  value_ = std::move(value);
  value_changed_.NotifyAll();
}

Task<> Registration::WaitUntilRegistered() {
  while (registered_value_ != value_) co_await registered_.Wait();
}

Task<Status> Registration::Stop() {
  tasks_.CancelAll();
  if (lease_id_ == 0) co_return Status{};
  const Status status = co_await store_.RevokeLease(std::exchange(lease_id_, 0));
  if (!status && status.error().code != ErrorCode::kNotFound) co_return status;
  co_return Status{};
}

Task<> Registration::Run() {
  const EventLoop& loop = store_.GetLoop();
  TimePoint next_error_time;
  bool is_failing = false;
  while (true) {
    const Status status = co_await Refresh(std::exchange(is_check_scheduled_, false) || is_failing);
    if (!status && status.error().code == ErrorCode::kAlreadyExists) {
      if (loop.GetTime() >= next_error_time) {
        next_error_time = loop.GetTime() + kLeaseTimeToLive;
        spdlog::error("this process is not registered: {}", status.error().message);
      }
    } else if (!status && !is_failing) {
      spdlog::warn("cannot refresh {}, retrying: {}", record_key_, status.error().message);
    } else if (status && is_failing) {
      spdlog::info("refreshed {}", record_key_);
    }
    if (gateway_) co_await PublishNameConflict(status);
    is_failing = !status;
    if (is_failing) {
      if (status.error().code == ErrorCode::kNotFound) lease_id_ = 0;
      co_await value_changed_.Wait(kRegistrationRetryInterval);
    } else if (registered_value_ == value_) {
      co_await value_changed_.Wait(kRenewalInterval);
    }
  }
}

// A backup may have the lease without its keys, and its restore need not fail a renewal. But it
// ends every watch, and an idle watch costs no requests.
Task<> Registration::WatchForRestore() {
  while (true) {
    const Result<RangePage> page = co_await store_.ReadPrefix(live_key_);
    if (page) {
      // A clone of this process moves the key to its own lease, and revokes that when it exits.
      WatchHandler on_event = [this](const WatchEvent& event) {
        if (event.key == live_key_ && !event.value) is_check_scheduled_ = true;
      };
      co_await store_.Watch(live_key_, page->revision, std::move(on_event));
    }
    co_await Sleep(store_.GetLoop(), kRenewalInterval);
    is_check_scheduled_ = true;
  }
}

Task<Status> Registration::Refresh(bool follows_failure) {
  if (lease_id_ == 0) {
    registered_value_.clear();
    const Result<LeaseId> lease_id = co_await store_.GrantLease(kLeaseTimeToLive);
    if (!lease_id) co_return std::unexpected(lease_id.error());
    lease_id_ = *lease_id;
  } else {
    const Status renewed = co_await store_.RenewLease(lease_id_);
    // A restored snapshot keeps the lease, and may have an older record. A restore between two
    // renewals causes no failure.
    if (!renewed || (registered_value_ == value_ && !follows_failure && !was_updated_))
      co_return renewed;
  }
  const Revision previous_revision = registered_revision_;
  const Status written = co_await WriteRecord();
  if (written && (follows_failure || registered_revision_ != previous_revision)) {
    ++registration_count_;
  }
  co_return written;
}

// The comparison keeps a delayed request of an earlier process from overwriting this record.
Task<Status> Registration::WriteRecord() {
  const Result<KeyValue> entry = co_await store_.Get(record_key_);
  if (!entry) co_return std::unexpected(entry.error());
  if (registered_value_ == value_ && entry->revision == registered_revision_) co_return Status{};
  if (check_stores_) {
    const Status are_held = co_await check_stores_();
    if (!are_held) co_return are_held;
  }
  if (node_ && entry->revision != 0) {
    const Status is_free = co_await CheckNodeName(store_, *node_, *entry);
    if (!is_free) co_return is_free;
  } else if (entry->revision != 0) {
    const Status supported = CheckRecordVersion(DecodeRecord<ProcessRecord>(*entry));
    if (!supported) co_return supported;
  }
  Transaction transaction;
  if (gateway_) {
    const Result<KeyValue> live_entry = co_await CheckGatewayName(store_, *gateway_, live_value_);
    if (!live_entry) co_return std::unexpected(live_entry.error());
    transaction.comparisons.push_back({live_key_, live_entry->revision});
  }
  const std::string value = value_;
  transaction.comparisons.push_back({record_key_, entry->revision});
  transaction.mutations.push_back({record_key_, value});
  transaction.mutations.push_back({live_key_, live_value_, lease_id_});
  const Result<Revision> revision = co_await store_.Commit(std::move(transaction));
  if (!revision) co_return std::unexpected(revision.error());
  was_updated_ = was_updated_ || (entry->revision != 0 && entry->value != value);
  registered_value_ = value;
  registered_revision_ = *revision;
  registered_.NotifyAll();
  co_return Status{};
}

// A gateway that loses its name while it runs keeps serving its VMs, so `walbd status` must show
// it. After a failure, the next refresh tries again.
Task<> Registration::PublishNameConflict(Status refresh_status) {
  if (!refresh_status && refresh_status.error().code != ErrorCode::kAlreadyExists) co_return;
  const LeaseId lease_id = refresh_status ? 0 : lease_id_;
  if (lease_id == conflict_lease_id_) co_return;
  std::optional<std::string> message;
  if (!refresh_status) message = refresh_status.error().message;
  Transaction transaction;
  transaction.mutations.push_back(
      {keys::kGatewayConflictPrefix + gateway_->name, message, lease_id});
  const Result<Revision> revision = co_await store_.Commit(std::move(transaction));
  if (revision) conflict_lease_id_ = lease_id;
}

}  // namespace walbd

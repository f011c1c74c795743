#include "node/node_coordinator.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <map>
#include <utility>

#include "metadata/node_name.h"

namespace walbd {
namespace {

// How long the stores that are ready wait for one that recovers, and for one that is not admitted.
constexpr Duration kRecoveryTimeout = 10s;
constexpr Duration kAdmissionTimeout = 60s;

// A store that recovers is listed without a failure, so that its replicas are not replaced at once.
// The id of a store that is not admitted may be another node's.
StoreRecord MakeStoreRecord(const StoreReport& report) {
  if (report.is_admitted || !report.record.failure.empty()) return report.record;
  const std::string& address = report.record.store.address;
  return {.store = {.address = address},
          .failure = fmt::format("the store at {} is still being read or formatted", address)};
}

}  // namespace

NodeCoordinator::NodeCoordinator(EventLoop& loop, KeyValueStore& metadata, std::string name,
                                 std::string rack, size_t store_count, CommandSender send_command)
    : loop_(loop),
      metadata_(metadata),
      send_command_(std::move(send_command)),
      reports_(store_count),
      record_{.name = std::move(name), .rack = std::move(rack)},
      changed_(loop) {
  tasks_.Spawn(Run());
}

void NodeCoordinator::HandleReport(size_t store_index, const StoreReport& report) {
  reports_.at(store_index) = report;
  if (agent_ && report.progress && record_.stores[store_index].store == report.record.store) {
    if (report.phase == StorePhase::kIdentifying) {
      agent_->WithdrawStore(report.record.store.store_id);
    } else {
      agent_->UpdateProgress(report.record.store.store_id, *report.progress, report.claim);
    }
  }
  changed_.NotifyAll();
}

Task<Status> NodeCoordinator::WaitUntilStarted() {
  while (!start_status_) co_await changed_.Wait();
  co_return *start_status_;
}

Task<> NodeCoordinator::WaitUntilSuperseded() {
  while (!supersession_) co_await changed_.Wait();
}

Task<Status> NodeCoordinator::Stop() {
  tasks_.CancelAll();
  const std::vector<StoreReport> earlier_reports = reports_;
  for (size_t index = 0; index < reports_.size(); ++index) {
    send_command_(index, StoreCommand::kStop);
  }
  Status status;
  for (size_t index = 0; index < reports_.size(); ++index) {
    while (reports_[index].phase != StorePhase::kStopped) co_await changed_.Wait();
    const std::string& failure = reports_[index].record.failure;
    if (!failure.empty() && earlier_reports[index].phase == StorePhase::kServing) {
      status = MakeError(ErrorCode::kIo, "{}", failure);
    }
  }
  if (agent_) {
    const Status published = co_await agent_->Stop();
    if (!published) spdlog::warn("final progress not published: {}", published.error().message);
  }
  if (supersession_) co_return std::unexpected(*supersession_);
  co_return status;
}

Task<> NodeCoordinator::Run() {
  co_await WaitForStores(StorePhase::kIdentifying, StorePhase::kIdentified);
  // Checked before registering, so that a second process does not replace the first one's record.
  Status status = CheckStoresAreUsable();
  if (status) {
    NodeRecord record = record_;
    for (const StoreReport& report : reports_) record.stores.push_back(report.record);
    status = co_await WaitUntilNodeNameIsFree(metadata_, std::move(record));
  }
  if (status) {
    OpenIdentifiedStores();
    co_await WaitForStores(StorePhase::kIdentified, StorePhase::kOpened);
    status = CheckStoresAreUsable();
  }
  if (status) {
    co_await PublishAndServe();
    status = CheckStoresAreUsable();
  }
  start_status_ = status;
  changed_.NotifyAll();
  while (status) {
    OpenIdentifiedStores();
    if (HasStoreInPhase(StorePhase::kOpened)) {
      co_await PublishAndServe();
    } else {
      UpdateAgent();
      co_await changed_.Wait();
    }
  }
}

Task<> NodeCoordinator::WaitForStores(StorePhase phase, StorePhase next_phase) {
  while (HasStoreInPhase(phase) && !HasStoreInPhase(next_phase) && CheckStoresAreUsable())
    co_await changed_.Wait();
  const auto awaits_admission = [phase](const StoreReport& report) {
    return report.phase == phase && !report.is_admitted;
  };
  for (const TimePoint start_time = loop_.GetTime(); HasStoreInPhase(phase);) {
    const Duration timeout =
        std::ranges::any_of(reports_, awaits_admission) ? kAdmissionTimeout : kRecoveryTimeout;
    if (loop_.GetTime() >= start_time + timeout || !CheckStoresAreUsable()) break;
    co_await changed_.Wait(start_time + timeout - loop_.GetTime());
  }
}

void NodeCoordinator::OpenIdentifiedStores() {
  for (size_t index = 0; index < reports_.size(); ++index) {
    if (reports_[index].phase != StorePhase::kIdentified || !opening_indexes_.insert(index).second)
      continue;
    if (const Status usable = CheckStoresAreUsable(); usable) {
      send_command_(index, StoreCommand::kOpen);
    } else {
      spdlog::error("{}", usable.error().message);
    }
  }
}

Task<> NodeCoordinator::PublishAndServe() {
  UpdateAgent();
  const std::vector<StoreReport> published_reports = reports_;
  // A store may fail and open again meanwhile, with a boot count that is not published.
  const auto may_serve = [&](size_t index) {
    return published_reports[index].phase == StorePhase::kOpened &&
           reports_[index].phase == StorePhase::kOpened &&
           reports_[index].record.boot_count == published_reports[index].record.boot_count;
  };
  co_await agent_->WaitUntilPublished();
  for (size_t index = 0; index < reports_.size(); ++index) {
    if (may_serve(index)) send_command_(index, StoreCommand::kServe);
  }
  for (size_t index = 0; index < reports_.size(); ++index) {
    while (may_serve(index)) co_await changed_.Wait();
  }
}

Status NodeCoordinator::CheckStoresAreUsable() const {
  std::vector<std::string> refusals;
  std::map<uint64_t, std::string> addresses;  // By store id.
  for (const StoreReport& report : reports_) {
    const uint64_t store_id = report.record.store.store_id;
    if (report.phase == StorePhase::kConflict) {
      return MakeError(ErrorCode::kConflict, "{}", report.record.failure);
    }
    const auto [first, is_first] = addresses.try_emplace(store_id, report.record.store.address);
    if (store_id != 0 && !is_first) {
      return MakeError(
          ErrorCode::kConflict,
          "the devices for {} and {} hold copies of store {:016x}; remove one from the "
          "configuration, or erase it with `walbd node format --force PATH`",
          first->second, report.record.store.address, store_id);
    }
    if (report.phase == StorePhase::kFailed || report.phase == StorePhase::kRefused) {
      refusals.push_back(report.record.failure);
    }
  }
  if (refusals.size() < reports_.size()) return {};
  return MakeError(ErrorCode::kIo, "{}", fmt::join(refusals, "; "));
}

void NodeCoordinator::UpdateAgent() {
  NodeRecord record = {.name = record_.name, .rack = record_.rack};
  for (const StoreReport& report : reports_) record.stores.push_back(MakeStoreRecord(report));
  // A store that opens late or after a failure is registered anew, with its capacity and boot
  // count.
  const auto is_same_store = [](const StoreRecord& current, const StoreRecord& earlier) {
    return current.store == earlier.store && current.reservable_bytes == earlier.reservable_bytes &&
           current.is_refused == earlier.is_refused &&
           (earlier.failure.empty() || !current.failure.empty());
  };
  const bool has_same_stores = std::ranges::equal(record.stores, record_.stores, is_same_store);
  if (has_same_stores) {
    for (size_t index = 0; index < reports_.size(); ++index) {
      const StoreRecord& store = record.stores[index];
      if (store.format_version != record_.stores[index].format_version) {
        agent_->ReportFormatVersion(store.store.store_id, store.format_version);
      }
      if (store.failure == record_.stores[index].failure) continue;
      agent_->ReportStoreFailure(store.store.store_id, {.message = store.failure});
    }
  } else {
    agent_ = std::make_unique<NodeAgent>(loop_, metadata_, record,
                                         std::bind_front(&NodeCoordinator::OnSuperseded, this));
    for (const StoreReport& report : reports_) {
      if (!report.progress || report.phase == StorePhase::kIdentifying) continue;
      agent_->UpdateProgress(report.record.store.store_id, *report.progress, report.claim);
    }
  }
  record_ = std::move(record);
}

void NodeCoordinator::OnSuperseded(uint64_t store_id, const Error& error) {
  spdlog::error("{}; the store has stopped serving", error.message);
  tasks_.CancelAll();
  for (size_t index = 0; index < reports_.size(); ++index) {
    if (reports_[index].record.store.store_id == store_id) {
      send_command_(index, StoreCommand::kYield);
    }
  }
  supersession_ = error;
  if (!start_status_) start_status_ = std::unexpected(error);
  changed_.NotifyAll();
}

bool NodeCoordinator::HasStoreInPhase(StorePhase phase) const {
  return std::ranges::find(reports_, phase, &StoreReport::phase) != reports_.end();
}

}  // namespace walbd

#include "controller/controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/format_upgrader.h"
#include "controller/repair_scheduler.h"
#include "metadata/catalog_witness.h"
#include "metadata/format_status.h"
#include "metadata/keys.h"
#include "metadata/registration.h"

namespace walbd {
namespace {

constexpr Duration kLeaderTimeToLive = 5s;
constexpr Duration kCampaignInterval = 1s;
constexpr Duration kAlarmPollInterval = 10s;
// A leader that cannot reach etcd for this long stops, so that its maintenance writers do not keep
// volumes from its successor.
constexpr Duration kConfirmationTimeout = 3 * kLeaderTimeToLive;

class ElectedController final : public Controller {
 public:
  ElectedController(ClusterAccess cluster, ControllerOptions options)
      : cluster_(cluster),
        loop_(cluster.stores.GetLoop()),
        options_(std::move(options)),
        registration_(loop_, cluster.metadata,
                      ProcessRecord{.name = options_.name, .api_address = options_.api_address}),
        upgrader_(std::in_place, cluster.metadata),
        confirmation_timer_(loop_, [this] { StopLeading(); }) {
    tasks_.Spawn(RunCampaign());
    tasks_.Spawn(PollEtcdAlarms());
  }

  bool IsLeader() const override { return scheduler_ != nullptr; }
  std::optional<LeaderSummary> GetSummary() const override {
    return scheduler_ ? scheduler_->GetSummary() : std::nullopt;
  }

  size_t GetEtcdAlarmCount() const override { return etcd_alarm_count_; }

  Task<Status> Stop() override {
    tasks_.CancelAll();
    StopLeading();
    upgrader_.reset();
    if (lease_id_ != 0) {
      const Status resigned = co_await cluster_.metadata.RevokeLease(std::exchange(lease_id_, 0));
      if (!resigned) co_return resigned;
    }
    co_return co_await registration_.Stop();
  }

 private:
  Task<> RunCampaign() {
    co_await registration_.WaitUntilRegistered();
    bool is_failing = false;
    while (true) {
      const Result<bool> is_elected = co_await Campaign();
      if (!is_elected && !is_failing) spdlog::warn("election: {}", is_elected.error().message);
      is_failing = !is_elected;
      if (is_elected) *is_elected ? StartLeading() : StopLeading();
      if (is_elected.value_or(false)) {
        co_await PublishChangedOutages();
        co_await ResignIfIsolated();
      }
      co_await Sleep(loop_, kCampaignInterval);
    }
  }

  // It does not wait for the registration or an election, which both fail during an alarm.
  Task<> PollEtcdAlarms() {
    for (;; co_await Sleep(loop_, kAlarmPollInterval)) {
      const Result<std::vector<std::string>> alarms = co_await cluster_.metadata.ListAlarms();
      if (alarms) etcd_alarm_count_ = alarms->size();
    }
  }

  // Returns whether this controller holds the leader key.
  Task<Result<bool>> Campaign() {
    KeyValueStore& store = cluster_.metadata;
    if (const Status valid = options_.check_certificate(); !valid) {
      co_await Resign();
      co_return std::unexpected(valid.error());
    }
    if (lease_id_ != 0) {
      const Status renewed = co_await store.RenewLease(lease_id_);
      if (!renewed && IsTransient(renewed.error())) co_return std::unexpected(renewed.error());
      if (!renewed) lease_id_ = 0;
    }
    if (lease_id_ == 0) elected_revision_ = 0;
    const Result<KeyValue> leader = co_await ReadLeaderEntry(store);
    if (!leader) co_return std::unexpected(leader.error());
    if (leader->revision != 0) {
      if (leader->value != options_.name || leader->revision == yielded_revision_) {
        lease_id_ = 0;
        co_return false;
      }
      if (leader->revision == elected_revision_) co_return true;
      // Before its election, a key with this controller's name is from before its restart.
      if (elected_revision_ != 0) {
        spdlog::warn("another controller is also named {}", options_.name);
        yielded_revision_ = leader->revision;
        lease_id_ = 0;  // The key expires if it is this controller's after all.
        co_return false;
      }
    }
    if (lease_id_ == 0) {
      const Result<LeaseId> lease_id = co_await store.GrantLease(kLeaderTimeToLive);
      if (!lease_id) co_return std::unexpected(lease_id.error());
      lease_id_ = *lease_id;
    }
    leader_key_ = leader->key;
    Transaction transaction;
    transaction.comparisons.push_back({leader_key_, leader->revision});
    transaction.mutations.push_back({leader_key_, options_.name, lease_id_});
    const Result<Revision> revision = co_await store.Commit(std::move(transaction));
    if (!revision && IsTransient(revision.error())) co_return std::unexpected(revision.error());
    elected_revision_ = revision.value_or(0);
    published_report_.reset();
    co_return revision.has_value();
  }

  Task<> Resign() {
    StopLeading();
    if (lease_id_ == 0) co_return;
    // If this fails, the lease expires.
    std::ignore = co_await cluster_.metadata.RevokeLease(std::exchange(lease_id_, 0));
  }

  // The delay lets a standby win the election.
  Task<> ResignIfIsolated() {
    if (!scheduler_ || !scheduler_->IsIsolated()) co_return;
    const Result<RangePage> live_keys =
        co_await cluster_.metadata.ReadPrefix(keys::kLiveControllerPrefix);
    const auto is_standby = [this](const KeyValue& entry) {
      return entry.key != keys::kLiveControllerPrefix + options_.name;
    };
    if (!live_keys || std::ranges::none_of(live_keys->entries, is_standby)) co_return;
    loop_.CountEvent("controller.resigned_when_isolated");
    spdlog::warn("{} cannot reach most stores of running nodes, and yields to another controller",
                 options_.name);
    co_await Resign();
    co_await Sleep(loop_, kLeaderTimeToLive);
  }

  Task<> PublishChangedOutages() {
    std::optional<OutageReport> report = scheduler_->GetOutageReport();
    if (!report || report == published_report_) co_return;
    published_report_.reset();
    const Comparison leadership{leader_key_, elected_revision_};
    const Status published =
        co_await PublishOutageReport(cluster_.metadata, *report, leadership, lease_id_);
    if (published) published_report_ = std::move(report);
  }

  void StartLeading() {
    confirmation_timer_.Start(kConfirmationTimeout);
    if (scheduler_) return;
    loop_.CountEvent("controller.elected");
    spdlog::info("{} leads the cluster", options_.name);
    scheduler_ = std::make_unique<RepairScheduler>(cluster_, options_);
  }

  void StopLeading() {
    if (!scheduler_) return;
    loop_.CountEvent("controller.stopped_leading");
    spdlog::info("{} no longer leads the cluster", options_.name);
    scheduler_.reset();
  }

  ClusterAccess cluster_;
  EventLoop& loop_;
  const ControllerOptions options_;
  Registration registration_;
  std::optional<FormatUpgrader> upgrader_;  // Absent after Stop.
  CatalogWitness witness_{
      cluster_.metadata,
      {.history = {.epoch = options_.saved_epoch},
       .watches_tombstones = true,
       .on_history_changed = [this] { options_.save_epoch(witness_.GetHistory().epoch); }}};
  LeaseId lease_id_ = 0;
  std::string leader_key_;
  Revision elected_revision_ = 0;
  Revision yielded_revision_ = 0;  // Of the key of another controller with the same name.
  std::optional<OutageReport> published_report_;  // Absent while etcd's content is unknown.
  size_t etcd_alarm_count_ = 0;
  std::unique_ptr<RepairScheduler> scheduler_;
  Timer confirmation_timer_;
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<Controller> Controller::Start(ClusterAccess cluster, ControllerOptions options) {
  return std::make_unique<ElectedController>(cluster, std::move(options));
}

}  // namespace walbd

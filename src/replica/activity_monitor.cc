#include "replica/activity_monitor.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "replica/replica.h"

namespace walbd {
namespace {

// Allows for a late report.
constexpr Duration kMaxActivityAge = 3 * VolumeActivity::kInterval / 2;

}  // namespace

ActivityMonitor::ActivityMonitor(StoreContext& context, const ReplicaMap& replicas)
    : context_(context),
      replicas_(replicas),
      check_timer_(context.GetLoop(), [this] { CheckReplicas(); }) {}

StoreActivity ActivityMonitor::GetActivity(const GetActivityRequest& request) const {
  const Store& store = context_.GetStore();
  const TimePoint now = context_.GetLoop().GetTime();
  StoreActivity activity{
      .boot_count = store.GetProgress().boot_count,
      .time_ns = static_cast<uint64_t>(now.time_since_epoch().count()),
      .thread_busy_ns = static_cast<uint64_t>(context_.GetLoop().GetBusyTime().count()),
      .statistics = store.GetStatistics(),
      .journal_write_latency = store.GetJournalWriteLatency(),
      .client_reads = context_.GetClientReads()};
  for (const auto& [id, replica] : replicas_) {
    const ReplicaActivity& recorded = replica->GetActivity();
    if (!recorded.report || now - recorded.report_time > kMaxActivityAge) continue;
    activity.volumes.push_back(
        {.name = replica->GetCore().metadata.layout.name,
         .owner_name = replica->GetStatus().owner_name,
         .age_ns = static_cast<uint64_t>((now - recorded.report_time).count()),
         .activity = *recorded.report});
  }
  SelectVolumes(request, activity.volumes);
  return activity;
}

void ActivityMonitor::CheckReplicas() {
  const absl::btree_map<uint64_t, PendingWork> previous_work = std::exchange(pending_work_, {});
  std::string first_wait;
  size_t slow_replica_count = 0;
  for (const auto& [id, replica] : replicas_) {
    const PendingWork work{replica->GetReceivedPosition(),
                           replica->GetActivity().started_read_count};
    if (work.received_position.seq <= replica->GetCore().log.GetDurableSeq() &&
        work.started_read_count == replica->GetActivity().completed_read_count) {
      continue;
    }
    pending_work_.emplace(id, work);
    const auto previous = previous_work.find(id);
    if (previous == previous_work.end()) continue;
    const std::string wait = DescribeWait(*replica, previous->second);
    if (wait.empty() || slow_replica_count++ > 0) continue;
    first_wait = fmt::format("volume {}: {}", replica->GetCore().metadata.layout.name, wait);
  }
  if (!pending_work_.empty()) ScheduleCheck();
  if (slow_replica_count == 0) return;
  EventLoop& loop = context_.GetLoop();
  loop.CountEvent("replica.slow_request");
  if (loop.GetTime() < next_log_time_) return;
  next_log_time_ = loop.GetTime() + kLogInterval;
  spdlog::warn("store {:016x}: {} replicas have a request older than {} ms; {}",
               context_.GetStore().GetIdentity().store_id, slow_replica_count, kCheckInterval / 1ms,
               first_wait);
}

std::string ActivityMonitor::DescribeWait(Replica& replica, const PendingWork& work) const {
  const ReplicaCore& core = replica.GetCore();
  const uint64_t seq = work.received_position.seq;
  if (replica.GetActivity().completed_read_count < work.started_read_count) {
    return "a read waits for the device";
  }
  // A new epoch may have dropped the entry.
  const LogPosition received_position = replica.GetReceivedPosition();
  if (received_position.epoch != work.received_position.epoch || received_position.seq < seq ||
      seq <= core.log.GetDurableSeq()) {
    return "";
  }
  if (core.log.GetDurableSeq() < std::min(seq, core.log.GetLastPosition().seq)) {
    return fmt::format("seq {} waits for the device to complete a journal write", seq);
  }
  if (core.is_resetting) return fmt::format("seq {} waits for a resync to restart the log", seq);
  const StoreStatistics statistics = context_.GetStore().GetStatistics();
  return fmt::format(
      "seq {} waits for admission to the journal, which is {}% unflushed; the block region is {}% "
      "allocated, and {} entries await a commit mark",
      seq, 100 * statistics.journal_unflushed_bytes / statistics.journal_size_bytes,
      100 * statistics.allocated_bytes / statistics.capacity_bytes,
      core.log.GetLastPosition().seq - core.log.GetCommitSeq());
}

}  // namespace walbd

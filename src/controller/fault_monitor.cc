#include "controller/fault_monitor.h"

#include <algorithm>

namespace walbd {
namespace {

// It is below the time after which an unused connection closes, so a poll needs no handshake.
constexpr Duration kMinPollInterval = 8s;
constexpr Duration kPollIntervalPerStore = 1ms;

}  // namespace

FaultMonitor::FaultMonitor(StoreClient& client, CatalogCache& cache,
                           std::move_only_function<void()> on_change)
    : client_(client), cache_(cache), on_change_(std::move(on_change)) {}

void FaultMonitor::OnSurvey(const Survey& survey, Duration idle_survey_interval) {
  tasks_.CancelAll();
  if (idle_survey_interval > 2 * GetPollInterval())
    tasks_.Spawn(PollRepeatedly(ListFaults(survey)));
}

FaultMonitor::Faults FaultMonitor::ListFaults(const Survey& survey) {
  Faults faults;
  for (const auto& [store_id, reply] : survey.replies) {
    if (!reply || !reply->space_shortage.empty()) faults.emplace(store_id, 0);
    if (!reply) continue;
    for (const ReplicaStatus& replica : reply->replicas) {
      if (replica.IsFaulty()) faults.emplace(store_id, replica.replica_id);
    }
  }
  return faults;
}

Duration FaultMonitor::GetPollInterval() {
  return std::max<Duration>(kMinPollInterval,
                            kPollIntervalPerStore * std::ssize(cache_.GetTopology().GetStores()));
}

Task<> FaultMonitor::PollRepeatedly(Faults known_faults) {
  EventLoop& loop = client_.GetLoop();
  for (TimePoint poll_time = loop.GetTime();;) {
    co_await Sleep(loop,
                   std::max(poll_time + GetPollInterval() - loop.GetTime(), Duration::zero()));
    poll_time = loop.GetTime();
    SurveyRequests requests = RequestAllReplicas(cache_.GetTopology());
    for (auto& [store_id, request] : requests) request.lists_only_faulty = true;
    const Survey poll = co_await SurveyStores(client_, cache_.GetTopology(), std::move(requests));
    Faults faults = ListFaults(poll);
    if (faults == known_faults) continue;
    known_faults = std::move(faults);
    loop.CountEvent("controller.poll_found_change");
    on_change_();
  }
}

}  // namespace walbd

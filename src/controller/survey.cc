#include "controller/survey.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <optional>
#include <set>

#include "controller/member_requests.h"

namespace walbd {
namespace {

// A survey also waits this long after each reply. Hundreds of handshakes queue in this process, and
// the last of them must not count as a store that is down.
constexpr Duration kTimeoutAfterReply = 400ms;
constexpr Duration kMaxRequestDuration = 30s;
constexpr int kMaxConfirmationRounds = 6;
constexpr int kMaxTransitionRounds = 2;
constexpr Duration kConfirmationBackoff = 40ms;

// The highest commit seq that any replica reported, by volume id and promised epoch. A replica that
// a forced recovery has kept has an earlier epoch, and its seqs are those of another log.
using CommitSeqs = absl::flat_hash_map<std::pair<uint64_t, uint64_t>, uint64_t>;

struct SurveyedReplica {
  uint64_t store_id = 0;
  ReplicaStatus* status = nullptr;  // Points into the survey.
};

std::vector<SurveyedReplica> ListReplicas(Survey& survey) {
  std::vector<SurveyedReplica> replicas;
  for (auto& [store_id, reply] : survey.replies) {
    if (!reply) continue;
    for (ReplicaStatus& replica : reply->replicas) replicas.push_back({store_id, &replica});
  }
  return replicas;
}

void VisitReplicas(const std::vector<SurveyedReplica>& replicas, auto visit) {
  for (const auto& [store_id, status] : replicas) visit(store_id, *status);
}

const ReplicaStatus* FindReplicaInReply(const GetStatusReply& reply, uint64_t replica_id) {
  const auto replica =
      std::ranges::lower_bound(reply.replicas, replica_id, {}, &ReplicaStatus::replica_id);
  return replica != reply.replicas.end() && replica->replica_id == replica_id ? &*replica : nullptr;
}

bool IsLaggingFollower(const ReplicaStatus& replica, const CommitSeqs& commit_seqs) {
  const auto commit_seq = commit_seqs.find(std::pair(replica.volume_id, replica.promised_epoch));
  return replica.state == ReplicaState::kFollowing && commit_seq != commit_seqs.end() &&
         replica.last_position.seq < commit_seq->second;
}

void AddReplicaId(GetStatusRequest& request, uint64_t replica_id) {
  if (!request.replica_ids) request.replica_ids.emplace();
  request.replica_ids->push_back(replica_id);
}

// True if the two agree on whether a writer is attached: on its epoch if so, otherwise on the log.
bool AreSettled(const ReplicaStatus& first, const ReplicaStatus& second) {
  if (first.state != second.state) return false;
  if (first.state == ReplicaState::kIdle) return first.last_position == second.last_position;
  // Every replica is kReplaying until the first entry of a new epoch arrives.
  return first.state == ReplicaState::kFollowing && first.promised_epoch == second.promised_epoch;
}

// Returns the ids of the volumes that a writer may be attaching to or detaching from.
absl::flat_hash_set<uint64_t> FindVolumesInTransition(
    const std::vector<SurveyedReplica>& replicas) {
  absl::flat_hash_set<uint64_t> volume_ids;
  absl::flat_hash_map<uint64_t, const ReplicaStatus*> first_replicas;
  VisitReplicas(replicas, [&](uint64_t /*store_id*/, const ReplicaStatus& replica) {
    if (replica.state == ReplicaState::kResyncing || replica.state == ReplicaState::kSuspect)
      return;
    const ReplicaStatus* first =
        first_replicas.try_emplace(replica.volume_id, &replica).first->second;
    if (!AreSettled(*first, replica)) volume_ids.insert(replica.volume_id);
  });
  return volume_ids;
}

}  // namespace

// The requests of one survey. Destroying it cancels those that have not ended.
class StoreQueries {
 public:
  StoreQueries(StoreClient& client, Survey& survey, Duration live_node_timeout)
      : client_(client),
        loop_(client.GetLoop()),
        survey_(survey),
        live_node_timeout_(live_node_timeout),
        request_ended_(loop_) {}

  void Start(const Topology& topology, SurveyRequests requests) {
    for (auto& [store_id, request] : requests) {
      const StoreLocation* location = topology.FindStore(store_id);
      if (location == nullptr || !location->record.failure.empty()) continue;
      const StoreAddress& store = location->record.store;
      survey_.replies.insert_or_assign(
          store_id, MakeError(ErrorCode::kTimeout, "store at {}: no reply", store.address));
      live_request_count_ += location->is_node_live ? 1 : 0;
      pending_stores_.insert(store);
      requests_.Spawn(FetchStatus(store, std::move(request), location->is_node_live));
    }
  }

  bool IsPending(const StoreAddress& store) const { return pending_stores_.contains(store); }

  Task<> WaitForReplies() {
    while (requests_.GetTaskCount() > 0 && loop_.GetTime() < GetDeadline()) {
      co_await request_ended_.Wait(GetDeadline() - loop_.GetTime());
    }
  }

 private:
  TimePoint GetDeadline() const {
    if (!last_reply_time_) return start_time_ + kSurveyTimeout;
    const TimePoint deadline = *last_reply_time_ + kTimeoutAfterReply;
    return live_request_count_ > 0 ? std::max(deadline, start_time_ + live_node_timeout_)
                                   : deadline;
  }

  Task<> FetchStatus(StoreAddress store, GetStatusRequest request, bool is_node_live) {
    Result<GetStatusReply> reply =
        co_await CallIdempotent(client_, store, std::move(request), kMaxRequestDuration);
    if (reply) {
      last_reply_time_ = loop_.GetTime();
      if (!std::ranges::is_sorted(reply->replicas, {}, &ReplicaStatus::replica_id))
        std::ranges::sort(reply->replicas, {}, &ReplicaStatus::replica_id);
    }
    // Its replicas cannot serve, although an idle one looks current.
    if (reply && !reply->device_fault.empty()) {
      if (reply->is_device_write_only) survey_.write_only_replies[store.store_id] = *reply;
      reply =
          MakeError(ErrorCode::kUnavailable, "store at {}: {}", store.address, reply->device_fault);
    }
    survey_.replies.at(store.store_id) = std::move(reply);
    pending_stores_.erase(store);
    live_request_count_ -= is_node_live ? 1 : 0;
    request_ended_.NotifyAll();
  }

  StoreClient& client_;
  EventLoop& loop_;
  Survey& survey_;
  const Duration live_node_timeout_;
  const TimePoint start_time_ = loop_.GetTime();
  std::optional<TimePoint> last_reply_time_;
  size_t live_request_count_ = 0;  // In flight, to nodes that hold a lease.
  std::set<StoreAddress> pending_stores_;
  Condition request_ended_;
  TaskGroup requests_;
};

const GetStatusReply* Survey::FindReply(uint64_t store_id) const {
  const auto reply = replies.find(store_id);
  return reply != replies.end() && reply->second ? &*reply->second : nullptr;
}

const ReplicaStatus* Survey::FindReplica(uint64_t store_id, uint64_t replica_id) const {
  const GetStatusReply* reply = FindReply(store_id);
  return reply == nullptr ? nullptr : FindReplicaInReply(*reply, replica_id);
}

const ReplicaStatus* Survey::FindWriteOnlyReplica(uint64_t store_id, uint64_t replica_id) const {
  const auto reply = write_only_replies.find(store_id);
  return reply == write_only_replies.end() ? nullptr
                                           : FindReplicaInReply(reply->second, replica_id);
}

std::map<uint64_t, NewestReplica> FindNewestReplicas(const Topology& topology,
                                                     const Survey& survey) {
  std::map<uint64_t, NewestReplica> replicas;
  for (const auto& [store_id, location] : topology.GetStores()) {
    const GetStatusReply* reply = survey.FindReply(store_id);
    if (reply == nullptr) continue;
    for (const ReplicaStatus& replica : reply->replicas) {
      NewestReplica& newest = replicas[replica.volume_id];
      if (newest.status != nullptr && newest.status->generation >= replica.generation) continue;
      newest = {location.record.store, &replica};
    }
  }
  return replicas;
}

std::vector<std::string> ListSilentNodes(const Topology& topology, const Survey& survey) {
  std::set<std::string> node_names;
  for (const auto& [store_id, location] : topology.GetStores()) {
    if (survey.FindReply(store_id) == nullptr) node_names.insert(location.node_name);
  }
  for (const auto& [address, name] : topology.GetUnopenedStores()) node_names.insert(name);
  return {node_names.begin(), node_names.end()};
}

SurveyRequests RequestAllReplicas(const Topology& topology) {
  SurveyRequests requests;
  for (const auto& [store_id, location] : topology.GetStores()) requests.try_emplace(store_id);
  return requests;
}

SurveyRequests RequestStatistics(const Topology& topology) {
  SurveyRequests requests = RequestAllReplicas(topology);
  for (auto& [store_id, request] : requests) request.replica_ids.emplace();
  return requests;
}

SurveyRequests RequestMembers(const VolumeLayout& layout) {
  SurveyRequests requests;
  for (const Member& member : layout.members) {
    AddReplicaId(requests[member.store.store_id], member.replica_id);
  }
  return requests;
}

Task<Survey> SurveyStores(StoreClient& client, const Topology& topology, SurveyRequests requests,
                          Duration live_node_timeout) {
  Survey survey;
  StoreQueries queries(client, survey, live_node_timeout);
  queries.Start(topology, std::move(requests));
  co_await queries.WaitForReplies();
  co_return survey;
}

StoreProbe::StoreProbe(StoreClient& client, const Topology& topology, Duration live_node_timeout)
    : client_(client),
      live_node_timeout_(live_node_timeout),
      queries_(std::make_unique<StoreQueries>(client, survey_, live_node_timeout)) {
  queries_->Start(topology, RequestStatistics(topology));
}

StoreProbe::~StoreProbe() = default;

Task<Survey> StoreProbe::SurveyAllReplicas(const Topology& topology) {
  SurveyRequests remaining_requests = RequestAllReplicas(topology);
  const auto take_requests = [&] {
    SurveyRequests requests;
    for (const auto& [store_id, location] : topology.GetStores()) {
      if (!queries_->IsPending(location.record.store))
        requests.insert(remaining_requests.extract(store_id));
    }
    return requests;
  };
  Survey survey;
  StoreQueries queries(client_, survey, live_node_timeout_);
  queries.Start(topology, take_requests());
  co_await queries.WaitForReplies();
  // It comes second, because the caller may have kept the loop from reading the probe's replies.
  co_await queries_->WaitForReplies();
  StoreQueries late_queries(client_, survey, live_node_timeout_);
  late_queries.Start(topology, take_requests());
  // A later reply to the probe lists no replica, so it must not stand for the store's status.
  for (const auto& [store_id, request] : remaining_requests)
    survey.replies.emplace(store_id, survey_.replies.at(store_id));
  co_await late_queries.WaitForReplies();
  queries_.reset();
  co_return survey;
}

Task<> ConfirmFollowers(StoreClient& client, const Topology& topology, Survey& survey) {
  std::vector<SurveyedReplica> replicas = ListReplicas(survey);
  CommitSeqs commit_seqs;
  VisitReplicas(replicas, [&](uint64_t /*store_id*/, const ReplicaStatus& replica) {
    uint64_t& commit_seq = commit_seqs[{replica.volume_id, replica.promised_epoch}];
    commit_seq = std::max(commit_seq, replica.commit_seq);
  });
  int transition_round_count = 0;  // A detach may first show in any round.
  for (int round = 0; round < kMaxConfirmationRounds; ++round) {
    absl::flat_hash_set<uint64_t> volumes_in_transition;
    if (transition_round_count < kMaxTransitionRounds) {
      volumes_in_transition = FindVolumesInTransition(replicas);
      transition_round_count += volumes_in_transition.empty() ? 0 : 1;
    }
    SurveyRequests requests;
    absl::flat_hash_set<uint64_t> asked_volume_ids;
    VisitReplicas(replicas, [&](uint64_t store_id, const ReplicaStatus& replica) {
      if (IsLaggingFollower(replica, commit_seqs) || replica.state == ReplicaState::kReplaying ||
          volumes_in_transition.contains(replica.volume_id)) {
        AddReplicaId(requests[store_id], replica.replica_id);
        asked_volume_ids.insert(replica.volume_id);
      }
    });
    if (requests.empty()) co_return;
    co_await Sleep(client.GetLoop(), round * kConfirmationBackoff);
    const Survey update = co_await SurveyStores(client, topology, std::move(requests));
    // The other volumes are settled, and stay as they were sampled.
    std::erase_if(replicas, [&](const SurveyedReplica& replica) {
      if (!asked_volume_ids.contains(replica.status->volume_id)) return true;
      const auto reply = update.replies.find(replica.store_id);
      return reply != update.replies.end() && !reply->second;
    });
    for (const auto& [store_id, reply] : update.replies) {
      if (!reply) survey.replies.at(store_id) = reply;
    }
    VisitReplicas(replicas, [&](uint64_t store_id, ReplicaStatus& replica) {
      const ReplicaStatus* newer = update.FindReplica(store_id, replica.replica_id);
      if (newer != nullptr) replica = *newer;
    });
  }
  VisitReplicas(replicas, [&](uint64_t /*store_id*/, ReplicaStatus& replica) {
    if (IsLaggingFollower(replica, commit_seqs)) replica.state = ReplicaState::kReplaying;
  });
}

}  // namespace walbd

#include "controller/survey.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "metadata/concurrency.h"

namespace walbd {
namespace {

constexpr Duration kStatusTimeout = 2s;
// Below the default limit of 1,024 file descriptors.
constexpr size_t kMaxConcurrentRequests = 768;
constexpr int kMaxConfirmationRounds = 6;
constexpr int kMaxTransitionRounds = 2;
constexpr Duration kConfirmationBackoff = 40ms;

// The highest commit seq that any replica reported, by volume id.
using CommitSeqs = absl::flat_hash_map<uint64_t, uint64_t>;

void VisitReplicas(Survey& survey, auto visit) {
  for (auto& [store_id, reply] : survey.replies) {
    if (!reply) continue;
    for (ReplicaStatus& replica : reply->replicas) visit(store_id, replica);
  }
}

bool IsLaggingFollower(const ReplicaStatus& replica, const CommitSeqs& commit_seqs) {
  const auto commit_seq = commit_seqs.find(replica.volume_id);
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
absl::flat_hash_set<uint64_t> FindVolumesInTransition(Survey& survey) {
  absl::flat_hash_set<uint64_t> volume_ids;
  absl::flat_hash_map<uint64_t, const ReplicaStatus*> first_replicas;
  VisitReplicas(survey, [&](uint64_t /*store_id*/, const ReplicaStatus& replica) {
    if (replica.state == ReplicaState::kResyncing || replica.state == ReplicaState::kSuspect)
      return;
    const ReplicaStatus* first =
        first_replicas.try_emplace(replica.volume_id, &replica).first->second;
    if (!AreSettled(*first, replica)) volume_ids.insert(replica.volume_id);
  });
  return volume_ids;
}

// A connection from before the store's restart fails on first use, so a failure is retried once.
Task<Result<GetStatusReply>> FetchStatus(StoreClient& client, StoreAddress store,
                                         GetStatusRequest request) {
  const TimePoint deadline = client.GetLoop().GetTime() + kStatusTimeout;
  Result<GetStatusReply> reply = co_await client.Call(store, request, kStatusTimeout);
  const Duration remaining_time = deadline - client.GetLoop().GetTime();
  if (reply || remaining_time <= Duration::zero()) co_return reply;
  co_return co_await client.Call(std::move(store), std::move(request), remaining_time);
}

}  // namespace

const GetStatusReply* Survey::FindReply(uint64_t store_id) const {
  const auto reply = replies.find(store_id);
  return reply != replies.end() && reply->second ? &*reply->second : nullptr;
}

const ReplicaStatus* Survey::FindReplica(uint64_t store_id, uint64_t replica_id) const {
  const GetStatusReply* reply = FindReply(store_id);
  if (reply == nullptr) return nullptr;
  const auto replica =
      std::ranges::lower_bound(reply->replicas, replica_id, {}, &ReplicaStatus::replica_id);
  return replica != reply->replicas.end() && replica->replica_id == replica_id ? &*replica
                                                                               : nullptr;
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

Task<Survey> SurveyStores(StoreClient& client, const Topology& topology, SurveyRequests requests) {
  Survey survey;
  std::vector<StoreAddress> stores;
  for (const auto& [store_id, request] : requests) {
    const StoreLocation* location = topology.FindStore(store_id);
    if (location == nullptr || !location->record.failure.empty()) continue;
    stores.push_back(location->record.store);
    survey.replies.try_emplace(store_id);
  }
  const IndexedTask ask_store = [&](size_t index) {
    const uint64_t store_id = stores[index].store_id;
    return AssignResult(FetchStatus(client, stores[index], requests.at(store_id)),
                        survey.replies.at(store_id));
  };
  co_await RunConcurrently(client.GetLoop(), stores.size(), kMaxConcurrentRequests, ask_store);
  for (auto& [store_id, reply] : survey.replies) {
    if (reply) std::ranges::sort(reply->replicas, {}, &ReplicaStatus::replica_id);
  }
  co_return survey;
}

Task<> ConfirmFollowers(StoreClient& client, const Topology& topology, Survey& survey) {
  CommitSeqs commit_seqs;
  VisitReplicas(survey, [&](uint64_t /*store_id*/, const ReplicaStatus& replica) {
    uint64_t& commit_seq = commit_seqs[replica.volume_id];
    commit_seq = std::max(commit_seq, replica.commit_seq);
  });
  for (int round = 0; round < kMaxConfirmationRounds; ++round) {
    absl::flat_hash_set<uint64_t> volumes_in_transition;
    if (round < kMaxTransitionRounds) volumes_in_transition = FindVolumesInTransition(survey);
    SurveyRequests requests;
    VisitReplicas(survey, [&](uint64_t store_id, const ReplicaStatus& replica) {
      if (IsLaggingFollower(replica, commit_seqs) ||
          volumes_in_transition.contains(replica.volume_id)) {
        AddReplicaId(requests[store_id], replica.replica_id);
      }
    });
    if (requests.empty()) co_return;
    co_await Sleep(client.GetLoop(), round * kConfirmationBackoff);
    const Survey update = co_await SurveyStores(client, topology, std::move(requests));
    for (const auto& [store_id, reply] : update.replies) {
      if (!reply) survey.replies.at(store_id) = reply;
    }
    VisitReplicas(survey, [&](uint64_t store_id, ReplicaStatus& replica) {
      const ReplicaStatus* newer = update.FindReplica(store_id, replica.replica_id);
      if (newer != nullptr) replica = *newer;
    });
  }
  VisitReplicas(survey, [&](uint64_t /*store_id*/, ReplicaStatus& replica) {
    if (IsLaggingFollower(replica, commit_seqs)) replica.state = ReplicaState::kReplaying;
  });
}

}  // namespace walbd

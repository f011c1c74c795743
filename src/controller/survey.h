#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "controller/topology.h"
#include "protocol/store_client.h"

namespace walbd {

// Requests by store id.
using SurveyRequests = absl::btree_map<uint64_t, GetStatusRequest>;

// What some stores reported at about one time.
struct Survey {
  // Returns null unless the store was asked and answered.
  const GetStatusReply* FindReply(uint64_t store_id) const;
  const ReplicaStatus* FindReplica(uint64_t store_id, uint64_t replica_id) const;
  const ReplicaStatus* FindWriteOnlyReplica(uint64_t store_id, uint64_t replica_id) const;

  // By store id. Each reply's replicas are in ascending order of id.
  absl::btree_map<uint64_t, Result<GetStatusReply>> replies;
  // Those of the stores whose device fails every read. Each has an error in `replies`.
  absl::btree_map<uint64_t, GetStatusReply> write_only_replies;
};

struct NewestReplica {
  StoreAddress store;
  const ReplicaStatus* status = nullptr;  // Points into the survey.
};

// Returns, by volume id, a replica with the highest layout generation on a store of `topology`.
std::map<uint64_t, NewestReplica> FindNewestReplicas(const Topology& topology,
                                                     const Survey& survey);

// Returns the nodes, sorted, with a store that is unopened, has failed, or did not answer `survey`.
std::vector<std::string> ListSilentNodes(const Topology& topology, const Survey& survey);

// The Request functions ask for all replicas of all stores, for no replica of any store (that is,
// for statistics only), and for the members of one volume.
SurveyRequests RequestAllReplicas(const Topology& topology);
SurveyRequests RequestStatistics(const Topology& topology);
SurveyRequests RequestMembers(const VolumeLayout& layout);

inline constexpr Duration kSurveyTimeout = 2s;

// Asks the stores concurrently, at their registered addresses, and skips those that are unlisted or
// have failed. It waits kSurveyTimeout for the first reply, then for as long as replies keep
// arriving, and at least `live_node_timeout` in total for a store whose node holds a lease.
// `topology` is read only until the task first suspends.
Task<Survey> SurveyStores(StoreClient& client, const Topology& topology, SurveyRequests requests,
                          Duration live_node_timeout = kSurveyTimeout);

class StoreQueries;

// Asks every store for its statistics ahead of a survey. The handshakes, and the wait for stores
// that do not answer, then overlap what the caller does meanwhile.
class StoreProbe {
 public:
  StoreProbe(StoreClient& client, const Topology& topology, Duration live_node_timeout);
  ~StoreProbe();

  // Like SurveyStores for RequestAllReplicas. A store that is silent from the construction until
  // the timeout is not asked again. It may be called once.
  Task<Survey> SurveyAllReplicas(const Topology& topology);

 private:
  StoreClient& client_;
  const Duration live_node_timeout_;
  Survey survey_;
  std::unique_ptr<StoreQueries> queries_;
};

// A replica that was paused reports kFollowing until it notices that its writer left it behind.
// This asks again each follower that had not reached a peer's commit seq, and changes its state to
// kReplaying unless it reaches that seq shortly. It also asks again about a replica that is
// replaying, and about a volume that was sampled in the middle of an attach or a detach.
Task<> ConfirmFollowers(StoreClient& client, const Topology& topology, Survey& survey);

}  // namespace walbd

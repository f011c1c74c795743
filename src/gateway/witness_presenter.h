#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "metadata/volume_tracker.h"
#include "protocol/store_client.h"

namespace walbd {

// Presents the witnesses of volumes that have no session on this gateway to their replicas. A write
// that only two members have is otherwise unknown to a writer that attaches without this gateway:
// if one of those disks is rolled back, that writer truncates the write on the other.
//
// It only probes, so it claims no replica. A volume is probed until all its voters have answered.
class WitnessPresenter {
 public:
  // Both arguments outlive the presenter. `client` has no WitnessStorage.
  WitnessPresenter(KeyValueStore& store, StoreClient& client, std::string gateway_name);
  ~WitnessPresenter();

  // Replaces the volume's earlier witness. One in which all members have the same position, such as
  // an empty one, needs no probe.
  void SetWitness(uint64_t volume_id, CommitWitness witness);
  size_t CountPendingVolumes() const { return volumes_.size(); }

 private:
  class PendingVolume;

  Task<> RunRounds();
  Task<> DropDeletedVolumes();
  // Sets `is_etcd_failing` if the lookup fails for that reason, and does nothing if it is set.
  Task<> RefreshLayout(uint64_t volume_id, bool& is_etcd_failing);

  KeyValueStore& store_;
  StoreClient& client_;
  const std::string gateway_name_;
  VolumeTracker tracker_{store_};
  std::map<uint64_t, std::unique_ptr<PendingVolume>> volumes_;  // By volume id.
  TaskGroup round_task_;
};

}  // namespace walbd

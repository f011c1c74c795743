#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "replica/follower.h"
#include "replica/layout_keeper.h"
#include "replica/load_meter.h"
#include "replica/log_aligner.h"
#include "replica/peer_service.h"
#include "replica/promise_handler.h"
#include "replica/read_service.h"
#include "replica/repairer.h"
#include "replica/replica_activity.h"
#include "replica/replica_core.h"
#include "replica/reply_address.h"
#include "replica/resyncer.h"

namespace walbd {

// One replica of a volume: passes the messages of the writer that it obeys to its parts.
//
// - Its log changes only while it follows the writer of its promised epoch, or through a resync.
// - It saves that writer's ownership record before any entry of the epoch.
// - A suspect replica neither promises nor answers.
class Replica : private ReplicaLog::Observer {
 public:
  Replica(StoreContext& context, ReplicaLog& log, ReplicaMetadata metadata);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;
  ~Replica() override;

  ReplicaCore& GetCore() { return core_; }
  Repairer& GetRepairer() { return repairer_; }
  SnapshotKeeper& GetSnapshotKeeper() { return snapshot_keeper_; }
  PeerService& GetPeerService() { return peer_service_; }
  ReplicaStatus GetStatus() const;
  const ReplicaActivity& GetActivity() const { return activity_; }
  // Returns ReplicaStatus::recent_blocks_per_second.
  uint64_t UpdateBlockRate() {
    return load_meter_.UpdateRate(core_.loop.GetTime(), activity_.transferred_block_count);
  }
  // The last entry that is in the log or waits for admission to it.
  LogPosition GetReceivedPosition() const {
    return follower_ ? follower_->GetReceivedPosition() : core_.log.GetLastPosition();
  }

  // Returns true if `request` shows that the replica has forgotten what it acknowledged.
  bool IsRolledBack(const AttachRequest& request) const;
  void MarkSuspect();
  // Sets ReplicaStatus::is_unverified, unless a writer has already matched the log.
  void MarkUnverified();
  bool IsDiverged() const { return core_.IsDiverged(); }

  // See PromiseHandler for these five.
  void ReserveForLastSession(Duration timeout) { promises_.ReserveForLastSession(timeout); }
  void OnAttach(const AttachRequest& request, const ReplyAddress& writer) {
    promises_.OnAttach(request, writer);
  }
  void ReleaseClaim() { promises_.ReleaseClaim(); }
  void OnWriterDisconnected() { promises_.OnWriterDisconnected(); }
  std::string GetDisconnectedOwnerName() const { return promises_.GetDisconnectedOwnerName(); }
  // A message on the exchange that holds the claim.
  void OnWriterMessage(Message& message);
  // Tells an idle writer if Progress::is_low_on_space has changed.
  void ReportSpaceChange() {
    if (follower_) follower_->ReportSpaceChange();
  }

  // Journals the request's layout if it is newer.
  Status SetLayout(const SetLayoutRequest& request);
  Status ReserveNextSize(uint64_t generation, uint64_t size_bytes) {
    return layouts_.ReserveNextSize(generation, size_bytes);
  }
  // Checks that the replica may be deleted, and tells its writer.
  Status PrepareDeletion(const DeleteReplicaRequest& request);
  // Calls PrepareDeletion, and journals that no writer may attach until a later layout arrives.
  Status RefuseWriters(const PrepareDeletionRequest& request);

 private:
  using Claim = PromiseHandler::Claim;

  void OnDurable() override;
  void OnAdmissionReady() override;
  void OnBlockDamaged(uint64_t block) override { repairer_.AddBlock(block); }
  void OnSnapshotBlocksUnreadable(uint64_t snapshot_id,
                                  std::span<const BlockRange> ranges) override {
    snapshot_keeper_.FetchUnreadableBlocks(snapshot_id, ranges);
  }

  void OnFollow(const ReplyAddress& writer, const FollowRequest& request);
  // Makes the replica's content the volume's, under the layout that it has just adopted.
  void ApplyForcedRecovery();

  ReplicaCore core_;
  Repairer repairer_;
  SnapshotKeeper snapshot_keeper_;
  Resyncer resyncer_;
  PeerService peer_service_;
  LayoutKeeper layouts_;
  PromiseHandler promises_;
  std::optional<Follower> follower_;
  ReplicaActivity activity_;
  LoadMeter load_meter_{core_.loop.GetTime()};
  LogAligner log_aligner_;
  ReadService reads_;
};

}  // namespace walbd

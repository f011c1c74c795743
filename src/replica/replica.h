#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "replica/follower.h"
#include "replica/load_meter.h"
#include "replica/peer_service.h"
#include "replica/repairer.h"
#include "replica/replica_core.h"
#include "replica/reply_address.h"
#include "replica/resyncer.h"

namespace walbd {

// What ActivityMonitor samples.
struct ReplicaActivity {
  uint64_t started_read_count = 0;
  uint64_t completed_read_count = 0;
  uint64_t transferred_block_count = 0;    // Written and read by writers.
  std::unique_ptr<VolumeActivity> report;  // The writer's last one.
  TimePoint report_time;
};

// One replica of a volume: decides which writer it obeys, and serves that writer.
//
// - It promises each epoch to one session, durably, and then obeys no lower epoch or membership.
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
  // It is suspect too, but is kept until an operator decides.
  bool IsDiverged() const { return core_.metadata.is_diverged && core_.log.IsSuspect(); }

  // Called when the store starts or resumes. Claims do not survive that, so the last plain client
  // has `timeout` to claim the replica again before another client may.
  void ReserveForLastSession(Duration timeout);
  void OnAttach(const AttachRequest& request, const ReplyAddress& writer);
  // A message on the exchange that holds the claim.
  void OnWriterMessage(Message& message);
  void ReleaseClaim();
  // Releases the claim, whose session may still run.
  void OnWriterDisconnected();
  // Returns the owner name of the last client session if it has lost its connection, or else "".
  std::string GetDisconnectedOwnerName() const;

  // Whether it and its peers stream from a writer, and it has no background work, so that a move to
  // another shard, which restarts it, costs only that writer's next attach.
  bool IsMovable() const;
  // Tells the writer to attach again. The replica is destroyed next.
  void PrepareMove();
  // The replica that moved here was movable, so a writer has confirmed its log.
  void OnMoved() { unconfirmed_grace_ = {}; }

  // Journals the request's layout if it is newer.
  Status SetLayout(const SetLayoutRequest& request);
  // See SetLayoutRequest::next_size_bytes. `generation` is that of the request's layout.
  Status ReserveNextSize(uint64_t generation, uint64_t size_bytes);
  // Checks that the replica may be deleted, and tells its writer.
  Status PrepareDeletion(const DeleteReplicaRequest& request);
  // Calls PrepareDeletion, and journals that no writer may attach until a later layout arrives.
  Status RefuseWriters(const PrepareDeletionRequest& request);

 private:
  // The session that owns the replica.
  struct Claim {
    ReplyAddress writer;
    uint64_t request_id = 0;
    uint64_t session_id = 0;
    bool is_client = false;
    std::string owner_name;
    TimePoint start_time;
    bool is_established = false;  // It has won an attach.
    bool may_follow = false;      // It has been sent the promise, and has not been rejected since.
  };

  void OnDurable() override;
  void OnAdmissionReady() override;
  void OnBlockDamaged(uint64_t block) override { repairer_.AddBlock(block); }

  // Wraps a callback of the log so that it does nothing once the replica is destroyed.
  auto GuardCallback(auto callback) {
    return [self = std::weak_ptr(self_),
            callback = std::move(callback)]<typename... Args>(Args&&... args) mutable {
      if (!self.expired()) callback(std::forward<Args>(args)...);
    };
  }

  std::optional<RejectionReason> FindRejectionReason(const AttachRequest& request) const;
  Rejection MakeRejection(uint64_t request_id, RejectionReason reason) const;
  // Stops obeying the claim's writer and tells it why. The claim stays.
  void RejectWriter(RejectionReason reason);
  // Calls RejectWriter, and cancels the reply to a promise that is not yet durable.
  void RestartWriter(RejectionReason reason);
  bool AcceptsHolders() const;
  Task<> RestartReaderAfterSwitch();
  Status AdoptLayout(const VolumeLayout& layout);
  void ReportInvalidSignature(const VolumeLayout& layout);
  void SendPromise(const ReplyAddress& writer, uint64_t request_id);
  void OnWriterLayout(const VolumeLayout& layout);
  void OnFollow(Claim& claim, const FollowRequest& request);
  // Returns false if the replica cannot follow the writer now, which it has then been told.
  bool MatchLog(Claim& claim, const FollowRequest& request);
  void TruncateLog(uint64_t last_seq);
  // `first_epoch` is the first that the writer lists.
  Task<> ResyncIfSourceIsReadable(Member source, EpochRecord first_epoch);
  void ResyncUnprovenLog(const EpochRecord& first_epoch);
  void HandleConflict(const FollowRequest& request);
  EpochHistory GetEarlierEpochs() const;
  uint64_t GetLastSessionId() const;
  void OnRead(Follower& follower, const ReplyAddress& writer, const ReadRequest& request);
  Task<> SendDamagedData(ReplyAddress writer, DataReply reply, ReadCharge charge);

  ReplicaCore core_;
  Repairer repairer_;
  SnapshotKeeper snapshot_keeper_;
  Resyncer resyncer_;
  PeerService peer_service_;
  uint64_t durable_generation_;
  uint64_t layout_hash_;
  std::optional<Claim> claim_;
  uint64_t disconnected_session_id_ = 0;
  std::string disconnected_owner_name_;
  std::optional<Follower> follower_;
  // See ReserveForLastSession.
  TimePoint reservation_deadline_ = TimePoint::min();
  // What remains of kUnconfirmedPromiseGrace. The replica is unconfirmed while it is positive.
  Duration unconfirmed_grace_{};
  uint64_t reading_block_count_ = 0;
  ReplicaActivity activity_;
  LoadMeter load_meter_{core_.loop.GetTime()};
  // Callbacks of the log hold it weakly: the store outlives a server that is stopping.
  std::shared_ptr<Replica*> self_ = std::make_shared<Replica*>(this);
  bool has_logged_invalid_signature_ = false;
  TaskGroup tasks_;
};

}  // namespace walbd

#pragma once

#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "replica/activity_monitor.h"
#include "replica/confined_links.h"
#include "replica/load_meter.h"
#include "replica/progress_receipts.h"
#include "replica/replica.h"
#include "replica/replica_options.h"
#include "replica/replica_seeder.h"
#include "replica/reply_address.h"
#include "replica/scrubber.h"
#include "replica/store_context.h"

namespace walbd {

enum class RollbackEvidence : uint8_t {
  kReported,  // The report may be false, so the other replicas only become unverified.
  kProven,    // Every replica becomes suspect.
};

// The replicas of one shard. It creates and deletes them, and routes requests to them.
class ReplicaSet {
 public:
  ReplicaSet(EventLoop& loop, Store& store, const ReplicaOptions& options, const StoreRun& run);

  // Starts the replicas that the shard holds.
  Status Load();
  WitnessService* GetWitness() const { return witness_; }  // Null except on shard 0.
  void OnRequest(Message& message, const ReplyAddress& client);

  // `on_rollback` runs when a writer has reported that the store is an old copy.
  void SetRollbackHandler(Callback<RollbackEvidence> on_rollback) {
    on_rollback_ = std::move(on_rollback);
  }
  void MarkAllSuspect();
  void MarkAllUnverified();
  // See ReplicaMetadata::has_pending_rollback.
  void ClearPendingRollback();
  Task<> WaitUntilDurable();

  bool HasReplica(uint64_t replica_id) const { return replicas_.contains(replica_id); }
  const ReplicaMap& GetReplicaMap() const { return replicas_; }
  ConfinedLinks& GetConfinedLinks() { return confined_links_; }
  StoreActivity GetActivity() const { return monitor_.GetActivity({}); }
  std::vector<ReplicaStatus> GetReplicaStatuses() const;

 private:
  void Handle(AttachRequest& request, const ReplyAddress& client);
  void Handle(CreateReplicaRequest& request, const ReplyAddress& client);
  void Handle(PrepareDeletionRequest& request, const ReplyAddress& client);
  void Handle(DeleteReplicaRequest& request, const ReplyAddress& client);
  void Handle(SetLayoutRequest& request, const ReplyAddress& client);
  void Handle(MergeCertificatesRequest& request, const ReplyAddress& client) const;
  void Handle(GetWitnessRequest& request, const ReplyAddress& client) const;
  void Handle(SaveTombstoneRequest& request, const ReplyAddress& client) const;
  void Handle(GetLayoutRequest& request, const ReplyAddress& client);
  void Handle(GetStatusRequest& request, const ReplyAddress& client);
  void Handle(GetActivityRequest& request, const ReplyAddress& client) const {
    client.Send(monitor_.GetActivity(request));
  }

  // Applies the rules for gateways to a writer's request. Returns false to drop `request`.
  bool AdmitFromGateway(const auto& request, const ReplicaCore& core, const ReplyAddress& client);
  void HandleRollback(Replica& replica, const AttachRequest& request, const PeerIdentity& reporter);
  // Starts the periodic check, unless it runs already. It ends when the shard has no replica.
  void StartPauseChecks();
  void CheckForPause();
  Replica* FindReplica(uint64_t replica_id);
  // Sends an error to `client` if the replica does not exist, or is not granted to it.
  Replica* RequireReplica(uint64_t replica_id, const ReplyAddress& client);

  StoreContext context_;
  ReplicaMap replicas_;
  Scrubber scrubber_;
  ReplicaSeeder seeder_{context_, replicas_, scrubber_};
  ActivityMonitor monitor_;
  const std::function<void(std::string_view list_text)> merge_certificates_;
  WitnessService* const witness_;
  Callback<RollbackEvidence> on_rollback_;
  ConfinedLinks confined_links_{context_.GetLoop()};
  ProgressReceipts receipts_{context_};
  LoadMeter load_meter_{context_.GetLoop().GetTime()};
  // Both count milliseconds of work.
  LoadMeter thread_meter_{context_.GetLoop().GetTime(),
                          static_cast<uint64_t>(context_.GetLoop().GetBusyTime() / 1ms)};
  LoadMeter flusher_meter_{context_.GetLoop().GetTime()};
  TimePoint pause_check_time_ = context_.GetLoop().GetTime();
  Timer pause_check_timer_{context_.GetLoop(), [this] { CheckForPause(); }};
};

}  // namespace walbd

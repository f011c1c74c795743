#include "replica/replica_seeder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/codec.h"
#include "protocol/format_version.h"

namespace walbd {
namespace {

// One that is no longer a member is a learner that was dropped, perhaps itself seeded. One with a
// newer layout may be the survivor of a forced recovery. The log of a diverged one would make
// the learner diverge too.
bool CanSeed(Replica& replica, const VolumeLayout& layout) {
  const ReplicaCore& core = replica.GetCore();
  const bool is_member = layout.FindMember(core.GetReplicaId()) != nullptr;
  // A complete replica from before a forced recovery may be one that its plan did not list.
  const bool may_be_kept =
      core.metadata.layout.generation < layout.recovery_generation && core.HasLoggedBlocks();
  return (is_member ? core.log.IsSuspect() : !may_be_kept) && !replica.IsDiverged() &&
         core.metadata.layout.volume_id == layout.volume_id &&
         core.metadata.layout.generation < layout.generation;
}

}  // namespace

bool ReplicaSeeder::TrySeed(const CreateReplicaRequest& request, const ReplyAddress& client) {
  const auto suspect = std::ranges::find_if(
      replicas_, [&](const auto& entry) { return CanSeed(*entry.second, request.layout); });
  if (suspect == replicas_.end()) return false;
  tasks_.Spawn(Seed(suspect->first, request, client));
  return true;
}

Task<> ReplicaSeeder::Seed(uint64_t suspect_id, CreateReplicaRequest request, ReplyAddress client) {
  // The restart ends the copies of an earlier resync or repair. They, and the committed entries,
  // must reach the block region before the new copies do.
  ReplicaLog& log = replicas_.at(suspect_id)->GetCore().log;
  replicas_.at(suspect_id)->MarkSuspect();
  RestartReplica(suspect_id);
  Future<> flushed;
  log.Flush(flushed.MakeCallback());
  co_await flushed;

  const auto suspect = replicas_.find(suspect_id);
  if (suspect == replicas_.end() || !CanSeed(*suspect->second, request.layout)) {
    co_return client.SendError({ErrorCode::kConflict, "the suspect replica has changed"});
  }
  Status reserved = log.Grow(request.layout.GetBlockCount());
  if (reserved) reserved = log.CheckFullReservation();
  if (!reserved) co_return client.SendError(reserved.error());

  context_.GetLoop().CountEvent("replica.seeded_from_suspect");
  spdlog::warn(
      "volume {}: no room for a second copy, so replica {:016x} is built in the blocks of "
      "suspect replica {:016x}",
      request.layout.name, request.replica_id, suspect_id);
  ReplicaMetadata metadata{.layout = std::move(request.layout),
                           .promised_epoch = suspect->second->GetCore().metadata.promised_epoch,
                           .resync = ResyncRecord{.start_seq = log.GetCommitSeq()},
                           .seeded_replica_id = request.replica_id};
  // The resync compares every block, and imports every snapshot.
  metadata.has_audited_holes = context_.GetStore().GetFormatVersion() >= kFeatureFormatVersion;
  // In this order, a crash leaves a replica that is suspect under one id or the other.
  if (log.GetCommitSeq() < log.GetLastPosition().seq) log.Truncate(log.GetCommitSeq());
  log.SetMetadata(Encode(metadata));
  log.SetSuspect(false);
  // As in a resync, no copy may reach the disk while a crash could bring back the earlier record.
  replicas_.erase(suspect);
  scrubber_.OnReplicaDeleted(suspect_id);
  Future<> durable;
  log.WhenDurable(durable.MakeCallback());
  co_await durable;
  replicas_[request.replica_id] = std::make_unique<Replica>(context_, log, std::move(metadata));
  client.Send(DoneReply());
}

void ReplicaSeeder::RestartReplica(uint64_t replica_id) {
  std::unique_ptr<Replica>& replica = replicas_.at(replica_id);
  ReplicaLog& log = replica->GetCore().log;
  ReplicaMetadata metadata = replica->GetCore().metadata;
  replica.reset();
  replica = std::make_unique<Replica>(context_, log, std::move(metadata));
  scrubber_.OnReplicaDeleted(replica_id);
}

}  // namespace walbd

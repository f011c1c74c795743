#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <optional>

#include "base/task.h"
#include "replica/repairer.h"
#include "replica/replica_core.h"
#include "replica/reply_address.h"
#include "replica/snapshot_service.h"

namespace walbd {

// Answers the requests for a replica's entries and blocks that do not come from its writer: replay,
// resync, repair and verification.
class PeerService {
 public:
  PeerService(ReplicaCore& core, Repairer& repairer, SnapshotKeeper& snapshot_keeper)
      : core_(core), repairer_(repairer), snapshots_(core, snapshot_keeper) {}

  template <typename Request>
  void Serve(Request request, const ReplyAddress& client) {
    if (tasks_.GetTaskCount() >= kMaxConcurrentRequests || client.IsCongested()) {
      client.SendError({ErrorCode::kUnavailable, "the replica has too many requests"});
      return;
    }
    // `volume verify` and a forced recovery examine a replica as it is.
    if constexpr (requires { request.accepts_unaudited_holes; }) {
      const Role role = client.link->peer.role;
      request.accepts_unaudited_holes |= role == Role::kAdmin || role == Role::kController;
    }
    if constexpr (std::derived_from<Request, ReadBlocksRequest>) {
      if (request.priority != ReadPriority::kForeground && !client.link->peer.is_confined) {
        return tasks_.Spawn(SendAnswerWithinBudget(std::move(request), client));
      }
    }
    tasks_.Spawn(SendAnswer(Answer(std::move(request)), client));
  }

  // See ReplicaStatus::damaged_entry_position.
  std::optional<LogPosition> FindDamagedEntry() const;

 private:
  static constexpr size_t kMaxConcurrentRequests = 512;

  template <typename Reply>
  static Task<> SendAnswer(Task<Result<Reply>> answer, ReplyAddress client) {
    Result<Reply> reply = co_await std::move(answer);
    reply ? client.Send(*reply) : client.SendError(std::move(reply.error()));
  }

  // Connections take turns, because a caller times out only if its connection carries no payload.
  template <typename Request>
  Task<> SendAnswerWithinBudget(Request request, ReplyAddress client) {
    const BackgroundWork work = request.priority == ReadPriority::kUrgent
                                    ? BackgroundWork::kUrgentRead
                                    : BackgroundWork::kRead;
    const uint64_t block_count = std::min<uint64_t>(CountBlocks(request.ranges), kMaxReadBlocks);
    co_await core_.context.GetBackground().Acquire(work, block_count * kBlockSize,
                                                   client.link.get());
    co_await SendAnswer(Answer(std::move(request)), client);
  }

  Task<Result<ListBlocksReply>> Answer(ListBlocksRequest request);
  Task<Result<ReadBlocksReply>> Answer(ReadBlocksRequest request);
  Task<Result<HashBlocksReply>> Answer(HashBlocksRequest request);
  Task<Result<FetchEntriesReply>> Answer(FetchEntriesRequest request);
  auto Answer(ListSnapshotsRequest request) { return snapshots_.Answer(request); }
  auto Answer(ListSnapshotBlocksRequest request) { return snapshots_.Answer(request); }
  auto Answer(ListSnapshotChangesRequest request) { return snapshots_.Answer(request); }
  auto Answer(ReadSnapshotRequest request) { return snapshots_.Answer(std::move(request)); }
  Task<Result<ReadBlocksReply>> ReadBlocks(const ReadBlocksRequest& request);
  // Fails unless the replica follows one writer throughout, and has committed what it resent.
  Task<Result<ReadBlocksReply>> ReadBlocksForClient(const ReadBlocksRequest& request);
  // Fails while a block of `request` awaits the audit of holes, or an operator is accepting it.
  Status CheckBlocksAreDecided(const ReadBlocksRequest& request);
  Task<Status> CheckDeviceIsReadable();

  ReplicaCore& core_;
  Repairer& repairer_;
  SnapshotService snapshots_;
  LogPosition damaged_entry_position_;
  TaskGroup tasks_;
};

}  // namespace walbd

#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/task.h"
#include "replica/overrun_history.h"
#include "replica/replica_metadata.h"
#include "replica/store_context.h"
#include "store/replica_log.h"

namespace walbd {

inline constexpr Duration kPeerTimeout = 3s;
inline constexpr Duration kPeerStatusTimeout = 500ms;

// The state that the parts of one replica share.
struct ReplicaCore {
  ReplicaCore(StoreContext& store_context, ReplicaLog& replica_log,
              ReplicaMetadata stored_metadata);

  void SaveMetadata();
  // `position` is committed. A log that holds the same entry holds the same prefix.
  void CommitIfInLog(LogPosition position);

  // Its id in the layout.
  uint64_t GetReplicaId() const { return metadata.seeded_replica_id.value_or(log.GetReplicaId()); }
  // The log has more blocks if a restore of etcd has undone a resize.
  uint64_t GetBlockCount() const { return metadata.layout.GetBlockCount(); }
  bool IsResyncing() const { return resync_base.has_value(); }
  // It is suspect too, but is kept until an operator decides.
  bool IsDiverged() const { return metadata.is_diverged && log.IsSuspect(); }
  // Whether its blocks are complete up to its commit seq.
  bool CanServeData() const { return !IsResyncing() && !log.IsSuspect(); }
  // The end of the log that its votes and acknowledgements stand for.
  LogPosition GetVotingPosition() const { return resync_base.value_or(log.GetLastPosition()); }
  LogPosition GetCommitPosition() const;
  // Whether its blocks are those of its log, and not partly copied by a resync.
  bool HasLoggedBlocks() const;
  bool HasUncommittedEntry(LogPosition position) const;
  // Call it after a read of `block`, which loads the checksum.
  bool IsBlockDeferred(uint64_t block);
  // The other members of its layout, voters first.
  std::vector<Member> GetPeers() const;

  Status CheckCanServeData() const;
  // Waits for a short time until `seq` is committed, and fails unless it can then serve data.
  Task<Status> WaitForCommit(uint64_t seq);
  Task<> WaitUntilDurable();
  Task<> FlushLog();
  Task<BlockData> ReadBlocks(std::vector<BlockRange> ranges);
  Task<BlockList> ListAllocatedBlocks(uint64_t first_block);
  // Returns false if `predicate` is still false after `timeout`. It is tested whenever `changed` is
  // notified.
  Task<bool> WaitUntil(std::move_only_function<bool()> predicate, Duration timeout);
  // The replies of a store's resyncs share one queue, in which they may wait long.
  template <typename Request>
  auto CallPeer(const Member& peer, Request request) {
    return context.GetPeers().Call(peer.store, std::move(request), kPeerTimeout,
                                   StoreClient::TimeoutStart::kLastTransfer);
  }
  // Returns validated blocks from `source`, at least as new as `min_commit_seq`.
  Task<Result<ReadBlocksReply>> ReadFromPeer(Member source, std::vector<BlockRange> ranges,
                                             uint64_t min_commit_seq,
                                             ReadPriority priority = ReadPriority::kForeground);
  // Whether the store of `peer` answers, and has no trusted block of that replica.
  Task<bool> IsPeerEmptyOrSuspect(Member peer);

  StoreContext& context;
  EventLoop& loop;
  ReplicaLog& log;
  ReplicaMetadata metadata;
  // The base of `metadata.resync`, kept until the end of the resync is durable.
  std::optional<LogPosition> resync_base;
  // That of the FollowRequest, while the replica follows a writer.
  std::optional<uint64_t> last_resent_seq;
  // The highest commit mark received while following a writer, otherwise 0. The log may be shorter.
  uint64_t known_commit_seq = 0;
  // A peer that has answered ReadFromPeer may have snapshots.
  bool has_peer_with_marker = false;
  OverrunHistory overruns;
  // A resync is about to restart the log. Nothing is appended meanwhile.
  bool is_resetting = false;
  // Notified when the log advances or the state above changes.
  Condition changed;
};

}  // namespace walbd

#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>

#include "base/result.h"
#include "base/units.h"
#include "io/event_loop.h"
#include "replica/replica.h"
#include "replica/reply_address.h"

namespace walbd {

// The connections of confined gateways to one shard. It bounds the memory and the journal space
// that each gateway can take from the store's other volumes. A gateway that follows the protocol
// stays below every bound, so an error closes the connection.
class ConfinedLinks {
 public:
  // A gateway has one connection for each of at most 256 threads, and may just have restarted.
  static constexpr size_t kMaxConnectionCount = 512;
  static constexpr size_t kMaxFrameSize = 512 * kKiB;
  static_assert(kMaxFrameSize >= 2 * kBlockSize * kMaxEntryBlocks);
  static constexpr size_t kMaxUnreadBytes = 512 * kMiB;
  // Limits both one replica's epoch requests per second and the size of its epoch history.
  static constexpr size_t kMaxEpochCount = 1024;

  explicit ConfinedLinks(EventLoop& loop) : loop_(loop) {}

  // `link` is open until Remove, which may follow a failed Add.
  Status Add(ClientLink& link);
  void Remove(ClientLink& link);

  // Checks what all connections of the link's gateway have left unread.
  static Status CheckUnreadBytes(const ClientLink& link);
  // Counts a promise or an epoch-start entry, both of which bypass the journal's throttle.
  Status AdmitEpoch(const ReplicaCore& core);
  // Releases the replica's claim if its gateway has lost the grant.
  void ReleaseUngrantedClaim(Replica& replica);

 private:
  EventLoop& loop_;
  absl::btree_map<std::string, std::shared_ptr<GatewayLinks>> links_;  // By gateway name.
  absl::btree_map<uint64_t, size_t> recent_epoch_counts_;              // By replica id.
  TimePoint count_start_time_;
};

}  // namespace walbd

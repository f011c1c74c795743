#include "replica/shard_replies.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <utility>

#include "store/store.h"

namespace walbd {

GetStatusReply MergeShardReplies(const GetStatusRequest& /*request*/,
                                 std::vector<GetStatusReply> replies) {
  GetStatusReply merged = std::move(replies.front());
  for (GetStatusReply& reply : replies | std::views::drop(1)) {
    AddShardStatistics(reply.statistics, merged.statistics);
    std::ranges::move(reply.replicas, std::back_inserter(merged.replicas));
    merged.recent_blocks_per_second += reply.recent_blocks_per_second;
    merged.recent_busy_per_mille =
        std::max(merged.recent_busy_per_mille, reply.recent_busy_per_mille);
    // A device that hangs for one shard does not complete its writes.
    if (!reply.device_fault.empty() &&
        (merged.device_fault.empty() || !reply.is_device_write_only)) {
      merged.device_fault = std::move(reply.device_fault);
      merged.is_device_write_only = reply.is_device_write_only;
    }
    if (merged.space_shortage.empty()) merged.space_shortage = std::move(reply.space_shortage);
  }
  std::ranges::sort(merged.replicas, {}, &ReplicaStatus::replica_id);
  return merged;
}

StoreActivity MergeShardReplies(const GetActivityRequest& request,
                                std::vector<StoreActivity> replies) {
  StoreActivity merged = std::move(replies.front());
  for (StoreActivity& reply : replies | std::views::drop(1)) {
    merged.thread_busy_ns = std::max(merged.thread_busy_ns, reply.thread_busy_ns);
    AddShardStatistics(reply.statistics, merged.statistics);
    merged.journal_write_latency += reply.journal_write_latency;
    merged.client_reads += reply.client_reads;
    std::ranges::move(reply.volumes, std::back_inserter(merged.volumes));
  }
  SelectVolumes(request, merged.volumes);
  return merged;
}

}  // namespace walbd

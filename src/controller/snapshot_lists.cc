#include "controller/snapshot_lists.h"

#include <algorithm>

#include "controller/member_requests.h"

namespace walbd {
namespace {

constexpr Duration kSnapshotListTimeout = 3s;

Task<> FetchMemberList(StoreClient& client, Member member, ListSnapshotsRequest request,
                       SnapshotListResult& reply, Condition& finished) {
  request.replica_id = member.replica_id;
  reply = co_await CallIdempotent(client, member.store, request, kSnapshotListTimeout);
  finished.NotifyAll();
}

}  // namespace

Task<std::vector<SnapshotListResult>> FetchSnapshotLists(StoreClient& client,
                                                         std::vector<Member> members,
                                                         ListSnapshotsRequest request,
                                                         SnapshotListPredicate is_enough) {
  std::vector<SnapshotListResult> replies(members.size(),
                                          MakeError(ErrorCode::kTimeout, "no answer"));
  Condition finished(client.GetLoop());
  TaskGroup tasks;
  for (size_t index = 0; index < members.size(); ++index)
    tasks.Spawn(FetchMemberList(client, members[index], request, replies[index], finished));
  while (tasks.GetTaskCount() > 0 && !(is_enough && is_enough(replies))) co_await finished.Wait();
  co_return replies;
}

const SnapshotInfo* FindSnapshotInfo(const SnapshotListResult& reply, uint64_t snapshot_id) {
  if (!reply) return nullptr;
  const auto position = std::ranges::find(reply->list.snapshots, snapshot_id, &SnapshotInfo::id);
  return position == reply->list.snapshots.end() ? nullptr : &*position;
}

}  // namespace walbd

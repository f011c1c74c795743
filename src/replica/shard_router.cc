#include "replica/shard_router.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "protocol/volume_affinity.h"
#include "replica/shard_replies.h"
#include "replica/witness_service.h"

namespace walbd {
namespace {

void ExecuteOnShard(ShardServer& server, ForwardedRequest& request) {
  const ReplyAddress client{.link = std::make_shared<ClientLink>()};
  client.link->peer = std::move(request.peer);
  client.link->format_version = request.format_version;
  client.link->on_forwarded_reply = std::move(request.on_reply);
  server.GetReplicas().OnRequest(request.message, client);
}

// `change` creates or deletes the replica `replica_id` on a shard that has no witness.
void TellWitness(WitnessService* witness, uint64_t replica_id, const Message& change) {
  if (witness == nullptr) return;
  const auto* creation = std::get_if<CreateReplicaRequest>(&change);
  if (creation == nullptr) return witness->RemoveCreation(replica_id);
  if (!creation->needs_resync) witness->AddCreation(replica_id, creation->layout);
}

}  // namespace

ShardRouter::ShardRouter(EventLoop& loop, size_t thread_count)
    : loop_(loop), thread_count_(thread_count) {}

void ShardRouter::AddShard(const ShardDescription& shard) {
  const auto shard_index = static_cast<uint8_t>(shards_.size());
  shards_.push_back({shard.server, shard.max_replica_count});
  has_pending_rollback_ |= shard.has_pending_rollback;
  for (const auto& [replica_id, volume_id] : shard.volume_ids)
    AddLocation(replica_id, {shard_index, volume_id});
}

void ShardRouter::AddLocation(uint64_t replica_id, Location location) {
  locations_.emplace(replica_id, location);
  ++shards_[location.shard_index].replica_count;
}

std::vector<uint64_t> ShardRouter::ListReplicaIds() const {
  const auto ids = std::views::keys(locations_);
  return {ids.begin(), ids.end()};
}

void ShardRouter::Route(ForwardedRequest request) {
  std::visit(
      [&]<typename T>(const T& typed) {
        if constexpr (AnyOf<T, GetStatusRequest, GetActivityRequest>) {
          tasks_.Spawn(Gather<T>(std::move(request)));
        } else if constexpr (requires { typed.replica_id; }) {
          const uint64_t replica_id = typed.replica_id;
          RouteToReplica(replica_id, std::move(request));
        } else {
          GetShard(0).Post([forwarded = std::move(request)](ShardServer& server) mutable {
            ExecuteOnShard(server, forwarded);
          });
        }
      },
      request.message);
}

void ShardRouter::RouteToReplica(uint64_t replica_id, ForwardedRequest request) {
  const auto* creation = std::get_if<CreateReplicaRequest>(&request.message);
  if (creation != nullptr && !locations_.contains(replica_id))
    AddLocation(replica_id, {SelectShard(creation->layout.volume_id), creation->layout.volume_id});
  // Shard 0 answers for an unknown replica.
  const auto location = locations_.find(replica_id);
  const bool is_known = location != locations_.end();
  const bool is_change =
      is_known &&
      (creation != nullptr || std::holds_alternative<DeleteReplicaRequest>(request.message));
  if (is_change) ++location->second.pending_change_count;
  if (is_change && location->second.shard_index != 0) {
    GetShard(0).Post([replica_id, message = request.message](ShardServer& server) {
      TellWitness(server.GetReplicas().GetWitness(), replica_id, message);
    });
  }
  GetShard(is_known ? location->second.shard_index : 0)
      .Post([self = GetHandle(), replica_id, is_change,
             request = std::move(request)](ShardServer& server) mutable {
        if (is_change) {
          request.on_reply = [self, replica_id, shard = server.GetHandle(),
                              on_reply = std::move(request.on_reply)](Message reply) mutable {
            // The store may complete the request after the server has stopped.
            const ShardServer* current = shard.GetObject();
            if (current == nullptr) return;
            self.Post([replica_id, exists = current->GetReplicas().HasReplica(replica_id)](
                          ShardRouter& router) { router.OnChangeAnswered(replica_id, exists); });
            on_reply(std::move(reply));
          };
        }
        ExecuteOnShard(server, request);
      });
}

void ShardRouter::OnChangeAnswered(uint64_t replica_id, bool exists) {
  const auto location = locations_.find(replica_id);
  if (--location->second.pending_change_count > 0 || exists) return;
  --shards_[location->second.shard_index].replica_count;
  locations_.erase(location);
}

std::vector<uint64_t> ShardRouter::CountReplicasByShard() const {
  std::vector<uint64_t> counts(std::min(thread_count_, shards_.size()));
  for (size_t index = 0; index < counts.size(); ++index)
    counts[index] = shards_[index].replica_count;
  return counts;
}

uint8_t ShardRouter::SelectShard(uint64_t volume_id) const {
  // The new replica may have to take over the blocks of an earlier one. See ReplicaSeeder.
  const auto sibling = std::ranges::find_if(
      locations_, [volume_id](const auto& entry) { return entry.second.volume_id == volume_id; });
  const std::vector<uint64_t> counts = CountReplicasByShard();
  const size_t preferred_index = GetPreferredIndex(volume_id, counts.size());
  const bool has_room = HasRoomForPreference(counts[preferred_index], std::ranges::min(counts));
  const auto get_rank = [&](uint8_t index) {
    const bool has_sibling = sibling != locations_.end() && sibling->second.shard_index == index;
    return std::tuple(shards_[index].IsFull(), !has_sibling, index >= thread_count_,
                      index != preferred_index || !has_room, shards_[index].replica_count);
  };
  uint8_t best_index = 0;
  for (size_t index = 1; index < shards_.size(); ++index) {
    if (get_rank(index) < get_rank(best_index)) best_index = index;
  }
  return best_index;
}

std::optional<uint8_t> ShardRouter::Locate(uint64_t replica_id) const {
  const auto location = locations_.find(replica_id);
  return location != locations_.end() ? std::optional(location->second.shard_index) : std::nullopt;
}

void ShardRouter::MarkAllReplicasSuspect() {
  for (const Shard& shard : shards_)
    shard.server.Post([](ShardServer& server) { server.GetReplicas().MarkAllSuspect(); });
  tasks_.Spawn(ClearRollbackOnceDurable());
}

void ShardRouter::MarkAllReplicasUnverified() {
  for (const Shard& shard : shards_)
    shard.server.Post([](ShardServer& server) { server.GetReplicas().MarkAllUnverified(); });
}

void ShardRouter::ResumePendingRollback() {
  if (!has_pending_rollback_) return;
  loop_.CountEvent("replica.rollback_marks_resumed");
  MarkAllReplicasSuspect();
}

Task<> ShardRouter::ClearRollbackOnceDurable() {
  for (const Shard& shard : shards_) {
    auto durable = shard.server.Call(
        loop_, [](ShardServer& server) { return server.GetReplicas().WaitUntilDurable(); });
    co_await durable;
  }
  for (const Shard& shard : shards_)
    shard.server.Post([](ShardServer& server) { server.GetReplicas().ClearPendingRollback(); });
}

Future<Message> ShardRouter::Execute(size_t shard_index, ForwardedRequest request) {
  Future<Message> reply;
  request.on_reply = [&loop = loop_, done = reply.MakeCallback()](Message message) {
    loop.Post([done, message = std::move(message)]() mutable { done(std::move(message)); });
  };
  GetShard(shard_index).Post([request = std::move(request)](ShardServer& server) mutable {
    ExecuteOnShard(server, request);
  });
  return reply;
}

template <typename Request>
Task<> ShardRouter::Gather(ForwardedRequest forwarded) {
  std::vector<Future<Message>> futures;
  futures.reserve(shards_.size());
  for (size_t index = 0; index < shards_.size(); ++index) {
    futures.push_back(
        Execute(index, {forwarded.message, forwarded.peer, forwarded.format_version}));
  }
  std::vector<typename Request::Reply> replies;
  for (Future<Message>& future : futures) {
    Message reply = co_await future;
    replies.push_back(std::get<typename Request::Reply>(std::move(reply)));
  }
  const Request& request = std::get<Request>(forwarded.message);
  typename Request::Reply merged = MergeShardReplies(request, std::move(replies));
  if constexpr (std::same_as<Request, GetStatusRequest>)
    merged.statistics.shard_replica_counts = CountReplicasByShard();
  forwarded.on_reply(std::move(merged));
}

}  // namespace walbd

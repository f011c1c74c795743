#include "tests/unit/controller/stub_store.h"

namespace walbd {
namespace {

constexpr size_t kListedRangeCount = 300;

}  // namespace

StubStore::StubStore(EventLoop& loop, KeyValueStore& metadata, const NodeRecord& record)
    : address_(record.stores.at(0).store), agent_(loop, metadata, record) {
  listener_ = loop.Listen(address_.address,
                          [this, &loop](std::unique_ptr<Stream> stream) {
                            connections_.emplace_back(*this, loop, std::move(stream));
                          })
                  .value();
}

void StubStore::Stop() {
  listener_.reset();
  connections_.clear();
}

Message StubStore::Answer(const auto& /*request*/) {
  return ErrorReply{{ErrorCode::kUnsupported, "the stub does not implement this request"}};
}

Message StubStore::Answer(const CreateReplicaRequest& request) {
  WALBD_CHECK(!replicas_.contains(request.replica_id));
  replicas_[request.replica_id] = {
      .status = {.replica_id = request.replica_id,
                 .volume_id = request.layout.volume_id,
                 .state = request.needs_resync ? ReplicaState::kResyncing : ReplicaState::kIdle,
                 .generation = request.layout.generation},
      .size_bytes = request.layout.size_bytes,
      .layout = request.layout};
  return DoneReply{};
}

Message StubStore::Answer(const PrepareDeletionRequest& request) {
  const auto replica = replicas_.find(request.replica_id);
  if (replica == replicas_.end()) return DoneReply{};
  ReplicaStatus& status = replica->second.status;
  if (status.generation > request.generation || (status.has_client_owner && !request.force)) {
    return ErrorReply{{ErrorCode::kConflict, "the replica is in use"}};
  }
  status.deletion_generation = request.generation;
  return DoneReply{};
}

Message StubStore::Answer(const DeleteReplicaRequest& request) {
  Message reply = Answer(PrepareDeletionRequest{request});
  if (std::holds_alternative<DoneReply>(reply)) replicas_.erase(request.replica_id);
  return reply;
}

Message StubStore::Answer(const SetLayoutRequest& request) {
  const auto replica = replicas_.find(request.replica_id);
  if (replica == replicas_.end()) return ErrorReply{{ErrorCode::kNotFound, "unknown replica"}};
  if (request.layout.generation <= replica->second.status.generation) return DoneReply{};
  replica->second.status.generation = request.layout.generation;
  replica->second.size_bytes = request.layout.size_bytes;
  replica->second.layout = request.layout;
  return DoneReply{};
}

Message StubStore::Answer(const GetLayoutRequest& request) {
  return GetLayoutReply{replicas_.at(request.replica_id).layout};
}

Message StubStore::Answer(const GetStatusRequest& request) {
  GetStatusReply reply{.statistics = base_statistics_,
                       .recent_blocks_per_second = recent_blocks_per_second_,
                       .space_shortage = space_shortage_};
  for (const auto& [replica_id, replica] : replicas_) {
    reply.statistics.reserved_bytes += replica.size_bytes + base_statistics_.replica_overhead_bytes;
    reply.statistics.allocated_bytes += replica.status.allocated_bytes;
    ++reply.statistics.replica_count;
    if (request.lists_only_faulty && !replica.status.IsFaulty()) continue;
    if (!request.replica_ids || std::ranges::count(*request.replica_ids, replica_id) > 0) {
      reply.replicas.emplace_back(replica.status).layout_hash = replica.layout.ComputeHash();
      if (replica.status.size_bytes == 0) reply.replicas.back().size_bytes = replica.size_bytes;
    }
  }
  reported_replica_count_ += reply.replicas.size();
  return reply;
}

Message StubStore::Answer(const ListBlocksRequest& request) {
  const Replica& replica = replicas_.at(request.replica_id);
  ListBlocksReply reply;
  auto entry = replica.block_hashes.lower_bound(request.first_block);
  for (; entry != replica.block_hashes.end() && reply.blocks.ranges.size() < kListedRangeCount;
       ++entry) {
    reply.blocks.ranges.push_back({entry->first, 1});
  }
  reply.blocks.end_block =
      entry == replica.block_hashes.end() ? replica.size_bytes / kBlockSize : entry->first;
  return reply;
}

Message StubStore::Answer(const HashBlocksRequest& request) {
  const Replica& replica = replicas_.at(request.replica_id);
  HashBlocksReply reply{.commit_seq = replica.status.commit_seq};
  for (const BlockRange& range : request.ranges) {
    for (uint64_t block = range.first; block < range.GetEnd(); ++block) {
      const auto entry = replica.block_hashes.find(block);
      reply.hashes.push_back(entry == replica.block_hashes.end() ? Hash128{} : entry->second);
    }
  }
  WALBD_CHECK(reply.hashes.size() <= kMaxReadBlocks);
  return reply;
}

void StubStore::Connection::OnMessage(uint64_t tag, Message& message) {
  if (std::holds_alternative<Hello>(message)) return;
  ++store.request_count_;
  if (const Status allowed = store.on_request_ ? store.on_request_(message) : Status{}; !allowed) {
    channel.Send(tag, ErrorReply{allowed.error()});
    return;
  }
  channel.Send(tag,
               std::visit([this](const auto& request) { return store.Answer(request); }, message));
}

void StubStore::Connection::OnFailed(const Error& /*error*/) {
  store.connections_.remove_if([this](const Connection& other) { return &other == this; });
}

}  // namespace walbd

#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>

#include "metadata/node_agent.h"
#include "protocol/channel.h"

namespace walbd {

// A node with one store that keeps no log and answers only administrative requests. It is cheap
// enough to run by the hundred, and a test can give it content that a real replica never has.
class StubStore {
 public:
  struct Replica {
    ReplicaStatus status;
    uint64_t size_bytes = 0;
    VolumeLayout layout;
    std::map<uint64_t, std::optional<Hash128>> block_hashes;  // Other blocks are holes.
  };

  // Registers `record`, and listens at the address of its only store.
  StubStore(EventLoop& loop, KeyValueStore& metadata, const NodeRecord& record);

  const StoreAddress& GetAddress() const { return address_; }
  std::map<uint64_t, Replica>& GetReplicas() { return replicas_; }
  uint64_t GetRequestCount() const { return request_count_; }
  uint64_t GetReportedReplicaCount() const { return reported_replica_count_; }
  // `on_request` runs before each request is handled. If it returns an error, that is the reply.
  void SetRequestHook(std::function<Status(const Message&)> on_request) {
    on_request_ = std::move(on_request);
  }
  void SetRecentBlocksPerSecond(uint64_t rate) { recent_blocks_per_second_ = rate; }
  void SetSpaceShortage(std::string description) { space_shortage_ = std::move(description); }
  // The reported statistics are these, with the sizes and the number of the replicas added.
  StoreStatistics& GetBaseStatistics() { return base_statistics_; }
  void ReportFailure() { agent_.ReportStoreFailure(address_.store_id, {.message = "sync failed"}); }
  // Closes the listener and every connection.
  void Stop();

 private:
  struct Connection : Channel::Handler {
    Connection(StubStore& owner, EventLoop& loop, std::unique_ptr<Stream> stream)
        : store(owner), channel(loop, std::move(stream), *this) {}
    void OnMessage(uint64_t tag, Message& message) override;
    void OnFailed(const Error& error) override;

    StubStore& store;
    Channel channel;
  };

  Message Answer(const auto& request);
  Message Answer(const CreateReplicaRequest& request);
  Message Answer(const PrepareDeletionRequest& request);
  Message Answer(const DeleteReplicaRequest& request);
  Message Answer(const SetLayoutRequest& request);
  Message Answer(const GetLayoutRequest& request);
  Message Answer(const GetStatusRequest& request);
  Message Answer(const ListBlocksRequest& request);
  Message Answer(const HashBlocksRequest& request);

  const StoreAddress address_;
  std::map<uint64_t, Replica> replicas_;
  StoreStatistics base_statistics_;
  uint64_t recent_blocks_per_second_ = 0;
  std::string space_shortage_;
  uint64_t request_count_ = 0;
  uint64_t reported_replica_count_ = 0;
  std::function<Status(const Message&)> on_request_;
  NodeAgent agent_;
  std::list<Connection> connections_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace walbd

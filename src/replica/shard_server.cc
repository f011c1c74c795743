#include "replica/shard_server.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "replica/shard_router.h"

namespace walbd {
namespace {

constexpr Duration kRepeatedWarningInterval = 10s;

}  // namespace

ShardServer::ShardServer(EventLoop& loop, Store& store, const ReplicaOptions& options,
                         const StoreRun& run)
    : loop_(loop), store_(store), replicas_(loop, store, options, run) {}

void ShardServer::SetRouter(LoopHandle<ShardRouter> router, uint8_t shard_index) {
  router_ = std::move(router);
  shard_index_ = shard_index;
  replicas_.SetRollbackHandler([this](RollbackEvidence evidence) {
    router_->Post([evidence](ShardRouter& target) {
      evidence == RollbackEvidence::kProven ? target.MarkAllReplicasSuspect()
                                            : target.MarkAllReplicasUnverified();
    });
  });
}

ShardDescription ShardServer::Describe() const {
  ShardDescription description{GetHandle(), {}, store_.GetStatistics().max_replica_count};
  for (const auto& [id, replica] : replicas_.GetReplicaMap()) {
    const ReplicaMetadata& metadata = replica->GetCore().metadata;
    description.volume_ids.emplace(id, metadata.layout.volume_id);
    description.has_pending_rollback |= metadata.has_pending_rollback;
  }
  return description;
}

void ShardServer::AddConnection(std::unique_ptr<Stream> stream) {
  const auto connection =
      connections_.emplace(connections_.end(), loop_, std::move(stream), store_, *this);
  connection->SetCloseHandler([this, connection](const Error& error) {
    LogClosedConnection(error);
    connections_.erase(connection);
  });
}

void ShardServer::OnRequest(Message& message, const ReplyAddress& client) {
  if (!router_) return replicas_.OnRequest(message, client);
  std::visit(
      [&]<typename T>(const T& request) {
        if constexpr (ShardBoundRequest<T>) {
          replicas_.HasReplica(request.replica_id) ? replicas_.OnRequest(message, client)
                                                   : Redirect(request.replica_id, message, client);
        } else if constexpr (requires { typename T::Reply; }) {
          Forward(message, client);
        } else {
          replicas_.OnRequest(message, client);
        }
      },
      message);
}

bool ShardServer::AdmitForwardedRequest(const ReplyAddress& client) {
  if (++client.link->forwarded_request_count <= kMaxForwardedRequestCount) return true;
  client.Fail({ErrorCode::kUnavailable,
               fmt::format("more than {} requests await a reply", kMaxForwardedRequestCount)});
  return false;
}

void ShardServer::Forward(Message& message, const ReplyAddress& client) {
  if (!AdmitForwardedRequest(client)) return;
  ForwardedRequest request{std::move(message), client.link->peer, client.link->format_version};
  request.on_reply = [self = GetHandle(), client](Message reply) {
    self.Post([client, reply = std::move(reply)](ShardServer& /*server*/) {
      --client.link->forwarded_request_count;
      client.Send(reply);
    });
  };
  router_->Post([request = std::move(request)](ShardRouter& router) mutable {
    router.Route(std::move(request));
  });
}

// The router's answer is ordered with the creations, so a replica that it assigns to this shard is
// here unless it does not exist. One that is here by then is redirected too: the messages that
// followed its request have been dropped.
void ShardServer::Redirect(uint64_t replica_id, Message& message, const ReplyAddress& client) {
  if (!AdmitForwardedRequest(client)) return;
  auto answer = [replica_id, client, message = std::move(message)](
                    ShardServer& self, std::optional<uint8_t> shard_index) mutable {
    --client.link->forwarded_request_count;
    if (self.replicas_.HasReplica(replica_id)) {
      client.Send(ShardRedirect{self.shard_index_});
    } else if (shard_index && shard_index != self.shard_index_) {
      self.loop_.CountEvent("replica.request_redirected");
      client.Send(ShardRedirect{*shard_index});
    } else {
      self.replicas_.OnRequest(message, client);
    }
  };
  router_->Post(
      [replica_id, self = GetHandle(), answer = std::move(answer)](ShardRouter& router) mutable {
        self.Post([shard_index = router.Locate(replica_id), answer = std::move(answer)](
                      ShardServer& server) mutable { answer(server, shard_index); });
      });
}

// A refused client connects again at once, so a warning is not repeated within an interval.
void ShardServer::LogClosedConnection(const Error& error) {
  const bool is_peer_faulty = error.code == ErrorCode::kCorruption ||
                              error.code == ErrorCode::kPermissionDenied ||
                              error.code == ErrorCode::kUnsupported;
  const bool is_warning =
      is_peer_faulty && (error.message != last_warning_ ||
                         loop_.GetTime() - last_warning_time_ >= kRepeatedWarningInterval);
  if (is_warning) {
    last_warning_ = error.message;
    last_warning_time_ = loop_.GetTime();
  }
  spdlog::log(is_warning ? spdlog::level::warn : spdlog::level::debug,
              "store {:016x} closes a connection: {}", store_.GetIdentity().store_id,
              error.message);
}

}  // namespace walbd

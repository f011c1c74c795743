#include "replica/store_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <utility>

#include "protocol/authorization.h"
#include "protocol/channel.h"
#include "replica/replica_set.h"
#include "replica/reply_address.h"

namespace walbd {
namespace {

constexpr Duration kRepeatedWarningInterval = 10s;
constexpr Duration kHelloTimeout = 30s;
constexpr uint64_t kMessagesPerLimitCheck = 16;

Status CheckHello(const Message& message, StoreIdentity identity) {
  const auto* hello = std::get_if<Hello>(&message);
  if (hello == nullptr)
    return MakeError(ErrorCode::kCorruption, "the first message is not a hello");
  if (hello->wire_version != kWireVersion) {
    return MakeError(ErrorCode::kUnsupported,
                     "the client uses wire version {} and the store uses wire version {}: their "
                     "walbd releases are incompatible",
                     hello->wire_version, kWireVersion);
  }
  if (hello->cluster_id != identity.cluster_id) {
    return MakeError(ErrorCode::kInvalidArgument, "the store belongs to another cluster");
  }
  if (hello->store_id != identity.store_id) {
    return MakeError(ErrorCode::kNotFound, "the address now belongs to store {:016x}, not {:016x}",
                     identity.store_id, hello->store_id);
  }
  return {};
}

// The server side of one connection. Closing it releases its writers' claims.
class ClientConnection : private Channel::Handler {
 public:
  ClientConnection(EventLoop& loop, std::unique_ptr<ByteStream> stream, Store& store,
                   ReplicaSet& replicas)
      : store_(store),
        replicas_(replicas),
        stream_(*stream),
        channel_(loop, std::move(stream), *this),
        client_{.link = std::make_shared<ClientLink>()},
        hello_timer_(loop, [this] { channel_.Fail({ErrorCode::kTimeout, "no hello arrived"}); }) {
    hello_timer_.Start(kHelloTimeout);
    channel_.SetMaxFrameSize(ConfinedLinks::kMaxFrameSize);
    client_.link->channel = &channel_;
    channel_.SetIngressMeter(replicas.GetIngressMeter());
  }
  ClientConnection(const ClientConnection&) = delete;
  ClientConnection& operator=(const ClientConnection&) = delete;
  ~ClientConnection() override {
    ClientLink& link = *client_.link;
    if (link.peer.is_confined) replicas_.GetConfinedLinks().Remove(link);
    link.channel = nullptr;
    while (!link.claimed_replicas.empty())
      link.claimed_replicas.begin()->second->OnWriterDisconnected();
  }

  // `on_closed` destroys the connection.
  void SetCloseHandler(Callback<const Error&> on_closed) { on_closed_ = std::move(on_closed); }

 private:
  void OnMessage(uint64_t tag, Message& message) override {
    client_.tag = tag;
    ClientLink& link = *client_.link;
    if (link.format_version == 0) {
      hello_timer_.Stop();
      link.peer = stream_.GetPeerIdentity();
      if (!link.peer.is_confined) channel_.SetMaxFrameSize(SIZE_MAX);
      link.format_version = std::clamp<uint64_t>(tag, kFirstFormatVersion, kFormatVersion);
      Status status = link.peer.is_confined ? replicas_.GetConfinedLinks().Add(link) : Status();
      if (status) status = CheckHello(message, store_.GetIdentity());
      if (!status) {
        channel_.Refuse(status.error());
      } else if (link.format_version < kFormatVersion) {
        tasks_.Spawn(RefuseOnceOutdated());
      }
    } else if (!MaySend(link.peer.role, message)) {
      channel_.Refuse({ErrorCode::kPermissionDenied,
                       fmt::format("a certificate with the role '{}' may not send message type {}",
                                   GetRoleName(link.peer.role), message.index())});
    } else {
      replicas_.OnRequest(message, client_);
    }
    if (link.peer.is_confined && ++message_count_ % kMessagesPerLimitCheck == 0) {
      const Status is_reading = ConfinedLinks::CheckUnreadBytes(link);
      if (!is_reading) channel_.Fail(is_reading.error());
    }
  }

  Task<> RefuseOnceOutdated() {
    const uint32_t client_version = client_.link->format_version;
    co_await store_.WaitForFormatVersion(client_version + 1);
    channel_.Refuse(
        {ErrorCode::kUnsupported,
         fmt::format("the cluster has format version {}, and the client's release of walbd "
                     "supports only version {}; upgrade the client",
                     store_.GetFormatVersion(), client_version)});
  }

  void OnFailed(const Error& error) override { std::exchange(on_closed_, nullptr)(error); }

  Store& store_;
  ReplicaSet& replicas_;
  const ByteStream& stream_;  // Owned by the channel.
  Channel channel_;
  ReplyAddress client_;
  Timer hello_timer_;
  uint64_t message_count_ = 0;  // Only of a confined gateway.
  Callback<const Error&> on_closed_;
  TaskGroup tasks_;
};

class ListeningServer final : public StoreServer {
 public:
  ListeningServer(EventLoop& loop, Store& store, const ReplicaOptions& options, StreamRelay* relay)
      : loop_(loop), store_(store), relay_(relay), replicas_(loop, store, options) {}

  Status Listen(const std::string& address) {
    if (Status loaded = replicas_.Load(); !loaded) return loaded;
    auto listener = loop_.Listen(
        address, [this](std::unique_ptr<Stream> stream) { Accept(std::move(stream)); });
    if (!listener) return std::unexpected(std::move(listener.error()));
    listener_ = std::move(*listener);
    return {};
  }

  StoreActivity GetActivity() const override { return replicas_.GetActivity(); }
  std::vector<ReplicaStatus> GetReplicaStatuses() const override {
    return replicas_.GetReplicaStatuses();
  }

 private:
  void Accept(std::unique_ptr<Stream> accepted) {
    std::unique_ptr<ByteStream> stream =
        relay_ != nullptr ? relay_->Relay(std::move(accepted)) : std::move(accepted);
    stream->Authenticate(kStoreServerAuthentication);
    const auto connection =
        connections_.emplace(connections_.end(), loop_, std::move(stream), store_, replicas_);
    connection->SetCloseHandler([this, connection](const Error& error) {
      LogClosedConnection(error);
      connections_.erase(connection);
    });
  }

  // A refused client connects again at once, so a warning is not repeated within an interval.
  void LogClosedConnection(const Error& error) {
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

  EventLoop& loop_;
  Store& store_;
  StreamRelay* relay_;
  ReplicaSet replicas_;
  std::string last_warning_;
  TimePoint last_warning_time_;
  std::list<ClientConnection> connections_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

Result<std::unique_ptr<StoreServer>> StoreServer::Start(EventLoop& loop, Store& store,
                                                        const std::string& listen_address,
                                                        const ReplicaOptions& options,
                                                        StreamRelay* relay) {
  auto server = std::make_unique<ListeningServer>(loop, store, options, relay);
  if (Status status = server->Listen(listen_address); !status) {
    return std::unexpected(std::move(status.error()));
  }
  return server;
}

}  // namespace walbd

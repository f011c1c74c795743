#include "replica/client_connection.h"

#include <algorithm>
#include <utility>

#include "protocol/authorization.h"
#include "replica/shard_server.h"

namespace walbd {
namespace {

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

}  // namespace

ClientConnection::ClientConnection(EventLoop& loop, std::unique_ptr<Stream> stream, Store& store,
                                   ShardServer& server)
    : store_(store),
      server_(server),
      stream_(*stream),
      channel_(loop, std::move(stream), *this),
      client_{.link = std::make_shared<ClientLink>()},
      hello_timer_(loop, [this] { channel_.Fail({ErrorCode::kTimeout, "no hello arrived"}); }) {
  hello_timer_.Start(kHelloTimeout);
  channel_.SetMaxFrameSize(ConfinedLinks::kMaxFrameSize);
  client_.link->channel = &channel_;
}

ClientConnection::~ClientConnection() {
  ClientLink& link = *client_.link;
  if (link.peer.is_confined) server_.GetReplicas().GetConfinedLinks().Remove(link);
  link.channel = nullptr;
  while (!link.claimed_replicas.empty())
    link.claimed_replicas.begin()->second->OnWriterDisconnected();
}

void ClientConnection::OnMessage(uint64_t tag, Message& message) {
  client_.tag = tag;
  const ClientLink& link = *client_.link;
  if (link.format_version == 0) {
    OnFirstMessage(tag, message);
  } else if (!MaySend(link.peer.role, message)) {
    channel_.Refuse({ErrorCode::kPermissionDenied,
                     fmt::format("a certificate with the role '{}' may not send message type {}",
                                 GetRoleName(link.peer.role), message.index())});
  } else {
    server_.OnRequest(message, client_);
  }
  if (link.peer.is_confined && ++message_count_ % kMessagesPerLimitCheck == 0) {
    const Status is_reading = ConfinedLinks::CheckUnreadBytes(link);
    if (!is_reading) channel_.Fail(is_reading.error());
  }
}

void ClientConnection::OnFirstMessage(uint64_t tag, const Message& message) {
  ClientLink& link = *client_.link;
  hello_timer_.Stop();
  link.peer = stream_.GetPeerIdentity();
  if (!link.peer.is_confined) channel_.SetMaxFrameSize(SIZE_MAX);
  link.format_version = std::clamp<uint64_t>(tag, kFirstFormatVersion, kFormatVersion);
  Status status =
      link.peer.is_confined ? server_.GetReplicas().GetConfinedLinks().Add(link) : Status();
  if (status) status = CheckHello(message, store_.GetIdentity());
  if (!status) {
    channel_.Refuse(status.error());
  } else if (link.format_version < kFormatVersion) {
    tasks_.Spawn(RefuseOnceOutdated());
  }
}

Task<> ClientConnection::RefuseOnceOutdated() {
  const uint32_t client_version = client_.link->format_version;
  co_await store_.WaitForFormatVersion(client_version + 1);
  channel_.Refuse(
      {ErrorCode::kUnsupported,
       fmt::format("the cluster has format version {}, and the client's release of walbd "
                   "supports only version {}; upgrade the client",
                   store_.GetFormatVersion(), client_version)});
}

}  // namespace walbd

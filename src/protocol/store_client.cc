#include "protocol/store_client.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "protocol/authorization.h"

namespace walbd {
namespace {

constexpr Duration kMaxQueueTime = 120s;
constexpr size_t kMaxRememberedShardCount = 65536;

std::optional<uint64_t> GetBoundReplicaId(const Message& message) {
  return std::visit(
      []<typename T>(const T& request) -> std::optional<uint64_t> {
        if constexpr (ShardBoundRequest<T>) return request.replica_id;
        return std::nullopt;
      },
      message);
}

std::unique_ptr<Stream> ConnectToStore(EventLoop& loop, const std::string& address) {
  std::unique_ptr<Stream> stream = loop.Connect(address);
  stream->Authenticate(kStoreClientAuthentication);
  return stream;
}

}  // namespace

// One connection to one shard of a store. It removes itself from the client when it fails or is
// unused.
class StoreLink : private Channel::Handler {
 public:
  StoreLink(StoreClient& client, StoreAddress store, uint8_t shard_index,
            std::unique_ptr<Stream> stream)
      : client_(client),
        store_(std::move(store)),
        shard_index_(shard_index),
        channel_(client.loop_, std::move(stream), *this),
        unused_timer_(client.loop_, [this] {
          if (IsIdle()) RemoveFromClient();
        }) {}

  bool IsIdle() const { return exchanges_.empty(); }
  void StartUnusedTimer() { unused_timer_.Start(kUnusedTimeout); }

  StoreClient& GetClient() const { return client_; }
  const StoreAddress& GetStore() const { return store_; }
  Channel& GetChannel() { return channel_; }

  void AddExchange(Exchange& exchange) { exchanges_.emplace(exchange.tag_, &exchange); }

  void RemoveExchange(const Exchange& exchange) {
    exchanges_.erase(exchange.tag_);
    if (IsIdle()) StartUnusedTimer();
  }

 private:
  static constexpr Duration kUnusedTimeout = 10s;

  std::unique_ptr<StoreLink> RemoveFromClient() {
    return std::move(client_.links_.extract({store_, shard_index_}).mapped());
  }

  void OnMessage(uint64_t tag, Message& message) override {
    if (const auto exchange = exchanges_.find(tag); exchange != exchanges_.end()) {
      const auto* redirect = std::get_if<ShardRedirect>(&message);
      if (redirect != nullptr && exchange->second->bound_request_) {
        exchange->second->FollowRedirect(redirect->shard_index);
      } else {
        exchange->second->handler_.OnMessage(message);
      }
    } else if (auto* reply = std::get_if<ErrorReply>(&message); reply != nullptr && tag == 0) {
      channel_.Fail(std::move(reply->error));
    }
  }

  void OnFailed(const Error& error) override {
    const std::unique_ptr<StoreLink> self = RemoveFromClient();
    const bool is_refusal = error.code == ErrorCode::kPermissionDenied;
    const Error described{is_refusal ? error.code : ErrorCode::kUnavailable,
                          fmt::format("store at {}: {}", store_.address, error.message)};
    std::vector<uint64_t> tags;
    tags.reserve(exchanges_.size());
    for (const auto& [tag, exchange] : exchanges_) tags.push_back(tag);
    std::ranges::sort(tags);
    for (const uint64_t tag : tags) {
      auto node = exchanges_.extract(tag);
      if (!node) continue;  // An earlier callback destroyed it.
      Exchange& exchange = *node.mapped();
      exchange.link_ = nullptr;
      exchange.channel_ = nullptr;
      exchange.handler_.OnBroken(described);
    }
  }

  StoreClient& client_;
  StoreAddress store_;
  uint8_t shard_index_;
  Channel channel_;
  absl::flat_hash_map<uint64_t, Exchange*> exchanges_;
  Timer unused_timer_;
};

namespace {

// Completes with the first event of an exchange.
class ReplyWaiter : public Exchange::Handler {
 public:
  void OnMessage(Message& message) override {
    if (auto* reply = std::get_if<ErrorReply>(&message)) {
      OnBroken(reply->error);
    } else {
      result.MakeCallback()(std::move(message));
    }
  }
  void OnBroken(const Error& error) override { result.MakeCallback()(std::unexpected(error)); }

  Future<Result<Message>> result;
};

}  // namespace

StoreClient::StoreClient(EventLoop& loop, uint64_t cluster_id)
    : loop_(loop), cluster_id_(cluster_id) {}

StoreClient::~StoreClient() = default;

void StoreClient::OpenConnection(const StoreAddress& store) {
  ReplyWaiter waiter;
  const Exchange exchange(*this, store, waiter);  // Its end starts the link's unused timer.
}

StoreLink& StoreClient::GetLink(const LinkKey& key) {
  std::unique_ptr<StoreLink>& link = links_[key];
  if (link) return *link;
  const auto& [store, shard_index] = key;
  link =
      std::make_unique<StoreLink>(*this, store, shard_index, ConnectToStore(loop_, store.address));
  link->GetChannel().Send(
      kFormatVersion,
      Hello{.cluster_id = cluster_id_, .store_id = store.store_id, .shard_index = shard_index});
  return *link;
}

StoreClient::IdleConnections StoreClient::ReleaseIdleConnections() {
  IdleConnections idle{.next_tag = next_tag_};
  absl::erase_if(links_, [&idle](const auto& entry) {
    const auto& [key, link] = entry;
    if (!link->IsIdle()) return false;
    if (std::unique_ptr<Stream> stream = link->GetChannel().ReleaseStream()) {
      idle.connections.push_back({key.first, key.second, std::move(stream)});
    }
    return true;
  });
  return idle;
}

void StoreClient::AdoptConnections(IdleConnections idle) {
  WALBD_CHECK(next_tag_ == 1);
  next_tag_ = idle.next_tag;
  for (auto& [store, shard_index, stream] : idle.connections) {
    auto link = std::make_unique<StoreLink>(*this, store, shard_index, std::move(stream));
    link->GetChannel().BecomeClient();
    link->StartUnusedTimer();
    links_.try_emplace({store, shard_index}, std::move(link));
  }
}

StoreLink& StoreClient::SelectLink(const StoreAddress& store, std::optional<uint64_t> replica_id) {
  const auto shard = replica_id ? shard_indexes_.find(*replica_id) : shard_indexes_.end();
  if (shard != shard_indexes_.end()) return GetLink({store, shard->second});
  const LinkKey first_key(store, 0);
  const auto link = links_.lower_bound(first_key);
  return link != links_.end() && link->first.first == store ? *link->second : GetLink(first_key);
}

void StoreClient::RememberShard(uint64_t replica_id, uint8_t shard_index) {
  if (shard_indexes_.size() >= kMaxRememberedShardCount) shard_indexes_.clear();
  shard_indexes_[replica_id] = shard_index;
}

Task<Result<Message>> StoreClient::CallUntyped(StoreAddress store, Message request,
                                               Duration timeout, TimeoutStart timeout_start) {
  ReplyWaiter waiter;
  Exchange exchange(*this, store, waiter, GetBoundReplicaId(request));
  const TimePoint max_start_time = loop_.GetTime() + kMaxQueueTime;
  Timer timer(loop_, [&] {
    if (timeout_start == TimeoutStart::kLastTransfer && exchange.channel_ != nullptr) {
      const TimePoint deadline =
          std::min(exchange.channel_->GetTransferTime(), max_start_time) + timeout;
      if (deadline > loop_.GetTime()) return timer.Start(deadline - loop_.GetTime());
    }
    waiter.OnBroken({ErrorCode::kTimeout, fmt::format("store at {}: no reply within {} ms",
                                                      store.address, timeout / 1ms)});
  });
  timer.Start(timeout);
  exchange.Send(request);
  co_return co_await waiter.result;
}

Exchange::Exchange(StoreClient& client, const StoreAddress& store, Handler& handler,
                   std::optional<uint64_t> replica_id)
    : handler_(handler),
      tag_(client.next_tag_++),
      link_(&client.SelectLink(store, replica_id)),
      channel_(&link_->GetChannel()) {
  link_->AddExchange(*this);
}

Exchange::~Exchange() {
  if (link_ != nullptr) link_->RemoveExchange(*this);
}

void Exchange::FollowRedirect(uint8_t shard_index) {
  StoreClient& client = link_->GetClient();
  client.RememberShard(GetBoundReplicaId(*bound_request_).value_or(0), shard_index);
  // The redirect may answer an earlier attach request than one that has made a claim.
  if (std::holds_alternative<AttachRequest>(*bound_request_)) channel_->Send(tag_, DetachRequest());
  link_->RemoveExchange(*this);
  tag_ = client.next_tag_++;  // Drops the other replies to the earlier tag.
  link_ = &client.GetLink({link_->GetStore(), shard_index});
  channel_ = &link_->GetChannel();
  link_->AddExchange(*this);
  channel_->Send(tag_, *bound_request_);
}

}  // namespace walbd

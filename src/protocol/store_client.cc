#include "protocol/store_client.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <vector>

#include "protocol/authorization.h"

namespace walbd {
namespace {

constexpr Duration kMaxQueueTime = 120s;

std::unique_ptr<Stream> ConnectToStore(EventLoop& loop, const std::string& address) {
  std::unique_ptr<Stream> stream = loop.Connect(address);
  stream->Authenticate(kStoreClientAuthentication);
  return stream;
}

}  // namespace

// One connection to one store. It removes itself from the client when it fails or is unused.
class StoreLink : private Channel::Handler {
 public:
  StoreLink(StoreClient& client, StoreAddress store)
      : client_(client),
        store_(std::move(store)),
        channel_(client.loop_, ConnectToStore(client.loop_, store_.address), *this),
        unused_timer_(client.loop_, [this] {
          if (exchanges_.empty()) RemoveFromClient();
        }) {
    channel_.Send(kFormatVersion,
                  Hello{.cluster_id = client.cluster_id_, .store_id = store_.store_id});
  }

  Channel& GetChannel() { return channel_; }
  TimePoint GetAcknowledgementTime() const { return acknowledgement_time_; }
  void SetAcknowledgementTime(TimePoint time) { acknowledgement_time_ = time; }

  void AddExchange(Exchange& exchange) { exchanges_.emplace(exchange.tag_, &exchange); }

  void RemoveExchange(const Exchange& exchange) {
    exchanges_.erase(exchange.tag_);
    if (exchanges_.empty()) unused_timer_.Start(kUnusedTimeout);
  }

 private:
  static constexpr Duration kUnusedTimeout = 10s;

  std::unique_ptr<StoreLink> RemoveFromClient() {
    return std::move(client_.links_.extract(store_).mapped());
  }

  void OnMessage(uint64_t tag, Message& message) override {
    if (const auto exchange = exchanges_.find(tag); exchange != exchanges_.end()) {
      exchange->second->handler_.OnMessage(message);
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
  Channel channel_;
  absl::flat_hash_map<uint64_t, Exchange*> exchanges_;
  TimePoint acknowledgement_time_;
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

StoreLink& StoreClient::GetLink(const StoreAddress& store) {
  std::unique_ptr<StoreLink>& link = links_[store];
  if (!link) link = std::make_unique<StoreLink>(*this, store);
  return *link;
}

Task<Result<Message>> StoreClient::CallUntyped(StoreAddress store, Message request,
                                               Duration timeout, TimeoutStart timeout_start) {
  ReplyWaiter waiter;
  Exchange exchange(*this, store, waiter);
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

Exchange::Exchange(StoreClient& client, const StoreAddress& store, Handler& handler)
    : handler_(handler),
      tag_(client.next_tag_++),
      link_(&client.GetLink(store)),
      channel_(&link_->GetChannel()) {
  link_->AddExchange(*this);
}

Exchange::~Exchange() {
  if (link_ != nullptr) link_->RemoveExchange(*this);
}

void Exchange::RecordAcknowledgement(TimePoint now) {
  if (link_ != nullptr) link_->SetAcknowledgementTime(now);
}

TimePoint Exchange::GetAcknowledgementTime() const {
  return link_ != nullptr ? link_->GetAcknowledgementTime() : TimePoint();
}

}  // namespace walbd

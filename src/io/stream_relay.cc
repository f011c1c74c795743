#include "io/stream_relay.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <utility>
#include <variant>

#include "io/loop_queue.h"

namespace walbd {
namespace {

// A network loop stops receiving while this much waits for the owner.
constexpr size_t kWindowBytes = kMiB;
constexpr size_t kCreditBytes = kWindowBytes / 4;
// Counted for each Input besides its bytes, so that the window also bounds the number of inputs.
constexpr size_t kInputOverheadBytes = 256;
// Holds a reply without its payload.
constexpr size_t kInlineOutputSize = 72;
// Holds the header of a write of up to 16 KiB. A larger one is allocated.
constexpr size_t kInlineHeaderSize = 96;
constexpr Duration kPartialReceiveInterval = 100ms;

struct Input {
  size_t GetCost() const { return message_bytes + kInputOverheadBytes; }

  uint64_t stream_id = 0;
  Buffer data;               // Whole messages, and then the start of one that is sent again.
  size_t message_bytes = 0;  // Of the whole messages.
  // If it is not empty, `data` is the verified payload of a single message.
  absl::InlinedVector<uint8_t, kInlineHeaderSize> header;
};

struct Output {
  uint64_t stream_id = 0;
  size_t byte_count = 0;
  std::array<uint8_t, kInlineOutputSize> bytes{};
  Buffer payload;  // It follows `bytes`.
};

// Anything infrequent is a function that runs on the other loop.
using ToOwner = std::variant<Input, Callback<>>;
using ToNetwork = std::variant<Output, Callback<>>;

// Packs payloads, which a store keeps until it flushes them, into shared allocations. An allocation
// for each would cost the owner's thread a cache miss and a remote free.
class PayloadPacker {
 public:
  // The result is aligned for direct I/O if every payload has been a whole number of blocks.
  Buffer Copy(ByteSpan payload) {
    if (payload.size() > kChunkSize / 4) return Buffer::CopyFrom(payload);
    if (chunk_.size() - used_size_ < payload.size()) {
      chunk_ = Buffer::Allocate(kChunkSize);
      used_size_ = 0;
    }
    std::copy_n(payload.data(), payload.size(), chunk_.data() + used_size_);
    return chunk_.Slice(std::exchange(used_size_, used_size_ + payload.size()), payload.size());
  }

 private:
  static constexpr size_t kChunkSize = 256 * kKiB;

  Buffer chunk_;
  size_t used_size_ = 0;
};

}  // namespace

// The streams of one network loop. Each has a Proxy on the owner's loop and a Socket on that one.
class StreamRelay::Lane {
 public:
  Lane(UringLoop& owner, UringLoop& network, MessageFormat format)
      : owner_(owner),
        network_(network),
        format_(format),
        to_owner_(network, owner, std::bind_front(&Lane::HandleOnOwner, this)),
        to_network_(owner, network, std::bind_front(&Lane::HandleOnNetwork, this)),
        close_timer_(network, [this] {
          for (const uint64_t id : std::exchange(closed_ids_, {})) sockets_.erase(id);
        }) {}

  size_t GetStreamCount() const { return proxies_.size(); }

  std::unique_ptr<ByteStream> Relay(std::unique_ptr<Stream> accepted) {
    auto written_bytes = std::make_shared<ByteCount>();
    const uint64_t id = next_stream_id_++;
    RunOnNetwork([this, id, written_bytes,
                  detached = owner_.DetachStream(std::move(accepted)).value()]() mutable {
      sockets_[id] = std::make_unique<Socket>(*this, id, network_.AdoptStream(std::move(detached)),
                                              written_bytes);
    });
    return std::make_unique<Proxy>(*this, id, std::move(written_bytes));
  }

 private:
  struct alignas(kCacheLineSize) ByteCount : std::atomic<uint64_t> {};

  class Proxy final : public ByteStream {
   public:
    Proxy(Lane& lane, uint64_t id, std::shared_ptr<const ByteCount> written_bytes)
        : lane_(lane), id_(id), written_bytes_(std::move(written_bytes)) {
      lane_.proxies_[id_] = this;
    }
    Proxy(const Proxy&) = delete;
    Proxy& operator=(const Proxy&) = delete;
    ~Proxy() override {
      lane_.proxies_.erase(id_);
      RunOnSocket([](Socket& socket) { socket.Close(); });
    }

    void SetHandler(StreamHandler* handler) override {
      handler_ = handler;
      RunOnSocket([](Socket& socket) { socket.GetStream().SetHandler(&socket); });
    }
    void Send(Buffer data) override {
      queued_total_bytes_ += data.size();
      Output* last = std::get_if<Output>(lane_.to_network_.GetUnpublished());
      const bool can_attach = last != nullptr && last->stream_id == id_ && last->payload.empty();
      (can_attach ? *last : AddOutput()).payload = std::move(data);
    }
    uint8_t* AllocateSendBytes(size_t size) override {
      if (size > kInlineOutputSize) {
        const Buffer data = Buffer::Allocate(size);
        Send(data);
        return data.data();
      }
      queued_total_bytes_ += size;
      Output& output = AddOutput();
      output.byte_count = size;
      return output.bytes.data();
    }
    size_t GetQueuedBytes() const override {
      return is_closed_ ? 0 : queued_total_bytes_ - written_bytes_->load(std::memory_order_relaxed);
    }
    void Authenticate(const AuthenticationOptions& options) override {
      // The socket may already be receiving, and would take the handshake for messages.
      WALBD_CHECK(handler_ == nullptr);
      RunOnSocket([options](Socket& socket) { socket.GetStream().Authenticate(options); });
    }
    const PeerIdentity& GetPeerIdentity() const override { return peer_; }

    StreamHandler& GetHandler() const { return *handler_; }
    void SetPeerIdentity(PeerIdentity peer) { peer_ = std::move(peer); }
    void ReportClose(const Error& error) {
      is_closed_ = true;
      handler_->OnClosed(error);
    }

   private:
    Output& AddOutput() { return std::get<Output>(lane_.to_network_.Push(Output{id_})); }
    void RunOnSocket(auto function) {
      lane_.RunOnNetwork([&lane = lane_, id = id_, function] { function(*lane.sockets_.at(id)); });
    }

    Lane& lane_;
    const uint64_t id_;
    StreamHandler* handler_ = nullptr;
    bool is_closed_ = false;
    uint64_t queued_total_bytes_ = 0;
    const std::shared_ptr<const ByteCount> written_bytes_;
    PeerIdentity peer_;
  };

  class Socket final : public StreamHandler {
   public:
    Socket(Lane& lane, uint64_t id, std::unique_ptr<Stream> stream,
           std::shared_ptr<ByteCount> written_bytes)
        : lane_(lane),
          id_(id),
          stream_(std::move(stream)),
          written_bytes_(std::move(written_bytes)) {}

    Stream& GetStream() const { return *stream_; }

    void Send(Output& output) {
      if (stream_->GetQueuedBytes() > 0) PublishWrittenBytes();
      queued_total_bytes_ += output.byte_count + output.payload.size();
      std::copy_n(output.bytes.data(), output.byte_count,
                  stream_->AllocateSendBytes(output.byte_count));
      stream_->Send(std::move(output.payload));
    }

    // The output of the owner's earlier iterations is sent first, as it would be without a relay.
    void Close() {
      lane_.closed_ids_.push_back(id_);
      lane_.close_timer_.StartOrKeepEarlier(Duration::zero());
    }

   private:
    Consumption OnReceive(const Buffer& data) override {
      if (!std::exchange(has_received_, true)) {
        RunOnProxy(
            [peer = stream_->GetPeerIdentity()](Proxy& proxy) { proxy.SetPeerIdentity(peer); });
      }
      const Consumption consumption = ForwardMessages(data);
      if (lane_.pending_cost_ >= kWindowBytes) {
        stream_->SetReceivePaused(true);
        lane_.paused_ids_.push_back(id_);
      }
      return consumption;
    }
    void OnPartialReceive() override {
      const TimePoint now = lane_.network_.GetTime();
      if (now - partial_receive_time_ < kPartialReceiveInterval) return;
      partial_receive_time_ = now;
      RunOnProxy([](Proxy& proxy) { proxy.GetHandler().OnPartialReceive(); });
    }
    void OnSendQueueEmpty() override { PublishWrittenBytes(); }
    void OnClosed(const Error& error) override {
      RunOnProxy([error](Proxy& proxy) { proxy.ReportClose(error); });
    }

    Consumption ForwardMessages(const Buffer& data) {
      const MessageFormat& format = lane_.format_;
      size_t forwarded_size = 0;
      size_t offset = 0;
      size_t size = format.get_size(data.span());
      for (; size <= data.size() - offset;
           offset += size, size = format.get_size(data.span().subspan(offset))) {
        const Buffer message = data.Borrow().Slice(offset, size);
        const size_t payload_size =
            format.verify_payload != nullptr ? format.verify_payload(message) : 0;
        if (payload_size == 0) continue;
        ForwardBytes(data, forwarded_size, offset, offset);
        const ByteSpan header = message.span().first(size - payload_size);
        Forward({id_,
                 lane_.payload_packer_.Copy(message.span().last(payload_size)),
                 size,
                 {header.begin(), header.end()}});
        forwarded_size = offset + size;
      }
      ForwardBytes(data, forwarded_size, offset, data.size());
      return {offset, size};
    }
    // [start, messages_end) of `data` are whole messages.
    void ForwardBytes(const Buffer& data, size_t start, size_t messages_end, size_t end) {
      if (start < end) Forward({id_, data.Slice(start, end - start), messages_end - start});
    }
    void Forward(Input input) {
      lane_.pending_cost_ += input.GetCost();
      lane_.to_owner_.Push(std::move(input));
    }
    void PublishWrittenBytes() {
      written_bytes_->store(queued_total_bytes_ - stream_->GetQueuedBytes(),
                            std::memory_order_relaxed);
    }
    void RunOnProxy(Callback<Proxy&> function) {
      lane_.to_owner_.Push([&lane = lane_, id = id_, function = std::move(function)]() mutable {
        if (Proxy* proxy = lane.FindProxy(id)) function(*proxy);
      });
    }

    Lane& lane_;
    const uint64_t id_;
    const std::unique_ptr<Stream> stream_;
    bool has_received_ = false;
    TimePoint partial_receive_time_;  // When the owner was last notified of one.
    uint64_t queued_total_bytes_ = 0;
    const std::shared_ptr<ByteCount> written_bytes_;
  };

  void RunOnNetwork(Callback<> function) { to_network_.Push(std::move(function)); }

  Proxy* FindProxy(uint64_t id) const {
    const auto proxy = proxies_.find(id);
    return proxy != proxies_.end() ? proxy->second : nullptr;
  }

  void HandleOnOwner(std::span<ToOwner> messages) {
    for (ToOwner& message : messages) {
      auto* input = std::get_if<Input>(&message);
      input != nullptr ? Deliver(*input) : std::get<Callback<>>(message)();
    }
    if (handled_cost_ < kCreditBytes) return;
    RunOnNetwork([this, cost = std::exchange(handled_cost_, 0)] { AddCredit(cost); });
  }

  void Deliver(Input& input) {
    handled_cost_ += input.GetCost();
    const Proxy* proxy = FindProxy(input.stream_id);
    if (proxy == nullptr) return;
    StreamHandler& handler = proxy->GetHandler();
    if (!input.header.empty())
      return handler.OnVerifiedMessage(input.header, std::move(input.data));
    const size_t consumed_bytes = handler.OnReceive(input.data).consumed_bytes;
    // The handler may have destroyed the stream.
    WALBD_CHECK(consumed_bytes >= input.message_bytes || FindProxy(input.stream_id) == nullptr);
  }

  void HandleOnNetwork(std::span<ToNetwork> messages) {
    for (ToNetwork& message : messages) {
      if (auto* output = std::get_if<Output>(&message)) {
        sockets_.at(output->stream_id)->Send(*output);
      } else {
        std::get<Callback<>>(message)();
      }
    }
  }

  void AddCredit(size_t cost) {
    pending_cost_ -= cost;
    if (pending_cost_ >= kWindowBytes) return;
    for (const uint64_t id : std::exchange(paused_ids_, {})) {
      const auto socket = sockets_.find(id);
      if (socket != sockets_.end()) socket->second->GetStream().SetReceivePaused(false);
    }
  }

  UringLoop& owner_;
  UringLoop& network_;
  const MessageFormat format_;
  LoopQueue<ToOwner> to_owner_;
  LoopQueue<ToNetwork> to_network_;

  // Of the owner's loop.
  alignas(kCacheLineSize) absl::flat_hash_map<uint64_t, Proxy*> proxies_;
  uint64_t next_stream_id_ = 0;
  size_t handled_cost_ = 0;  // Since the last credit.

  // Of the network loop.
  alignas(kCacheLineSize) absl::flat_hash_map<uint64_t, std::unique_ptr<Socket>> sockets_;
  size_t pending_cost_ = 0;  // Of the inputs for which no credit has arrived.
  PayloadPacker payload_packer_;
  std::vector<uint64_t> paused_ids_;
  std::vector<uint64_t> closed_ids_;
  Timer close_timer_;
};

StreamRelay::StreamRelay(UringLoop& owner, std::span<UringLoop* const> network_loops,
                         MessageFormat format) {
  for (UringLoop* network : network_loops) {
    lanes_.push_back(std::make_unique<Lane>(owner, *network, format));
  }
}

StreamRelay::~StreamRelay() = default;

std::unique_ptr<ByteStream> StreamRelay::Relay(std::unique_ptr<Stream> accepted) {
  return std::ranges::min_element(lanes_, {}, &Lane::GetStreamCount)
      ->get()
      ->Relay(std::move(accepted));
}

}  // namespace walbd

#include "tests/fuzz/mutating_proxy.h"

#include <list>
#include <memory>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "tests/fuzz/fuzz_cluster.h"
#include "tests/unit/protocol/frame_bytes.h"

namespace walbd::fuzz {
namespace {

constexpr int kMaxStepCount = 48;
constexpr size_t kMessageTypeCount = std::variant_size_v<Message>;

// Changes the `field_index`th value that it visits. Optionals and sequences count as values too.
class FieldMutator {
 public:
  FieldMutator(size_t field_index, IntegerMutation change)
      : field_index_(field_index), change_(change) {}

  void operator()(auto&... values) { (Visit(values), ...); }
  size_t GetVisitedCount() const { return visited_count_; }

 private:
  bool IsSelected() { return visited_count_++ == field_index_; }

  template <typename T>
  void Visit(T& value) {
    if constexpr (std::same_as<T, bool>) {
      if (IsSelected()) value = !value;
    } else if constexpr (std::integral<T>) {
      if (IsSelected()) value = static_cast<T>(change_.Apply(value));
    } else if constexpr (std::is_enum_v<T>) {
      if (IsSelected())
        value = static_cast<T>(change_.Apply(0) % (std::to_underlying(T::kLast) + 1));
    } else if constexpr (OptionalValue<T>) {
      if (IsSelected()) value = value ? T() : T(std::in_place);
      if (value) Visit(*value);
    } else if constexpr (std::ranges::range<T>) {
      if (IsSelected()) {
        const auto last = value.empty() ? typename T::value_type() : value.back();
        value.resize(change_.Apply(value.size()) % 512, last);
      }
      if constexpr (!std::same_as<T, std::string>) {
        for (auto& element : value) Visit(element);
      }
    } else {
      T::VisitFields(value, *this);
    }
  }

  const size_t field_index_;
  const IntegerMutation change_;
  size_t visited_count_ = 0;
};

// A change to one future message.
struct Mutation {
  enum class Kind : uint8_t {
    kField,
    kPayloadSize,
    kTag,
    kDrop,
    kRepeat,
    kInsert,
    kLast = kInsert
  };

  explicit Mutation(FuzzInput& input)
      : type(input.Take() % (2 * kMessageTypeCount)),
        skip_count(input.Take() % (type < kMessageTypeCount ? 4 : 16)),
        kind(input.TakeBool() ? Kind::kField : input.TakeEnum<Kind>()),
        index(input.Take()),
        change(input),
        raw_fields(kind == Kind::kInsert ? input.TakeBytes(input.Take()) : ByteSpan()) {}

  template <typename T>
  void ChangeMessage(T& message) const {
    if (kind == Kind::kField) {
      FieldMutator counter(SIZE_MAX, change);
      counter(message);
      FieldMutator(index % std::max<size_t>(counter.GetVisitedCount(), 1), change)(message);
    }
    if constexpr (MessageWithPayload<T>) {
      if (kind != Kind::kPayloadSize) return;
      const Buffer old_payload = T::GetPayload(message);
      const Buffer payload = Buffer::AllocateZeroed(change.Apply(old_payload.size()) % kMiB);
      std::copy_n(old_payload.data(), std::min(old_payload.size(), payload.size()), payload.data());
      T::GetPayload(message) = payload;
    }
  }

  bool Matches(const Message& message) const {
    return type >= kMessageTypeCount || type == message.index();
  }

  size_t type;  // A value beyond the message types matches all of them.
  int skip_count;
  Kind kind;
  uint8_t index;  // Of the field, or of the inserted message's type.
  IntegerMutation change;
  ByteSpan raw_fields;
};

class MutatingProxy {
 public:
  MutatingProxy(sim::Process& process, Direction direction)
      : process_(process), direction_(direction) {
    for (size_t index = 0; index < kReplicaCount; ++index) {
      auto on_accept = [this, index](std::unique_ptr<Stream> stream) {
        AddConnection(std::move(stream), process_.Connect(FuzzCluster::GetNodeAddress(index)));
      };
      listeners_.push_back(process.Listen(fmt::format("proxy:{}", index), on_accept).value());
    }
  }

  void AddMutation(FuzzInput& input) { mutations_.emplace_back(input); }

 private:
  // One side of a proxied connection.
  struct Side final : Channel::Handler {
    Side(MutatingProxy& owner, std::unique_ptr<Stream> side_stream, Direction received_direction)
        : proxy(owner),
          direction(received_direction),
          stream(*side_stream),
          channel(std::in_place, owner.process_, std::move(side_stream), *this) {}

    void OnMessage(uint64_t tag, Message& message) override {
      if (other->channel) proxy.Forward(direction, tag, message, other->stream);
    }
    void OnFailed(const Error& error) override {
      if (other->channel) other->channel->Fail(error);
      channel.reset();
    }

    MutatingProxy& proxy;
    Direction direction;
    Stream& stream;  // Valid while `channel` is.
    std::optional<Channel> channel;
    Side* other = nullptr;
  };

  void AddConnection(std::unique_ptr<Stream> from_client, std::unique_ptr<Stream> to_store) {
    Side& client = sides_.emplace_back(*this, std::move(from_client), Direction::kRequest);
    Side& store = sides_.emplace_back(*this, std::move(to_store), Direction::kReply);
    client.other = &store;
    store.other = &client;
  }

  void Forward(Direction direction, uint64_t tag, Message& message, Stream& destination) {
    using Kind = Mutation::Kind;
    int copy_count = 1;
    for (Mutation& mutation : mutations_) {
      if (direction != direction_ || !mutation.Matches(message)) continue;
      if (mutation.skip_count-- != 0) continue;
      std::visit([&](auto& typed) { mutation.ChangeMessage(typed); }, message);
      if (mutation.kind == Kind::kTag) tag = mutation.change.Apply(tag);
      if (mutation.kind == Kind::kDrop) --copy_count;
      if (mutation.kind == Kind::kRepeat) ++copy_count;
      if (mutation.kind == Kind::kInsert) {
        destination.Send(
            EncodeRawFrame(mutation.index % kMessageTypeCount, tag, mutation.raw_fields, {}));
      }
    }
    for (; copy_count > 0; --copy_count) destination.Send(EncodeFrame(tag, message));
  }

  sim::Process& process_;
  const Direction direction_;
  std::vector<Mutation> mutations_;
  std::list<Side> sides_;
  std::vector<std::unique_ptr<Listener>> listeners_;
};

}  // namespace

void RunClusterWithMutations(FuzzInput& input, Direction direction) {
  static const FuzzCluster::Snapshot kSnapshot = FuzzCluster::CreateSnapshot("proxy");
  FuzzCluster cluster(kSnapshot);
  sim::Simulation& simulation = cluster.GetSimulation();
  MutatingProxy proxy(simulation.CreateProcess("proxy"), direction);
  for (size_t index = 0; index < kReplicaCount; ++index) cluster.StartNode(index).value();
  cluster.StartWriter(AttachMode::kClient);
  for (int count = 0; count < kMaxStepCount && !input.IsEmpty(); ++count) {
    if (input.TakeBool()) proxy.AddMutation(input);
    cluster.RunStep(input);
  }
  simulation.RunFor(300ms);
  // Recovery takes most of a run's time, so only one store goes through it.
  cluster.KillNode(0);
  cluster.StartNode(0).value();
}

}  // namespace walbd::fuzz

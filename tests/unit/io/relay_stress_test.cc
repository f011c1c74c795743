// A server on a LoopPool writes each request to a relayed device, reads it back and returns it.

#include <array>
#include <atomic>
#include <deque>
#include <list>
#include <random>

#include "io/clock.h"
#include "io/device_relay.h"
#include "io/file_device.h"
#include "io/loop_pool.h"
#include "io/stream_relay.h"
#include "io/thread.h"
#include "tests/unit/io/dedicated_core_clock.h"
#include "tests/unit/io/device_operations.h"
#include "tests/unit/io/message_recorder.h"
#include "tests/unit/io/test_authority.h"

namespace walbd {
namespace {

constexpr size_t kConnectionCount = 24;
constexpr size_t kMaxRequestBlocks = 32;
constexpr size_t kMaxRequestBytes = kMaxRequestBlocks * kBlockSize;
constexpr size_t kRequestsPerConnection = 20;

AuthenticationOptions MakeAuthenticationOptions(bool is_server) {
  return {.is_server = is_server, .accepted_roles = {Role::kNode}, .protocol = "test"};
}

// A loop that records its thread, and has long iterations while `is_loaded` is set.
struct ProbedLoop {
  explicit ProbedLoop(const std::atomic<bool>& is_loaded)
      : timer(*loop, [this, &is_loaded] {
          thread_id = std::this_thread::get_id();
          const TimePoint end_time = ReadClock() + 2ms;
          while (is_loaded && ReadClock() < end_time) continue;
          timer.Start(is_loaded ? 0ms : 5ms);
        }) {
    timer.Start(0ms);
  }

  const std::unique_ptr<UringLoop> loop = UringLoop::Create().value();
  Timer timer;
  std::atomic<std::thread::id> thread_id;
};

class Server {
 public:
  // `loops` are the owner, the executor and the network loops.
  Server(std::span<UringLoop* const> loops, const std::string& address, const std::string& path)
      : device_relay_(*loops[0], *loops[1]),
        stream_relay_(*loops[0], loops.subspan(2), {GetMessageSize}),
        device_(device_relay_.CreateDevice(OpenDeviceFile(path, kGiB).value()).value()),
        listener_(loops[0]->Listen(address, std::bind_front(&Server::Accept, this)).value()) {}

 private:
  // A client has one request at a time, and closes its connection only between requests.
  struct Connection {
    MessageRecorder recorder;
    uint64_t offset = 0;
  };

  void Accept(std::unique_ptr<Stream> accepted) {
    auto connection = std::ranges::find_if(
        connections_, [](const Connection& other) { return other.recorder.error.has_value(); });
    if (connection == connections_.end()) {
      connection =
          connections_.insert(connection, {.offset = connections_.size() * kMaxRequestBytes});
    }
    std::unique_ptr<ByteStream> stream = stream_relay_.Relay(std::move(accepted));
    stream->Authenticate(MakeAuthenticationOptions(/*is_server=*/true));
    connection->recorder.error.reset();
    connection->recorder.on_message = [this, connection](const Buffer& request) {
      tasks_.Spawn(Echo(*connection, Buffer::CopyFrom(request.span())));
    };
    connection->recorder.Attach(std::move(stream));
  }

  Task<> Echo(Connection& connection, Buffer request) {
    BufferList data = {request};
    const Status written = co_await WriteDevice(*device_, connection.offset, std::move(data));
    const Buffer reply = Buffer::AllocateZeroed(request.size());
    const Status read = co_await ReadDevice(*device_, connection.offset, reply);
    EXPECT_TRUE(written && read);
    ByteStream& stream = *connection.recorder.stream;
    std::copy_n(reply.data(), kMessageHeaderSize, stream.AllocateSendBytes(kMessageHeaderSize));
    stream.Send(reply.Slice(kMessageHeaderSize, reply.size() - kMessageHeaderSize));
  }

  DeviceRelay device_relay_;
  StreamRelay stream_relay_;
  const std::unique_ptr<Device> device_;
  std::list<Connection> connections_;
  const std::unique_ptr<Listener> listener_;
  TaskGroup tasks_;
};

// The parameter is the directory of the device's file. The clients are on `loop_`.
class RelayStressTest : public LoopFixture, public testing::WithParamInterface<const char*> {
 protected:
  struct Client {
    MessageRecorder recorder;
    Buffer request;  // Empty once its reply has arrived.
    size_t request_count = 0;
  };

  void SendRequest(Client& client) {
    if (client.request_count++ % kRequestsPerConnection == 0) {
      client.recorder.Attach(loop_->Connect(address_));
      client.recorder.stream->Authenticate(MakeAuthenticationOptions(/*is_server=*/false));
    }
    client.request = MakeMessage((1 + random_() % kMaxRequestBlocks) * kBlockSize, random_());
    client.recorder.on_message = [this, &client](const Buffer& reply) {
      EXPECT_TRUE(HaveSameBytes(reply, std::exchange(client.request, {})));
      ++reply_count_;
    };
    client.recorder.stream->Send(client.request);
  }

  // Keeps every client busy until `predicate` holds.
  bool RunHeavyLoadUntil(const std::function<bool()>& predicate) {
    return RunUntil([&] {
      for (Client& client : clients_) {
        if (client.request.empty()) SendRequest(client);
      }
      return predicate();
    });
  }

  // Sends one request at a time, and leaves the server idle for most of the time.
  bool RunLightLoadUntil(const std::function<bool()>& predicate) {
    return RunUntil([&] {
      if (!AreClientsIdle()) return false;
      const TimePoint start_time = ReadClock();
      SendRequest(clients_.at(random_() % kConnectionCount));
      EXPECT_TRUE(RunUntil([this] { return AreClientsIdle(); }));
      RunFor(4 * (ReadClock() - start_time));
      return predicate();
    });
  }

  bool AreClientsIdle() const {
    return std::ranges::all_of(clients_,
                               [](const Client& client) { return client.request.empty(); });
  }

  bool IsOnOneThread() const {
    return std::ranges::all_of(loops_, [this](const ProbedLoop& probed) {
      return probed.thread_id.load() == loops_.front().thread_id.load();
    });
  }

  TestAuthority authority_;
  TemporaryDirectory device_directory_{GetParam()};
  const std::string address_ = "unix:" + directory_.GetPath("socket");
  std::minstd_rand random_;
  std::array<Client, kConnectionCount> clients_;
  size_t reply_count_ = 0;
  std::atomic<bool> is_loaded_ = false;
  std::deque<ProbedLoop> loops_;
};

INSTANTIATE_TEST_SUITE_P(, RelayStressTest, testing::Values("/var/tmp", "/dev/shm"),
                         [](const auto& parameter) {
                           return parameter.index == 0 ? "Disk" : "Tmpfs";
                         });

TEST_P(RelayStressTest, DataSurvivesLoopsMovingBetweenThreads) {
  if (CountUsableCores() < 2) GTEST_SKIP() << "the pool has one thread";
  authority_.AssumeRole(Role::kNode);
  std::vector<UringLoop*> loops;
  while (loops.size() < 5) loops.push_back(loops_.emplace_back(is_loaded_).loop.get());
  const Server server(loops, address_, device_directory_.GetPath("device"));
  const std::unique_ptr<LoopPool> pool =
      LoopPool::Start("test", loops, MakeDedicatedCoreClock(is_loaded_)).value();
  for (int cycle = 0; cycle < 3; ++cycle) {
    ASSERT_TRUE(RunLightLoadUntil([this] { return IsOnOneThread(); }));
    is_loaded_ = true;
    ASSERT_TRUE(RunHeavyLoadUntil([this] { return !IsOnOneThread(); }));
    is_loaded_ = false;
    const size_t end_count = reply_count_ + kConnectionCount * kRequestsPerConnection;
    ASSERT_TRUE(RunHeavyLoadUntil([&] { return reply_count_ >= end_count; }));
  }
  for (const Client& client : clients_) EXPECT_FALSE(client.recorder.error);
  // The pool stops with requests in flight.
}

}  // namespace
}  // namespace walbd

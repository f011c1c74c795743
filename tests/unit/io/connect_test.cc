// Connecting by host name, with a mock resolver that returns only loopback addresses.

#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <array>
#include <atomic>
#include <string_view>

#include "io/endpoint.h"
#include "tests/unit/io/loop_fixture.h"
#include "tests/unit/io/recording_handler.h"

namespace {

constexpr std::string_view kMockHost = "mock.invalid";
constexpr const char* kFirstAddress = "127.0.0.2";
constexpr const char* kSecondAddress = "127.0.0.3";

struct MockResolver {
  std::atomic<bool> is_blocked = false;
  std::atomic<int> lookup_count = 0;
};

MockResolver& GetResolver() {
  static MockResolver resolver;
  return resolver;
}

}  // namespace

// Replaces the C library's function in this executable.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** results) {
  const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host != kMockHost || (hints->ai_flags & AI_NUMERICHOST) != 0) {
    return resolve(host, service, hints, results);
  }
  ++GetResolver().lookup_count;
  GetResolver().is_blocked.wait(true);
  WALBD_CHECK(resolve(kFirstAddress, service, hints, results) == 0);
  return resolve(kSecondAddress, service, hints, &(*results)->ai_next);
}

namespace walbd {
namespace {

// Only the host's second address has a server.
class ConnectTest : public LoopFixture {
 protected:
  std::string server_address_;
  std::vector<std::unique_ptr<Stream>> accepted_streams_;
  std::unique_ptr<Listener> listener_ = ListenOnFreePort(
      kSecondAddress, server_address_,
      [this](std::unique_ptr<Stream> stream) { accepted_streams_.push_back(std::move(stream)); });
  const uint16_t port_ = ParseAddress(server_address_).value().port;
  const std::string address_ = fmt::format("{}:{}", kMockHost, port_);
};

TEST_F(ConnectTest, UnresponsiveFirstAddressDoesNotBlockTheSecond) {
  // The kernel drops the SYNs for a listener whose accept queue is full.
  const Endpoint first =
      ResolveAddress({.host = kFirstAddress, .port = port_}, NameLookup::kForbidden)->front();
  const FileDescriptor full_listener = first.CreateSocket();
  const FileDescriptor queued_client(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(::bind(full_listener.Get(), first.GetAddress(), first.size), 0);
  ASSERT_EQ(::listen(full_listener.Get(), 0), 0);
  ASSERT_EQ(::connect(queued_client.Get(), first.GetAddress(), first.size), 0);

  // Like every client, it cancels the attempt before the kernel's timeout.
  std::unique_ptr<Stream> client = loop_->Connect(address_);
  Timer timeout_timer(*loop_, [&] { client.reset(); });
  timeout_timer.Start(20s);
  ASSERT_TRUE(RunUntil([&] { return !client || !accepted_streams_.empty(); }));
  EXPECT_EQ(accepted_streams_.size(), 1);
}

TEST_F(ConnectTest, FailsWhenEveryAddressRefuses) {
  listener_.reset();
  RecordingHandler client;
  client.Attach(loop_->Connect(address_));
  ASSERT_TRUE(RunUntil([&] { return client.error.has_value(); }));
  EXPECT_EQ(client.error->code, ErrorCode::kUnavailable);
  EXPECT_THAT(client.error->message, testing::HasSubstr(address_ + ": Connection refused"));
}

TEST_F(ConnectTest, RetriesShareABlockedLookup) {
  GetResolver().lookup_count = 0;
  GetResolver().is_blocked = true;
  for (int attempt = 0; attempt < 50; ++attempt) loop_->Connect(address_);
  const std::array clients = {loop_->Connect(address_), loop_->Connect(address_)};
  GetResolver().is_blocked = false;
  GetResolver().is_blocked.notify_all();
  EXPECT_TRUE(RunUntil([&] { return accepted_streams_.size() == clients.size(); }));
  EXPECT_LE(GetResolver().lookup_count, 1);

  // A completed lookup is not cached.
  EXPECT_TRUE(RunUntil([&] { return loop_->Connect(address_) && GetResolver().lookup_count > 1; }));
}

}  // namespace
}  // namespace walbd

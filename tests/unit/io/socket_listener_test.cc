#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <fstream>

#include "io/endpoint.h"
#include "tests/unit/io/loop_fixture.h"
#include "tests/unit/io/recording_handler.h"

namespace walbd {
namespace {

using std::filesystem::perms;
using testing::AllOf;
using testing::HasSubstr;

class SocketListenerTest : public LoopFixture {
 protected:
  void ExpectAddressInUse(const std::string& address) {
    const auto second = loop_->Listen(address, on_accept_);
    ASSERT_FALSE(second);
    EXPECT_EQ(second.error().code, ErrorCode::kConflict);
    EXPECT_THAT(second.error().message, AllOf(HasSubstr(address), HasSubstr("already in use")));
  }

  void ExpectTransfer(const std::string& address) {
    RecordingHandler client;
    client.Attach(loop_->Connect(address));
    client.stream->Send(MakePattern(5, 0));
    EXPECT_TRUE(RunUntil([&] { return server_.bytes.size() == 5; }));
    server_ = {};
  }

  const std::string path_ = directory_.GetPath("socket");
  const std::string unix_address_ = "unix:" + path_;
  RecordingHandler server_;
  std::function<void(std::unique_ptr<Stream>)> on_accept_ = [this](std::unique_ptr<Stream> stream) {
    server_ = {};
    server_.Attach(std::move(stream));
  };
};

TEST_F(SocketListenerTest, RefusesUsedPortAndRebindsReleasedPort) {
  std::string address;
  std::unique_ptr<Listener> listener = ListenOnFreePort("127.0.0.1", address, on_accept_);
  ExpectAddressInUse(address);
  ExpectTransfer(address);  // The server closes first, which leaves the port in TIME_WAIT.
  listener.reset();
  EXPECT_TRUE(loop_->Listen(address, on_accept_));
}

TEST_F(SocketListenerTest, ResolvesHostName) {
  std::string address;
  const std::unique_ptr<Listener> listener = ListenOnFreePort("localhost", address, on_accept_);
  loop_->Connect(address);  // It is destroyed during its name lookup.
  ExpectTransfer(address);
}

TEST_F(SocketListenerTest, ReportsMalformedAddress) {
  EXPECT_EQ(loop_->Listen("no-port", on_accept_).error().code, ErrorCode::kInvalidArgument);
  server_.Attach(loop_->Connect("no-port"));
  ASSERT_TRUE(RunUntil([&] { return server_.error.has_value(); }));
  EXPECT_EQ(server_.error->code, ErrorCode::kInvalidArgument);
}

TEST_F(SocketListenerTest, UnixSocketIsPrivateAndRemovedWithTheListener) {
  const mode_t previous_mask = ::umask(0);
  std::unique_ptr<Listener> listener = loop_->Listen(unix_address_, on_accept_).value();
  ::umask(previous_mask);
  EXPECT_EQ(std::filesystem::status(path_).permissions(), perms::owner_read | perms::owner_write);
  listener.reset();
  EXPECT_FALSE(std::filesystem::exists(path_));
}

TEST_F(SocketListenerTest, KeepsLiveUnixSocket) {
  const std::unique_ptr<Listener> listener = loop_->Listen(unix_address_, on_accept_).value();
  ExpectAddressInUse(unix_address_);
  ExpectTransfer(unix_address_);
}

TEST_F(SocketListenerTest, ReplacesStaleUnixSocket) {
  const Endpoint endpoint = ResolveAddress({.unix_path = path_}, NameLookup::kForbidden)->front();
  ASSERT_EQ(::bind(endpoint.CreateSocket().Get(), endpoint.GetAddress(), endpoint.size), 0);
  const std::unique_ptr<Listener> listener = loop_->Listen(unix_address_, on_accept_).value();
  ExpectTransfer(unix_address_);
}

TEST_F(SocketListenerTest, KeepsFileThatIsNotASocket) {
  std::ofstream(path_) << "data";
  ExpectAddressInUse(unix_address_);
  EXPECT_EQ(std::filesystem::file_size(path_), 4);
}

TEST_F(SocketListenerTest, AcceptCallbackMayDestroyTheListener) {
  std::unique_ptr<Listener> listener;
  listener = loop_->Listen(unix_address_, [&](auto /*stream*/) { listener.reset(); }).value();
  server_.Attach(loop_->Connect(unix_address_));
  EXPECT_TRUE(RunUntil([&] { return server_.error.has_value(); }));
  EXPECT_FALSE(listener);
}

TEST_F(SocketListenerTest, AcceptsAgainAfterRunningOutOfDescriptors) {
  const std::unique_ptr<Listener> listener = loop_->Listen(unix_address_, on_accept_).value();
  // UndefinedBehaviorSanitizer opens a pipe when it first sees a dynamic type, so the types on the
  // failure path are used once while descriptors remain.
  ExpectAddressInUse(unix_address_);
  ExpectTransfer(unix_address_);
  spdlog::warn("a warning about {} is expected next", unix_address_);
  const std::unique_ptr<Stream> client = loop_->Connect(unix_address_);
  rlimit limit{};
  ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted{.rlim_cur = 0, .rlim_max = limit.rlim_max};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  const bool has_failed = RunUntil([&] { return !loop_->GetEventCounts().empty(); });
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(has_failed);
  EXPECT_FALSE(server_.stream);
  EXPECT_TRUE(RunUntil([&] { return server_.stream != nullptr; }));
}

}  // namespace
}  // namespace walbd

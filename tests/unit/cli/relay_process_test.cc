#include "hypervisor/relay_process.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>
#include <sys/socket.h>

#include <array>
#include <future>
#include <thread>

#include "config/files.h"
#include "gateway/relay_protocol.h"
#include "hypervisor/unix_socket.h"
#include "tests/unit/cli/test_support.h"

namespace walbd::relay {
namespace {

class RelayProcessTest : public testing::Test {
 protected:
  std::shared_ptr<RelayProcess> OpenProcess() { return RelayProcess::Open(path_, id_).value(); }

  bool IsLocked() const {
    const FileDescriptor file(::open(GetLockPath(path_, id_).c_str(), O_RDONLY | O_CLOEXEC));
    return file.IsValid() && ::flock(file.Get(), LOCK_SH | LOCK_NB) != 0;
  }

  // Acts as the gateway for one request, which the future returns.
  std::future<std::string> AnswerNextRequest(const std::string& reply) const {
    return std::async(std::launch::async,
                      [listener = ListenOnUnixSocket(path_ / kGatewaySocketName).value(), reply] {
                        const FileDescriptor socket(::accept(listener.Get(), nullptr, nullptr));
                        std::array<char, 64> request{};
                        ::recv(socket.Get(), request.data(), request.size() - 1, 0);
                        ::send(socket.Get(), reply.data(), reply.size(), MSG_NOSIGNAL);
                        return std::string(request.data());
                      });
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.GetPath();
  const uint32_t id_ = ::getpid();
};

TEST_F(RelayProcessTest, LockLastsUntilTheLastConnectionEnds) {
  auto first = OpenProcess();
  auto second = OpenProcess();
  first.reset();
  EXPECT_TRUE(IsLocked());
  second.reset();
  EXPECT_FALSE(IsLocked());
}

TEST_F(RelayProcessTest, LoadWaitsForAnAbsentGatewayAndItsTokenSurvivesAReconnect) {
  std::future<Status> loaded =
      std::async(std::launch::async, [this] { return OpenProcess()->LoadToken("token"); });
  while (!std::filesystem::exists(GetTokenPath(path_, id_))) std::this_thread::yield();
  EXPECT_EQ(AnswerNextRequest(std::string(kSuccessReply) + "\n").get(),
            fmt::format("load {}\n", id_));
  EXPECT_TRUE(loaded.get());
  OpenProcess();
  EXPECT_EQ(ReadTextFile(GetTokenPath(path_, id_)), "token");
}

TEST_F(RelayProcessTest, TokenOfAnEarlierProcessWithTheSameIdIsRemoved) {
  ASSERT_TRUE(WriteTextFile(GetLockPath(path_, id_), "1 loaded"));
  ASSERT_TRUE(WriteTextFile(GetTokenPath(path_, id_), "token"));
  OpenProcess();
  EXPECT_FALSE(std::filesystem::exists(GetTokenPath(path_, id_)));
}

TEST_F(RelayProcessTest, LoadFailsWithTheGatewaysReason) {
  std::future<std::string> request = AnswerNextRequest("error outdated\n");
  EXPECT_EQ(GetErrorMessage(OpenProcess()->LoadToken("token")), "outdated");
  EXPECT_EQ(request.get(), fmt::format("load {}\n", id_));
}

TEST_F(RelayProcessTest, LoadIsRepeatedIfTheGatewayStopsBeforeItsReply) {
  std::future<Status> loaded =
      std::async(std::launch::async, [this] { return OpenProcess()->LoadToken("token"); });
  for (const std::string& reply : {std::string(), std::string(kSuccessReply) + "\n"})
    EXPECT_EQ(AnswerNextRequest(reply).get(), fmt::format("load {}\n", id_));
  EXPECT_TRUE(loaded.get());
}

TEST_F(RelayProcessTest, CopyOfTheTokenIsUsedOnlyWhileTheGatewayIsAbsent) {
  ASSERT_TRUE(WriteTextFile(GetSavedTokenPath(path_, id_), "copy"));
  EXPECT_EQ(OpenProcess()->FetchToken(), "copy");
  std::future<std::string> request = AnswerNextRequest("ok current\n");
  EXPECT_EQ(OpenProcess()->FetchToken(), "current");
  EXPECT_EQ(request.get(), fmt::format("save {}\n", id_));
}

}  // namespace
}  // namespace walbd::relay

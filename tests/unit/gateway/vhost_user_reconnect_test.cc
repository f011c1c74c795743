// A front end reconnects before the I/O thread has seen the close of its previous connection.

#include <sys/socket.h>

#include "gateway/vhost_user/server.h"
#include "tests/unit/gateway/vhost_user_fixture.h"

namespace walbd::vhost_user {
namespace {

// Keeps each lent device without serving it, as a busy I/O thread does.
class StalledProvider final : public ExportProvider {
 public:
  Task<Result<std::vector<std::string>>> ListNames() override {
    co_return std::vector<std::string>();
  }
  Task<Result<ExportInfo>> GetInfo(ExportClient /*client*/) override {
    co_return ExportInfo{.size_bytes = kMiB};
  }
  Task<Result<std::unique_ptr<ExportHandle>>> Open(ExportClient /*client*/) override {
    co_return std::make_unique<Handle>(*this);
  }

  std::vector<ConnectionFactory> lent_devices;

 private:
  class Handle final : public ExportHandle {
   public:
    explicit Handle(StalledProvider& provider) : provider_(provider) {}
    ExportInfo GetInfo() const override { return {.size_bytes = kMiB}; }
    void SetCloseHandler(std::function<void(Disconnection)> /*on_closed*/) override {}
    void Serve(std::unique_ptr<Stream> /*stream*/, ConnectionFactory create_connection) override {
      provider_.lent_devices.push_back(std::move(create_connection));
    }

   private:
    StalledProvider& provider_;
  };
};

class VhostUserReconnectTest : public VhostUserFixture {
 protected:
  FileDescriptor ConnectToServer() {
    std::array<int, 2> sockets{};
    WALBD_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
    server.AddFrontEnd("disk", FileDescriptor(sockets[0]));
    return FileDescriptor(sockets[1]);
  }

  StalledProvider provider;
  Server server{*loop, provider};
};

TEST_F(VhostUserReconnectTest, HandshakeWaitsUntilThePreviousDeviceHasStopped) {
  const std::unique_ptr<TestGuest> guest = CreateGuest({.queue_count = 1});
  FrontEnd& front_end = guest->GetFrontEnd();
  ASSERT_TRUE(front_end.Connect(ConnectToServer()));
  ASSERT_TRUE(front_end.StartQueues());
  RunUntil([this] { return !provider.lent_devices.empty(); });
  front_end.Disconnect();

  MessageSocket socket(ConnectToServer());
  ASSERT_TRUE(socket.Send({RequestType::kGetFeatures}, {}));
  RunIterations();
  EXPECT_FALSE(socket.Receive().value().has_value());
  provider.lent_devices.clear();
  RunUntil([&socket] { return socket.Receive().value().has_value(); });
}

}  // namespace
}  // namespace walbd::vhost_user

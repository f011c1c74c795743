#pragma once

#include <sys/socket.h>

#include <array>
#include <memory>
#include <string>

#include "tests/unit/gateway/vhost_user_fixture.h"

namespace walbd::vhost_user {

inline std::string MakeSector(char value) { return std::string(kSectorSize, value); }

// Adds one guest, which has no connection at the start.
class VhostUserDeviceFixture : public VhostUserFixture {
 protected:
  static constexpr uint64_t kLogSize = 256;  // It covers all guest memory.

  void RequestStop() {
    ASSERT_TRUE(front_end.GetSocket().Send({RequestType::kGetQueueBase}, GetBytes(uint64_t{0})));
  }
  uint32_t ReceiveBase() {
    return front_end.ReceiveReply(RequestType::kGetQueueBase)
        .value()
        .GetPayload<vhost_vring_state>()
        .num;
  }
  bool HasMessage(MessageSocket& socket) {
    RunIterations();
    return socket.Receive().value().has_value();
  }
  void WaitForDisconnection() {
    RunUntil([&] { return front_end.GetSocket().HasPeerClosed(); });
  }

  MessageSocket OpenBackendChannel() {
    std::array<int, 2> sockets{};
    WALBD_CHECK(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
    const FileDescriptor backend_end(sockets[0]);
    EXPECT_TRUE(front_end.Call(RequestType::kSetBackendChannel, {}, std::array{sockets[0]}));
    return MessageSocket(FileDescriptor(sockets[1]));
  }

  // Both return the log's file.
  static FileDescriptor SendLog(FrontEnd& sender, uint64_t log_size = kLogSize) {
    FileDescriptor log = CreateMemoryFile("log", log_size).value();
    EXPECT_TRUE(sender.Call(RequestType::kSetLogBase, GetBytes(LogDescription{log_size}),
                            std::array{log.Get()}));
    return log;
  }
  static FileDescriptor StartLogging(FrontEnd& sender, uint64_t log_size = kLogSize) {
    FileDescriptor log = SendLog(sender, log_size);
    vhost_vring_addr addresses = sender.GetQueueAddresses(0);
    addresses.flags = GetBitMask(VHOST_VRING_F_LOG);
    EXPECT_TRUE(sender.Call(RequestType::kSetFeatures,
                            GetBytes(FrontEnd::Options().features | kFeatureLogAll)));
    EXPECT_TRUE(sender.Call(RequestType::kSetQueueAddresses, GetBytes(addresses)));
    return log;
  }

  const std::unique_ptr<TestGuest> guest = CreateGuest();
  FrontEnd& front_end = guest->GetFrontEnd();
};

}  // namespace walbd::vhost_user

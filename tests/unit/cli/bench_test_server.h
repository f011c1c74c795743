#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <atomic>
#include <bit>
#include <cstdint>
#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "base/check.h"
#include "base/units.h"
#include "io/file_descriptor.h"

namespace walbd::bench {

// A blocking NBD server for one connection at a time, with one export in memory and injectable
// faults. It spells out the protocol's numbers, so that it shares nothing with the client.
class TestNbdServer {
 public:
  static constexpr uint64_t kSizeBytes = 256 * kKiB;
  static constexpr std::string_view kExportName = "a b";

  enum class Fault : uint8_t { kNone, kIgnoreWrite, kDisconnect, kError, kWrongCookie, kNoReply };

  // `select_fault` runs on the server's thread for each request, and may sleep.
  explicit TestNbdServer(std::function<Fault(uint64_t request_index)> select_fault)
      : select_fault_(std::move(select_fault)),
        listener_(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
    WALBD_CHECK(mkdtemp(directory_.data()) != nullptr);
    sockaddr_un address{.sun_family = AF_UNIX};
    GetSocketPath().copy(address.sun_path, sizeof(address.sun_path) - 1);
    WALBD_CHECK(bind(listener_.Get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0);
    WALBD_CHECK(listen(listener_.Get(), 4) == 0);
    thread_ = std::thread([this] {
      while ((connection_ = FileDescriptor(accept(listener_.Get(), nullptr, nullptr))).IsValid()) {
        for (bool is_open = Negotiate(); is_open;) is_open = ServeRequest();
        connection_ = FileDescriptor();
      }
    });
  }

  ~TestNbdServer() {
    shutdown(listener_.Get(), SHUT_RDWR);
    thread_.join();
    unlink(GetSocketPath().c_str());
    rmdir(directory_.c_str());
  }

  std::string GetSocketPath() const { return directory_ + "/socket"; }

 private:
  bool ReceiveBytes(void* data, size_t size) const {
    return recv(connection_.Get(), data, size, MSG_WAITALL) == static_cast<ssize_t>(size);
  }

  void SendBytes(const void* data, size_t size) const {
    send(connection_.Get(), data, size, MSG_NOSIGNAL);
  }

  // Returns 0 if the connection is closed.
  template <typename Integer>
  Integer ReceiveInteger() const {
    Integer value = 0;
    return ReceiveBytes(&value, sizeof(value)) ? std::byteswap(value) : 0;
  }

  // Sends each value separately, so that the client sees partial messages.
  void SendIntegers(auto... values) const {
    ((values = std::byteswap(values), SendBytes(&values, sizeof(values))), ...);
  }

  bool Negotiate() const {
    constexpr uint64_t kReplyMagic = 0x3e889045565a9;
    SendBytes("NBDMAGICIHAVEOPT\0\1", 18);
    ReceiveInteger<uint32_t>();
    if (ReceiveInteger<uint64_t>() != 0x49484156454F5054) return false;
    const auto option = ReceiveInteger<uint32_t>();
    ReceiveInteger<uint32_t>();
    std::string name(ReceiveInteger<uint32_t>(), '\0');
    ReceiveBytes(name.data(), name.size());
    ReceiveInteger<uint16_t>();
    if (name != kExportName) {
      SendIntegers(kReplyMagic, option, 0x80000006U, 14U);
      SendBytes("unknown export", 14);
      return false;
    }
    SendIntegers(kReplyMagic, option, 3U, 12U, uint16_t{0}, kSizeBytes, uint16_t{1});
    SendIntegers(kReplyMagic, option, 1U, 0U);
    return true;
  }

  bool ServeRequest() {
    if (ReceiveInteger<uint32_t>() != 0x25609513) return false;
    const auto command = ReceiveInteger<uint32_t>();  // With the flags, which are 0.
    const auto cookie = ReceiveInteger<uint64_t>();
    const auto offset = ReceiveInteger<uint64_t>();
    std::vector<uint8_t> payload(ReceiveInteger<uint32_t>());
    const bool is_write = command == 1;
    if (command > 1 || (is_write && !ReceiveBytes(payload.data(), payload.size()))) return false;
    WALBD_CHECK(offset + payload.size() <= kSizeBytes);

    const Fault fault = select_fault_(request_count_++);
    if (is_write && fault != Fault::kIgnoreWrite) std::ranges::copy(payload, &contents_[offset]);
    if (fault == Fault::kDisconnect) return false;
    if (fault == Fault::kNoReply) return true;
    SendIntegers(0x67446698U, fault == Fault::kError ? 5U : 0U,
                 fault == Fault::kWrongCookie ? cookie + 1000 : cookie);
    if (!is_write) SendBytes(&contents_[offset], payload.size());
    return true;
  }

  std::function<Fault(uint64_t)> select_fault_;
  std::string directory_ = "/tmp/walbd-bench-test-XXXXXX";
  std::vector<uint8_t> contents_ = std::vector<uint8_t>(kSizeBytes, 0xa5);
  uint64_t request_count_ = 0;
  FileDescriptor listener_;
  FileDescriptor connection_;
  std::thread thread_;
};

}  // namespace walbd::bench

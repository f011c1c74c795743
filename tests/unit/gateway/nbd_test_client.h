#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/nbd/protocol.h"
#include "tests/sim/runtime/simulation.h"

namespace walbd::nbd {

// Returns the concatenation of `fields` in the protocol's encoding.
std::string EncodeFields(const auto&... fields) {
  std::string bytes(GetFieldsSize(fields...), '\0');
  [[maybe_unused]] auto* output = reinterpret_cast<uint8_t*>(bytes.data());
  ((output = WriteField(output, fields)), ...);
  return bytes;
}

std::string EncodeString(std::string_view text);

struct OptionReplyMessage {
  OptionReply type{};
  std::string data;

  bool operator==(const OptionReplyMessage&) const = default;
};

struct TestRequest {
  Command command = Command::kRead;
  uint64_t offset = 0;
  uint32_t size = 0;
  uint16_t flags = 0;
};

struct Reply {
  uint64_t cookie = 0;
  ReplyError error = ReplyError::kNone;
  std::string data;  // The bytes read, the payload of a block status chunk, or an error message.
};

// A synchronous NBD client: a call that needs bytes from the server runs the simulation until they
// arrive, and aborts if they do not.
class TestClient : private StreamHandler {
 public:
  TestClient(sim::Process& process, const std::string& address);

  void SendBytes(std::string_view bytes);
  std::string ReceiveBytes(size_t size);
  size_t GetReceivedSize() const { return received_.size() - received_offset_; }
  Stream& GetStream() { return *stream_; }
  bool IsClosed() const { return is_closed_; }
  [[nodiscard]] bool WaitUntilClosed(Duration timeout = 1s);

  // Checks the greeting and answers it.
  void Greet(uint32_t flags = kHandshakeFixedNewstyle | kHandshakeNoZeroes);
  void SendOption(Option option, std::string_view data = "");
  // Returns the replies up to and including the final one.
  std::vector<OptionReplyMessage> ReceiveOptionReplies(Option option);
  std::vector<OptionReplyMessage> CallOption(Option option, std::string_view data = "");
  // For Option::kInfo and Option::kGo.
  static std::string EncodeExportRequest(std::string_view name);
  // Returns the final reply.
  OptionReplyMessage Go(std::string_view name);

  // Both return the request's cookie.
  uint64_t SendRequest(const TestRequest& request);
  uint64_t SendWrite(uint64_t offset, std::string_view data, uint16_t flags = 0);
  Reply ReceiveReply();
  Reply Call(const TestRequest& request);
  ReplyError Write(uint64_t offset, std::string_view data, uint16_t flags = 0);
  std::string Read(uint64_t offset, uint32_t size);

 private:
  Consumption OnReceive(const Buffer& data) override;
  void OnClosed(const Error& /*error*/) override { is_closed_ = true; }

  template <IntegerField T>
  T ReceiveField();
  Reply ReceiveChunk();

  sim::Simulation& simulation_;
  std::unique_ptr<Stream> stream_;
  std::string received_;
  size_t received_offset_ = 0;
  bool is_closed_ = false;
  bool has_structured_replies_ = false;
  std::vector<TestRequest> requests_;  // By cookie.
};

}  // namespace walbd::nbd

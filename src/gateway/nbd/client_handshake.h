#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "gateway/nbd/protocol.h"

namespace walbd::nbd {

// The client's side of the fixed newstyle negotiation of one export, with simple replies. It does
// no I/O, and never asks for a byte beyond the negotiation.
class ClientHandshake {
 public:
  struct Refusal {
    OptionReply type{};
    std::string message;  // Safe to log.
  };

  // `option` is kGo or kInfo.
  ClientHandshake(std::string export_name, Option option);

  // Whether the server has accepted or refused the option.
  bool IsDone() const { return state_ == State::kDone; }
  // The number of bytes that Consume takes next. It is positive unless IsDone.
  size_t GetExpectedSize() const { return expected_size_; }
  // Returns the bytes to send, which may be none. Fails with kIo if `bytes` is malformed.
  Result<std::vector<uint8_t>> Consume(ByteSpan bytes);

  // These three require IsDone.
  const std::optional<Refusal>& GetRefusal() const { return refusal_; }
  uint64_t GetExportSize() const { return export_size_bytes_; }
  uint16_t GetTransmissionFlags() const { return transmission_flags_; }

 private:
  enum class State : uint8_t { kGreeting, kReplyHeader, kReplyPayload, kDone };

  Result<std::vector<uint8_t>> ConsumeGreeting(ByteSpan bytes);
  Status ConsumeReplyHeader(ByteSpan bytes);
  void ConsumeReplyPayload(ByteSpan bytes);
  void Expect(State state, size_t size);

  std::string export_name_;
  Option option_;
  State state_ = State::kGreeting;
  size_t expected_size_;
  OptionReply reply_type_{};
  std::optional<Refusal> refusal_;
  uint64_t export_size_bytes_ = 0;
  uint16_t transmission_flags_ = 0;
};

}  // namespace walbd::nbd

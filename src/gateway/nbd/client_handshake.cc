#include "gateway/nbd/client_handshake.h"

#include <utility>

#include "base/units.h"

namespace walbd::nbd {
namespace {

constexpr size_t kServerGreetingSize = 18;
constexpr size_t kOptionReplyHeaderSize = 20;
constexpr size_t kMaxOptionReplySize = 64 * kKiB;
constexpr uint32_t kOptionErrorBit = 0x80000000;

std::vector<uint8_t> EncodeClientFields(const auto&... fields) {
  std::vector<uint8_t> bytes(GetFieldsSize(fields...));
  uint8_t* output = bytes.data();
  ((output = WriteField(output, fields)), ...);
  return bytes;
}

}  // namespace

ClientHandshake::ClientHandshake(std::string export_name, Option option)
    : export_name_(std::move(export_name)), option_(option), expected_size_(kServerGreetingSize) {}

Result<std::vector<uint8_t>> ClientHandshake::Consume(ByteSpan bytes) {
  WALBD_CHECK(!IsDone() && bytes.size() == expected_size_);
  if (state_ == State::kGreeting) return ConsumeGreeting(bytes);
  if (state_ == State::kReplyPayload) {
    ConsumeReplyPayload(bytes);
  } else if (Status status = ConsumeReplyHeader(bytes); !status) {
    return std::unexpected(std::move(status.error()));
  }
  return {};
}

Result<std::vector<uint8_t>> ClientHandshake::ConsumeGreeting(ByteSpan bytes) {
  FieldReader reader(bytes);
  if (reader.Read<uint64_t>() != kGreetingMagic || reader.Read<uint64_t>() != kOptionMagic ||
      (reader.Read<uint16_t>() & kHandshakeFixedNewstyle) == 0) {
    return MakeError(ErrorCode::kIo, "the server's greeting is not that of fixed newstyle NBD");
  }
  Expect(State::kReplyHeader, kOptionReplyHeaderSize);
  const std::string_view name = export_name_;
  const auto name_size = static_cast<uint32_t>(name.size());
  const uint16_t info_request_count = 0;
  return EncodeClientFields(uint32_t{kHandshakeFixedNewstyle}, kOptionMagic, option_,
                            GetFieldsSize(name_size, name, info_request_count), name_size, name,
                            info_request_count);
}

Status ClientHandshake::ConsumeReplyHeader(ByteSpan bytes) {
  FieldReader reader(bytes);
  const auto magic = reader.Read<uint64_t>();
  const auto option = reader.Read<Option>();
  reply_type_ = reader.Read<OptionReply>();
  const auto payload_size = reader.Read<uint32_t>();
  if (magic != kOptionReplyMagic || option != option_ || payload_size > kMaxOptionReplySize) {
    return MakeError(ErrorCode::kIo,
                     "the server's option reply has a wrong magic number, option or length");
  }
  Expect(State::kReplyPayload, payload_size);
  if (payload_size == 0) ConsumeReplyPayload({});
  return {};
}

void ClientHandshake::ConsumeReplyPayload(ByteSpan bytes) {
  FieldReader reader(bytes);
  if ((std::to_underlying(reply_type_) & kOptionErrorBit) != 0) {
    refusal_ = Refusal{reply_type_, SanitizeMessage(reader.ReadBytes(bytes.size()))};
  } else if (reply_type_ == OptionReply::kInfo && reader.Read<InfoType>() == InfoType::kExport) {
    export_size_bytes_ = reader.Read<uint64_t>();
    transmission_flags_ = reader.Read<uint16_t>();
  }
  if (refusal_ || reply_type_ == OptionReply::kAck) return Expect(State::kDone, 0);
  Expect(State::kReplyHeader, kOptionReplyHeaderSize);
}

void ClientHandshake::Expect(State state, size_t size) {
  state_ = state;
  expected_size_ = size;
}

}  // namespace walbd::nbd

#include "protocol/frame.h"

#include <gtest/gtest.h>

#include "tests/unit/protocol/frame_bytes.h"

namespace walbd {
namespace {

Result<Message> DecodeWholeFrame(const Buffer& frame) {
  const Result<FrameHeader> header = DecodeFrameHeader(frame.span());
  if (!header) return std::unexpected(header.error());
  if (header->GetFrameSize() != frame.size()) return MakeError(ErrorCode::kIo, "wrong size");
  Message message;
  if (Status status = DecodeFrame(*header, frame, 0, message); !status) {
    return std::unexpected(status.error());
  }
  return message;
}

AppendRequest MakeAppend() {
  return {.marks = {.commit_seq = 6},
          .entry = {.position = {2, 7},
                    .blocks = {5, 1},
                    .checksums = {11},
                    .payload = Buffer::AllocateZeroed(kBlockSize)}};
}

TEST(FrameTest, EveryMessageTypeRoundTrips) {
  const auto check_type = [](const Message& message) {
    const Buffer frame = EncodeFrame(3, message);
    const Result<Message> decoded = DecodeWholeFrame(frame);
    ASSERT_TRUE(decoded) << message.index();
    EXPECT_EQ(decoded->index(), message.index());
    EXPECT_TRUE(std::ranges::equal(EncodeFrame(3, *decoded).span(), frame.span()));
  };
  [&]<typename... Types>(std::type_identity<std::variant<Types...>>) {
    (check_type(Types()), ...);
  }(std::type_identity<Message>());
}

TEST(FrameTest, HelloAndErrorReplyKeepTheirWireFormat) {
  const auto hello_fields = Encode(kWireVersion, uint64_t{1}, uint64_t{2});
  EXPECT_TRUE(std::ranges::equal(EncodeFrame(0, Hello{.cluster_id = 1, .store_id = 2}).span(),
                                 EncodeRawFrame(0, 0, hello_fields, {}).span()));
  const auto error_fields = Encode(uint8_t{1}, std::string("text"));
  EXPECT_TRUE(std::ranges::equal(EncodeFrame(9, ErrorReply{{ErrorCode::kNotFound, "text"}}).span(),
                                 EncodeRawFrame(1, 9, error_fields, {}).span()));
}

TEST(FrameTest, DecodedPayloadRefersToTheReceivedBytes) {
  const Buffer frame = EncodeFrame(1, MakeAppend());
  const LogEntry entry = std::get<AppendRequest>(DecodeWholeFrame(frame).value()).entry;
  EXPECT_EQ(entry.position, (LogPosition{2, 7}));
  EXPECT_EQ(entry.blocks, (BlockRange{5, 1}));
  EXPECT_EQ(entry.payload.data(), frame.data() + frame.size() - kBlockSize);
  EXPECT_EQ(entry.payload.size(), kBlockSize);
}

TEST(FrameTest, DetectsEveryBitFlipBeforeThePayload) {
  const Buffer frame = EncodeFrame(1, MakeAppend());
  for (size_t bit = 0; bit < 8 * GetFramePrefixSize(MakeAppend()); ++bit) {
    const Buffer damaged = Buffer::CopyFrom(frame.span());
    damaged.data()[bit / 8] ^= 1 << (bit % 8);
    ASSERT_FALSE(DecodeWholeFrame(damaged)) << bit;
  }
}

TEST(FrameTest, RejectsUnknownTypeAndExcessiveSizesFromTheHeaderAlone) {
  const auto decode = [](uint32_t type, uint32_t fields_size, uint32_t payload_size) {
    return DecodeFrameHeader(Encode(uint32_t{0}, type, fields_size, payload_size, uint64_t{0}));
  };
  EXPECT_TRUE(decode(0, kMaxFrameFieldsSize, kMaxFramePayloadSize));
  EXPECT_FALSE(decode(std::variant_size_v<Message>, 0, 0));
  EXPECT_FALSE(decode(0, kMaxFrameFieldsSize + 1, 0));
  EXPECT_FALSE(decode(0, 0, kMaxFramePayloadSize + 1));
}

TEST(FrameTest, RejectsUnexpectedFieldsAndPayloadDespiteAValidChecksum) {
  constexpr uint32_t kType = GetMessageType<Heartbeat>();
  const std::vector<uint8_t> extra{1};
  EXPECT_TRUE(DecodeWholeFrame(EncodeRawFrame(kType, 0, {}, {})));
  EXPECT_EQ(DecodeWholeFrame(EncodeRawFrame(kType, 0, extra, {})).error().code,
            ErrorCode::kCorruption);
  EXPECT_EQ(DecodeWholeFrame(EncodeRawFrame(kType, 0, {}, extra)).error().code,
            ErrorCode::kCorruption);
}

}  // namespace
}  // namespace walbd

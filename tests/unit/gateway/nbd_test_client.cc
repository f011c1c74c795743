#include "tests/unit/gateway/nbd_test_client.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

namespace walbd::nbd {

std::string EncodeString(std::string_view text) {
  return EncodeFields(static_cast<uint32_t>(text.size()), text);
}

TestClient::TestClient(sim::Process& process, const std::string& address)
    : simulation_(process.GetSimulation()), stream_(process.Connect(address)) {
  stream_->SetHandler(this);
}

void TestClient::SendBytes(std::string_view bytes) {
  if (!bytes.empty()) SendFields(*stream_, bytes);
}

std::string TestClient::ReceiveBytes(size_t size) {
  const bool has_received = simulation_.RunUntil([&] { return GetReceivedSize() >= size; }, 60s);
  WALBD_CHECK(has_received);
  return received_.substr(std::exchange(received_offset_, received_offset_ + size), size);
}

bool TestClient::WaitUntilClosed(Duration timeout) {
  return simulation_.RunUntil([this] { return is_closed_; }, timeout);
}

template <IntegerField T>
T TestClient::ReceiveField() {
  uint64_t value = 0;
  for (const char byte : ReceiveBytes(sizeof(T))) value = value << 8 | static_cast<uint8_t>(byte);
  return static_cast<T>(value);
}

void TestClient::Greet(uint32_t flags) {
  EXPECT_EQ(ReceiveBytes(18), std::string("NBDMAGICIHAVEOPT\0\3", 18));
  SendFields(*stream_, flags);
}

void TestClient::SendOption(Option option, std::string_view data) {
  SendFields(*stream_, std::string_view("IHAVEOPT"), option, EncodeString(data));
}

std::vector<OptionReplyMessage> TestClient::ReceiveOptionReplies(Option option) {
  std::vector<OptionReplyMessage> replies;
  while (true) {
    EXPECT_EQ(ReceiveField<uint64_t>(), kOptionReplyMagic);
    EXPECT_EQ(ReceiveField<Option>(), option);
    const auto type = ReceiveField<OptionReply>();
    replies.push_back({type, ReceiveBytes(ReceiveField<uint32_t>())});
    if (type == OptionReply::kAck && option == Option::kStructuredReply) {
      has_structured_replies_ = true;
    }
    if (type == OptionReply::kAck || type >= OptionReply::kErrorUnsupported) return replies;
  }
}

std::vector<OptionReplyMessage> TestClient::CallOption(Option option, std::string_view data) {
  SendOption(option, data);
  return ReceiveOptionReplies(option);
}

std::string TestClient::EncodeExportRequest(std::string_view name) {
  return EncodeFields(EncodeString(name), uint16_t{1}, InfoType::kBlockSizes);
}

OptionReplyMessage TestClient::Go(std::string_view name) {
  return CallOption(Option::kGo, EncodeExportRequest(name)).back();
}

uint64_t TestClient::SendRequest(const TestRequest& request) {
  const uint64_t cookie = requests_.size();
  requests_.push_back(request);
  SendFields(*stream_, kRequestMagic, request.flags, request.command, cookie, request.offset,
             request.size);
  return cookie;
}

uint64_t TestClient::SendWrite(uint64_t offset, std::string_view data, uint16_t flags) {
  const uint64_t cookie =
      SendRequest({Command::kWrite, offset, static_cast<uint32_t>(data.size()), flags});
  SendBytes(data);
  return cookie;
}

Reply TestClient::ReceiveReply() {
  const auto magic = ReceiveField<uint32_t>();
  if (magic == kStructuredReplyMagic) return ReceiveChunk();
  EXPECT_EQ(magic, kSimpleReplyMagic);
  Reply reply;
  reply.error = ReceiveField<ReplyError>();
  reply.cookie = ReceiveField<uint64_t>();
  const TestRequest& request = requests_.at(reply.cookie);
  if (request.command == Command::kRead) {
    EXPECT_FALSE(has_structured_replies_);
    if (reply.error == ReplyError::kNone) reply.data = ReceiveBytes(request.size);
  }
  return reply;
}

Reply TestClient::ReceiveChunk() {
  EXPECT_TRUE(has_structured_replies_);
  EXPECT_EQ(ReceiveField<uint16_t>(), kChunkDone);
  const auto type = ReceiveField<ChunkType>();
  Reply reply{.cookie = ReceiveField<uint64_t>()};
  auto size = ReceiveField<uint32_t>();
  if (type == ChunkType::kError) {
    reply.error = ReceiveField<ReplyError>();
    size -= sizeof(uint32_t) + sizeof(uint16_t);
    EXPECT_EQ(ReceiveField<uint16_t>(), size);
  } else if (type == ChunkType::kOffsetData) {
    EXPECT_EQ(ReceiveField<uint64_t>(), requests_.at(reply.cookie).offset);
    size -= sizeof(uint64_t);
  } else {
    EXPECT_EQ(type, ChunkType::kBlockStatus);
  }
  reply.data = ReceiveBytes(size);
  return reply;
}

Reply TestClient::Call(const TestRequest& request) {
  const uint64_t cookie = SendRequest(request);
  Reply reply = ReceiveReply();
  EXPECT_EQ(reply.cookie, cookie);
  return reply;
}

ReplyError TestClient::Write(uint64_t offset, std::string_view data, uint16_t flags) {
  const uint64_t cookie = SendWrite(offset, data, flags);
  const Reply reply = ReceiveReply();
  EXPECT_EQ(reply.cookie, cookie);
  return reply.error;
}

std::string TestClient::Read(uint64_t offset, uint32_t size) {
  Reply reply = Call({Command::kRead, offset, size});
  EXPECT_EQ(reply.error, ReplyError::kNone);
  return std::move(reply.data);
}

StreamHandler::Consumption TestClient::OnReceive(const Buffer& data) {
  received_.append(reinterpret_cast<const char*>(data.data()), data.size());
  return {data.size(), 0};
}

}  // namespace walbd::nbd

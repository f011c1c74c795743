#include "replica/hello_reader.h"

#include <utility>

#include "protocol/channel.h"

namespace walbd {
namespace {

constexpr size_t kMaxHelloFrameSize = 4 * kKiB;

}  // namespace

HelloReader::HelloReader(EventLoop& loop, std::unique_ptr<Stream> stream)
    : stream_(std::move(stream)),
      heartbeat_timer_(loop, [this] { OnHeartbeatTimer(); }),
      done_timer_(loop, [this] { std::exchange(done_, nullptr)(result_); }) {}

void HelloReader::Start(Callback<Result<uint8_t>> done) {
  done_ = std::move(done);
  heartbeat_timer_.Start(Channel::kHeartbeatInterval);
  stream_->SetHandler(this);
}

StreamHandler::Consumption HelloReader::OnReceive(const Buffer& data) {
  if (data.size() < sizeof(FrameHeader)) return {0, sizeof(FrameHeader)};
  const Result<FrameHeader> header = DecodeFrameHeader(data.span());
  const bool is_hello = header && header->type == GetMessageType<Hello>() &&
                        header->GetFrameSize() <= kMaxHelloFrameSize;
  if (is_hello && data.size() < header->GetFrameSize()) return {0, header->GetFrameSize()};
  Message message;
  const bool is_valid = is_hello && DecodeFrame(*header, data, /*offset=*/0, message);
  stream_->SetReceivePaused(true);
  Finish(is_valid ? std::get<Hello>(message).shard_index : uint8_t{0});
  return {};
}

void HelloReader::OnClosed(const Error& error) { Finish(std::unexpected(error)); }

void HelloReader::OnHeartbeatTimer() {
  if (++silent_interval_count_ > Channel::kMaxSilentIntervals)
    return Finish(MakeError(ErrorCode::kTimeout, "no hello arrived"));
  const size_t size = GetFramePrefixSize(Heartbeat());
  EncodeFramePrefix(/*tag=*/0, Heartbeat(), {stream_->AllocateSendBytes(size), size});
  heartbeat_timer_.Start(Channel::kHeartbeatInterval);
}

void HelloReader::Finish(Result<uint8_t> result) {
  result_ = std::move(result);
  heartbeat_timer_.Stop();
  done_timer_.Defer();
}

}  // namespace walbd

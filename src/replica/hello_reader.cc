#include "replica/hello_reader.h"

#include <utility>

#include "protocol/channel.h"

namespace walbd {
namespace {

// As long as a Channel tolerates silence.
constexpr Duration kFirstMessageTimeout =
    (Channel::kMaxSilentIntervals + 1) * Channel::kHeartbeatInterval;
constexpr size_t kMaxHelloFrameSize = 4 * kKiB;

}  // namespace

HelloReader::HelloReader(EventLoop& loop, std::unique_ptr<Stream> stream)
    : stream_(std::move(stream)),
      done_timer_(loop, [this] { std::exchange(done_, nullptr)(result_); }) {}

void HelloReader::Start(Callback<Result<uint8_t>> done) {
  done_ = std::move(done);
  done_timer_.Start(kFirstMessageTimeout);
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
  result_ = is_valid ? std::get<Hello>(message).shard_index : uint8_t{0};
  stream_->SetReceivePaused(true);
  done_timer_.Defer();
  return {};
}

void HelloReader::OnClosed(const Error& error) {
  result_ = std::unexpected(error);
  done_timer_.Defer();
}

}  // namespace walbd

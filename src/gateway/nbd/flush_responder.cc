#include "gateway/nbd/flush_responder.h"

#include <utility>

#include "base/units.h"
#include "gateway/nbd/protocol.h"

namespace walbd::nbd {
namespace {

constexpr size_t kMaxUnsentBytes = 64 * kKiB;

}  // namespace

FlushResponder::FlushResponder(Stream& stream, Callback<> on_finished)
    : stream_(stream), on_finished_(std::move(on_finished)) {
  stream_.SetHandler(this);
  stream_.SetReceivePaused(false);
}

StreamHandler::Consumption FlushResponder::OnReceive(const Buffer& data) {
  if (!on_finished_ || data.size() < kRequestHeaderSize) return {0, kRequestHeaderSize};
  FieldReader reader(data.span());
  const auto magic = reader.Read<uint32_t>();
  reader.ReadBytes(sizeof(uint16_t));  // The flags.
  if (magic == kRequestMagic && reader.Read<Command>() == Command::kFlush &&
      stream_.GetQueuedBytes() < kMaxUnsentBytes) {
    SendFields(stream_, kSimpleReplyMagic, ReplyError::kNone, reader.Read<uint64_t>());
  } else {
    Finish();
  }
  return {kRequestHeaderSize, kRequestHeaderSize};
}

void FlushResponder::Finish() {
  if (on_finished_) std::exchange(on_finished_, nullptr)();
}

}  // namespace walbd::nbd

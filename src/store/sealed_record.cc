#include "store/sealed_record.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"

namespace walbd {
namespace {

uint32_t ComputeRecordChecksum(ByteSpan record, size_t body_size) {
  return ComputeCrc32c(record.first(sizeof(Envelope) + body_size).subspan(sizeof(uint32_t)));
}

}  // namespace

std::optional<Envelope> PeekEnvelope(ByteSpan bytes, uint64_t magic, uint64_t max_size) {
  Envelope envelope;
  if (bytes.size() < sizeof(envelope)) return std::nullopt;
  std::memcpy(&envelope, bytes.data(), sizeof(envelope));
  if (envelope.magic != magic || envelope.body_size > max_size - sizeof(envelope))
    return std::nullopt;
  return envelope;
}

std::optional<ByteSpan> UnsealRecord(ByteSpan bytes, uint64_t magic) {
  const std::optional<Envelope> envelope = PeekEnvelope(bytes, magic, bytes.size());
  if (!envelope || envelope->version != kDiskFormatVersion ||
      envelope->checksum != ComputeRecordChecksum(bytes, envelope->body_size)) {
    return std::nullopt;
  }
  return bytes.subspan(sizeof(Envelope), envelope->body_size);
}

void SealInPlace(const Buffer& record, uint64_t magic, size_t body_size) {
  EncodeTo(record.data(), uint32_t{0}, kDiskFormatVersion, magic, uint64_t{body_size});
  std::fill(record.data() + sizeof(Envelope) + body_size, record.data() + record.size(),
            uint8_t{0});
  EncodeTo(record.data(), ComputeRecordChecksum(record.span(), body_size));
}

}  // namespace walbd

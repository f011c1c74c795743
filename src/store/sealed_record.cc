#include "store/sealed_record.h"

#include <algorithm>
#include <cstring>
#include <utility>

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

std::optional<ByteSpan> UnsealRecord(ByteSpan bytes, uint64_t magic, uint32_t version) {
  const std::optional<Envelope> envelope = PeekEnvelope(bytes, magic, bytes.size());
  if (!envelope || envelope->version != version ||
      envelope->checksum != ComputeRecordChecksum(bytes, envelope->body_size)) {
    return std::nullopt;
  }
  return bytes.subspan(sizeof(Envelope), envelope->body_size);
}

void SealInPlace(const Buffer& record, uint64_t magic, size_t body_size, uint32_t version) {
  EncodeTo(record.data(), uint32_t{0}, version, magic, uint64_t{body_size});
  std::fill(record.data() + sizeof(Envelope) + body_size, record.data() + record.size(),
            uint8_t{0});
  EncodeTo(record.data(), ComputeRecordChecksum(record.span(), body_size));
}

void RecordBuilder::MoveToChunks() {
  size_t offset = 0;
  for (; pending_size_ - offset >= kChunkSize; offset += kChunkSize)
    chunks_.push_back(Buffer::CopyFrom(ByteSpan(pending_bytes_).subspan(offset, kChunkSize)));
  pending_size_ -= offset;
  std::memmove(pending_bytes_.data(), pending_bytes_.data() + offset, pending_size_);
}

Task<BufferList> RecordBuilder::Seal(uint64_t magic, WorkPacer& pacer) {
  constexpr size_t kBytesPerWorkUnit = 512;
  const uint64_t size = chunks_.size() * kChunkSize + pending_size_;
  BufferList chunks = std::exchange(chunks_, {});
  if (pending_size_ > 0) {
    chunks.push_back(Buffer::AllocateZeroed(RoundUp(pending_size_, kBlockSize)));
    std::copy_n(pending_bytes_.data(), pending_size_, chunks.back().data());
  }
  pending_size_ = sizeof(Envelope);
  EncodeTo(chunks[0].data(), uint32_t{0}, kRecordVersion, magic, size - sizeof(Envelope));
  uint32_t checksum = 0;
  for (size_t index = 0; index < chunks.size(); ++index) {
    const ByteSpan bytes =
        chunks[index].span().first(std::min(kChunkSize, size - index * kChunkSize));
    checksum = ComputeCrc32c(bytes.subspan(index == 0 ? sizeof(checksum) : 0), checksum);
    if (pacer.CountWork(bytes.size() / kBytesPerWorkUnit)) co_await pacer.Yield();
  }
  EncodeTo(chunks[0].data(), checksum);
  co_return chunks;
}

}  // namespace walbd

#pragma once

// The envelope of every on-disk record: a magic number, the format version, the size of the body
// and a CRC32C of all three and the body, padded with zeros to whole blocks.

#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "base/codec.h"
#include "base/units.h"
#include "store/record_stream.h"
#include "store/work_pacer.h"

namespace walbd {

// The version in every envelope but the superblock's, which holds the format version of the store.
inline constexpr uint32_t kRecordVersion = 1;

struct Envelope {
  uint32_t checksum = 0;
  uint32_t version = 0;
  uint64_t magic = 0;
  uint64_t body_size = 0;

  uint64_t GetPaddedSize() const { return RoundUp(sizeof(Envelope) + body_size, kBlockSize); }
};
static_assert(sizeof(Envelope) == 24);

// Returns the envelope at the start of `bytes` if it has `magic` and fits in `max_size` bytes.
std::optional<Envelope> PeekEnvelope(ByteSpan bytes, uint64_t magic, uint64_t max_size);

// Returns the body of the record in `bytes` if it has `version` and its checksum matches.
std::optional<ByteSpan> UnsealRecord(ByteSpan bytes, uint64_t magic,
                                     uint32_t version = kRecordVersion);

// Fills in the envelope and padding of `record`, which holds a body of `body_size` bytes.
void SealInPlace(const Buffer& record, uint64_t magic, size_t body_size,
                 uint32_t version = kRecordVersion);

Buffer SealRecord(uint64_t magic, const auto&... values) {
  const Envelope envelope{.body_size = GetEncodedSize(values...)};
  Buffer record = Buffer::Allocate(envelope.GetPaddedSize());
  EncodeTo(record.data() + sizeof(Envelope), values...);
  SealInPlace(record, magic, envelope.body_size);
  return record;
}

// Builds a record of any size in pieces, so that no step takes long.
class RecordBuilder {
 public:
  static constexpr size_t kChunkSize = 256 * kKiB;

  // Adds one record to the body, which is a stream of them (store/record_stream.h).
  void Append(const auto&... values) {
    const size_t offset = pending_size_;
    pending_size_ += GetStreamRecordSize(values...);
    if (pending_bytes_.size() < pending_size_) pending_bytes_.resize(2 * pending_size_);
    EncodeStreamRecord(pending_bytes_.data() + offset, values...);
    if (pending_size_ >= kChunkSize) MoveToChunks();
  }
  // Returns the sealed record in buffers of at most kChunkSize, and empties the builder.
  Task<BufferList> Seal(uint64_t magic, WorkPacer& pacer);

 private:
  void MoveToChunks();

  BufferList chunks_;
  std::vector<uint8_t> pending_bytes_ = std::vector<uint8_t>(kBlockSize);
  size_t pending_size_ = sizeof(Envelope);
};

}  // namespace walbd

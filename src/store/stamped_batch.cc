#include "store/stamped_batch.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "store/sealed_record.h"

namespace walbd {
namespace {

// Offsets in a header count only the bytes before the stamps of its sectors.
uint64_t GetDescriptorSize() { return sizeof(Envelope) + GetEncodedSize(BatchDescriptor()); }

// The offset is aligned, so that the displaced bytes of one sector are in one header sector.
uint64_t GetDisplacedBytesOffset(uint64_t records_size) {
  return RoundUp(GetDescriptorSize() + records_size, kStampSize);
}

// Converts an offset in the header to one in the batch.
uint64_t LocateHeaderByte(const BatchDescriptor& descriptor, uint64_t header_offset) {
  const uint64_t offset = header_offset + header_offset / kSectorDataSize * kStampSize;
  return offset < descriptor.head_size ? offset : offset + descriptor.header.payload_size;
}

// Calls `visit(offset_in_batch, offset_in_records, size)` for the records' part in each sector.
void VisitRecordPieces(const BatchDescriptor& descriptor, auto visit) {
  for (uint64_t offset = 0; offset < descriptor.records_size;) {
    const uint64_t header_offset = GetDescriptorSize() + offset;
    const uint64_t size = std::min(descriptor.records_size - offset,
                                   kSectorDataSize - header_offset % kSectorDataSize);
    visit(LocateHeaderByte(descriptor, header_offset), offset, size);
    offset += size;
  }
}

}  // namespace

uint64_t GetStampedBatchSize(uint64_t head_size, uint64_t records_size, uint64_t payload_size) {
  const uint64_t header_size =
      GetDisplacedBytesOffset(records_size) + payload_size / kMinSectorSize * kStampSize;
  return std::max(head_size, DivideRoundingUp(header_size, kSectorDataSize) * kMinSectorSize) +
         payload_size;
}

uint32_t EncodeStampedBatch(BatchDescriptor descriptor, ByteSpan records,
                            const BufferList& payloads, const SectorStamps& stamps,
                            const Buffer& output) {
  descriptor.records_size = records.size();
  descriptor.records_checksum = ComputeCrc32c(records);
  uint8_t* const batch = output.data();
  uint8_t* sector = batch + descriptor.head_size;
  std::fill(sector + descriptor.header.payload_size, batch + output.size(), uint8_t{0});
  EncodeTo(batch + sizeof(Envelope), descriptor);
  SealInPlace(output.Slice(0, descriptor.head_size), kStampedBatchMagic,
              GetDescriptorSize() - sizeof(Envelope));
  VisitRecordPieces(descriptor, [&](uint64_t batch_offset, uint64_t offset, uint64_t size) {
    std::memcpy(batch + batch_offset, records.data() + offset, size);
  });
  uint64_t header_offset = GetDisplacedBytesOffset(records.size());
  for (const Buffer& payload : payloads) {
    std::memcpy(sector, payload.data(), payload.size());
    for (const uint8_t* end = sector + payload.size(); sector < end; sector += kMinSectorSize) {
      std::memcpy(batch + LocateHeaderByte(descriptor, header_offset), sector + kSectorDataSize,
                  kStampSize);
      header_offset += kStampSize;
    }
  }
  stamps.StampSectors(output.span(), descriptor.header.position, descriptor.header.boot_count);
  uint32_t checksum = 0;
  Decoder(output.span())(checksum);
  return checksum;
}

bool HasValidSizes(const BatchDescriptor& descriptor) {
  const uint64_t payload_size = descriptor.header.payload_size;
  const uint64_t min_size =
      GetStampedBatchSize(descriptor.head_size, descriptor.records_size, payload_size);
  return descriptor.head_size > 0 && descriptor.head_size <= kBlockSize &&
         descriptor.head_size % kMinSectorSize == 0 && descriptor.size % kMinSectorSize == 0 &&
         descriptor.records_size <= kMaxBatchHeaderSize && payload_size <= kMaxBatchPayloadSize &&
         payload_size % kBlockSize == 0 && descriptor.size >= min_size &&
         descriptor.size < min_size + kBlockSize;
}

std::optional<std::vector<uint8_t>> ExtractRecords(const BatchDescriptor& descriptor,
                                                   ByteSpan batch) {
  std::vector<uint8_t> records(descriptor.records_size);
  VisitRecordPieces(descriptor, [&](uint64_t batch_offset, uint64_t offset, uint64_t size) {
    std::memcpy(records.data() + offset, batch.data() + batch_offset, size);
  });
  if (ComputeCrc32c(records) != descriptor.records_checksum) return std::nullopt;
  return records;
}

Buffer ExtractPayloads(const BatchDescriptor& descriptor, ByteSpan batch) {
  if (descriptor.header.payload_size == 0) return {};
  Buffer payloads =
      Buffer::CopyFrom(batch.subspan(descriptor.head_size, descriptor.header.payload_size));
  uint64_t header_offset = GetDisplacedBytesOffset(descriptor.records_size);
  for (size_t offset = kSectorDataSize; offset < payloads.size(); offset += kMinSectorSize) {
    std::memcpy(payloads.data() + offset, &batch[LocateHeaderByte(descriptor, header_offset)],
                kStampSize);
    header_offset += kStampSize;
  }
  return payloads;
}

std::vector<uint8_t> CopyDisplacedBytes(ByteSpan payload) {
  std::vector<uint8_t> displaced_bytes(payload.size() / kMinSectorSize * kStampSize);
  for (size_t index = 0; index < payload.size() / kMinSectorSize; ++index) {
    std::memcpy(displaced_bytes.data() + index * kStampSize,
                &payload[index * kMinSectorSize + kSectorDataSize], kStampSize);
  }
  return displaced_bytes;
}

void RestoreDisplacedBytes(ByteSpan displaced_bytes, std::span<uint8_t> payload) {
  for (size_t index = 0; index < displaced_bytes.size() / kStampSize; ++index) {
    std::memcpy(&payload[index * kMinSectorSize + kSectorDataSize],
                &displaced_bytes[index * kStampSize], kStampSize);
  }
}

}  // namespace walbd

#pragma once

// The layout of a batch from format version 4 on (docs/disk-format.md):
//
//   head: header sectors, up to a physical sector boundary | payloads | further header sectors
//
// The header sectors hold, before their stamps, the sealed descriptor, the records, and the payload
// bytes that stamps have displaced. A header that outgrows the head continues after the payloads,
// so the position of a payload is known as soon as its entry is appended.

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "store/journal_format.h"
#include "store/sector_stamp.h"

namespace walbd {

// The size of a batch without the padding at its end.
uint64_t GetStampedBatchSize(uint64_t head_size, uint64_t records_size, uint64_t payload_size);

// Fills `output`, which has descriptor.size bytes, and copies each of `payloads` once. Computes
// descriptor.records_size and descriptor.records_checksum. Returns the batch's checksum.
uint32_t EncodeStampedBatch(BatchDescriptor descriptor, ByteSpan records,
                            const BufferList& payloads, const SectorStamps& stamps,
                            const Buffer& output);

// Whether the sizes in `descriptor` are in range and agree with each other.
bool HasValidSizes(const BatchDescriptor& descriptor);

// `batch` has the bytes of a batch whose `descriptor` has valid sizes. Returns nothing if the
// records fail their checksum.
std::optional<std::vector<uint8_t>> ExtractRecords(const BatchDescriptor& descriptor,
                                                   ByteSpan batch);
// Returns all payloads of `batch` without stamps, aligned for direct I/O. It verifies nothing.
Buffer ExtractPayloads(const BatchDescriptor& descriptor, ByteSpan batch);

// Returns the bytes of `payload` that stamps replace in the journal.
std::vector<uint8_t> CopyDisplacedBytes(ByteSpan payload);
// Replaces the stamps in `payload` with `displaced_bytes`.
void RestoreDisplacedBytes(ByteSpan displaced_bytes, std::span<uint8_t> payload);

}  // namespace walbd

#include "store/journal_scanner.h"

#include <algorithm>
#include <utility>

#include "store/batch_parity.h"
#include "store/payload_hashes.h"

namespace walbd {
namespace {

// Covers the batches that can be in flight together, and a damaged stretch before them.
constexpr uint64_t kDurabilitySearchSize = 16 * kMiB;
constexpr uint64_t kMaxBatchSize = kMaxBatchHeaderSize + kMaxBatchPayloadSize + kBlockSize;

}  // namespace

std::optional<JournalScanner::SealedHeader> JournalScanner::DecodeHeader(uint64_t position) {
  const std::optional<Envelope> envelope =
      PeekEnvelope(reader_.GetBytes(position, kBlockSize).span(), kBatchMagic, kMaxBatchHeaderSize);
  if (!envelope) return std::nullopt;
  const Buffer bytes = reader_.GetBytes(position, envelope->GetPaddedSize());
  Decoder decoder(UnsealRecord(bytes.span(), kBatchMagic).value_or(ByteSpan()));
  BatchHeader header;
  decoder(header);
  if (!decoder.IsValid() || header.salt != superblock_.salt) return std::nullopt;
  checkpoint_position_ = std::max(checkpoint_position_, header.checkpoint_position);
  const ByteSpan records = decoder.GetRemainingBytes();
  return SealedHeader{*envelope, header,
                      bytes.Slice(records.data() - bytes.data(), records.size())};
}

std::optional<ScannedBatch> JournalScanner::DecodeBatch(const SealedHeader& sealed) const {
  uint64_t offset = sealed.envelope.GetPaddedSize();
  ScannedBatch batch{.header = sealed.header,
                     .checksum = sealed.envelope.checksum,
                     .size = offset + sealed.header.payload_size};
  batch.records.reserve(2 * batch.size / kBlockSize);
  for (RecordStreamReader records(sealed.records.span()); !records.GetRemainingBytes().empty();) {
    ScannedBatch::Record& record = batch.records.emplace_back();
    ControlRecord& control = record.control;
    LogEntry& entry = record.stored.entry;
    const bool is_entry = records.Peek(control.kind) && control.kind == RecordKind::kEntry;
    EntryExtension extension;
    const bool is_valid = is_entry
                              ? records.Read(control.kind, control.replica_id, entry, extension)
                              : records.Read(control);
    const uint64_t size = entry.checksums.size() * kBlockSize;
    if (!is_valid || size > batch.size - offset ||
        (!extension.hashes.empty() && extension.hashes.size() != entry.checksums.size())) {
      return std::nullopt;
    }
    record.stored.hashes = std::move(extension.hashes);
    record.stored.batch_position = batch.header.position;
    record.stored.payload_offset = static_cast<uint32_t>(offset);
    if (size > 0) {
      entry.payload = reader_.GetBytes(batch.header.position + offset, size);
      reader_.PrefetchBlock(batch.header.position + offset + size);
    }
    for (size_t index = 0; index < entry.checksums.size(); ++index) {
      if (reader_.IsUnreadable(batch.header.position + offset + index * kBlockSize))
        InvalidateBlock(entry.payload.data() + index * kBlockSize, entry.checksums[index]);
    }
    record.stored.has_damage = !VerifyPayload(entry, superblock_.salt, record.stored.hashes);
    batch.has_damaged_payload |= record.stored.has_damage;
    for (size_t index = 0; record.stored.has_damage && index < entry.checksums.size(); ++index) {
      if (ComputeBlockChecksum(entry.payload.data() + index * kBlockSize) != entry.checksums[index])
        batch.damaged_offset = offset + index * kBlockSize;
    }
    offset += size;
  }
  if (offset != batch.size && offset + kBlockSize != batch.size) return std::nullopt;
  return batch;
}

Task<std::optional<ScannedBatch>> JournalScanner::ReadBatch(uint64_t position) {
  reader_.Drop(position);
  co_await reader_.WaitUntilReady(position + kMaxBatchHeaderSize);
  const std::optional<SealedHeader> sealed = DecodeHeader(position);
  if (!sealed || sealed->header.position != position ||
      sealed->header.payload_size > kMaxBatchPayloadSize + kBlockSize) {
    co_return std::nullopt;
  }
  co_await reader_.WaitUntilReady(position + sealed->envelope.GetPaddedSize() +
                                  sealed->header.payload_size);
  co_return DecodeBatch(*sealed);
}

uint64_t JournalScanner::GetHeaderSize(uint64_t position) const {
  const std::optional<Envelope> envelope =
      PeekEnvelope(reader_.GetBytes(position, kBlockSize).span(), kBatchMagic, kMaxBatchHeaderSize);
  return envelope ? envelope->GetPaddedSize() : kBlockSize;
}

Task<bool> JournalScanner::IsKnownDurable(uint64_t position, uint64_t min_boot_count) {
  const uint64_t search_size = std::min(kDurabilitySearchSize, superblock_.journal_size);
  for (uint64_t start = position; start < position + search_size; start += kBlockSize) {
    if (!reader_.IsReady(start + kMaxBatchHeaderSize))
      co_await reader_.WaitUntilReady(start + kMaxBatchHeaderSize);
    const std::optional<SealedHeader> sealed = DecodeHeader(start);
    if (sealed && sealed->header.boot_count >= min_boot_count &&
        sealed->header.durable_position > position) {
      co_return true;
    }
  }
  co_return false;
}

// Without an intact header, any block may be the parity, and any of the header's may be damaged.
Task<std::optional<RestoredBatch>> JournalScanner::RestoreBatch(uint64_t position,
                                                                uint64_t damaged_offset) {
  const Buffer first_block = reader_.GetBytes(position, kBlockSize);
  const Buffer error = MakeParityMask(superblock_.salt, position);
  const uint64_t last_offset =
      damaged_offset > 0 ? damaged_offset : kMaxBatchHeaderSize - kBlockSize;
  for (uint64_t size = kBlockSize; size <= kMaxBatchSize; size += kBlockSize) {
    if (reader_.IsUnreadable(position + size - kBlockSize)) break;
    XorBlocks(error, reader_.GetBytes(position + size - kBlockSize, kBlockSize));
    for (uint64_t offset = damaged_offset; offset <= last_offset && offset + kBlockSize < size;
         offset += kBlockSize) {
      if (offset > 0 && GetClaimedSize(first_block.span(), position) != size) break;
      const Buffer block = reader_.GetBytes(position + offset, kBlockSize);
      XorBlocks(block, error);
      if (GetClaimedSize(first_block.span(), position) == size) {
        std::optional<ScannedBatch> batch = co_await ReadBatch(position);
        if (batch && !batch->has_damaged_payload)
          co_return RestoredBatch{std::move(*batch), position + offset,
                                  Buffer::CopyFrom(block.span())};
      }
      XorBlocks(block, error);
    }
  }
  co_return std::nullopt;
}

std::optional<uint64_t> JournalScanner::GetClaimedSize(ByteSpan block, uint64_t position) const {
  Envelope envelope;
  BatchHeader header;
  Decoder{block}(envelope.checksum, envelope.version, envelope.magic, envelope.body_size, header);
  if (header.salt != superblock_.salt || header.position != position) return std::nullopt;
  return envelope.GetPaddedSize() + header.payload_size;
}

bool JournalScanner::HasUnreadableSuccessor(uint64_t position, uint64_t end_position) {
  if (!GetClaimedSize(reader_.GetBytes(position, kBlockSize).span(), position)) return false;
  end_position = std::min(end_position, position + kDurabilitySearchSize);
  // After a block that is no valid header, the next header is at most one batch away.
  for (uint64_t start = position, last_start = position + kMaxBatchSize;
       start <= last_start && start < end_position;) {
    const std::optional<SealedHeader> sealed = DecodeHeader(start);
    if (sealed && sealed->header.position == start) {
      start += sealed->envelope.GetPaddedSize() + RoundUp(sealed->header.payload_size, kBlockSize);
      last_start = start + kMaxBatchSize;
    } else if (reader_.IsUnreadable(start)) {
      return true;
    } else {
      start += kBlockSize;
    }
  }
  return false;
}

}  // namespace walbd

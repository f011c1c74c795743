#include "store/journal_scanner.h"

#include <algorithm>
#include <utility>

#include "store/batch_parity.h"
#include "store/payload_hashes.h"
#include "store/stamped_batch.h"

namespace walbd {
namespace {

// Covers the batches that can be in flight together, and a damaged stretch before them.
constexpr uint64_t kDurabilitySearchSize = 16 * kMiB;
constexpr uint64_t kMaxBatchSize = 2 * kMaxBatchHeaderSize + kMaxBatchPayloadSize;

}  // namespace

std::optional<JournalScanner::SealedHeader> JournalScanner::DecodeHeader(uint64_t position) {
  Buffer bytes = reader_.GetBytes(position, kSectorDataSize);
  std::optional<Envelope> envelope = PeekEnvelope(bytes.span(), kStampedBatchMagic, bytes.size());
  if (!envelope && position % kBlockSize == 0) {
    envelope = PeekEnvelope(bytes.span(), kBatchMagic, kMaxBatchHeaderSize);
    if (envelope) bytes = reader_.GetBytes(position, envelope->GetPaddedSize());
  }
  if (!envelope) return std::nullopt;
  Decoder decoder(UnsealRecord(bytes.span(), envelope->magic).value_or(ByteSpan()));
  SealedHeader sealed{.envelope = *envelope};
  BatchDescriptor& descriptor = sealed.descriptor;
  sealed.IsStamped() ? decoder(descriptor) : decoder(descriptor.header);
  const BatchHeader& header = descriptor.header;
  if (!decoder.IsValid() || header.salt != superblock_.salt) return std::nullopt;
  checkpoint_position_ = std::max(checkpoint_position_, header.checkpoint_position);
  if (sealed.IsStamped()) return HasValidSizes(descriptor) ? std::optional(sealed) : std::nullopt;
  if (header.payload_size > kMaxBatchPayloadSize + kBlockSize ||
      header.payload_size % kBlockSize != 0)
    return std::nullopt;
  descriptor.head_size = envelope->GetPaddedSize();
  descriptor.size = descriptor.head_size + header.payload_size;
  const ByteSpan records = decoder.GetRemainingBytes();
  sealed.records = bytes.Slice(records.data() - bytes.data(), records.size());
  return sealed;
}

std::optional<ScannedBatch> JournalScanner::DecodeBatch(const SealedHeader& sealed) const {
  const BatchDescriptor& descriptor = sealed.descriptor;
  const uint64_t position = descriptor.header.position;
  ScannedBatch batch{.descriptor = descriptor,
                     .is_stamped = sealed.IsStamped(),
                     .checksum = sealed.envelope.checksum};
  std::optional<std::vector<uint8_t>> stamped_records;
  Buffer stamped_payloads;
  if (batch.is_stamped) {
    const Buffer bytes = reader_.GetBytes(position, descriptor.size);
    stamped_records = ExtractRecords(descriptor, bytes.span());
    if (!stamped_records) return std::nullopt;
    stamped_payloads = ExtractPayloads(descriptor, bytes.span());
  }
  uint64_t offset = descriptor.head_size;
  const uint64_t end_offset = offset + descriptor.header.payload_size;
  batch.records.reserve(2 * descriptor.size / kBlockSize);
  for (RecordStreamReader records(stamped_records ? ByteSpan(*stamped_records)
                                                  : sealed.records.span());
       !records.GetRemainingBytes().empty();) {
    ScannedBatch::Record& record = batch.records.emplace_back();
    ControlRecord& control = record.control;
    LogEntry& entry = record.stored.entry;
    const bool is_entry = records.Peek(control.kind) && control.kind == RecordKind::kEntry;
    EntryExtension extension;
    const bool is_valid = is_entry
                              ? records.Read(control.kind, control.replica_id, entry, extension)
                              : records.Read(control);
    const uint64_t size = entry.checksums.size() * kBlockSize;
    if (!is_valid || size > end_offset - offset ||
        (!extension.hashes.empty() && extension.hashes.size() != entry.checksums.size())) {
      return std::nullopt;
    }
    record.stored.hashes = std::move(extension.hashes);
    record.stored.batch_position = position;
    record.stored.is_stamped = batch.is_stamped;
    record.stored.payload_offset = static_cast<uint32_t>(offset);
    if (size > 0) {
      entry.payload = batch.is_stamped ? stamped_payloads.Slice(offset - descriptor.head_size, size)
                                       : reader_.GetBytes(position + offset, size);
      reader_.PrefetchBlock(position + offset + size);
    }
    for (size_t index = 0; index < entry.checksums.size(); ++index) {
      if (reader_.IsUnreadable(position + offset + index * kBlockSize))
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
  const bool has_parity = !batch.is_stamped && offset + kBlockSize == end_offset;
  if (offset != end_offset && !has_parity) return std::nullopt;
  return batch;
}

Task<std::optional<ScannedBatch>> JournalScanner::ReadBatch(uint64_t position) {
  reader_.Drop(position);
  co_await reader_.WaitUntilReady(position + kMaxBatchHeaderSize);
  const std::optional<SealedHeader> sealed = DecodeHeader(position);
  if (!sealed || sealed->descriptor.header.position != position) co_return std::nullopt;
  co_await reader_.WaitUntilReady(position + sealed->descriptor.size);
  co_return DecodeBatch(*sealed);
}

// Batches are acknowledged in order, so one unwritten sector of the first incomplete batch shows
// that neither it nor a later batch was acknowledged.
StampEvidence JournalScanner::ExamineStamps(const JournalState& state, ByteSpan stamped_position) {
  const auto get_age = [this](uint64_t position, uint64_t boot_count) {
    return stamps_.GetStampAge(reader_.GetBytes(position, kMinSectorSize).data(), position,
                               boot_count);
  };
  const std::optional<SealedHeader> sealed = DecodeHeader(state.position);
  if (sealed && sealed->IsStamped() && sealed->descriptor.header.position == state.position) {
    const BatchHeader& header = sealed->descriptor.header;
    if (header.boot_count < state.boot_count) return StampEvidence::kUnwritten;
    for (uint64_t offset = 0; offset < sealed->descriptor.size; offset += kMinSectorSize) {
      // A newer sector is from a torn boot record, whose recovery had found this batch torn.
      const StampAge age = get_age(state.position + offset, header.boot_count);
      if (age == StampAge::kOlder || age == StampAge::kNewer) return StampEvidence::kUnwritten;
    }
    return StampEvidence::kDamaged;
  }
  const StampAge age = get_age(state.position, state.boot_count);
  if (age == StampAge::kEqual || age == StampAge::kNewer) return StampEvidence::kDamaged;
  if (!state.is_next_sector_stamped &&
      !std::ranges::equal(stamped_position, Encode(state.position))) {
    return StampEvidence::kNone;
  }
  return age == StampAge::kOlder ? StampEvidence::kUnwritten : StampEvidence::kDamaged;
}

std::vector<std::pair<uint64_t, Buffer>> JournalScanner::ListCorrectedSectors(
    const ScannedBatch& batch, uint64_t sector_size) const {
  const BatchDescriptor& descriptor = batch.descriptor;
  const uint64_t position = descriptor.header.position;
  const Buffer found = reader_.GetBytes(position, descriptor.size);
  BufferList payloads;
  for (const ScannedBatch::Record& record : batch.records) {
    if (!record.stored.entry.payload.empty()) payloads.push_back(record.stored.entry.payload);
  }
  const Buffer expected = Buffer::Allocate(descriptor.size);
  EncodeStampedBatch(descriptor,
                     ExtractRecords(descriptor, found.span()).value_or(std::vector<uint8_t>()),
                     payloads, stamps_, expected);
  std::vector<std::pair<uint64_t, Buffer>> sectors;
  if (position % sector_size != 0) return sectors;  // Another device has written the batch.
  for (uint64_t offset = 0; offset + sector_size <= expected.size(); offset += sector_size) {
    Buffer sector = expected.Slice(offset, sector_size);
    if (!std::ranges::equal(sector.span(), found.span().subspan(offset, sector_size)))
      sectors.emplace_back(position + offset, std::move(sector));
  }
  return sectors;
}

uint64_t JournalScanner::GetHeaderSize(uint64_t position) {
  const std::optional<SealedHeader> sealed = DecodeHeader(position);
  // The records of a stamped batch may continue after its payloads.
  if (sealed && sealed->IsStamped() && sealed->descriptor.header.position == position)
    return sealed->descriptor.size;
  const std::optional<Envelope> envelope = PeekEnvelope(
      reader_.GetBytes(position, kMinSectorSize).span(), kBatchMagic, kMaxBatchHeaderSize);
  return envelope ? envelope->GetPaddedSize() : kMinSectorSize;
}

Task<bool> JournalScanner::IsKnownDurable(uint64_t position, uint64_t min_boot_count) {
  const uint64_t search_size = std::min(kDurabilitySearchSize, superblock_.journal_size);
  for (uint64_t start = position; start < position + search_size; start += kMinSectorSize) {
    if (!reader_.IsReady(start + kMaxBatchHeaderSize))
      co_await reader_.WaitUntilReady(start + kMaxBatchHeaderSize);
    const std::optional<SealedHeader> sealed = DecodeHeader(start);
    if (sealed && sealed->descriptor.header.boot_count >= min_boot_count &&
        sealed->descriptor.header.durable_position > position) {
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
  if (!GetClaimedSize(reader_.GetBytes(position, kMinSectorSize).span(), position)) return false;
  end_position = std::min(end_position, position + kDurabilitySearchSize);
  // After a block that is no valid header, the next header is at most one batch away.
  for (uint64_t start = position, last_start = position + kMaxBatchSize;
       start <= last_start && start < end_position;) {
    const std::optional<SealedHeader> sealed = DecodeHeader(start);
    if (sealed && sealed->descriptor.header.position == start) {
      start += sealed->descriptor.size;
      last_start = start + kMaxBatchSize;
    } else if (reader_.IsUnreadable(start, kMinSectorSize)) {
      return true;
    } else {
      start += kMinSectorSize;
    }
  }
  return false;
}

}  // namespace walbd

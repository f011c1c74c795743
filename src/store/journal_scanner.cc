#include "store/journal_scanner.h"

#include <algorithm>
#include <utility>

#include "protocol/validation.h"
#include "store/sealed_record.h"

namespace walbd {
namespace {

constexpr uint64_t kWindowSize = kMiB;
constexpr size_t kReadAheadWindows = 4;
// Covers the batches that can be in flight together, and a damaged stretch before them.
constexpr uint64_t kDurabilitySearchSize = 16 * kMiB;

}  // namespace

JournalScanner::JournalScanner(StoreDevice& device, const Superblock& superblock,
                               uint64_t start_position)
    : device_(device), superblock_(superblock), first_window_position_(start_position) {}

Task<Buffer> JournalScanner::ReadBytes(uint64_t position, uint64_t size) {
  Buffer joined;
  for (uint64_t copied_size = 0; copied_size < size;) {
    const uint64_t index = (position + copied_size - first_window_position_) / kWindowSize;
    const uint64_t offset = (position + copied_size - first_window_position_) % kWindowSize;
    while (windows_.size() <= index + kReadAheadWindows) {
      const uint64_t window_position = first_window_position_ + windows_.size() * kWindowSize;
      Window& window = windows_.emplace_back(Window{.data = Buffer::Allocate(kWindowSize)});
      device_.ReadRing(superblock_.GetJournal(), window_position, window.data, window.read);
    }
    co_await windows_[index].read.WaitUntilAtMost(0);
    Buffer piece =
        windows_[index].data.Slice(offset, std::min(size - copied_size, kWindowSize - offset));
    if (piece.size() == size) co_return piece;
    if (joined.empty()) joined = Buffer::Allocate(size);
    std::copy_n(piece.data(), piece.size(), joined.data() + copied_size);
    copied_size += piece.size();
  }
  co_return joined;
}

Task<Buffer> JournalScanner::ReadHeader(uint64_t position, BatchHeader& header) {
  Buffer bytes = co_await ReadBytes(position, kBlockSize);
  const std::optional<Envelope> envelope =
      PeekEnvelope(bytes.span(), kBatchMagic, kMaxBatchHeaderSize);
  if (!envelope) co_return Buffer();
  if (envelope->GetPaddedSize() > kBlockSize)
    bytes = co_await ReadBytes(position, envelope->GetPaddedSize());
  const std::optional<ByteSpan> body = UnsealRecord(bytes.span(), kBatchMagic);
  if (!body) co_return Buffer();
  Decoder decoder(*body);
  decoder(header);
  if (!decoder.IsValid() || header.salt != superblock_.salt) co_return Buffer();
  checkpoint_position_ = std::max(checkpoint_position_, header.checkpoint_position);
  co_return bytes;
}

Task<std::optional<ScannedBatch>> JournalScanner::ReadBatch(uint64_t position) {
  for (; !windows_.empty() && position - first_window_position_ >= kWindowSize;
       windows_.pop_front()) {
    first_window_position_ += kWindowSize;
  }
  ScannedBatch batch;
  const Buffer header = co_await ReadHeader(position, batch.header);
  const uint32_t payload_size = batch.header.payload_size;
  if (header.empty() || batch.header.position != position || payload_size > kMaxBatchPayloadSize) {
    co_return std::nullopt;
  }
  batch.size = header.size() + payload_size;
  Envelope envelope;
  Decoder(header.span())(envelope.checksum, envelope.version, envelope.magic, envelope.body_size);
  batch.checksum = envelope.checksum;
  Decoder decoder(header.span()
                      .subspan(sizeof(Envelope), envelope.body_size)
                      .subspan(GetEncodedSize(batch.header)));
  uint64_t offset = header.size();
  while (!decoder.GetRemainingBytes().empty()) {
    ScannedBatch::Record& record = batch.records.emplace_back();
    decoder(record.control);
    LogEntry& entry = record.stored.entry;
    if (record.control.kind == RecordKind::kEntry) decoder(entry);
    const uint64_t size = entry.checksums.size() * kBlockSize;
    if (!decoder.IsValid() || size > batch.size - offset) co_return std::nullopt;
    record.stored.batch_position = position;
    record.stored.payload_offset = static_cast<uint32_t>(offset);
    if (size > 0) entry.payload = co_await ReadBytes(position + offset, size);
    record.stored.has_damage = !HasIntactPayload(entry);
    batch.has_damaged_payload |= record.stored.has_damage;
    offset += size;
  }
  if (offset != batch.size) co_return std::nullopt;
  co_return batch;
}

Task<bool> JournalScanner::IsKnownDurable(uint64_t position, uint64_t min_boot_count) {
  const uint64_t search_size = std::min(kDurabilitySearchSize, superblock_.journal_size);
  for (uint64_t offset = 0; offset < search_size; offset += kBlockSize) {
    BatchHeader header;
    const Buffer bytes = co_await ReadHeader(position + offset, header);
    if (!bytes.empty() && header.boot_count >= min_boot_count && header.durable_position > position)
      co_return true;
  }
  co_return false;
}

}  // namespace walbd

#include "cli/volume/difference_format.h"

#include <algorithm>
#include <array>

#include "base/codec.h"
#include "metadata/records.h"
#include "protocol/admin_messages.h"

namespace walbd {
namespace {

constexpr size_t kChecksumSize = 16;
constexpr size_t kFrameSizesSize = 2 * sizeof(uint32_t);
constexpr size_t kMaxDifferenceFieldsSize = 64 * kKiB;
constexpr size_t kMaxDifferencePayloadSize = kMaxReadBlocks * kBlockSize;

struct EncodedRun {
  BlockRange blocks;
  bool has_data = false;

  static void VisitFields(auto& self, auto& visit) { visit(self.blocks, self.has_data); }
};

bool IsValidSnapshot(const PortableSnapshot& snapshot) {
  return snapshot.content_id != 0 && ValidateName("snapshot", snapshot.name) &&
         snapshot.size_bytes > 0 && snapshot.size_bytes % kBlockSize == 0 &&
         snapshot.size_bytes / kBlockSize <= kMaxVolumeBlocks;
}

}  // namespace

Status DifferenceWriter::WriteHeader(const DifferenceHeader& header) {
  const Status written =
      output_({reinterpret_cast<const uint8_t*>(kDifferenceMagic.data()), kDifferenceMagic.size()});
  return written ? WriteFrame(Encode(header), {}) : written;
}

Status DifferenceWriter::WriteRuns(std::span<const BlockRun> runs) {
  std::vector<EncodedRun> encoded;
  for (const BlockRun& run : runs) encoded.push_back({run.blocks, !run.data.empty()});
  return WriteFrame(Encode(encoded), runs);
}

// A checksum also covers the previous one, so frames cannot be omitted, reordered or mixed.
Status DifferenceWriter::WriteFrame(ByteSpan fields, std::span<const BlockRun> runs) {
  uint32_t payload_size = 0;
  for (const BlockRun& run : runs) payload_size += run.data.size();
  const size_t covered_size = kChecksumSize + kFrameSizesSize + fields.size() + payload_size;
  const Buffer frame = Buffer::Allocate(covered_size + kChecksumSize);
  uint8_t* output = EncodeFieldsTo(frame.data(), last_checksum_,
                                   static_cast<uint32_t>(fields.size()), payload_size);
  output = std::ranges::copy(fields, output).out;
  for (const BlockRun& run : runs) output = std::ranges::copy(run.data.span(), output).out;
  last_checksum_ = ComputeHash128(frame.span().first(covered_size));
  EncodeFieldsTo(output, last_checksum_);
  return output_(frame.span().subspan(kChecksumSize));
}

std::unexpected<Error> DifferenceReader::MakeFormatError(std::string_view problem) const {
  return MakeError(ErrorCode::kCorruption, "the difference file {} (after {} bytes)", problem,
                   offset_);
}

Status DifferenceReader::ReadExactly(std::span<uint8_t> output) {
  const Result<size_t> size = input_(output);
  if (!size) return std::unexpected(size.error());
  offset_ += *size;
  return *size == output.size() ? Status() : MakeFormatError("is truncated");
}

Result<DifferenceReader::Frame> DifferenceReader::ReadFrame() {
  std::array<uint8_t, kFrameSizesSize> sizes{};
  if (Status read = ReadExactly(sizes); !read) return std::unexpected(read.error());
  uint32_t fields_size = 0;
  uint32_t payload_size = 0;
  if (!Decode(sizes, fields_size, payload_size) || fields_size > kMaxDifferenceFieldsSize ||
      payload_size > kMaxDifferencePayloadSize) {
    return MakeFormatError("is damaged: a frame is too large");
  }
  constexpr size_t kFieldsOffset = kChecksumSize + kFrameSizesSize;
  const size_t covered_size = kFieldsOffset + fields_size + payload_size;
  const Buffer frame = Buffer::Allocate(covered_size + kChecksumSize);
  uint8_t* rest = EncodeFieldsTo(frame.data(), last_checksum_, fields_size, payload_size);
  if (Status read = ReadExactly({rest, frame.size() - kFieldsOffset}); !read)
    return std::unexpected(read.error());
  if (!Decode(frame.span().subspan(covered_size), last_checksum_) ||
      last_checksum_ != ComputeHash128(frame.span().first(covered_size))) {
    return MakeFormatError("is damaged: a checksum does not match");
  }
  return Frame{frame.Slice(kFieldsOffset, fields_size),
               frame.Slice(kFieldsOffset + fields_size, payload_size)};
}

Result<DifferenceHeader> DifferenceReader::ReadHeader() {
  std::array<uint8_t, kDifferenceMagic.size()> magic{};
  if (Status read = ReadExactly(magic); !read) return std::unexpected(read.error());
  if (!std::ranges::equal(magic, kDifferenceMagic)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the file is not a difference file, which `volume export` writes with --since "
                     "or --incremental");
  }
  const Result<Frame> frame = ReadFrame();
  if (!frame) return std::unexpected(frame.error());
  DifferenceHeader header;
  const bool is_decoded = Decode(frame->fields.span(), header);
  if (header.version > DifferenceHeader().version) {
    return MakeError(ErrorCode::kUnsupported,
                     "the difference file has version {}, of a later release", header.version);
  }
  if (!is_decoded || !frame->payload.empty() || !IsValidSnapshot(header.snapshot) ||
      (header.base &&
       (!IsValidSnapshot(*header.base) || header.base->size_bytes > header.snapshot.size_bytes))) {
    return MakeFormatError("has a malformed header");
  }
  block_count_ = header.snapshot.size_bytes / kBlockSize;
  return header;
}

Result<std::vector<BlockRun>> DifferenceReader::ReadRuns() {
  const Result<Frame> frame = ReadFrame();
  if (!frame) return std::unexpected(frame.error());
  std::vector<EncodedRun> encoded;
  if (!Decode(frame->fields.span(), encoded)) return MakeFormatError("has a malformed frame");
  std::vector<BlockRun> runs;
  size_t position = 0;
  for (const auto& [blocks, has_data] : encoded) {
    const uint64_t size = has_data ? blocks.count * kBlockSize : 0;
    if (blocks.count == 0 || blocks.first < next_block_ || !blocks.IsWithin(block_count_) ||
        size > frame->payload.size() - position) {
      return MakeFormatError("has a malformed range of blocks");
    }
    runs.push_back({blocks, has_data ? frame->payload.Slice(position, size) : Buffer()});
    position += size;
    next_block_ = blocks.GetEnd();
  }
  if (position != frame->payload.size()) return MakeFormatError("has data of no block");
  if (!runs.empty()) return runs;
  std::array<uint8_t, kDifferenceMagic.size()> excess{};
  const Result<size_t> excess_size = input_(excess);
  if (!excess_size) return std::unexpected(excess_size.error());
  if (may_be_padded_ ? std::ranges::equal(excess, kDifferenceMagic) : *excess_size != 0)
    return MakeFormatError("continues after its end");
  return runs;
}

}  // namespace walbd

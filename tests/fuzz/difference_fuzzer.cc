// Parses a difference file whose frames have the input's content and valid checksums, and then the
// input itself.

#include <vector>

#include "base/check.h"
#include "base/codec.h"
#include "cli/volume/difference_format.h"
#include "tests/fuzz/fuzz_input.h"

namespace walbd::fuzz {
namespace {

void ParseFile(ByteSpan file) {
  FuzzInput bytes(file);
  DifferenceReader reader([&bytes](std::span<uint8_t> output) -> Result<size_t> {
    return std::ranges::copy(bytes.TakeBytes(output.size()), output.data()).out - output.data();
  });
  const Result<DifferenceHeader> header = reader.ReadHeader();
  if (!header) return;
  uint64_t next_block = 0;
  for (auto runs = reader.ReadRuns(); runs && !runs->empty(); runs = reader.ReadRuns()) {
    for (const BlockRun& run : *runs) {
      WALBD_CHECK(run.blocks.first >= next_block && run.blocks.count > 0);
      WALBD_CHECK(run.blocks.IsWithin(header->snapshot.size_bytes / kBlockSize));
      WALBD_CHECK(run.data.empty() || run.data.size() == run.blocks.count * kBlockSize);
      next_block = run.blocks.GetEnd();
    }
  }
}

}  // namespace

void RunFuzzInput(FuzzInput& input) {
  std::vector<uint8_t> file(kDifferenceMagic.begin(), kDifferenceMagic.end());
  Hash128 checksum;
  const auto add_frame = [&](ByteSpan fields, uint32_t payload_size) {
    std::vector<uint8_t> frame =
        Encode(checksum, static_cast<uint32_t>(fields.size()), payload_size);
    frame.insert(frame.end(), fields.begin(), fields.end());
    frame.resize(frame.size() + payload_size);
    checksum = ComputeHash128(frame);
    const std::vector<uint8_t> checksum_bytes = Encode(checksum);
    file.insert(file.end(), frame.begin() + static_cast<ptrdiff_t>(checksum_bytes.size()),
                frame.end());
    file.insert(file.end(), checksum_bytes.begin(), checksum_bytes.end());
  };
  if (input.TakeBool()) add_frame(Encode(DifferenceHeader{.snapshot = {1, "a", kGiB}}), 0);
  for (uint8_t frame_count = input.Take() % 8; frame_count > 0; --frame_count) {
    const uint8_t size_choice = input.Take();
    add_frame(input.TakeBytes(input.Take()), size_choice % 8 * kBlockSize + size_choice / 128);
  }
  const ByteSpan rest = input.TakeBytes(SIZE_MAX);
  file.insert(file.end(), rest.begin(), rest.end());
  ParseFile(file);
  ParseFile(rest);
}

}  // namespace walbd::fuzz

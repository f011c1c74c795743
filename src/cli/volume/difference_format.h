#pragma once

// A difference file: the blocks in which a snapshot differs from its base, which is an older
// snapshot or an empty volume. docs/disk-format.md has the encoding. It is read and written in one
// pass, and no byte is returned before its checksum has been verified.

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "base/result.h"
#include "protocol/block_ranges.h"
#include "protocol/snapshot_settings.h"

namespace walbd {

inline constexpr std::string_view kDifferenceMagic = "walbd difference";

// What identifies a snapshot outside its cluster.
struct PortableSnapshot {
  uint64_t content_id = 0;
  std::string name;
  uint64_t size_bytes = 0;
  uint32_t unix_time_s = 0;
  uint64_t content_digest = 0;  // See SnapshotRecord.

  static PortableSnapshot FromRecord(const SnapshotRecord& record) {
    return {record.GetContentId(), record.name, record.size_bytes, record.unix_time_s,
            record.content_digest};
  }

  bool operator==(const PortableSnapshot&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.content_id, self.name, self.size_bytes, self.unix_time_s, self.content_digest);
  }
};

struct DifferenceHeader {
  uint32_t version = 1;
  PortableSnapshot snapshot;
  std::optional<PortableSnapshot> base;

  bool operator==(const DifferenceHeader&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.version, self.snapshot, self.base);
  }
};

class DifferenceWriter {
 public:
  using Output = std::function<Status(ByteSpan)>;

  explicit DifferenceWriter(Output output) : output_(std::move(output)) {}

  // The three are called in this order.
  Status WriteHeader(const DifferenceHeader& header);
  // `runs` has 1 to kMaxReadBlocks blocks, which follow those of the previous call.
  Status WriteRuns(std::span<const BlockRun> runs);
  Status WriteEnd() { return WriteRuns({}); }

 private:
  Status WriteFrame(ByteSpan fields, std::span<const BlockRun> runs);

  Output output_;
  Hash128 last_checksum_;
};

// Its input is untrusted. A malformed, damaged or truncated file is kCorruption.
class DifferenceReader {
 public:
  // Returns fewer bytes than its argument holds only at the end of the file.
  using Input = std::function<Result<size_t>(std::span<uint8_t>)>;

  // With `may_be_padded`, any bytes but another difference file may follow the last frame.
  explicit DifferenceReader(Input input, bool may_be_padded = false)
      : input_(std::move(input)), may_be_padded_(may_be_padded) {}

  Result<DifferenceHeader> ReadHeader();
  // Returns ascending runs within the snapshot's size. It returns none at the end of the file.
  Result<std::vector<BlockRun>> ReadRuns();

 private:
  struct Frame {
    Buffer fields;
    Buffer payload;
  };

  Status ReadExactly(std::span<uint8_t> output);
  Result<Frame> ReadFrame();
  std::unexpected<Error> MakeFormatError(std::string_view problem) const;

  Input input_;
  bool may_be_padded_;
  Hash128 last_checksum_;
  uint64_t offset_ = 0;
  uint64_t next_block_ = 0;
  uint64_t block_count_ = 0;
};

}  // namespace walbd

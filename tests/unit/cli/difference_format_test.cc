#include "cli/volume/difference_format.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace walbd {
namespace {

using FileBytes = std::vector<uint8_t>;

DifferenceHeader MakeDifferenceHeader() {
  return {.snapshot = {2, "tuesday", 8 * kBlockSize, 1000},
          .base = PortableSnapshot{1, "monday", kBlockSize}};
}

// Returns the magic, and then each frame.
std::vector<FileBytes> WriteParts(const DifferenceHeader& header,
                                  const std::vector<BlockRun>& runs) {
  std::vector<FileBytes> parts;
  DifferenceWriter writer([&parts](ByteSpan bytes) {
    parts.emplace_back(bytes.begin(), bytes.end());
    return Status();
  });
  EXPECT_TRUE(writer.WriteHeader(header));
  for (const BlockRun& run : runs) EXPECT_TRUE(writer.WriteRuns({&run, 1}));
  EXPECT_TRUE(writer.WriteEnd());
  return parts;
}

std::vector<FileBytes> WriteValidParts() {
  return WriteParts(MakeDifferenceHeader(),
                    {{{1, 1}, Buffer::CopyFrom(FileBytes(kBlockSize, 7))}, {{2, 6}}});
}

FileBytes JoinParts(const std::vector<FileBytes>& parts) {
  FileBytes file;
  for (const FileBytes& part : parts) file.insert(file.end(), part.begin(), part.end());
  return file;
}

Result<std::vector<BlockRun>> ReadAllRuns(ByteSpan file) {
  DifferenceReader reader([&file](std::span<uint8_t> output) -> Result<size_t> {
    const size_t size = std::min(output.size(), file.size());
    std::ranges::copy(std::exchange(file, file.subspan(size)).first(size), output.data());
    return size;
  });
  const Result<DifferenceHeader> header = reader.ReadHeader();
  if (!header) return std::unexpected(header.error());
  EXPECT_EQ(*header, MakeDifferenceHeader());
  for (std::vector<BlockRun> all_runs;;) {
    Result<std::vector<BlockRun>> runs = reader.ReadRuns();
    if (!runs) return runs;
    if (runs->empty()) return all_runs;
    all_runs.insert(all_runs.end(), runs->begin(), runs->end());
  }
}

TEST(DifferenceFormatTest, DataAndHolesAreReadAsWritten) {
  const std::vector<BlockRun> runs = ReadAllRuns(JoinParts(WriteValidParts())).value();
  ASSERT_EQ(runs.size(), 2U);
  EXPECT_EQ(runs[0].blocks, (BlockRange{1, 1}));
  EXPECT_TRUE(std::ranges::equal(runs[0].data.span(), FileBytes(kBlockSize, 7)));
  EXPECT_EQ(runs[1].blocks, (BlockRange{2, 6}));
  EXPECT_TRUE(runs[1].data.empty());
}

TEST(DifferenceFormatTest, EveryChangedByteAndEveryOtherLengthIsRefused) {
  FileBytes file = JoinParts(WriteValidParts());
  for (size_t offset = 0; offset < file.size(); ++offset) {
    EXPECT_FALSE(ReadAllRuns(ByteSpan(file).first(offset))) << offset;
    file[offset] ^= 1;
    EXPECT_FALSE(ReadAllRuns(file)) << offset;
    file[offset] ^= 1;
  }
  file.push_back(0);
  EXPECT_FALSE(ReadAllRuns(file));
}

TEST(DifferenceFormatTest, OmittedFrameIsRefused) {
  std::vector<FileBytes> parts = WriteValidParts();
  parts.erase(parts.begin() + 2);
  EXPECT_FALSE(ReadAllRuns(JoinParts(parts)));
}

TEST(DifferenceFormatTest, InvalidContentWithValidChecksumsIsRefused) {
  for (const std::vector<BlockRun>& runs :
       std::vector<std::vector<BlockRun>>{{{{7, 2}}},
                                          {{{UINT64_MAX, 2}}},
                                          {{{1, 0}}},
                                          {{{3, 2}}, {{4, 1}}},
                                          {{{0, 2}, Buffer::AllocateZeroed(kBlockSize)}},
                                          {{{0, 1}, Buffer::AllocateZeroed(2 * kBlockSize)}}}) {
    EXPECT_FALSE(ReadAllRuns(JoinParts(WriteParts(MakeDifferenceHeader(), runs))));
  }
  DifferenceHeader header = MakeDifferenceHeader();
  header.snapshot.name = "../x";
  EXPECT_EQ(ReadAllRuns(JoinParts(WriteParts(header, {}))).error().code, ErrorCode::kCorruption);
  header.version = 2;
  EXPECT_EQ(ReadAllRuns(JoinParts(WriteParts(header, {}))).error().code, ErrorCode::kUnsupported);
}

}  // namespace
}  // namespace walbd

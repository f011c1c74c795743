// Changes the metadata of a store image: superblocks, checkpoints, journal headers and checksum
// tables. The store must either refuse the image with an error or serve it without crashing.

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "base/codec.h"
#include "store/sector_stamp.h"
#include "tests/fuzz/fuzz_cluster.h"

// Replaces the function of ISA-L, so that every change has a valid CRC32C and reaches the parsers.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" unsigned crc32_iscsi(unsigned char* /*bytes*/, int /*size*/, unsigned /*previous*/) {
  return 0x5a5a5a5a;
}

namespace walbd::fuzz {
namespace {

constexpr int kMaxChangeCount = 8;
// A record may end with fields that are zero.
constexpr size_t kTrailingZeroCount = 24;

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct Image {
  FuzzCluster::Snapshot snapshot;
  std::vector<ByteRange> metadata_ranges;  // On the disk of node 0.
};

// The workload fills each block with one value, and a blank block of the journal has only zeros.
// Both have stamps in the journal.
bool IsMetadata(ByteSpan block) {
  for (size_t offset = 0; offset < kBlockSize; offset += kMinSectorSize) {
    if (std::ranges::count(block.subspan(offset, kSectorDataSize), block.front()) !=
        kSectorDataSize)
      return true;
  }
  return false;
}

Image TakeImage(FuzzCluster& cluster) {
  Image image{.snapshot = cluster.TakeSnapshot()};
  const sim::DiskImage& disk = image.snapshot.images[0];
  for (const uint64_t index : disk.ListAllocatedBlocks(0, UINT64_MAX)) {
    ByteSpan block(disk.GetBlock(index), kBlockSize);
    if (!IsMetadata(block)) continue;
    while (block.back() == 0 || (block.size() - 1) % kMinSectorSize >= kSectorDataSize)
      block = block.first(block.size() - 1);
    image.metadata_ranges.push_back({index * kBlockSize, block.size() + kTrailingZeroCount});
  }
  return image;
}

void WriteAndZero(FuzzCluster& cluster) {
  for (const uint64_t block : {0, 3, 300}) cluster.Write(block * kBlockSize, 4 * kBlockSize);
  cluster.WriteZeroes(kBlockSize, kBlockSize);
  cluster.GetSimulation().RunFor(50ms);
}

// Returns images with unflushed entries, with unstable entries and a record of the blocks that a
// peer has missed, and after a clean stop.
std::vector<Image> CreateImages() {
  FuzzCluster cluster(FuzzCluster::CreateSnapshot("node"));
  std::vector<Image> images;
  for (size_t index = 0; index < kReplicaCount; ++index) cluster.StartNode(index).value();
  cluster.StartWriter(AttachMode::kClient);
  WriteAndZero(cluster);
  images.push_back(TakeImage(cluster));

  cluster.KillNode(2);
  for (uint64_t total = 0; total <= kMinJournalSize; total += kMiB) cluster.Write(kMiB, kMiB);
  cluster.GetSimulation().RunFor(5s);
  cluster.StartWriter(AttachMode::kClient);
  WriteAndZero(cluster);
  cluster.KillNode(1);
  WriteAndZero(cluster);
  images.push_back(TakeImage(cluster));

  cluster.CloseNode(0);
  images.push_back(TakeImage(cluster));
  return images;
}

void ChangeInteger(FuzzInput& input, sim::Disk& disk, const std::vector<ByteRange>& ranges) {
  const ByteRange range = ranges[input.Take<uint16_t>() % ranges.size()];
  // A record's structure is at its start, and the rest is mostly block checksums.
  const uint64_t distance = input.TakeBool() ? input.Take() : input.Take<uint16_t>();
  const uint64_t offset = range.offset + distance % range.size;
  const size_t size = size_t{1} << (input.Take() % 4);
  uint64_t value = 0;
  std::ranges::copy(disk.ReadBytes(offset, size), reinterpret_cast<uint8_t*>(&value));
  const std::vector<uint8_t> bytes = Encode(IntegerMutation(input).Apply(value));
  disk.WriteBytes(offset, ByteSpan(bytes).first(size));
}

}  // namespace

void RunFuzzInput(FuzzInput& input) {
  static const std::vector<Image> kImages = CreateImages();
  const Image& image = kImages[input.Take() % kImages.size()];
  const bool has_peer = input.TakeBool();
  FuzzCluster cluster(image.snapshot);
  for (int count = 0; count < kMaxChangeCount && !input.IsEmpty(); ++count) {
    ChangeInteger(input, cluster.GetDisk(0), image.metadata_ranges);
  }
  if (!cluster.StartNode(0)) return;
  // The requests from index 3 on only read.
  for (uint8_t choice = 3; choice < 10; ++choice) cluster.SendAdminRequest(0, choice);
  if (has_peer) {
    cluster.StartNode(2).value();
    cluster.StartWriter(AttachMode::kClient);
    cluster.Read(0, 16 * kBlockSize);
    WriteAndZero(cluster);
  }
  cluster.GetSimulation().RunFor(2s);
  cluster.KillNode(0);
  std::ignore = cluster.StartNode(0);
}

}  // namespace walbd::fuzz

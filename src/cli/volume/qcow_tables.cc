#include "cli/volume/qcow_tables.h"

#include <fcntl.h>
#include <isa-l/igzip_lib.h>
#include <unistd.h>
#include <zstd.h>

#include <bit>
#include <memory>
#include <vector>

#include "base/units.h"
#include "cli/volume/data_file.h"
#include "config/files.h"
#include "io/file_descriptor.h"

namespace walbd {
namespace {

constexpr uint64_t kQcowSectorSize = 512;
// Of qcow2 version 3.
constexpr uint64_t kIncompatibleFeaturesOffset = 72;
constexpr uint64_t kZstdCompressionFeature = 8;
constexpr uint64_t kExtendedL2Feature = 16;

class QcowChecker {
 public:
  QcowChecker(DataFile file, bool is_version_1)
      : file_(std::move(file)),
        descriptor_(open(file_.path.c_str(), O_RDONLY | O_CLOEXEC)),
        is_version_1_(is_version_1) {}

  Status CheckTables() {
    const auto header = ReadArray<uint64_t>(0, 6);
    if (!header) return std::unexpected(header.error());
    cluster_bits_ = (is_version_1_ ? (*header)[4] >> 56 : (*header)[2]) % 32;
    uint64_t l1_entry_count = static_cast<uint32_t>((*header)[4]);
    uint64_t l2_word_count = (uint64_t{1} << cluster_bits_) / sizeof(uint64_t);
    uint64_t offset_mask = 0x00ff'ffff'ffff'fe00;
    if (is_version_1_) {
      l2_word_count = uint64_t{1} << (((*header)[4] >> 48) % 32);
      l1_entry_count = DivideRoundingUp((*header)[3], l2_word_count << cluster_bits_);
      offset_mask = UINT64_MAX;
    }
    if (const auto version = static_cast<uint32_t>((*header)[0]); version >= 3) {
      const auto features = ReadArray<uint64_t>(kIncompatibleFeaturesOffset, 1);
      if (!features) return std::unexpected(features.error());
      features_ = features->front();
    }
    const auto l1_table = ReadArray<uint64_t>((*header)[5], l1_entry_count);
    if (!l1_table) return std::unexpected(l1_table.error());
    for (const uint64_t entry : *l1_table) {
      if ((entry & offset_mask) == 0) continue;
      if (Status intact = CheckL2Table(entry & offset_mask, l2_word_count); !intact) return intact;
    }
    return {};
  }

 private:
  template <typename Integer>
  Result<std::vector<Integer>> ReadArray(uint64_t offset, size_t count) const {
    const size_t size = count * sizeof(Integer);
    if (Status exists = CheckRangeExists(file_, offset, size); !exists) {
      return std::unexpected(exists.error());
    }
    std::vector<Integer> values(count);
    if (pread(descriptor_.Get(), values.data(), size, static_cast<off_t>(offset)) !=
        static_cast<ssize_t>(size)) {
      return MakeFileError("read", file_.path);
    }
    for (Integer& value : values) value = std::byteswap(value);
    return values;
  }

  Status CheckL2Table(uint64_t offset, uint64_t word_count) const {
    const auto words = ReadArray<uint64_t>(offset, word_count);
    if (!words) return std::unexpected(words.error());
    const size_t words_per_entry = (features_ & kExtendedL2Feature) != 0 ? 2 : 1;
    const uint64_t compressed_flag = uint64_t{1} << (is_version_1_ ? 63 : 62);
    for (size_t index = 0; index < word_count; index += words_per_entry) {
      const uint64_t entry = (*words)[index];
      if ((entry & compressed_flag) == 0) continue;
      if (Status intact = CheckCompressedCluster(entry % compressed_flag); !intact) return intact;
    }
    return {};
  }

  Status CheckCompressedCluster(uint64_t descriptor) const {
    const uint64_t offset_bits = ((is_version_1_ ? 63 : 70) - cluster_bits_) % 64;
    const uint64_t offset = descriptor % (uint64_t{1} << offset_bits);
    const uint64_t size_field = descriptor >> offset_bits;
    if (is_version_1_) return CheckRangeExists(file_, offset, size_field);
    // qcow2 counts sectors, and an intact file may end inside the last one.
    const uint64_t max_size = ((size_field + 1) * kQcowSectorSize) - (offset % kQcowSectorSize);
    Status exists = CheckRangeExists(file_, offset, max_size);
    const uint64_t file_size = file_.size_bytes.value_or(0);
    if (exists || offset >= file_size || offset + max_size - file_size >= kQcowSectorSize) {
      return exists;
    }
    const auto bytes = ReadArray<uint8_t>(offset, file_size - offset);
    if (!bytes) return std::unexpected(bytes.error());
    const bool is_complete =
        (features_ & kZstdCompressionFeature) != 0
            ? ZSTD_isError(ZSTD_findFrameCompressedSize(bytes->data(), bytes->size())) == 0
            : InflatesToCluster(*bytes);
    return is_complete ? Status() : exists;
  }

  bool InflatesToCluster(std::vector<uint8_t> input) const {
    std::vector<uint8_t> output(size_t{1} << cluster_bits_);
    const auto state = std::make_unique<inflate_state>();
    isal_inflate_init(state.get());
    state->next_in = input.data();
    state->avail_in = static_cast<uint32_t>(input.size());
    state->next_out = output.data();
    state->avail_out = static_cast<uint32_t>(output.size());
    return isal_inflate(state.get()) == ISAL_DECOMP_OK && state->avail_out == 0;
  }

  DataFile file_;
  FileDescriptor descriptor_;
  bool is_version_1_;
  uint64_t cluster_bits_ = 0;
  uint64_t features_ = 0;
};

}  // namespace

Status CheckQcowTables(const std::string& path, const std::string& qemu_driver) {
  DataFile file = MeasureFile(path);
  if ((qemu_driver != "qcow" && qemu_driver != "qcow2") || !file.size_bytes) return {};
  return QcowChecker(std::move(file), qemu_driver == "qcow").CheckTables();
}

}  // namespace walbd

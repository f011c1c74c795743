#pragma once

// Raw disk images in files, block devices and pipes. The path "-" is stdin or stdout.

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "io/file_descriptor.h"

namespace walbd {

inline constexpr const char* kStandardStreamPath = "-";

// Whether an image that is written to `path` goes to stdout, under whichever name.
bool IsStandardOutput(const std::string& path);

struct ImageExtent {
  uint64_t offset = 0;
  Buffer data;
};

// Returns the runs of blocks in `extent` that are not all zeros. It consists of whole blocks.
std::vector<ImageExtent> RemoveZeroBlocks(const ImageExtent& extent);

class ImageReader {
 public:
  // `expected_size` is required for a pipe, whose early end is otherwise undetectable.
  static Result<ImageReader> Open(const std::string& path, std::optional<uint64_t> expected_size);

  uint64_t GetSize() const { return size_bytes_; }
  // Returns the name of the container or compression format whose signature starts the image, if
  // any. A pipe is not examined.
  std::optional<std::string_view> DetectFormat() const;
  // Returns the next whole blocks, skipping the holes of a file and padding the last block with
  // zeros. They are empty at the end. Fails if the image turns out to have another size.
  Result<ImageExtent> ReadNext();

 private:
  ImageReader() = default;

  // Returns fewer bytes than `output` holds only at the end of the input.
  Result<size_t> ReadFully(std::span<uint8_t> output);
  Status SkipHole();

  std::string path_;
  FileDescriptor descriptor_;
  bool is_regular_file_ = false;
  uint64_t size_bytes_ = 0;
  uint64_t offset_ = 0;
};

// A regular file is written sparsely under a temporary name, which Finish replaces with `path` and
// the destructor otherwise removes. Anything else is written in place, zeros included.
class ImageWriter {
 public:
  // Fails if `path` is an existing file or a block device, unless `may_overwrite` is set.
  static Result<std::unique_ptr<ImageWriter>> Create(const std::string& path, uint64_t size_bytes,
                                                     bool may_overwrite);
  ImageWriter(const ImageWriter&) = delete;
  ImageWriter& operator=(const ImageWriter&) = delete;
  ~ImageWriter();

  // Extents are whole blocks in ascending order. What lies between them reads as zeros.
  Status Write(const ImageExtent& extent);
  // Completes the image and makes it durable.
  Status Finish();

 private:
  ImageWriter(std::string path, uint64_t size_bytes, bool may_overwrite);

  Status CreateTemporaryFile();
  Status OpenInPlace(bool is_block_device);
  Status AdvanceTo(uint64_t offset);
  Status WriteFully(ByteSpan bytes);

  std::filesystem::path path_;
  uint64_t size_bytes_;
  bool may_overwrite_;
  std::string temporary_path_;  // Empty when writing in place, and after Finish.
  FileDescriptor descriptor_;
  uint64_t offset_ = 0;
};

}  // namespace walbd

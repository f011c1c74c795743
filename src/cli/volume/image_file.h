#pragma once

// Raw disk images in files, block devices and pipes. The path "-" is stdin or stdout.

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "cli/volume/image_format.h"
#include "io/file_descriptor.h"

namespace walbd {

inline constexpr const char* kStandardStreamPath = "-";

// Whether an image that is written to `path` goes to stdout, under whichever name.
bool IsStandardOutput(const std::string& path);

// Whether an image that is read from `path` can be read only once.
bool IsPipe(const std::string& path);

struct ImageExtent {
  uint64_t offset = 0;
  Buffer data;
};

// Returns the runs of blocks in `extent` that are not all zeros. The first and the last block may
// be partial.
std::vector<ImageExtent> RemoveZeroBlocks(const ImageExtent& extent);

// Returns fewer bytes than `output` holds only at the end of the input. Fails after an
// interruption. `name` is for errors.
Result<size_t> ReadFully(const FileDescriptor& descriptor, const std::string& name,
                         std::span<uint8_t> output);

// The content of a disk.
class ImageSource {
 public:
  virtual ~ImageSource() = default;

  virtual uint64_t GetSize() const = 0;
  // Extents do not overlap, and what none covers is zeros. The data is empty at the end.
  virtual Result<ImageExtent> ReadNext() = 0;
};

class ImageReader final : public ImageSource {
 public:
  // `expected_size` is required for a pipe, whose early end is otherwise undetectable. It waits for
  // the pipe's first bytes.
  static Result<std::unique_ptr<ImageReader>> Open(const std::string& path,
                                                   std::optional<uint64_t> expected_size);

  const std::string& GetPath() const { return path_; }
  const ImageEnds& GetEnds() const { return ends_; }
  // Fails as CheckImageIsRaw does. If only a pipe's footer shows the format, ReadNext fails at the
  // end instead.
  Status RequireRawFormat();

  uint64_t GetSize() const override { return ends_.size_bytes; }
  // Returns whole blocks, skipping the holes of a file and padding the last block with zeros. Fails
  // if the image turns out to have another size.
  Result<ImageExtent> ReadNext() override;

 private:
  ImageReader() = default;

  Status ReadEnds();
  Result<ImageExtent> CheckEnd();
  Status SkipHole();

  std::string path_;
  FileDescriptor descriptor_;
  bool is_regular_file_ = false;
  bool is_pipe_ = false;
  bool requires_raw_format_ = false;
  ImageEnds ends_;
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

  // It precedes the first Write. Fails if the target is a smaller block device.
  Status SetSize(uint64_t size_bytes);
  // Extents are whole blocks in ascending order. What lies between them reads as zeros.
  Status Write(const ImageExtent& extent);
  // Extends a file that is no image, and whose size is 0 at first. It excludes Write.
  Status Append(ByteSpan bytes);
  // Completes the image and makes it durable.
  Status Finish();

 private:
  ImageWriter(std::string path, uint64_t size_bytes, bool may_overwrite);

  Status CreateTemporaryFile(std::filesystem::path target);
  Status OpenInPlace(bool is_block_device);
  Status AdvanceTo(uint64_t offset);
  Status WriteFully(ByteSpan bytes);

  std::filesystem::path path_;
  uint64_t size_bytes_;
  bool may_overwrite_;
  std::optional<uint64_t> device_size_;  // Of a block device.
  std::string temporary_path_;           // Empty when writing in place, and after Finish.
  FileDescriptor descriptor_;
  uint64_t offset_ = 0;
};

}  // namespace walbd

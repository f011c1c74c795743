#include "cli/volume/image_file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <utility>

#include "base/units.h"
#include "base/zero_check.h"
#include "cli/volume/interruption.h"
#include "config/files.h"

namespace walbd {
namespace {

constexpr int kInterruptionCheckIntervalMs = 100;
constexpr uint64_t kChunkSize = 1 * kMiB;

FileDescriptor DuplicateDescriptor(int descriptor) {
  return FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
}

std::unexpected<Error> MakeExistsError(const std::string& path) {
  return MakeError(ErrorCode::kAlreadyExists, "'{}' exists: pass --overwrite to replace it", path);
}

// Leaves the position at the start.
Result<uint64_t> MeasureSize(const FileDescriptor& descriptor, const std::string& path) {
  const off_t size = lseek(descriptor.Get(), 0, SEEK_END);
  if (size < 0 || lseek(descriptor.Get(), 0, SEEK_SET) < 0) return MakeFileError("seek in", path);
  return size;
}

// Returns how much of a seekable stdin another program has read. The rest is read like a pipe.
off_t GetConsumedSize(const std::string& path) {
  return path == kStandardStreamPath ? std::max<off_t>(lseek(STDIN_FILENO, 0, SEEK_CUR), 0) : 0;
}

// Returns an absolute path that is not a symbolic link. The file need not exist.
Result<std::filesystem::path> FollowSymbolicLinks(const std::string& path) {
  constexpr int kMaxLinkCount = 40;  // As in Linux.
  std::error_code error;
  std::filesystem::path current = std::filesystem::absolute(path, error);
  for (int count = 0; count <= kMaxLinkCount; ++count) {
    const std::filesystem::path target = std::filesystem::read_symlink(current, error);
    if (error) return current;
    current = current.parent_path() / target;
  }
  errno = ELOOP;
  return MakeFileError("create", path);
}

}  // namespace

bool IsStandardOutput(const std::string& path) {
  struct stat image{};
  struct stat output{};
  return path == kStandardStreamPath ||
         (stat(path.c_str(), &image) == 0 && fstat(STDOUT_FILENO, &output) == 0 &&
          image.st_dev == output.st_dev && image.st_ino == output.st_ino);
}

bool IsPipe(const std::string& path) {
  if (GetConsumedSize(path) > 0) return true;
  struct stat attributes{};
  const int result = path == kStandardStreamPath ? fstat(STDIN_FILENO, &attributes)
                                                 : stat(path.c_str(), &attributes);
  const mode_t mode = attributes.st_mode;
  return result == 0 && !S_ISREG(mode) && !S_ISBLK(mode) && !S_ISDIR(mode);
}

std::vector<ImageExtent> RemoveZeroBlocks(const ImageExtent& extent) {
  std::vector<ImageExtent> runs;
  for (size_t position = 0, size = 0; position < extent.data.size(); position += size) {
    const uint64_t offset = extent.offset + position;
    size = std::min(kBlockSize - offset % kBlockSize, extent.data.size() - position);
    if (IsAllZero(extent.data.span().subspan(position, size))) continue;
    Buffer block = extent.data.Slice(position, size);
    if (runs.empty() || !runs.back().data.TryExtend(block)) {
      runs.push_back({offset, std::move(block)});
    }
  }
  return runs;
}

Result<size_t> ReadFully(const FileDescriptor& descriptor, const std::string& name,
                         std::span<uint8_t> output) {
  size_t total_size = 0;
  while (total_size < output.size()) {
    if (Status running = CheckInterruption(); !running) return std::unexpected(running.error());
    // A signal that arrives between the check and a blocking read would not interrupt the read.
    pollfd request{.fd = descriptor.Get(), .events = POLLIN};
    if (poll(&request, 1, kInterruptionCheckIntervalMs) <= 0) continue;
    const ssize_t size = read(descriptor.Get(), &output[total_size], output.size() - total_size);
    if (size == 0) break;
    if (size < 0 && errno != EINTR) return MakeFileError("read", name);
    total_size += std::max<ssize_t>(size, 0);
  }
  return total_size;
}

Result<std::unique_ptr<ImageReader>> ImageReader::Open(const std::string& path,
                                                       std::optional<uint64_t> expected_size) {
  std::unique_ptr<ImageReader> reader(new ImageReader());
  reader->path_ = path;
  reader->descriptor_ = path == kStandardStreamPath
                            ? DuplicateDescriptor(STDIN_FILENO)
                            : FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat attributes{};
  if (!reader->descriptor_.IsValid() || fstat(reader->descriptor_.Get(), &attributes) != 0) {
    return MakeFileError("open", path);
  }
  reader->is_regular_file_ = S_ISREG(attributes.st_mode);
  reader->is_pipe_ = !reader->is_regular_file_ && !S_ISBLK(attributes.st_mode);
  if (!reader->is_pipe_) {
    const off_t consumed_size = GetConsumedSize(path);
    Result<uint64_t> size = MeasureSize(reader->descriptor_, path);
    if (!size) return std::unexpected(size.error());
    if (consumed_size > 0) {
      if (lseek(STDIN_FILENO, consumed_size, SEEK_SET) < 0) return MakeFileError("seek in", path);
      *size -= std::min<uint64_t>(*size, consumed_size);
      reader->is_pipe_ = true;
      reader->is_regular_file_ = false;
    }
    if (expected_size.value_or(*size) != *size) {
      return MakeError(ErrorCode::kInvalidArgument, "image '{}' has {} bytes, but --size is {}",
                       path, *size, expected_size.value_or(0));
    }
    expected_size = *size;
  } else if (S_ISDIR(attributes.st_mode)) {
    return MakeError(ErrorCode::kInvalidArgument, "'{}' is a directory, not an image", path);
  } else if (!expected_size) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "'{}' is not a file or a block device: pass its exact size with --size", path);
  }
  if (expected_size == 0) return MakeError(ErrorCode::kInvalidArgument, "'{}' is empty", path);
  reader->ends_.size_bytes = expected_size.value_or(0);
  if (Status status = reader->ReadEnds(); !status) return std::unexpected(status.error());
  return reader;
}

Status ImageReader::ReadEnds() {
  std::array<uint8_t, kImageHeaderSize> bytes{};
  const Result<size_t> header_size =
      ReadFully(descriptor_, path_, std::span(bytes).first(std::min(bytes.size(), GetSize())));
  if (!header_size) return std::unexpected(header_size.error());
  ends_.header.assign(bytes.begin(), bytes.begin() + *header_size);
  if (is_pipe_) return {};
  ends_.footer.resize(std::min(kImageFooterSize, GetSize()));
  const auto footer_offset = static_cast<off_t>(GetSize() - ends_.footer.size());
  if (pread(descriptor_.Get(), ends_.footer.data(), ends_.footer.size(), footer_offset) < 0 ||
      lseek(descriptor_.Get(), 0, SEEK_SET) < 0) {
    return MakeFileError("read", path_);
  }
  return {};
}

Status ImageReader::RequireRawFormat() {
  requires_raw_format_ = true;
  return CheckImageIsRaw(path_, ends_);
}

Result<ImageExtent> ImageReader::ReadNext() {
  if (Status skipped = SkipHole(); !skipped) return std::unexpected(skipped.error());
  const uint64_t size = std::min(kChunkSize, GetSize() - offset_);
  if (size == 0) return CheckEnd();
  const Buffer data = Buffer::Allocate(RoundUp(size, kBlockSize));
  const std::span<uint8_t> bytes = data.span().first(size);
  const size_t header_size = is_pipe_ && offset_ == 0 ? ends_.header.size() : 0;
  std::copy_n(ends_.header.begin(), header_size, bytes.begin());
  const Result<size_t> read_size = ReadFully(descriptor_, path_, bytes.subspan(header_size));
  if (!read_size) return std::unexpected(read_size.error());
  if (header_size + *read_size < size) {
    return MakeError(ErrorCode::kInvalidArgument, "image '{}' ended after {} of {} bytes", path_,
                     offset_ + header_size + *read_size, GetSize());
  }
  if (is_pipe_) {
    const std::span<uint8_t> last_bytes = bytes.last(std::min(kImageFooterSize, size));
    ends_.footer.append(last_bytes.begin(), last_bytes.end());
    ends_.footer.erase(0, ends_.footer.size() - std::min(kImageFooterSize, ends_.footer.size()));
  }
  std::ranges::fill(data.span().subspan(size), 0);
  return ImageExtent{std::exchange(offset_, offset_ + size), data};
}

Result<ImageExtent> ImageReader::CheckEnd() {
  std::array<uint8_t, 1> excess{};
  const Result<size_t> excess_size = ReadFully(descriptor_, path_, excess);
  if (!excess_size) return std::unexpected(excess_size.error());
  if (*excess_size != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "image '{}' has more than {} bytes", path_,
                     GetSize());
  }
  const Status is_raw = requires_raw_format_ ? CheckImageIsRaw(path_, ends_) : Status();
  if (!is_raw) return std::unexpected(is_raw.error());
  return ImageExtent{.offset = offset_};
}

Status ImageReader::SkipHole() {
  if (!is_regular_file_ || offset_ == GetSize()) return {};
  off_t data_offset = lseek(descriptor_.Get(), static_cast<off_t>(offset_), SEEK_DATA);
  // ENXIO also means that the file has shrunk, which reading its last block then reveals.
  if (data_offset < 0 && errno == ENXIO) data_offset = static_cast<off_t>(GetSize());
  if (data_offset < 0) return MakeFileError("seek in", path_);
  offset_ = std::min<uint64_t>(data_offset, GetSize() - 1) / kBlockSize * kBlockSize;
  if (lseek(descriptor_.Get(), static_cast<off_t>(offset_), SEEK_SET) >= 0) return {};
  return MakeFileError("seek in", path_);
}

ImageWriter::ImageWriter(std::string path, uint64_t size_bytes, bool may_overwrite)
    : path_(std::move(path)), size_bytes_(size_bytes), may_overwrite_(may_overwrite) {}

ImageWriter::~ImageWriter() {
  if (!temporary_path_.empty()) unlink(temporary_path_.c_str());
}

Result<std::unique_ptr<ImageWriter>> ImageWriter::Create(const std::string& path,
                                                         uint64_t size_bytes, bool may_overwrite) {
  std::unique_ptr<ImageWriter> writer(new ImageWriter(path, size_bytes, may_overwrite));
  struct stat attributes{};
  const bool exists = path != kStandardStreamPath && stat(path.c_str(), &attributes) == 0;
  const bool is_regular_file = S_ISREG(attributes.st_mode);
  const bool is_block_device = S_ISBLK(attributes.st_mode);
  if ((is_regular_file || is_block_device) && !may_overwrite) return MakeExistsError(path);
  const Result<std::filesystem::path> target =
      path == kStandardStreamPath ? path : FollowSymbolicLinks(path);
  if (!target) return std::unexpected(target.error());
  // A link in /proc may lead to a file that has no name to replace.
  std::error_code error;
  const bool is_in_place =
      path == kStandardStreamPath ||
      (exists && (!is_regular_file || !std::filesystem::equivalent(path, *target, error)));
  const Status opened =
      is_in_place ? writer->OpenInPlace(is_block_device) : writer->CreateTemporaryFile(*target);
  if (!opened) return std::unexpected(opened.error());
  return writer;
}

Status ImageWriter::CreateTemporaryFile(std::filesystem::path target) {
  path_ = std::move(target);  // A symbolic link keeps pointing to the image.
  std::string temporary_path = path_.string() + ".partial-XXXXXX";
  descriptor_ = FileDescriptor(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!descriptor_.IsValid()) return MakeFileError("create", path_);
  temporary_path_ = std::move(temporary_path);
  return {};
}

Status ImageWriter::OpenInPlace(bool is_block_device) {
  // O_EXCL refuses a block device that is mounted.
  const int flags = O_WRONLY | O_TRUNC | O_CLOEXEC | (is_block_device ? O_EXCL : 0);
  descriptor_ = path_ == kStandardStreamPath ? DuplicateDescriptor(STDOUT_FILENO)
                                             : FileDescriptor(open(path_.c_str(), flags));
  if (!descriptor_.IsValid()) return MakeFileError("open", path_);
  if (isatty(descriptor_.Get()) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "refusing to write an image to a terminal");
  }
  if (!is_block_device) return {};
  const Result<uint64_t> device_size = MeasureSize(descriptor_, path_);
  if (!device_size) return std::unexpected(device_size.error());
  device_size_ = *device_size;
  return SetSize(size_bytes_);
}

Status ImageWriter::SetSize(uint64_t size_bytes) {
  size_bytes_ = size_bytes;
  if (!device_size_ || *device_size_ >= size_bytes_) return {};
  return MakeError(ErrorCode::kNoSpace, "device '{}' has {} bytes, and the volume has {}",
                   path_.string(), *device_size_, size_bytes_);
}

Status ImageWriter::Write(const ImageExtent& extent) {
  for (const ImageExtent& run : RemoveZeroBlocks(extent)) {
    if (Status advanced = AdvanceTo(run.offset); !advanced) return advanced;
    if (Status written = WriteFully(run.data.span()); !written) return written;
  }
  return {};
}

Status ImageWriter::Append(ByteSpan bytes) {
  size_bytes_ += bytes.size();
  return WriteFully(bytes);
}

Status ImageWriter::AdvanceTo(uint64_t offset) {
  WALBD_CHECK(offset >= offset_);
  if (offset == offset_) return {};
  if (!temporary_path_.empty()) {
    offset_ = offset;
    if (lseek(descriptor_.Get(), static_cast<off_t>(offset), SEEK_SET) >= 0) return {};
    return MakeFileError("seek in", path_);
  }
  const Buffer zeros = Buffer::AllocateZeroed(std::min(kChunkSize, offset - offset_));
  Status status;
  while (status && offset_ < offset) {
    status = WriteFully(zeros.span().first(std::min(zeros.size(), offset - offset_)));
  }
  return status;
}

Status ImageWriter::WriteFully(ByteSpan bytes) {
  offset_ += bytes.size();
  while (!bytes.empty()) {
    if (Status running = CheckInterruption(); !running) return running;
    const ssize_t size = write(descriptor_.Get(), bytes.data(), bytes.size());
    if (size < 0 && errno != EINTR) return MakeFileError("write", path_);
    bytes = bytes.subspan(std::max<ssize_t>(size, 0));
  }
  return {};
}

Status ImageWriter::Finish() {
  if (temporary_path_.empty()) {
    if (Status advanced = AdvanceTo(size_bytes_); !advanced) return advanced;
  } else if (ftruncate(descriptor_.Get(), static_cast<off_t>(size_bytes_)) != 0) {
    return MakeFileError("extend", path_);
  }
  // A pipe has nothing to sync.
  if (fsync(descriptor_.Get()) != 0 && errno != EINVAL) return MakeFileError("sync", path_);
  if (temporary_path_.empty()) return {};
  // The name may have appeared during the copy. NFS does not support RENAME_NOREPLACE.
  if (!may_overwrite_ && access(path_.c_str(), F_OK) == 0) return MakeExistsError(path_);
  if (rename(temporary_path_.c_str(), path_.c_str()) != 0) return MakeFileError("create", path_);
  temporary_path_.clear();
  const FileDescriptor directory(open(path_.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (!directory.IsValid() || fsync(directory.Get()) != 0) {
    return MakeFileError("sync", path_.parent_path());
  }
  return {};
}

}  // namespace walbd

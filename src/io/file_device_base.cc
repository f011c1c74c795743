#include "io/file_device_base.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <string_view>

#include "base/units.h"
#include "base/zero_check.h"
#include "io/system_error.h"

namespace walbd {

using Type = FileOperation::Type;

FileOperation::Vectors FileOperation::GetVectors() const {
  Vectors vectors;
  uint64_t skipped_size = transferred_size;
  for (const Buffer& buffer : buffers) {
    if (skipped_size >= buffer.size()) {
      skipped_size -= buffer.size();
      continue;
    }
    const std::span<uint8_t> bytes = buffer.span().subspan(std::exchange(skipped_size, 0));
    if (!vectors.empty() &&
        static_cast<uint8_t*>(vectors.back().iov_base) + vectors.back().iov_len == bytes.data()) {
      vectors.back().iov_len += bytes.size();
    } else if (vectors.size() < IOV_MAX) {
      vectors.push_back({.iov_base = bytes.data(), .iov_len = bytes.size()});
    } else {
      break;
    }
  }
  return vectors;
}

void FileDeviceBase::Read(uint64_t offset, Buffer destination, Callback<Status> done) {
  FileOperation operation{.type = Type::kRead, .offset = offset, .done = std::move(done)};
  operation.buffers.push_back(std::move(destination));
  ValidateAndExecute(std::move(operation));
}

void FileDeviceBase::Write(uint64_t offset, BufferList data, Durability durability,
                           Callback<Status> done) {
  const Type type = durability == Durability::kOnCompletion ? Type::kDurableWrite : Type::kWrite;
  ValidateAndExecute(
      {.type = type, .offset = offset, .buffers = std::move(data), .done = std::move(done)});
}

void FileDeviceBase::Sync(Callback<Status> done) {
  Execute({.type = Type::kSync, .done = std::move(done)});
}

void FileDeviceBase::Discard(uint64_t offset, uint64_t size, Callback<Status> done) {
  ValidateAndExecute(
      {.type = Type::kDiscard, .offset = offset, .size = size, .done = std::move(done)});
}

// It fails on a block device or a full file system, and the writes then find that out themselves.
void FileDeviceBase::Preallocate(uint64_t offset, uint64_t size) {
  if (file_.is_on_tmpfs) return;  // tmpfs has no extents.
  Execute(
      {.type = Type::kPreallocate, .offset = offset, .size = size, .done = [](const Status&) {}});
}

std::optional<uint64_t> FileDeviceBase::FindAllocatedOffset(uint64_t offset) {
  // A file system that does not track holes reports the whole file as data.
  const off_t hole_offset = ::lseek(GetDescriptor(), 0, SEEK_HOLE);
  if (hole_offset < 0 || std::cmp_greater_equal(hole_offset, file_.size)) return std::nullopt;
  const off_t data_offset = ::lseek(GetDescriptor(), static_cast<off_t>(offset), SEEK_DATA);
  if (data_offset < 0) return std::nullopt;
  return data_offset;
}

Status FileDeviceBase::ErasePartialBlock() {
  const int descriptor = GetDescriptor();
  const auto offset = static_cast<off_t>(file_.size);
  if (::lseek(descriptor, 0, SEEK_END) == offset) return {};
  const int flags = ::fcntl(descriptor, F_GETFL);
  std::array<uint8_t, kBlockSize> bytes{};
  // Direct I/O cannot transfer a part of a sector.
  bool has_succeeded = ::fcntl(descriptor, F_SETFL, flags & ~O_DIRECT) == 0;
  const ssize_t size = ::pread(descriptor, bytes.data(), bytes.size(), offset);
  if (has_succeeded && !IsAllZero(bytes)) {
    bytes.fill(0);
    has_succeeded =
        ::pwrite(descriptor, bytes.data(), size, offset) == size && ::fdatasync(descriptor) == 0;
  }
  if (has_succeeded && size >= 0 && ::fcntl(descriptor, F_SETFL, flags) == 0) return {};
  return MakeSystemError(errno, "cannot erase the last sectors of " + file_.path);
}

void FileDeviceBase::ValidateAndExecute(FileOperation operation) {
  // tmpfs accepts misaligned requests that a disk rejects, so the kernel cannot be left to check.
  const bool is_write = operation.type == Type::kWrite || operation.type == Type::kDurableWrite;
  const uint64_t alignment_mask = (is_write ? file_.physical_sector_size : kBlockSize) - 1;
  for (const Buffer& buffer : operation.buffers) {
    WALBD_CHECK(((reinterpret_cast<uintptr_t>(buffer.data()) | buffer.size()) & alignment_mask) ==
                0);
    operation.size += buffer.size();
  }
  WALBD_CHECK(((operation.offset | operation.size) & alignment_mask) == 0);
  if (operation.offset > file_.size || operation.size > file_.size - operation.offset) {
    completions_.Push(
        std::move(operation.done),
        MakeError(ErrorCode::kInvalidArgument, "{} bytes at offset {} exceed the {} bytes of {}",
                  operation.size, operation.offset, file_.size, file_.path));
  } else if (operation.size == 0) {
    completions_.Push(std::move(operation.done), {});
  } else {
    Execute(std::move(operation));
  }
}

bool FileDeviceBase::ApplyResult(FileOperation& operation, int64_t result) {
  if (result == -EINTR) return false;
  if (operation.type == Type::kDiscard && result == -EOPNOTSUPP) result = 0;
  if (!operation.buffers.empty() && result >= 0) {
    operation.transferred_size += result;
    if (result == 0) {
      result = -ENODATA;  // The file has been truncated.
    } else if (operation.transferred_size < operation.size) {
      return false;
    }
  }
  operation.buffers.clear();
  completions_.Push(std::move(operation.done),
                    result < 0 ? MakeFailure(operation, static_cast<int>(-result)) : Status());
  return true;
}

Status FileDeviceBase::MakeFailure(const FileOperation& operation, int error_number) const {
  // Linux sets the capacity of a dead disk to 0, and fails a write beyond it with ENOSPC.
  uint64_t capacity = 0;
  if (error_number == ENOSPC && ::ioctl(file_.descriptor.Get(), BLKGETSIZE64, &capacity) == 0 &&
      capacity < file_.size) {
    return MakeError(ErrorCode::kIo,
                     "{} has died or shrunk: its capacity is {} bytes instead of {}", file_.path,
                     capacity, file_.size);
  }
  if (operation.type == Type::kSync) {
    return MakeSystemError(error_number, "cannot sync " + file_.path);
  }
  std::string_view verb = "write";
  if (operation.type == Type::kRead) verb = "read";
  if (operation.type == Type::kDiscard) verb = "discard";
  return MakeSystemError(error_number, fmt::format("cannot {} {} bytes at offset {} of {}", verb,
                                                   operation.size, operation.offset, file_.path));
}

}  // namespace walbd

#include "io/file_device.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cerrno>
#include <filesystem>
#include <thread>
#include <tuple>
#include <utility>

#include "base/units.h"
#include "io/ring_device.h"
#include "io/system_error.h"
#include "io/tmpfs_device.h"

namespace walbd {
namespace {

// The kernel keeps a killed process's lock until its last disk operation has completed. Waiting for
// that also keeps such a write from landing after recovery has read the disk.
constexpr Duration kLockTimeout = 2s;
constexpr Duration kLockRetryInterval = 10ms;

// /dev is in memory, so a regular file there would look like a disk and be lost at the next boot.
bool IsDevicePath(const std::string& path) {
  std::error_code ignored;  // Opening the path reports it.
  const std::string resolved_path = std::filesystem::weakly_canonical(path, ignored);
  return resolved_path.starts_with("/dev/") && !resolved_path.starts_with("/dev/shm/");
}

Result<FileDescriptor> OpenAndLock(const std::string& path, bool may_create) {
  struct stat status{};
  const bool is_block_device = ::stat(path.c_str(), &status) == 0 && S_ISBLK(status.st_mode);
  if (!is_block_device && IsDevicePath(path)) {
    return MakeError(ErrorCode::kNotFound, "cannot open {}: there is no such block device", path);
  }
  // On a block device, O_EXCL fails if it is mounted or otherwise claimed. It replaces the flock,
  // which would make udev defer the device's events.
  int flags = O_RDWR | O_CLOEXEC | O_NOCTTY;
  if (is_block_device || may_create) flags |= is_block_device ? O_EXCL : O_CREAT;
  for (Duration waited{}; waited < kLockTimeout; waited += kLockRetryInterval) {
    FileDescriptor descriptor(::open(path.c_str(), flags, S_IRUSR | S_IWUSR));
    if (descriptor.IsValid() &&
        (is_block_device || ::flock(descriptor.Get(), LOCK_EX | LOCK_NB) == 0)) {
      return descriptor;
    }
    if (errno != EBUSY && errno != EWOULDBLOCK) {
      return MakeSystemError(errno, "cannot open " + path);
    }
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return MakeError(ErrorCode::kConflict, "cannot open {}: it is in use by another {}", path,
                   is_block_device ? "process or is mounted" : "process or store");
}

// Whoever created the file may not have synced its name, or may have been killed before it did.
Status SyncParentDirectory(const std::string& path) {
  std::error_code error;
  const std::filesystem::path parent = std::filesystem::canonical(path, error).parent_path();
  if (error) return MakeSystemError(error.value(), "cannot resolve " + path);
  const FileDescriptor directory(::open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.IsValid() && ::fsync(directory.Get()) == 0) return {};
  return MakeSystemError(errno, "cannot sync the directory of " + path);
}

Result<uint64_t> GetBlockDeviceSize(const DeviceFile& file) {
  uint64_t size = 0;
  int sector_size = 0;
  if (::ioctl(file.descriptor.Get(), BLKGETSIZE64, &size) != 0 ||
      ::ioctl(file.descriptor.Get(), BLKSSZGET, &sector_size) != 0) {
    return MakeSystemError(errno, "cannot get the size of " + file.path);
  }
  if (std::cmp_greater(sector_size, kBlockSize)) {
    return MakeError(ErrorCode::kUnsupported, "{} has sectors of {} bytes; the maximum is {}",
                     file.path, sector_size, kBlockSize);
  }
  return size;
}

// A drive that emulates 512-byte sectors, and a RAID or a zvol, rewrite a larger unit for a small
// write. The kernel reports that unit as the physical sector size or as the minimum I/O size.
bool HasSmallPhysicalSectors(int descriptor) {
  unsigned int sector_size = 0;
  unsigned int min_io_size = 0;
  return ::ioctl(descriptor, BLKPBSZGET, &sector_size) == 0 && sector_size == kMinSectorSize &&
         ::ioctl(descriptor, BLKIOMIN, &min_io_size) == 0 && min_io_size <= kMinSectorSize;
}

// With copy-on-write, as on btrfs, a journal write needs free space, so a full file system could
// not record a deletion. The flag takes effect only on an empty file. Other file systems refuse it.
void DisableCopyOnWrite(int descriptor) {
  int flags = 0;
  if (::ioctl(descriptor, FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_NOCOW_FL;
  std::ignore = ::ioctl(descriptor, FS_IOC_SETFLAGS, &flags);
}

Result<uint64_t> GetOrSetSize(const DeviceFile& file, const struct stat& status,
                              std::optional<uint64_t> create_size) {
  if (S_ISBLK(status.st_mode)) return GetBlockDeviceSize(file);
  if (!S_ISREG(status.st_mode)) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is not a regular file or a block device",
                     file.path);
  }
  if (Status synced = SyncParentDirectory(file.path); !synced) {
    return std::unexpected(std::move(synced.error()));
  }
  if (status.st_size != 0 || !create_size) return status.st_size;
  DisableCopyOnWrite(file.descriptor.Get());
  if (::ftruncate(file.descriptor.Get(), static_cast<off_t>(*create_size)) != 0 ||
      ::fsync(file.descriptor.Get()) != 0) {
    return MakeSystemError(errno,
                           fmt::format("cannot create {} with {} bytes", file.path, *create_size));
  }
  return *create_size;
}

// The duplicate shares the lock of `file`.
Result<DeviceFile> DuplicateDeviceFile(const DeviceFile& file) {
  FileDescriptor descriptor(::fcntl(file.descriptor.Get(), F_DUPFD_CLOEXEC, 0));
  if (!descriptor.IsValid()) return MakeSystemError(errno, "cannot duplicate " + file.path);
  return DeviceFile{std::move(descriptor),     file.path,         file.size, file.is_on_tmpfs,
                    file.physical_sector_size, /*is_shared=*/true};
}

}  // namespace

Result<DeviceFile> OpenDeviceFile(const std::string& path, std::optional<uint64_t> create_size) {
  Result<FileDescriptor> opened = OpenAndLock(path, create_size.has_value());
  if (!opened) return std::unexpected(std::move(opened.error()));
  const int descriptor = opened->Get();
  DeviceFile file{.descriptor = std::move(*opened), .path = path};

  struct stat status{};
  struct statfs file_system{};
  if (::fstat(descriptor, &status) != 0 || ::fstatfs(descriptor, &file_system) != 0) {
    return MakeSystemError(errno, "cannot get the status of " + path);
  }
  const Result<uint64_t> size = GetOrSetSize(file, status, create_size);
  if (!size) return std::unexpected(size.error());
  file.size = *size - *size % kBlockSize;
  // What a killed process left in the drive's cache must not be read as if it were durable.
  if (::fdatasync(descriptor) != 0) return MakeSystemError(errno, "cannot sync " + path);

  // The nodes of block devices are on a tmpfs too. Before Linux 6.6, tmpfs refuses O_DIRECT.
  file.is_on_tmpfs = S_ISREG(status.st_mode) && file_system.f_type == TMPFS_MAGIC;
  if (!file.is_on_tmpfs && ::fcntl(descriptor, F_SETFL, O_DIRECT) != 0) {
    return MakeSystemError(errno, "cannot enable direct I/O (O_DIRECT) on " + path);
  }
  // A disk file system may serve a write of less than its block size through the page cache.
  if (file.is_on_tmpfs || (S_ISBLK(status.st_mode) && HasSmallPhysicalSectors(descriptor)))
    file.physical_sector_size = kMinSectorSize;
  return file;
}

Result<std::unique_ptr<FileDeviceBase>> CreateFileDevice(UringLoop& loop, DeviceFile file) {
  if (file.is_on_tmpfs) return std::make_unique<TmpfsDevice>(loop, std::move(file));
  const Result<Ring*> ring = loop.GetRing();
  if (!ring) return std::unexpected(ring.error());
  return std::make_unique<RingDevice>(loop, **ring, std::move(file));
}

DeviceFactory FileDeviceBase::Share() const {
  return [file = std::make_shared<const Result<DeviceFile>>(DuplicateDeviceFile(file_))](
             EventLoop& loop) -> Result<std::unique_ptr<Device>> {
    if (!*file) return std::unexpected(file->error());
    Result<DeviceFile> duplicate = DuplicateDeviceFile(**file);
    if (!duplicate) return std::unexpected(std::move(duplicate.error()));
    return CreateFileDevice(dynamic_cast<UringLoop&>(loop), std::move(*duplicate));
  };
}

Result<std::unique_ptr<Device>> OpenFileDevice(UringLoop& loop, const std::string& path,
                                               std::optional<uint64_t> create_size) {
  Result<DeviceFile> file = OpenDeviceFile(path, create_size);
  if (!file) return std::unexpected(std::move(file.error()));
  return CreateFileDevice(loop, std::move(*file));
}

}  // namespace walbd

#include "gateway/vhost_user/post_copy.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "io/system_error.h"

namespace walbd::vhost_user {
namespace {

// The file has a line "API:\tVERSION:FEATURES:IOCTLS" in hexadecimal. Returns 0 without one.
uint64_t ReadUserfaultfdFeatures(const std::filesystem::path& fdinfo_path) {
  std::ifstream file(fdinfo_path);
  for (std::string line; std::getline(file, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ':');
    uint64_t features = 0;
    if (fields.size() == 4 && fields[0] == "API" && absl::SimpleHexAtoi(fields[2], &features)) {
      return features;
    }
  }
  return 0;
}

}  // namespace

Result<FileDescriptor> OpenUserfaultfd() {
  FileDescriptor userfaultfd(
      static_cast<int>(::syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK | UFFD_USER_MODE_ONLY)));
  uffdio_api request{.api = UFFD_API, .features = UFFD_FEATURE_SIGBUS};
  if (!userfaultfd.IsValid() || ::ioctl(userfaultfd.Get(), UFFDIO_API, &request) != 0) {
    return MakeSystemError(errno, "cannot create a userfaultfd");
  }
  return userfaultfd;
}

Status RegisterPages(const FileDescriptor& userfaultfd, std::span<uint8_t> pages) {
  uffdio_register request{.range = {reinterpret_cast<uintptr_t>(pages.data()), pages.size()},
                          .mode = UFFDIO_REGISTER_MODE_MISSING};
  if (::ioctl(userfaultfd.Get(), UFFDIO_REGISTER, &request) == 0) return {};
  return MakeSystemError(
      errno, fmt::format("cannot register {} bytes of memory with a userfaultfd", pages.size()));
}

bool ArePagesPresent(std::span<uint8_t> bytes) {
  const size_t skipped_size = reinterpret_cast<uintptr_t>(bytes.data()) % ::getpagesize();
  return ::madvise(bytes.data() - skipped_size, skipped_size + bytes.size(), MADV_POPULATE_READ) ==
         0;
}

// QEMU has a userfaultfd with UFFD_FEATURE_THREAD_ID from the switchover until the last page has
// arrived. Those that it has from back ends lack the feature, and may stay open for good.
Result<bool> IsReceivingPostCopy(uint32_t process_id) {
  const std::filesystem::path directory = fmt::format("/proc/{}", process_id);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory / "fd", error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const std::filesystem::path target = std::filesystem::read_symlink(entry->path(), error);
    if (error && error != std::errc::no_such_file_or_directory) break;
    if (target == "anon_inode:[userfaultfd]" &&
        (ReadUserfaultfdFeatures(directory / "fdinfo" / entry->path().filename()) &
         UFFD_FEATURE_THREAD_ID) != 0) {
      return true;
    }
  }
  if (!error) return false;
  const bool is_hidden = error == std::errc::permission_denied ||
                         error == std::errc::operation_not_permitted ||
                         error == std::errc::no_such_file_or_directory;
  return MakeError(is_hidden ? ErrorCode::kPermissionDenied : ErrorCode::kIo,
                   "cannot read the file descriptors of process {}: {}", process_id,
                   error.message());
}

Status CheckPostCopySupport(uint32_t process_id) {
  uint8_t present_byte = 0;
  if (!ArePagesPresent({&present_byte, 1})) {
    return MakeSystemError(errno, "MADV_POPULATE_READ, which needs Linux 5.14, has failed");
  }
  if (const Result<FileDescriptor> userfaultfd = OpenUserfaultfd(); !userfaultfd) {
    return std::unexpected(userfaultfd.error());
  }
  const Result<bool> is_receiving = IsReceivingPostCopy(process_id);
  return is_receiving ? Status() : std::unexpected(is_receiving.error());
}

}  // namespace walbd::vhost_user

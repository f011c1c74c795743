#include "gateway/vhost_user/post_copy.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>
#include <vector>

#include "io/system_error.h"

namespace walbd::vhost_user {
namespace {

// The names of QEMU's page fault thread, from the newest release to the oldest.
constexpr std::array<std::string_view, 3> kFaultThreadNames{"mig/dst/fault", "fault-default",
                                                            "postcopy/fault"};
constexpr int kMaxThreadScanCount = 8;

std::unexpected<Error> MakeProcError(std::error_code error, std::string_view subject,
                                     uint32_t process_id) {
  const bool is_hidden = error == std::errc::permission_denied ||
                         error == std::errc::operation_not_permitted ||
                         error == std::errc::no_such_file_or_directory;
  return MakeError(is_hidden ? ErrorCode::kPermissionDenied : ErrorCode::kIo,
                   "cannot read the {} of process {}: {}", subject, process_id, error.message());
}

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

// QEMU has a userfaultfd with UFFD_FEATURE_THREAD_ID from the switchover until the last page has
// arrived. Those that it has from back ends lack the feature, and may stay open for good.
Result<bool> HasPostCopyUserfaultfd(uint32_t process_id) {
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
  return MakeProcError(error, "file descriptors", process_id);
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

static Result<bool> HasThread(uint32_t process_id, bool (*matches_name)(std::string_view)) {
  const std::filesystem::path directory = fmt::format("/proc/{}/task", process_id);
  for (int attempt = 0; attempt < kMaxThreadScanCount; ++attempt) {
    std::error_code error;
    std::vector<std::filesystem::path> threads;
    for (std::filesystem::directory_iterator entry(directory, error);
         !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      threads.push_back(entry->path());
    }
    const uintmax_t link_count = error ? 0 : std::filesystem::hard_link_count(directory, error);
    if (error) return MakeProcError(error, "threads", process_id);
    // readdir can skip a thread while another one exits. The list is complete if it matches the
    // link count, which is the thread count plus 2, and all of its threads still exist after that.
    bool is_complete = link_count == threads.size() + 2;
    for (const std::filesystem::path& thread : threads) {
      std::ifstream file(thread / "comm");
      std::string name;
      if (!std::getline(file, name)) is_complete = false;
      if (matches_name(name)) return true;
    }
    if (is_complete) return false;
  }
  return true;
}

Result<bool> HasPostCopyThread(uint32_t process_id) {
  return HasThread(process_id, [](std::string_view name) {
    return std::ranges::find(kFaultThreadNames, name) != kFaultThreadNames.end();
  });
}

// QEMU names all of its threads or none, and creates those of its CPUs before any device.
Status CheckPostCopyIsDetectable(uint32_t process_id) {
  const auto is_cpu_thread = [](std::string_view name) { return name.contains("CPU"); };
  if (HasPostCopyUserfaultfd(process_id).has_value() ||
      HasThread(process_id, is_cpu_thread).value_or(false)) {
    return {};
  }
  return MakeError(ErrorCode::kPermissionDenied,
                   "process {} receives a guest, and /proc shows the gateway neither its file "
                   "descriptors nor thread names, so a restarted gateway could not detect a "
                   "post-copy migration; start QEMU with `-name debug-threads=on`",
                   process_id);
}

Result<bool> IsReceivingPostCopy(uint32_t process_id) {
  Result<bool> has_userfaultfd = HasPostCopyUserfaultfd(process_id);
  if (has_userfaultfd || has_userfaultfd.error().code != ErrorCode::kPermissionDenied) {
    return has_userfaultfd;
  }
  return HasPostCopyThread(process_id);
}

Status CheckPostCopySupport(uint32_t process_id) {
  uint8_t present_byte = 0;
  if (!ArePagesPresent({&present_byte, 1})) {
    return MakeSystemError(errno, "MADV_POPULATE_READ, which needs Linux 5.14, has failed");
  }
  if (const Result<FileDescriptor> userfaultfd = OpenUserfaultfd(); !userfaultfd) {
    return std::unexpected(userfaultfd.error());
  }
  // Thread names do not suffice, because they are optional.
  const Result<bool> has_userfaultfd = HasPostCopyUserfaultfd(process_id);
  return has_userfaultfd ? Status() : std::unexpected(has_userfaultfd.error());
}

}  // namespace walbd::vhost_user

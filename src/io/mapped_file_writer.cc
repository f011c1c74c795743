#include "io/mapped_file_writer.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>

#include "base/units.h"

namespace walbd {
namespace {

// A sparse file may be far larger than the memory behind it, so only its used parts are mapped.
constexpr uint64_t kWindowSize = 128 * kMiB;
// Leaves most of vm.max_map_count to the rest of the process.
constexpr size_t kMaxWindowCount = 1024;

// Under such a limit, the mappings would take the address space that the heap needs.
bool HasAddressSpaceLimit() {
  rlimit limit{};
  return ::getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY;
}

}  // namespace

MappedFileWriter::MappedFileWriter(int descriptor)
    : descriptor_(descriptor), process_id_(::getpid()), is_enabled_(!HasAddressSpaceLimit()) {}

MappedFileWriter::~MappedFileWriter() {
  for (const auto& [index, window] : windows_) ::munmap(window, kWindowSize);
}

uint8_t* MappedFileWriter::MapWindow(uint64_t window_index) {
  if (const auto found = windows_.find(window_index); found != windows_.end()) return found->second;
  if (windows_.size() == kMaxWindowCount) return nullptr;
  void* window = ::mmap(nullptr, kWindowSize, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor_,
                        static_cast<off_t>(window_index * kWindowSize));
  if (window == MAP_FAILED) {
    is_enabled_ = false;
    return nullptr;
  }
  // A core dump would contain the volumes, and a child process would keep the file locked.
  ::madvise(window, kWindowSize, MADV_DONTDUMP);
  ::madvise(window, kWindowSize, MADV_DONTFORK);
  return windows_[window_index] = static_cast<uint8_t*>(window);
}

bool MappedFileWriter::TryQueueWrite(uint64_t offset, uint64_t size,
                                     std::span<const iovec> sources) {
  if (!is_enabled_ || offset % kWindowSize + size > kWindowSize ||
      sources_.size() + sources.size() > IOV_MAX) {
    return false;
  }
  uint8_t* window = MapWindow(offset / kWindowSize);
  if (window == nullptr) return false;
  destinations_.push_back({.iov_base = window + offset % kWindowSize, .iov_len = size});
  sources_.insert(sources_.end(), sources.begin(), sources.end());
  return true;
}

uint64_t MappedFileWriter::WriteQueued() {
  if (destinations_.empty()) return 0;
  // The destinations are the local side, because the kernel has to pin each remote page.
  const ssize_t size = ::process_vm_readv(process_id_, destinations_.data(), destinations_.size(),
                                          sources_.data(), sources_.size(), 0);
  // A seccomp filter may forbid the call, and a kernel may lack it.
  if (size < 0 && (errno == EPERM || errno == ENOSYS)) is_enabled_ = false;
  destinations_.clear();
  sources_.clear();
  return std::max<ssize_t>(size, 0);
}

}  // namespace walbd

#include "gateway/vhost_user/shared_mapping.h"

#include <sys/mman.h>
#include <sys/stat.h>

#include <cerrno>
#include <csignal>
#include <functional>
#include <map>
#include <mutex>

#include "base/check.h"
#include "base/units.h"
#include "io/system_error.h"

namespace walbd::vhost_user {
namespace {

// The handler may lock the mutex, because it does so only for a fault of the calling thread, and no
// thread accesses a file mapping while it holds the mutex.
class FaultHandler {
 public:
  static FaultHandler& GetInstance() {
    static auto* const kInstance = new FaultHandler();  // Threads may fault during exit.
    return *kInstance;
  }

  void AddMapping(std::span<uint8_t> pages, std::atomic<bool>& has_faulted) {
    const std::scoped_lock lock(mutex_);
    mappings_[pages.data()] = {pages, &has_faulted};
  }

  void RemoveMapping(std::span<uint8_t> pages) {
    const std::scoped_lock lock(mutex_);
    mappings_.erase(pages.data());
  }

 private:
  struct Mapping {
    std::span<uint8_t> pages;
    std::atomic<bool>* has_faulted = nullptr;
  };

  FaultHandler() {
    struct sigaction action{};
    action.sa_sigaction = HandleSignal;
    action.sa_flags = SA_SIGINFO;
    WALBD_CHECK(::sigaction(SIGBUS, &action, &previous_action_) == 0);
  }

  static void HandleSignal(int /*number*/, siginfo_t* information, void* /*context*/) {
    FaultHandler& handler = GetInstance();
    const bool is_fault = information->si_code == BUS_ADRERR;
    if (is_fault && handler.ReplaceMapping(static_cast<uint8_t*>(information->si_addr))) return;
    ::sigaction(SIGBUS, &handler.previous_action_, nullptr);
    if (!is_fault) ::raise(SIGBUS);  // A fault recurs by itself.
  }

  bool ReplaceMapping(uint8_t* address) {
    const std::scoped_lock lock(mutex_);
    const auto position = mappings_.lower_bound(address);
    if (position == mappings_.end()) return false;
    const auto& [pages, has_faulted] = position->second;
    if (address >= pages.data() + pages.size()) return false;
    *has_faulted = true;
    return ::mmap(pages.data(), pages.size(), PROT_READ | PROT_WRITE,
                  MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED;
  }

  std::mutex mutex_;
  std::map<uint8_t*, Mapping, std::greater<>> mappings_;
  struct sigaction previous_action_{};
};

}  // namespace

Result<std::unique_ptr<SharedMapping>> SharedMapping::Create(const FileDescriptor& file,
                                                             uint64_t offset, uint64_t size,
                                                             std::atomic<bool>& has_faulted) {
  struct stat status{};
  if (::fstat(file.Get(), &status) != 0) return MakeSystemError(errno, "cannot examine a file");
  const auto file_size = static_cast<uint64_t>(S_ISREG(status.st_mode) ? status.st_size : 0);
  if (size == 0 || offset > file_size || size > file_size - offset) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "cannot map {} bytes at offset {} of a file of {} bytes", size, offset,
                     file_size);
  }
  // On hugetlbfs the block size is the page size.
  const uint64_t page_size = std::max<uint64_t>(status.st_blksize, ::getpagesize());
  const uint64_t skipped_size = offset % page_size;
  const uint64_t mapped_size = RoundUp(skipped_size + size, page_size);
  void* address = ::mmap(nullptr, mapped_size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE,
                         file.Get(), static_cast<off_t>(offset - skipped_size));
  if (address == MAP_FAILED) {
    return MakeSystemError(errno, fmt::format("cannot map {} bytes of shared memory", size));
  }
  ::madvise(address, mapped_size, MADV_DONTDUMP);
  const std::span pages(static_cast<uint8_t*>(address), mapped_size);
  FaultHandler::GetInstance().AddMapping(pages, has_faulted);
  return std::unique_ptr<SharedMapping>(
      new SharedMapping(pages, pages.subspan(skipped_size, size)));
}

SharedMapping::~SharedMapping() {
  FaultHandler::GetInstance().RemoveMapping(pages_);
  ::munmap(pages_.data(), pages_.size());
}

Result<FileDescriptor> CreateMemoryFile(const char* name, uint64_t size) {
  FileDescriptor file(::memfd_create(name, MFD_CLOEXEC));
  if (!file.IsValid() || ::ftruncate(file.Get(), static_cast<off_t>(size)) != 0) {
    return MakeSystemError(errno, fmt::format("cannot create {} bytes of shared memory", size));
  }
  return file;
}

}  // namespace walbd::vhost_user

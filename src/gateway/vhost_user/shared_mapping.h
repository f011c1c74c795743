#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <span>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace walbd::vhost_user {

// A writable mapping of a file that another process controls.
//
// That process can truncate the file, and the next access then raises SIGBUS. A process-wide
// handler replaces the mapping with private zero pages and sets `has_faulted`, and the access
// continues. So check `has_faulted` after an access and before relying on it.
class SharedMapping {
 public:
  // Fails unless `file` is a regular file that contains the range. `has_faulted` outlives the
  // mapping.
  static Result<std::unique_ptr<SharedMapping>> Create(const FileDescriptor& file, uint64_t offset,
                                                       uint64_t size,
                                                       std::atomic<bool>& has_faulted);
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping();

  std::span<uint8_t> GetBytes() const { return bytes_; }
  // The whole pages that contain GetBytes.
  std::span<uint8_t> GetPages() const { return pages_; }

 private:
  SharedMapping(std::span<uint8_t> pages, std::span<uint8_t> bytes)
      : pages_(pages), bytes_(bytes) {}

  std::span<uint8_t> pages_;
  std::span<uint8_t> bytes_;
};

// Returns a file of `size` zero bytes in memory.
Result<FileDescriptor> CreateMemoryFile(const char* name, uint64_t size);

// Accesses to a field that another process uses concurrently. `field` is naturally aligned.
template <typename T>
T LoadShared(T& field) {
  return std::atomic_ref(field).load(std::memory_order_acquire);
}

template <typename T>
void StoreShared(T& field, std::type_identity_t<T> value) {
  std::atomic_ref(field).store(value, std::memory_order_release);
}

}  // namespace walbd::vhost_user

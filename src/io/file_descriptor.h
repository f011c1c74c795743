#pragma once

#include <unistd.h>

#include <utility>

namespace walbd {

// Owns a file descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  // A negative `descriptor`, as returned by a failed system call, gives an invalid object.
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (IsValid()) ::close(descriptor_);
  }

  bool IsValid() const { return descriptor_ >= 0; }
  int Get() const { return descriptor_; }

 private:
  int descriptor_ = -1;
};

}  // namespace walbd

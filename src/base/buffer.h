#pragma once

#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include "base/check.h"
#include "base/units.h"

namespace walbd {

using ByteSpan = std::span<const uint8_t>;

inline constexpr size_t kDirectIoAlignment = 4096;

// A reference-counted slice of a heap allocation. Copying shares the bytes. Slices of one
// allocation may belong to different threads. Bytes are not modified after a slice of them has been
// handed to another component.
class Buffer {
 public:
  Buffer() = default;
  Buffer(const Buffer& other) : storage_(other.storage_), data_(other.data_), size_(other.size_) {
    if (storage_ != nullptr) storage_->reference_count.fetch_add(1, std::memory_order_relaxed);
  }
  Buffer(Buffer&& other) noexcept { Swap(other); }
  Buffer& operator=(Buffer other) noexcept {
    Swap(other);
    return *this;
  }
  ~Buffer() {
    if (storage_ != nullptr && --storage_->reference_count == 0) Free(storage_);
  }

  // Returns uninitialized bytes, aligned to 4 KiB for direct I/O if `size` is at least 4 KiB.
  static Buffer Allocate(size_t size);
  static Buffer AllocateZeroed(size_t size);
  static Buffer CopyFrom(ByteSpan bytes);

  uint8_t* data() const { return data_; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::span<uint8_t> span() const { return {data_, size_}; }

  bool IsAlignedForDirectIo() const {
    return reinterpret_cast<uintptr_t>(data_) % kDirectIoAlignment == 0;
  }
  // True if no other slice refers to the allocation, so that it may be overwritten.
  bool IsUnique() const { return storage_ != nullptr && storage_->reference_count == 1; }

  // The bytes that this slice keeps allocated.
  size_t GetAllocatedSize() const { return storage_ != nullptr ? storage_->capacity : 0; }
  // Whether the allocation is at most a quarter larger than this slice.
  bool IsCompact() const { return GetAllocatedSize() <= size_ + size_ / 4; }
  // Moves the bytes to an allocation of their own unless IsCompact. A holder that may keep a slice
  // for long calls it, so that a limit on the slices' sizes also limits memory.
  void Compact() {
    if (!IsCompact()) *this = CopyFrom(span());
  }

  Buffer Slice(size_t offset, size_t size) const {
    WALBD_CHECK(offset <= size_ && size <= size_ - offset);
    Buffer slice(*this);
    slice.data_ += offset;
    slice.size_ = size;
    return slice;
  }

  // Grows this slice by `next` if that is the following slice of the same allocation.
  bool TryExtend(const Buffer& next) {
    if (storage_ != next.storage_ || data_ + size_ != next.data_) return false;
    size_ += next.size_;
    return true;
  }

 private:
  // Two threads may use neighboring counts.
  struct alignas(kCacheLineSize) Storage {
    std::atomic<size_t> reference_count;
    size_t capacity;
    uint8_t* bytes;
  };

  static void Free(Storage* storage);

  void Swap(Buffer& other) noexcept {
    std::swap(storage_, other.storage_);
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
  }

  Storage* storage_ = nullptr;
  uint8_t* data_ = nullptr;
  size_t size_ = 0;
};

// Consecutive bytes in several buffers.
using BufferList = absl::InlinedVector<Buffer, 1>;

// Unlike an initializer list, it does not copy `buffer`.
inline BufferList MakeBufferList(Buffer&& buffer) {
  BufferList buffers;
  buffers.push_back(std::move(buffer));
  return buffers;
}

}  // namespace walbd

#include "base/buffer.h"

#include <algorithm>
#include <new>

namespace walbd {
namespace {

std::align_val_t GetAlignment(size_t size) {
  return std::align_val_t{size >= kDirectIoAlignment ? kDirectIoAlignment
                                                     : alignof(std::max_align_t)};
}

}  // namespace

Buffer Buffer::Allocate(size_t size) {
  Buffer buffer;
  if (size == 0) return buffer;
  buffer.data_ = static_cast<uint8_t*>(::operator new(size, GetAlignment(size)));
  buffer.size_ = size;
  buffer.storage_ = new Storage{.reference_count = 1, .capacity = size, .bytes = buffer.data_};
  return buffer;
}

Buffer Buffer::AllocateZeroed(size_t size) {
  Buffer buffer = Allocate(size);
  std::fill_n(buffer.data(), size, 0);
  return buffer;
}

Buffer Buffer::CopyFrom(ByteSpan bytes) {
  Buffer buffer = Allocate(bytes.size());
  // With g++ 12, std::ranges::copy from a span to a pointer copies byte by byte.
  std::copy_n(bytes.data(), bytes.size(), buffer.data());
  return buffer;
}

void Buffer::Free(Storage* storage) {
  ::operator delete(storage->bytes, GetAlignment(storage->capacity));
  delete storage;
}

}  // namespace walbd

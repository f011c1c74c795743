#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <span>
#include <vector>

#include "base/buffer.h"

namespace walbd::bench {

// A contiguous first-in, first-out queue of bytes. Its capacity never shrinks.
class ByteQueue {
 public:
  ByteSpan GetContents() const { return std::span(storage_).subspan(begin_, end_ - begin_); }

  // Returns at least `min_size` writable bytes after the contents. It invalidates earlier spans.
  std::span<uint8_t> Reserve(size_t min_size) {
    if (storage_.size() - end_ < min_size) {
      const size_t size = end_ - begin_;
      if (begin_ > 0) std::memmove(storage_.data(), storage_.data() + begin_, size);
      begin_ = 0;
      end_ = size;
      // The free space is at least as large as the contents, which amortizes the move.
      storage_.resize(std::max(storage_.size(), (2 * size) + min_size));
    }
    return std::span(storage_).subspan(end_);
  }

  // Adds the first `size` reserved bytes to the contents.
  void Commit(size_t size) { end_ += size; }

  // Adds `size` bytes for the caller to fill.
  std::span<uint8_t> Append(size_t size) {
    const std::span<uint8_t> bytes = Reserve(size).first(size);
    Commit(size);
    return bytes;
  }

  // Removes the first `size` bytes. They stay readable until the next Reserve or Append.
  void Consume(size_t size) {
    begin_ += size;
    if (begin_ == end_) Clear();
  }

  void Clear() { begin_ = end_ = 0; }

 private:
  std::vector<uint8_t> storage_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace walbd::bench

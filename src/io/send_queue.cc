#include "io/send_queue.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace walbd {
namespace {

constexpr size_t kChunkSize = 16 * kKiB;
constexpr size_t kMaxFreeChunkCount = 256;
constexpr size_t kMaxIdleBufferCapacity = 256;
// Bounds the time that one stream takes from an iteration.
constexpr size_t kMaxSendSize = kMiB;

}  // namespace

void SendQueue::Append(Buffer data) {
  if (data.empty()) return;
  size_ += data.size();
  buffers_.push_back(std::move(data));
}

uint8_t* SendQueue::Allocate(size_t size) {
  if (size == 0 || size > kChunkSize / 2) {
    Buffer data = Buffer::Allocate(size);
    Append(data);
    return data.data();
  }
  if (chunk_.size() - chunk_used_size_ < size) {
    if (free_chunks_.empty()) free_chunks_.push_back(Buffer::Allocate(kChunkSize));
    chunk_ = std::move(free_chunks_.back());
    free_chunks_.pop_back();
    chunk_used_size_ = 0;
  }
  uint8_t* bytes = chunk_.data() + chunk_used_size_;
  if (chunk_used_size_ != 0 && std::to_address(buffers_.back().span().end()) == bytes) {
    const size_t previous_size = buffers_.back().size();
    buffers_.back() = chunk_.Slice(chunk_used_size_ - previous_size, previous_size + size);
  } else {
    buffers_.push_back(chunk_.Slice(chunk_used_size_, size));
  }
  chunk_used_size_ += size;
  size_ += size;
  return bytes;
}

std::span<iovec> SendQueue::FillVectors(std::span<iovec> vectors) const {
  size_t count = 0;
  size_t remaining_size = kMaxSendSize;
  for (const Buffer& buffer : std::span(buffers_).subspan(first_index_)) {
    if (count == vectors.size() || remaining_size == 0) break;
    const size_t size = std::min(buffer.size(), remaining_size);
    vectors[count++] = {.iov_base = buffer.data(), .iov_len = size};
    remaining_size -= size;
  }
  return vectors.first(count);
}

void SendQueue::Consume(size_t size) {
  WALBD_CHECK(size <= size_);
  size_ -= size;
  if (size_ == 0) {
    ReleaseMemory();
    return;
  }
  while (size >= buffers_[first_index_].size()) {
    size -= std::exchange(buffers_[first_index_++], Buffer()).size();
  }
  Buffer& first = buffers_[first_index_];
  first = first.Slice(size, first.size() - size);
  if (first_index_ > buffers_.size() / 2) {
    buffers_.erase(buffers_.begin(), buffers_.begin() + std::exchange(first_index_, 0));
  }
}

std::vector<uint8_t> SendQueue::CopyBytes() const {
  std::vector<uint8_t> bytes;
  for (const Buffer& buffer : buffers_) {
    bytes.insert(bytes.end(), buffer.span().begin(), buffer.span().end());
  }
  return bytes;
}

void SendQueue::ReleaseMemory() {
  buffers_.clear();
  if (buffers_.capacity() > kMaxIdleBufferCapacity) buffers_.shrink_to_fit();
  first_index_ = 0;
  Buffer chunk = std::move(chunk_);
  chunk_used_size_ = 0;
  if (!chunk.empty() && free_chunks_.size() < kMaxFreeChunkCount) {
    free_chunks_.push_back(std::move(chunk));
  }
}

}  // namespace walbd

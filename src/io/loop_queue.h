#pragma once

// The queue orders its accesses with fences, which ThreadSanitizer ignores. The library describes
// them to it only under clang, in this way.
#if defined(__SANITIZE_THREAD__) && !defined(__clang__)
#include <sanitizer/tsan_interface.h>
inline int loop_queue_fence_address;
#define AE_TSAN_ANNOTATE_RELEASE() __tsan_release(&::loop_queue_fence_address)
#define AE_TSAN_ANNOTATE_ACQUIRE() __tsan_acquire(&::loop_queue_fence_address)
#endif

#include <readerwriterqueue/readerwriterqueue.h>

#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "io/uring_loop.h"

namespace walbd {

// Carries messages from one loop to another, in order. It takes no lock, and makes a system call
// only if the consumer's thread sleeps. Its user bounds its length.
//
// It is created and destroyed while no thread runs either loop.
template <typename Message>
class LoopQueue final : private UringLoop::Inbox {
 public:
  using Handler = std::move_only_function<void(std::span<Message>)>;

  // `on_messages` runs on `consumer`, at most once an iteration.
  LoopQueue(UringLoop& producer, UringLoop& consumer, Handler on_messages)
      : publish_timer_(producer, [this] { Publish(); }),
        consumer_(consumer),
        on_messages_(std::move(on_messages)) {
    consumer_.AddInbox(*this);
  }
  LoopQueue(const LoopQueue&) = delete;
  LoopQueue& operator=(const LoopQueue&) = delete;
  ~LoopQueue() override { consumer_.RemoveInbox(*this); }

  // For the producer. The messages of an iteration leave at its end, and the consumer may get them
  // in several calls. The result may be changed until they leave, or until the next Push.
  Message& Push(Message message) {
    publish_timer_.Defer();
    return unpublished_.emplace_back(std::move(message));
  }
  // Returns the result of the last Push, or null if it has left.
  Message* GetUnpublished() { return unpublished_.empty() ? nullptr : &unpublished_.back(); }

 private:
  void Publish() {
    for (Message& message : unpublished_) WALBD_CHECK(queue_.enqueue(std::move(message)));
    unpublished_.clear();
    consumer_.WakeIfSleeping();
  }

  bool HasMessages() const override { return queue_.peek() != nullptr; }

  void DeliverMessages() override {
    if (!HasMessages()) return;
    // The count is fixed first, so that the producer cannot prolong the iteration.
    for (size_t count = queue_.size_approx(); count > 0 && HasMessages(); --count) {
      received_.push_back(std::move(*queue_.peek()));
      queue_.pop();
    }
    on_messages_(received_);
    received_.clear();
  }

  // What one thread writes shares no cache line with what the other reads.
  alignas(kCacheLineSize) std::vector<Message> unpublished_;
  Timer publish_timer_;
  UringLoop& consumer_;
  alignas(kCacheLineSize) moodycamel::ReaderWriterQueue<Message> queue_{511};
  alignas(kCacheLineSize) std::vector<Message> received_;
  Handler on_messages_;
};

}  // namespace walbd

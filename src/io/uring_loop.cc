#include "io/uring_loop.h"

#include <sys/eventfd.h>
#include <sys/random.h>

#include <cerrno>

#include "io/clock.h"
#include "io/loop_group.h"
#include "io/poller.h"
#include "io/ring.h"
#include "io/send_worker.h"
#include "io/socket_listener.h"
#include "io/socket_stream.h"
#include "io/system_error.h"

namespace walbd {
namespace {

// Bounds an iteration of a saturated loop. Its payloads then stay in the cache, and the flusher,
// which needs several iterations for a round, keeps up (journal/tail-latency.md).
constexpr size_t kMaxEventsPerIteration = 16;
// About a dozen requests are waiting then, and their replies share one wakeup of a worker.
constexpr Duration kMinOffloadingDelay = 200us;

struct ReadableWatch final : Watch {
  ReadableWatch(Poller& poller, std::move_only_function<void()> on_readable)
      : registration(poller, [callback = std::move(on_readable)](uint32_t /*events*/) mutable {
          callback();
        }) {}

  Poller::Registration registration;
};

}  // namespace

Result<std::unique_ptr<UringLoop>> UringLoop::Create() {
  FileDescriptor epoll(::epoll_create1(EPOLL_CLOEXEC));
  if (!epoll.IsValid()) return MakeSystemError(errno, "cannot create an epoll instance");
  FileDescriptor wakeup_event(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (!wakeup_event.IsValid()) return MakeSystemError(errno, "cannot create an eventfd");

  std::unique_ptr<UringLoop> loop(new UringLoop(std::move(epoll), std::move(wakeup_event)));
  auto watch = loop->WatchReadable(loop->wakeup_event_.Get(),
                                   [self = loop.get()] { self->RunPostedFunctions(); });
  if (!watch) return std::unexpected(std::move(watch.error()));
  loop->wakeup_watch_ = std::move(*watch);
  return loop;
}

UringLoop::UringLoop(FileDescriptor epoll, FileDescriptor wakeup_event)
    : poller_(std::make_unique<Poller>(std::move(epoll))),
      socket_context_(std::make_unique<SocketContext>(*this, *poller_)),
      own_group_(std::make_unique<LoopGroup>(std::array{this})),
      wakeup_event_(std::move(wakeup_event)) {}

UringLoop::~UringLoop() {
  // Waits for a Stop or Post that has taken effect and is still returning on another thread.
  const std::scoped_lock lock(mutex_);
}

void UringLoop::Run() {
  while (!is_stop_requested_) RunIteration();
  is_stop_requested_ = false;
}

void UringLoop::Stop() {
  const std::scoped_lock lock(mutex_);
  is_stop_requested_ = true;
  ::eventfd_write(wakeup_event_.Get(), 1);
}

void UringLoop::Post(std::move_only_function<void()> function) {
  const std::scoped_lock lock(mutex_);
  if (posted_functions_.empty()) ::eventfd_write(wakeup_event_.Get(), 1);
  posted_functions_.push_back(std::move(function));
  has_posted_functions_ = true;
}

void UringLoop::RunPostedFunctions() {
  std::vector<std::move_only_function<void()>> functions;
  {
    const std::scoped_lock lock(mutex_);
    eventfd_t wakeup_count = 0;
    ::eventfd_read(wakeup_event_.Get(), &wakeup_count);
    functions.swap(posted_functions_);
    has_posted_functions_ = false;
  }
  for (auto& function : functions) function();
}

void UringLoop::RunIteration() {
  std::array<Duration, 1> busy_times{};
  own_group_->RunRound(busy_times);
}

int UringLoop::GetDescriptor() const { return poller_->GetDescriptor(); }

TimePoint UringLoop::GetWorkDeadline() const {
  // Output is left only by OnSendQueueEmpty and by calls from outside an iteration.
  const bool has_work = poller_->HasPendingEvents() || !socket_context_->streams_to_flush.empty() ||
                        polled_sources_.HasWork() || has_posted_functions_ ||
                        (ring_ && (ring_->HasSubmissions() || ring_->HasCompletions()));
  return has_work ? TimePoint::min() : GetNextDeadline().value_or(TimePoint::max());
}

bool UringLoop::CollectEvents(std::optional<Duration> timeout) {
  WALBD_CHECK(!iteration_time_);
  return poller_->Wait(timeout);
}

Duration UringLoop::GetEventInterval() const { return poller_->GetEventInterval(); }

Duration UringLoop::HandleEvents() {
  iteration_time_ = ReadClock();
  if (!has_pending_events_) {
    // After a pause between the iterations, the events have probably arrived in that pause.
    const bool is_saturated = *iteration_time_ - end_time_ < (end_time_ - collection_time_) / 4;
    arrival_time_ = is_saturated ? collection_time_ : *iteration_time_;
    collection_time_ = *iteration_time_;
  }
  if (ring_) ring_->SetOffloading(ShouldOffload());
  poller_->DispatchEvents(kMaxEventsPerIteration);
  has_pending_events_ = poller_->HasPendingEvents();
  if (has_posted_functions_) RunPostedFunctions();
  if (ring_) ring_->DispatchCompletions();
  polled_sources_.DoWork(*iteration_time_);
  RunDeferredTimers();
  SubmitOutput();
  if (RunTimers()) SubmitOutput();
  end_time_ = ReadClock();
  const Duration duration = end_time_ - *iteration_time_;
  busy_time_ += duration;
  iteration_time_.reset();
  return duration;
}

void UringLoop::SubmitOutput() {
  if (ring_) ring_->Submit();
  socket_context_->FlushStreams(ShouldOffload() ? send_worker_.get() : nullptr);
}

bool UringLoop::ShouldOffload() const {
  return send_worker_ && GetQueueingDelay() >= kMinOffloadingDelay;
}

// The streams execute the jobs that a stopped worker has left.
Status UringLoop::SetOffloading(bool is_enabled) {
  if (!is_enabled) send_worker_.reset();
  if (!is_enabled || send_worker_) return {};
  Result<std::unique_ptr<SendWorker>> worker = SendWorker::Start();
  if (!worker) return std::unexpected(std::move(worker.error()));
  send_worker_ = std::move(*worker);
  return {};
}

std::map<std::string, uint64_t> UringLoop::GetEventCounts() const {
  const std::scoped_lock lock(mutex_);
  return {event_counts_.begin(), event_counts_.end()};
}

Result<std::unique_ptr<Watch>> UringLoop::WatchReadable(
    int descriptor, std::move_only_function<void()> on_readable) {
  auto watch = std::make_unique<ReadableWatch>(*poller_, std::move(on_readable));
  if (Status status = watch->registration.SetEvents(descriptor, EPOLLIN); !status) {
    return std::unexpected(std::move(status.error()));
  }
  return watch;
}

Result<DetachedStream> UringLoop::DetachStream(std::unique_ptr<Stream> stream) {
  auto* socket_stream = dynamic_cast<SocketStream*>(stream.get());
  WALBD_CHECK(socket_stream != nullptr);
  return socket_stream->Detach();
}

std::unique_ptr<Stream> UringLoop::AdoptStream(DetachedStream detached) {
  auto stream = std::make_unique<SocketStream>(*socket_context_);
  stream->Adopt(std::move(detached));
  return stream;
}

void UringLoop::MoveStream(std::unique_ptr<Stream> stream, EventLoop& target,
                           AcceptHandler on_moved) {
  Result<DetachedStream> detached = DetachStream(std::move(stream));
  if (!detached) return;
  target.Post([&loop = dynamic_cast<UringLoop&>(target), detached = std::move(*detached),
               on_moved = std::move(on_moved)]() mutable {
    on_moved(loop.AdoptStream(std::move(detached)));
  });
}

Result<Ring*> UringLoop::GetRing() {
  if (ring_) return ring_.get();
  Result<std::unique_ptr<Ring>> ring = Ring::Create();
  if (!ring) return std::unexpected(std::move(ring.error()));
  // The watch only ends a sleep: every iteration dispatches completions.
  auto watch = WatchReadable((*ring)->GetDescriptor(), [] {});
  if (!watch) return std::unexpected(std::move(watch.error()));
  ring_ = std::move(*ring);
  ring_watch_ = std::move(*watch);
  return ring_.get();
}

TimePoint UringLoop::GetTime() const { return iteration_time_ ? *iteration_time_ : ReadClock(); }

Duration UringLoop::GetQueueingDelay() const {
  return iteration_time_ ? *iteration_time_ - arrival_time_ : Duration::zero();
}

uint64_t UringLoop::GenerateRandom() {
  if (random_value_count_ == 0) {
    WALBD_CHECK(::getentropy(random_values_.data(), sizeof(random_values_)) == 0);
    random_value_count_ = random_values_.size();
  }
  return random_values_[--random_value_count_];
}

void UringLoop::CountEvent(std::string_view name) {
  const std::scoped_lock lock(mutex_);
  ++event_counts_[name];
}

Result<std::unique_ptr<Listener>> UringLoop::Listen(const std::string& address,
                                                    AcceptHandler on_accept) {
  return CreateSocketListener(*socket_context_, address, std::move(on_accept));
}

std::unique_ptr<Stream> UringLoop::Connect(const std::string& address) {
  auto stream = std::make_unique<SocketStream>(*socket_context_);
  stream->Connect(address);
  return stream;
}

}  // namespace walbd

#include "io/tls/authentication.h"

#include <absl/cleanup/cleanup.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <future>
#include <list>
#include <mutex>
#include <utility>

#include "io/connect.h"
#include "io/loop_thread.h"
#include "io/system_error.h"
#include "io/tls/handshake.h"
#include "io/tls/revocation.h"

namespace walbd::tls {
namespace {

constexpr size_t kMaxThreadCount = 4;
constexpr size_t kJobsPerThread = 32;

// Shared by the two threads. The requester takes `socket` once `outcome` has its value.
struct Job {
  static inline std::atomic<size_t> count = 0;  // Of the jobs that exist.

  Job() { ++count; }
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job() { --count; }

  FileDescriptor socket;
  AuthenticationRequest request;
  std::promise<Result<AuthenticatedSocket>> outcome;
  FileDescriptor completion_event;
};

// The handshakes in progress. It belongs to one handshake thread, which blocks SIGPIPE.
class HandshakeRunner {
 public:
  explicit HandshakeRunner(UringLoop& loop) : loop_(loop) {}

  void Start(std::shared_ptr<Job> job) {
    if (servers_.size() == kMaxServerHandshakeCount && job->request.options.is_server) {
      servers_.front().Finish(MakeError(ErrorCode::kUnavailable,
                                        "more than {} TLS handshakes are in progress",
                                        kMaxServerHandshakeCount));
    }
    std::list<RunningJob>& jobs = job->request.options.is_server ? servers_ : clients_;
    const auto running = jobs.emplace(jobs.end(), loop_, std::move(job));
    running->Start([&jobs, running] { jobs.erase(running); });
  }

 private:
  class RunningJob {
   public:
    RunningJob(UringLoop& loop, std::shared_ptr<Job> job)
        : loop_(loop),
          job_(std::move(job)),
          handshake_(*job_->request.credentials, job_->request.options, job_->socket),
          timer_(loop, [this] {
            Finish(MakeError(ErrorCode::kTimeout, "the TLS handshake took more than {} s",
                             kHandshakeTimeout / 1s));
          }) {}

    // `destroy` destroys this object.
    void Start(Callback<> destroy) {
      destroy_ = std::move(destroy);
      timer_.Start(kHandshakeTimeout);
      Result<std::unique_ptr<Watch>> watch =
          loop_.WatchReadable(job_->socket.Get(), [this] { Advance(); });
      if (!watch) return Finish(std::unexpected(watch.error()));
      watch_ = std::move(*watch);
      if (!job_->request.options.is_server) Advance();
    }

    void Finish(Result<AuthenticatedSocket> outcome) {
      const std::shared_ptr<Job> job = job_;
      std::exchange(destroy_, nullptr)();  // Ends the watch before the socket changes hands.
      job->outcome.set_value(std::move(outcome));
      ::eventfd_write(job->completion_event.Get(), 1);
    }

   private:
    void Advance() {
      const Result<bool> is_complete = handshake_.Advance();
      if (!is_complete) {
        Finish(std::unexpected(is_complete.error()));
      } else if (*is_complete) {
        TrackConnection(job_->socket, handshake_.GetPeerIdentity());
        Finish(AuthenticatedSocket{.peer = handshake_.GetPeerIdentity(),
                                   .session = handshake_.CreateSession()});
      }
    }

    UringLoop& loop_;
    std::shared_ptr<Job> job_;
    Handshake handshake_;
    Timer timer_;
    std::unique_ptr<Watch> watch_;
    Callback<> destroy_;
  };

  UringLoop& loop_;
  std::list<RunningJob> servers_;  // Oldest first.
  std::list<RunningJob> clients_;  // The process opens one connection per store and thread.
};

// Starts a handshake thread on its first use. Only a burst of clients uses more than the first.
Status SubmitJob(std::shared_ptr<Job> job) {
  struct Worker {
    std::unique_ptr<LoopThread> thread;
    HandshakeRunner* runner = nullptr;
  };
  static std::mutex mutex;
  static std::array<Worker, kMaxThreadCount> workers;
  const std::scoped_lock lock(mutex);
  const size_t burst_index = job->request.options.is_server ? 0 : Job::count / kJobsPerThread;
  Worker& worker = workers.at(burst_index % kMaxThreadCount);
  if (!worker.thread) {
    Result<std::unique_ptr<LoopThread>> started = LoopThread::Start("tls-handshake");
    if (!started) return std::unexpected(started.error());
    worker.thread = std::move(*started);
    worker.runner = worker.thread->Call([&self = *worker.thread] {
      return &self.Own(std::make_unique<HandshakeRunner>(self.GetLoop()));
    });
  }
  worker.thread->GetLoop().Post(
      [runner = worker.runner, job = std::move(job)]() mutable { runner->Start(std::move(job)); });
  return {};
}

}  // namespace

Task<Result<AuthenticatedSocket>> AuthenticateSocket(Poller& poller, FileDescriptor socket,
                                                     AuthenticationRequest request) {
  WALBD_CHECK(request.credentials != nullptr);
  const std::vector<uint8_t>& prefix = request.plaintext_prefix;
  if (!prefix.empty() && ::send(socket.Get(), prefix.data(), prefix.size(),
                                MSG_DONTWAIT | MSG_NOSIGNAL) != std::ssize(prefix)) {
    co_return MakeError(ErrorCode::kUnavailable, "the peer does not read before the TLS handshake");
  }
  const auto job = std::make_shared<Job>();
  job->socket = std::move(socket);
  job->request = std::move(request);
  job->completion_event = FileDescriptor(::eventfd(0, EFD_CLOEXEC));
  if (!job->completion_event.IsValid()) {
    co_return MakeSystemError(errno, "cannot create an eventfd");
  }
  std::future<Result<AuthenticatedSocket>> outcome = job->outcome.get_future();
  if (Status submitted = SubmitJob(job); !submitted) co_return std::unexpected(submitted.error());

  absl::Cleanup abort_handshake = [&job] { ::shutdown(job->socket.Get(), SHUT_RDWR); };
  const Status completed = co_await WaitForEvents(poller, job->completion_event.Get(), EPOLLIN);
  if (!completed) co_return std::unexpected(completed.error());
  std::move(abort_handshake).Cancel();
  Result<AuthenticatedSocket> authenticated = outcome.get();
  if (authenticated) authenticated->socket = std::move(job->socket);
  co_return authenticated;
}

}  // namespace walbd::tls

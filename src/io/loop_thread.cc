#include "io/loop_thread.h"

#include <pthread.h>

#include <csignal>
#include <system_error>

#include "io/system_error.h"

namespace walbd {
namespace {

constexpr size_t kMaxThreadNameSize = 15;

void BlockAsynchronousSignals() {
  sigset_t signals;
  sigfillset(&signals);
  for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) sigdelset(&signals, fault);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

}  // namespace

Result<std::unique_ptr<LoopThread>> LoopThread::Start(const std::string& name) {
  std::unique_ptr<LoopThread> thread(new LoopThread());
  std::promise<Status> started;
  std::future<Status> start_status = started.get_future();
  try {
    thread->thread_ = std::thread(&LoopThread::RunThread, thread.get(), name, std::move(started));
  } catch (const std::system_error& error) {
    return MakeSystemError(error.code().value(), "cannot start the thread " + name);
  }
  if (Status status = start_status.get(); !status) {
    thread->thread_.join();
    return std::unexpected(std::move(status.error()));
  }
  return thread;
}

LoopThread::~LoopThread() {
  if (!thread_.joinable()) return;
  loop_->Post([this] {
    is_stopping_ = true;
    loop_->Stop();
  });
  thread_.join();
}

void LoopThread::RunThread(const std::string& name, std::promise<Status> started) {
  BlockAsynchronousSignals();
  ::pthread_setname_np(::pthread_self(), name.substr(0, kMaxThreadNameSize).c_str());
  Result<std::unique_ptr<UringLoop>> loop = UringLoop::Create();
  if (!loop) {
    started.set_value(std::unexpected(std::move(loop.error())));
    return;
  }
  loop_ = std::move(*loop);
  started.set_value({});
  while (!is_stopping_) loop_->Run();
  while (!objects_.empty()) objects_.pop_back();
  loop_.reset();
}

}  // namespace walbd

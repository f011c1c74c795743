#include "io/loop_thread.h"

#include "io/thread.h"

namespace walbd {

Result<std::unique_ptr<LoopThread>> LoopThread::Start(const std::string& name) {
  std::unique_ptr<LoopThread> thread(new LoopThread());
  std::promise<Status> started;
  std::future<Status> start_status = started.get_future();
  Result<std::thread> created =
      StartThread(name, [&self = *thread, started = std::move(started)]() mutable {
        self.RunThread(std::move(started));
      });
  if (!created) return std::unexpected(std::move(created.error()));
  thread->thread_ = std::move(*created);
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

void LoopThread::RunThread(std::promise<Status> started) {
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

#include "io/loop_runner.h"

#include <utility>

#include "io/thread.h"

namespace walbd {

Result<std::unique_ptr<LoopRunner>> LoopRunner::Start(const std::string& name, UringLoop& loop) {
  Result<std::thread> thread = StartThread(name, [&loop] { loop.Run(); });
  if (!thread) return std::unexpected(std::move(thread.error()));
  return std::unique_ptr<LoopRunner>(new LoopRunner(loop, std::move(*thread)));
}

LoopRunner::~LoopRunner() {
  loop_.Stop();
  thread_.join();
}

}  // namespace walbd

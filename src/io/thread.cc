#include "io/thread.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>

#include <array>
#include <csignal>
#include <fstream>
#include <system_error>
#include <utility>

#include "base/check.h"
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

Result<std::thread> StartThread(const std::string& name, std::move_only_function<void()> function) {
  try {
    return std::thread([name, function = std::move(function)]() mutable {
      BlockAsynchronousSignals();
      ::pthread_setname_np(::pthread_self(), name.substr(0, kMaxThreadNameSize).c_str());
      function();
    });
  } catch (const std::system_error& error) {
    return MakeSystemError(error.code().value(), "cannot start the thread " + name);
  }
}

size_t CountUsableCores() {
  std::array<cpu_set_t, 8> cores{};  // Linux supports 8,192.
  WALBD_CHECK(::sched_getaffinity(0, sizeof(cores), cores.data()) == 0);
  return CPU_COUNT_S(sizeof(cores), cores.data());
}

int CountIdleCores() {
  static const auto kCoreCount = static_cast<int>(std::thread::hardware_concurrency());
  std::ifstream file("/proc/loadavg");
  std::string load_average;
  int runnable_count = 0;
  file >> load_average >> load_average >> load_average >> runnable_count;
  return file ? kCoreCount - runnable_count : 0;
}

int64_t CountPreemptions() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nivcsw;
}

}  // namespace walbd

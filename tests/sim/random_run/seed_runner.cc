#include "tests/sim/random_run/seed_runner.h"

#include <fmt/format.h>
#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <map>
#include <vector>

#include "base/codec.h"
#include "base/units.h"
#include "io/file_descriptor.h"

namespace walbd::sim {
namespace {

// A child reuses its heap for this many seeds. That saves the page faults of a new one.
constexpr size_t kMaxSeedsPerChild = 32;

struct Child {
  std::vector<uint64_t> seeds;
  FileDescriptor result_file;  // One encoded RunResult for each seed that has finished.
};

[[noreturn]] void RunChild(const Child& child, RunModes modes, uint64_t cpu_timeout_s) {
  WALBD_CHECK(prctl(PR_SET_PDEATHSIG, SIGKILL) == 0);
  mallopt(M_TRIM_THRESHOLD, kGiB);
  mallopt(M_MMAP_THRESHOLD, 32 * kMiB);
  for (const uint64_t seed : child.seeds) {
    const itimerval timeout{.it_value = {.tv_sec = static_cast<time_t>(cpu_timeout_s)}};
    WALBD_CHECK(setitimer(ITIMER_PROF, &timeout, nullptr) == 0);
    const std::vector<uint8_t> bytes = Encode(RunSeed(seed, modes));
    WALBD_CHECK(write(child.result_file.Get(), bytes.data(), bytes.size()) ==
                static_cast<ssize_t>(bytes.size()));
  }
  std::exit(EXIT_SUCCESS);  // Runs the leak check, unlike _exit.
}

// Returns the results of a prefix of the child's seeds. If the child failed, the last says how.
std::vector<RunResult> ReadResults(const Child& child, int wait_status) {
  std::vector<uint8_t> bytes(lseek(child.result_file.Get(), 0, SEEK_END));
  WALBD_CHECK(pread(child.result_file.Get(), bytes.data(), bytes.size(), 0) >= 0);
  std::vector<RunResult> results;
  for (Decoder decoder(bytes); !decoder.GetRemainingBytes().empty();) {
    decoder(results.emplace_back());
    WALBD_CHECK(decoder.IsValid());
  }
  if (wait_status == 0) return results;
  if (results.size() < child.seeds.size()) results.emplace_back();
  results.back().violation =
      WIFSIGNALED(wait_status)
          ? fmt::format("the process ended with signal '{}'", strsignal(WTERMSIG(wait_status)))
          : fmt::format("the process that began with seed {} exited with code {}",
                        child.seeds.front(), WEXITSTATUS(wait_status));
  return results;
}

}  // namespace

size_t GetUsableCoreCount() {
  cpu_set_t cores;
  WALBD_CHECK(sched_getaffinity(0, sizeof(cores), &cores) == 0);
  return CPU_COUNT(&cores);
}

void RunSeedsInChildProcesses(std::span<const uint64_t> seeds, RunModes modes, size_t job_count,
                              uint64_t cpu_timeout_s,
                              const std::function<void(uint64_t, const RunResult&)>& on_result) {
  std::deque<uint64_t> waiting_seeds(seeds.begin(), seeds.end());
  std::map<pid_t, Child> children;
  while (!waiting_seeds.empty() || !children.empty()) {
    if (!waiting_seeds.empty() && children.size() < job_count) {
      const size_t count =
          std::min(DivideRoundingUp(waiting_seeds.size(), 2 * job_count), kMaxSeedsPerChild);
      Child child{{waiting_seeds.begin(), waiting_seeds.begin() + count},
                  FileDescriptor(memfd_create("run_results", 0))};
      waiting_seeds.erase(waiting_seeds.begin(), waiting_seeds.begin() + count);
      std::fflush(nullptr);
      const pid_t pid = fork();
      WALBD_CHECK(pid >= 0);
      if (pid == 0) RunChild(child, modes, cpu_timeout_s);
      children.emplace(pid, std::move(child));
      continue;
    }
    int wait_status = 0;
    const auto finished = children.extract(wait(&wait_status));
    WALBD_CHECK(!finished.empty());
    const Child& child = finished.mapped();
    const std::vector<RunResult> results = ReadResults(child, wait_status);
    for (size_t index = 0; index < results.size(); ++index) {
      on_result(child.seeds[index], results[index]);
    }
    waiting_seeds.insert(waiting_seeds.begin(), child.seeds.begin() + results.size(),
                         child.seeds.end());
  }
}

}  // namespace walbd::sim

#pragma once

#include <atomic>
#include <utility>

#include "io/clock.h"
#include "io/loop_pool.h"

namespace walbd {

// A LoopPool does not split a thread that is often preempted. While `is_loaded` is set, this clock
// counts all elapsed time as CPU time, so that a split does not depend on other processes.
inline LoopPool::CpuClock MakeDedicatedCoreClock(const std::atomic<bool>& is_loaded) {
  return [&is_loaded] {
    thread_local TimePoint last_time = ReadClock();
    thread_local Duration last_cpu_time = ReadThreadCpuTime();
    thread_local Duration total_time{};
    const TimePoint previous_time = std::exchange(last_time, ReadClock());
    const Duration previous_cpu_time = std::exchange(last_cpu_time, ReadThreadCpuTime());
    total_time += is_loaded ? last_time - previous_time : last_cpu_time - previous_cpu_time;
    return total_time;
  };
}

}  // namespace walbd

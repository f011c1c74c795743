#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <thread>

#include "base/result.h"

namespace walbd {

// Runs `function` on a new thread in which asynchronous signals are blocked. The kernel keeps the
// first 15 bytes of `name`.
Result<std::thread> StartThread(const std::string& name, std::move_only_function<void()> function);

// Returns the number of cores in the calling thread's affinity mask.
size_t CountUsableCores();

// Returns the number of the machine's cores minus its runnable threads, or zero if /proc is
// missing.
int CountIdleCores();

// Returns how often the kernel has given the calling thread's core to another thread, while the
// calling thread was runnable. Time that a hypervisor withholds does not count.
int64_t CountPreemptions();

}  // namespace walbd

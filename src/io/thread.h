#pragma once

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

}  // namespace walbd

#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "load_generator/block_client.h"

namespace walbd::bench {

// Returns a target whose clients speak fixed newstyle NBD with simple replies. A client sends all
// queued requests with one system call, and receives many replies with another.
Result<Target> CreateNbdTarget(std::string name, std::string_view uri);

}  // namespace walbd::bench

#pragma once

#include <spdlog/common.h>

namespace walbd {

// Writes to standard error. While its reader is stalled, the sink drops messages, and it reports
// their number before the next one that it writes. Thread-safe.
spdlog::sink_ptr CreateLogSink();

}  // namespace walbd

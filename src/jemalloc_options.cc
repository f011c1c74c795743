// Configures jemalloc in the executables that link it.

#include <jemalloc/jemalloc.h>

#include "base/units.h"

// By default, the thread that frees memory also returns it to the kernel, which stalls an event
// loop for milliseconds (journal/store-latency.md).
//
// Freed memory stays in its arena for the decay time, where no other arena can reuse it. With an
// arena for each thread, a process would hold its memory budget once for each thread.
//
// Large writes do not reuse the memory of small ones either, so the decay time must be shorter than
// the time in which a load can fill a journal. The default is 10 s.
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,oversize_threshold:0,narenas:1,"
    "dirty_decay_ms:1000";

namespace {

// By default, each new mapping is larger than the last. Its unused part counts against RLIMIT_DATA
// and RLIMIT_AS. `malloc_conf` has no option for this limit. The call fails under
// `MALLOC_CONF=retain:false`, which needs no limit.
[[gnu::constructor]] void LimitMappingGrowth() {
  size_t limit_bytes = 8 * walbd::kMiB;
  mallctl("arena.0.retain_grow_limit", nullptr, nullptr, &limit_bytes, sizeof(limit_bytes));
}

}  // namespace

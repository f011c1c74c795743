#pragma once

#include <future>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/endpoint.h"
#include "io/file_descriptor.h"

namespace walbd {

struct PendingNameLookup {
  FileDescriptor completion_event;                              // Readable once it has completed.
  std::shared_future<Result<std::vector<Endpoint>>> endpoints;  // Their port is 0.
};

// Resolves `host` on another thread. getaddrinfo cannot be canceled, so callers share a lookup that
// is in progress: however often they retry, the process has one thread per host. It is thread-safe.
Result<PendingNameLookup> StartNameLookup(const std::string& host);

}  // namespace walbd

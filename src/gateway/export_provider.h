#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "gateway/export_connection.h"

namespace walbd {

struct ExportInfo {
  uint64_t size_bytes = 0;
  // For the front end to advertise. The volume itself fails writes with kReadOnly.
  bool is_read_only = false;
};

// Keeps a volume attached on behalf of a client that has no connection to it yet.
class ExportHandle {
 public:
  virtual ~ExportHandle() = default;

  virtual ExportInfo GetInfo() const = 0;
  // Moves `stream` to the volume's thread, where `create_connection` runs. The stream is closed if
  // the volume has been detached meanwhile. It is called at most once, from a timer, with the
  // stream's receive paused.
  virtual void Serve(std::unique_ptr<Stream> stream, ConnectionFactory create_connection) = 0;
};

// The volumes, as a front end sees them during negotiation. `name` is untrusted. The provider
// outlives its tasks and handles.
class ExportProvider {
 public:
  virtual ~ExportProvider() = default;

  virtual Task<Result<std::vector<std::string>>> ListNames() = 0;
  // Does not attach the volume.
  virtual Task<Result<ExportInfo>> GetInfo(std::string name) = 0;
  // Resumes when the volume is attached, which takes as long as it has no quorum. Fails with
  // kConflict if another session owns it.
  virtual Task<Result<std::unique_ptr<ExportHandle>>> Open(std::string name) = 0;
};

}  // namespace walbd

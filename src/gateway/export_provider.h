#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "gateway/export_connection.h"
#include "protocol/layout.h"

namespace walbd {

struct ExportInfo {
  uint64_t size_bytes = 0;
  // For the front end to advertise. The volume itself fails writes with kReadOnly.
  bool is_read_only = false;
};

// Follows a volume's name in the name of its read-only export.
inline constexpr std::string_view kReadOnlySuffix = "@ro";

// Returns whether `export_name` had the suffix.
inline bool RemoveReadOnlySuffix(std::string& export_name) {
  if (!export_name.ends_with(kReadOnlySuffix)) return false;
  export_name.resize(export_name.size() - kReadOnlySuffix.size());
  return true;
}

inline ExportInfo DescribeExport(const VolumeLayout& layout, bool has_read_only_suffix) {
  return {layout.size_bytes, has_read_only_suffix || layout.settings.is_read_only};
}

// Keeps a volume attached on behalf of a client that has no connection to it yet.
class ExportHandle {
 public:
  virtual ~ExportHandle() = default;

  virtual ExportInfo GetInfo() const = 0;
  // Moves `stream` to the volume's thread, where `create_connection` runs. The stream is closed if
  // the volume has been detached meanwhile. It is called at most once, from a timer, with the
  // stream's receive paused. `stream` is null if `create_connection` has its own transport.
  virtual void Serve(std::unique_ptr<Stream> stream, ConnectionFactory create_connection) = 0;
};

// The volumes, as a front end sees them during negotiation. `name` is untrusted, and may end
// with kReadOnlySuffix. The provider outlives its tasks and handles.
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

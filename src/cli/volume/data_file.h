#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/result.h"

namespace walbd {

// A file of an image that is being imported.
struct DataFile {
  std::string path;
  std::optional<uint64_t> size_bytes;  // Absent for a URL.
};

DataFile MeasureFile(const std::string& path);
// Fails if `file` ends before the range does.
Status CheckRangeExists(const DataFile& file, uint64_t offset, uint64_t size);

}  // namespace walbd

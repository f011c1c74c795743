#include "cli/volume/data_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "io/file_descriptor.h"

namespace walbd {

DataFile MeasureFile(const std::string& path) {
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const off_t size = descriptor.IsValid() ? lseek(descriptor.Get(), 0, SEEK_END) : -1;
  return {path, size < 0 ? std::nullopt : std::optional<uint64_t>(size)};
}

Status CheckRangeExists(const DataFile& file, uint64_t offset, uint64_t size) {
  if (!file.size_bytes || (offset <= *file.size_bytes && size <= *file.size_bytes - offset)) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "'{}' is truncated: it has {} bytes, and the image needs {} bytes at offset {}",
                   file.path, *file.size_bytes, size, offset);
}

}  // namespace walbd

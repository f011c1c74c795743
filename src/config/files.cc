#include "config/files.h"

#include <cerrno>
#include <cstdio>
#include <fstream>
#include <system_error>

#include "base/units.h"

namespace walbd {

std::unexpected<Error> MakeFileError(std::string_view action, const std::filesystem::path& path) {
  const int error_number = errno;
  return MakeError(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIo,
                   "cannot {} '{}': {}", action, path.string(),
                   std::generic_category().message(error_number));
}

Result<std::string> ReadTextFile(const std::filesystem::path& path, uint64_t offset) {
  std::ifstream file(path, std::ios::binary);
  if (offset != 0) file.seekg(static_cast<std::streamoff>(offset));
  if (!file) return MakeFileError("open", path);
  std::string content;
  while (file) {
    std::string chunk(4 * kKiB, '\0');
    file.read(chunk.data(), std::ssize(chunk));
    content.append(chunk, 0, file.gcount());
    if (content.size() > kMiB) {
      return MakeError(ErrorCode::kInvalidArgument, "'{}' is larger than 1 MiB", path.string());
    }
  }
  if (file.bad()) return MakeFileError("read", path);
  return content;
}

Status WriteTextFile(const std::filesystem::path& path, std::string_view content) {
  const std::string temporary_path = path.string() + ".new";
  std::ofstream file(temporary_path, std::ios::binary);
  file << content;
  file.close();
  if (!file || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return MakeFileError("write", path);
  }
  return {};
}

}  // namespace walbd

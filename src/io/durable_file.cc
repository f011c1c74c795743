#include "io/durable_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>

#include "io/file_descriptor.h"
#include "io/system_error.h"

namespace walbd {

Status WriteDurableFile(const std::filesystem::path& path, std::string_view content) {
  const std::string new_path = path.native() + ".new";
  const FileDescriptor directory(::open(path.has_parent_path() ? path.parent_path().c_str() : ".",
                                        O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const FileDescriptor file(::open(
      new_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR));
  if (file.IsValid()) errno = ENOSPC;  // A short write sets no error.
  if (file.IsValid() &&
      ::write(file.Get(), content.data(), content.size()) == std::ssize(content) &&
      ::fsync(file.Get()) == 0 && ::rename(new_path.c_str(), path.c_str()) == 0 &&
      ::fsync(directory.Get()) == 0) {
    return {};
  }
  const int error_number = errno;
  if (file.IsValid()) ::unlink(new_path.c_str());
  return MakeSystemError(error_number, fmt::format("cannot write '{}'", path.native()));
}

}  // namespace walbd

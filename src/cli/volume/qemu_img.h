#pragma once

#include <sys/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace walbd {

// A running qemu-img. Its stdout is a socket, and it shares stdin and stderr with this process.
// Destroying the object kills it.
class QemuImg {
 public:
  // `arguments` start with the subcommand. No shell is involved.
  static Result<std::unique_ptr<QemuImg>> Start(std::vector<std::string> arguments);
  QemuImg(const QemuImg&) = delete;
  QemuImg& operator=(const QemuImg&) = delete;
  ~QemuImg();

  // The other end of its stdout.
  const FileDescriptor& GetSocket() const { return socket_; }
  // Reads its output to the end, and waits for its exit. Fails if a signal ended it.
  Result<int> WaitForExit(std::string* output = nullptr);
  // Also fails unless the exit code is 0. `subcommand` and `path` are for the error.
  Status WaitForSuccess(std::string_view subcommand, const std::string& path,
                        std::string* output = nullptr);

 private:
  QemuImg(pid_t pid, FileDescriptor socket) : pid_(pid), socket_(std::move(socket)) {}

  pid_t pid_;  // 0 after its exit.
  FileDescriptor socket_;
};

// Returns the value of `--image-opts` that opens the image with its whole size.
std::string FormatImageOptions(const std::string& path, const std::string& qemu_driver);

std::unexpected<Error> MakeQemuImgError(std::string_view subcommand, const std::string& path,
                                        int exit_code);

}  // namespace walbd

#include "cli/volume/qemu_img.h"

#include <absl/strings/str_replace.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <utility>

#include "base/units.h"
#include "cli/volume/image_file.h"
#include "io/system_error.h"

namespace walbd {
namespace {

constexpr const char* kExecutable = "qemu-img";
constexpr size_t kMaxOutputSize = 16 * kMiB;

}  // namespace

Result<std::unique_ptr<QemuImg>> QemuImg::Start(std::vector<std::string> arguments) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    return MakeSystemError(errno, "cannot create a socket for qemu-img");
  }
  FileDescriptor own_socket(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  arguments.insert(arguments.begin(), kExecutable);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });

  std::signal(SIGCHLD, SIG_DFL);  // If it is ignored, the kernel discards the exit code.
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, child_socket.Get(), STDOUT_FILENO);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, kExecutable, &actions, nullptr, pointers.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error == ENOENT) {
    return MakeError(ErrorCode::kNotFound,
                     "--format needs qemu-img, which is not in PATH: install qemu-utils");
  }
  if (error != 0) return MakeSystemError(error, "cannot run qemu-img");
  return std::unique_ptr<QemuImg>(new QemuImg(pid, std::move(own_socket)));
}

QemuImg::~QemuImg() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

Result<int> QemuImg::WaitForExit(std::string* output) {
  const Buffer buffer = Buffer::Allocate(kMaxOutputSize);
  const Result<size_t> size = ReadFully(socket_, kExecutable, buffer.span());
  if (!size) return std::unexpected(size.error());
  if (*size == kMaxOutputSize) {
    return MakeError(ErrorCode::kIo, "qemu-img printed more than {} bytes", kMaxOutputSize);
  }
  if (output != nullptr) output->assign(buffer.data(), buffer.data() + *size);
  int status = 0;
  if (waitpid(pid_, &status, 0) < 0) return MakeSystemError(errno, "cannot wait for qemu-img");
  pid_ = 0;
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  return MakeError(ErrorCode::kIo, "qemu-img was ended by signal {}", WTERMSIG(status));
}

Status QemuImg::WaitForSuccess(std::string_view subcommand, const std::string& path,
                               std::string* output) {
  const Result<int> exit_code = WaitForExit(output);
  if (!exit_code) return std::unexpected(exit_code.error());
  return *exit_code == 0 ? Status() : MakeQemuImgError(subcommand, path, *exit_code);
}

std::string FormatImageOptions(const std::string& path, const std::string& qemu_driver) {
  // Otherwise the size of most VHDs is that of their CHS geometry, which is rounded down.
  const char* size_option = qemu_driver == "vpc" ? ",force_size_calc=current_size" : "";
  return fmt::format("driver={}{},file.filename={}", qemu_driver, size_option,
                     absl::StrReplaceAll(path, {{",", ",,"}}));
}

std::unexpected<Error> MakeQemuImgError(std::string_view subcommand, const std::string& path,
                                        int exit_code) {
  return MakeError(ErrorCode::kInvalidArgument, "`qemu-img {}` failed on '{}' with exit code {}",
                   subcommand, path, exit_code);
}

}  // namespace walbd

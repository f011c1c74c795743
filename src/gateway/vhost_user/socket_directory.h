#pragma once

#include <absl/container/btree_map.h>
#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "gateway/export_name.h"
#include "io/file_descriptor.h"
#include "io/uring_loop.h"

namespace walbd::vhost_user {

// Fails if the path is too long for a Unix socket.
Result<std::filesystem::path> GetSocketPath(const std::filesystem::path& directory,
                                            const std::string& export_name);

// Makes the path that `export_name` has without its id a symbolic link to its socket, so that a VM
// definition from release 0.1 still finds it. It replaces only an earlier link.
Status LinkSocketWithoutId(const std::filesystem::path& directory, const ExportName& export_name);

// Listens on each EXPORT.sock of a directory (see ExportName). The files are the only record of
// which volumes have a socket (journal/vhost-user.md): creating an empty file requests one,
// deleting the file removes it, and a socket that a previous process left is replaced by a live
// one. Replacement is atomic. A new socket has mode 0600, and a replaced one keeps its mode, its
// group and, for root, its owner.
class SocketDirectory {
 public:
  using AcceptHandler =
      std::move_only_function<void(const std::string& export_name, FileDescriptor socket)>;

  // Creates `path` with mode 0700 if it is missing. Fails if another process serves it.
  static Result<std::unique_ptr<SocketDirectory>> Open(UringLoop& loop, std::filesystem::path path,
                                                       AcceptHandler on_accept);

 private:
  struct Socket {
    std::unique_ptr<Listener> listener;
    ino_t inode = 0;
  };

  SocketDirectory(UringLoop& loop, std::filesystem::path path, AcceptHandler on_accept)
      : loop_(loop), path_(std::move(path)), on_accept_(std::move(on_accept)) {}

  Status Start();
  void ReadChanges();
  void UpdateAllSockets();
  void UpdateSocket(const std::filesystem::path& file_name);
  Status UpdateListener(const std::string& export_name);

  UringLoop& loop_;
  const std::filesystem::path path_;
  AcceptHandler on_accept_;
  FileDescriptor lock_;
  FileDescriptor inotify_;
  std::unique_ptr<Watch> watch_;
  absl::btree_map<std::string, Socket> sockets_;  // By export name.
};

}  // namespace walbd::vhost_user

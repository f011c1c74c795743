#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "gateway/export_provider.h"
#include "io/file_descriptor.h"
#include "io/uring_loop.h"

namespace walbd::vhost_user {

// Answers front ends that have no volume yet, and attaches it when a queue starts. So the
// destination of a live migration can connect while the source still uses the volume.
//
// A device whose volume is in use waits, with its requests in the rings. That includes use by
// another device of the same process or the same named attachment, unless the volume is read-only.
class Server {
 public:
  // `provider` outlives the server. Destroying the server closes the devices that are not attached.
  Server(UringLoop& loop, ExportProvider& provider);
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  ~Server();

  // `socket` is a front end's connection. It is limited to `export_name`, which is valid.
  void AddFrontEnd(const std::string& export_name, FileDescriptor socket);
  // Continues a device that the gateway's previous executable has saved.
  void ResumeDevice(SavedConnection saved);
  // Returns the devices that are not attached and can be saved. The server must be destroyed next.
  std::vector<SavedConnection> SaveDevices() const;

 private:
  class Session;

  // `saved` may be null.
  Status AddSession(const std::string& export_name, FileDescriptor socket, SavedConnection* saved);

  UringLoop& loop_;
  ExportProvider& provider_;
  uint64_t next_session_id_ = 0;
  // The process id, or 0 for a named attachment, and the volume of each attached writable device.
  absl::btree_set<std::pair<uint32_t, std::string>> writable_disks_;
  absl::btree_map<uint64_t, std::unique_ptr<Session>> sessions_;
};

}  // namespace walbd::vhost_user

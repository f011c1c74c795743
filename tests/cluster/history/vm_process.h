#pragma once

#include <sys/types.h>

#include "io/endpoint.h"
#include "io/file_descriptor.h"

namespace walbd::history {

// A child process that connects sockets for this one. A gateway takes it for the VM, so destroying
// it is that VM's exit, and the next one is another VM.
class VmProcess {
 public:
  explicit VmProcess(const Endpoint& server);
  VmProcess(const VmProcess&) = delete;
  VmProcess& operator=(const VmProcess&) = delete;
  ~VmProcess();

  // Returns 0 or the error number.
  int Connect(const FileDescriptor& socket);

 private:
  FileDescriptor parent_end_;
  FileDescriptor child_end_;
  pid_t process_id_ = 0;
};

}  // namespace walbd::history

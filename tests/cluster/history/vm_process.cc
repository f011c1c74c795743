#include "tests/cluster/history/vm_process.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <cerrno>
#include <csignal>

#include "base/check.h"

namespace walbd::history {
namespace {

void SendNumber(const FileDescriptor& socket, int number) {
  WALBD_CHECK(::write(socket.Get(), &number, sizeof(number)) == sizeof(number));
}

int ReceiveNumber(const FileDescriptor& socket) {
  int number = 0;
  WALBD_CHECK(TEMP_FAILURE_RETRY(::read(socket.Get(), &number, sizeof(number))) == sizeof(number));
  return number;
}

}  // namespace

VmProcess::VmProcess(const Endpoint& server) {
  std::array<int, 2> sockets{};
  WALBD_CHECK(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) == 0);
  parent_end_ = FileDescriptor(sockets[0]);
  child_end_ = FileDescriptor(sockets[1]);
  const pid_t parent_id = ::getpid();
  // Like fork, but the two share their file descriptors.
  process_id_ = static_cast<pid_t>(::syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0));
  WALBD_CHECK(process_id_ >= 0);
  if (process_id_ != 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (::getppid() == parent_id) {
    const int result = ::connect(ReceiveNumber(child_end_), server.GetAddress(), server.size);
    SendNumber(child_end_, result == 0 ? 0 : errno);
  }
  ::_exit(0);
}

VmProcess::~VmProcess() {
  ::kill(process_id_, SIGKILL);
  TEMP_FAILURE_RETRY(::waitpid(process_id_, nullptr, 0));
}

int VmProcess::Connect(const FileDescriptor& socket) {
  SendNumber(parent_end_, socket.Get());
  return ReceiveNumber(parent_end_);
}

}  // namespace walbd::history

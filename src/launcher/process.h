#pragma once

// Detached processes of a local cluster.
//
// A process holds a POSIX lock on the file `lock` in its directory for as long as it lives. The
// kernel names the holder, so a stale or edited `pid` file never causes a signal to another
// process.

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "io/file_descriptor.h"
#include "launcher/ports.h"

namespace walbd {

struct ProcessSpec {
  std::string name;
  std::filesystem::path directory;  // The working directory. It holds `pid`, `log` and `lock`.
  std::vector<std::string> arguments;
  PortRange ports;  // Checked if it fails to start, when its log would not state the cause plainly.
};

// A process that this program has started. Destroying the object leaves it running.
struct StartedProcess {
  ProcessSpec spec;
  pid_t pid = 0;
  FileDescriptor pid_descriptor;
  FileDescriptor notify_socket;  // Its $NOTIFY_SOCKET.
  uint64_t log_offset = 0;       // The size of `log` before it started.
};

bool IsProcessRunning(const ProcessSpec& spec);

// Starts each process that is not running, and appends it to `started`, also on failure. A process
// that has just been killed is waited for and then started.
Status StartProcesses(std::span<const ProcessSpec> specs, std::vector<StartedProcess>& started);

// Waits until each process has reported readiness. Fails with the end of its log as soon as one
// exits, or with kTimeout if none becomes ready for `timeout`.
Status WaitUntilReady(std::span<const StartedProcess> processes, Duration timeout);

// Sends SIGCONT to the process if it is running.
void ResumeProcess(const ProcessSpec& spec);

// Resumes the running processes, sends them SIGTERM and waits for their exit. One that is still
// running after `timeout` is killed.
Status StopProcesses(std::span<const ProcessSpec> specs, Duration timeout = 30s);

}  // namespace walbd

#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/result.h"
#include "io/uring_loop.h"
#include "protocol/attachment.h"

namespace walbd {

struct CommandLine {
  bool is_emulator = false;           // The program is a QEMU system emulator.
  bool is_incoming = false;           // `-incoming` is an argument.
  bool lacks_vmstate_object = false;  // No argument defines a dbus-vmstate object.
};

struct ProcessStart {
  uint64_t boot_id = 0;  // See VmIdentity.
  uint64_t ticks = 0;    // Since that boot.
};

// Tells the processes of this host apart, and when they exit (journal/vm-identity.md).
class ProcessMonitor {
 public:
  // Needs no privilege, and works for processes that /proc hides. `loop` outlives the monitor.
  static std::unique_ptr<ProcessMonitor> Create(UringLoop& loop);

  virtual ~ProcessMonitor() = default;

  // `process_id` is a Unix socket's peer. The token is 0 if the kernel does not reveal one. This
  // and the next fail with kUnavailable if the gateway lacks the descriptors or the memory to tell.
  virtual Result<VmIdentity> Identify(uint32_t process_id) const = 0;
  // Fails if /proc hides the process.
  virtual Result<CommandLine> ReadCommandLine(uint32_t process_id) const = 0;
  // See vhost_user/post_copy.h.
  virtual Status CheckPostCopyIsDetectable(uint32_t /*process_id*/) const { return {}; }
  virtual ProcessStart GetGatewayStart() const = 0;
  // Whether `vm`, which Identify returned, is known to have started before `start`.
  virtual bool IsOlderThan(const VmIdentity& vm, ProcessStart start) const = 0;
  // Thread-safe. True only with proof: the process is gone, or its host has rebooted. There is none
  // for a process of another host or PID namespace.
  virtual bool HasExited(const VmIdentity& vm) const = 0;
  // Calls `on_exit` from the loop, until the watch is destroyed, once `vm` has exited. The watch
  // may miss an earlier exit, so check HasExited afterwards. Returns null if `vm` cannot be
  // watched.
  virtual std::unique_ptr<Watch> WatchExit(const VmIdentity& vm,
                                           std::move_only_function<void()> on_exit) = 0;
};

// False only if the two are certainly different processes. The host id and the visibility of the
// token can change while a process runs.
inline bool MayBeSameProcess(const VmIdentity& first, const VmIdentity& second) {
  return first.boot_id == second.boot_id && first.process_id == second.process_id &&
         (first.process_token == second.process_token || first.process_token == 0 ||
          second.process_token == 0);
}

}  // namespace walbd

#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "base/result.h"
#include "io/uring_loop.h"
#include "protocol/attachment.h"

namespace walbd {

// How long after its start a QEMU with `-incoming defer` may add its guest's disks by the monitor.
inline constexpr uint64_t kDeferredSetupSeconds = 60;

// What a process's command line shows about one of its disks.
enum class DiskOrigin : uint8_t {
  kNew,       // A QEMU that has booted with the disk or has hot-plugged it.
  kIncoming,  // A QEMU with `-incoming`, whose guest arrives with the disk.
  kUnknown,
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
  // and the next three fail with kUnavailable if the gateway lacks the descriptors or the memory to
  // tell.
  virtual Result<VmIdentity> Identify(uint32_t process_id) const = 0;
  // Whether the process is known to be a QEMU system emulator.
  virtual Result<bool> IsEmulator(uint32_t process_id) const = 0;
  // `disk_number` is the `+N` of an NBD disk's export name, or 0.
  virtual Result<DiskOrigin> GetDiskOrigin(uint32_t process_id, std::string_view volume_name,
                                           uint32_t disk_number) const = 0;
  // Whether the process is a QEMU that is known to have started with a disk of the volume.
  virtual Result<bool> HasStartedWithVolume(uint32_t process_id,
                                            std::string_view volume_name) const = 0;
  virtual ProcessStart GetGatewayStart() const = 0;
  // Whether `vm`, which Identify returned, is known to have started before `start`.
  virtual bool IsOlderThan(const VmIdentity& vm, ProcessStart start) const = 0;
  bool IsOlderThanGateway(const VmIdentity& vm) const { return IsOlderThan(vm, GetGatewayStart()); }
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

#pragma once

// The directory that has one file for each VM process of a gateway. If it is lost, the replicas
// still refuse an outdated guest, but a holder may outlast its VM until an operator removes it.

#include <filesystem>
#include <vector>

#include "gateway/process_monitor.h"
#include "gateway/process_state.h"
#include "io/event_loop.h"

namespace walbd {

struct ProcessDirectory {
  std::vector<ProcessState> processes;
  // Of the gateway that found no usable directory. The disks of older processes may be missing.
  ProcessStart creator_start;
};

std::filesystem::path GetProcessFilePath(const std::filesystem::path& directory,
                                         const VmIdentity& vm);

// Reads `directory`, or creates it with `gateway_start`. If release 0.3 has left its list of VMs at
// `list_path`, that replaces the directory's content and is then removed. Fails only if that
// conversion cannot be saved.
Result<ProcessDirectory> OpenProcessDirectory(EventLoop& loop,
                                              const std::filesystem::path& directory,
                                              const std::filesystem::path& list_path,
                                              ProcessStart gateway_start);

}  // namespace walbd

#pragma once

#include <string_view>

#include "gateway/process_directory.h"

namespace walbd {

// Converts `text`, the list of VMs of release 0.2 or 0.3, so that its running VMs keep their disks.
// `loop` draws their attachment ids. Fails with kCorruption.
Result<ProcessDirectory> ConvertVmList(std::string_view text, EventLoop& loop);

}  // namespace walbd

#pragma once

#include "base/result.h"

namespace walbd {

// From now on, the first SIGINT, SIGTERM or SIGHUP interrupts a blocking system call and makes
// CheckInterruption fail, so that the command can clean up. A second one ends the process. A closed
// pipe or a file size limit is an error of the write.
void CatchInterruptions();
Status CheckInterruption();

}  // namespace walbd

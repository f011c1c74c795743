#pragma once

#include <string>

#include "base/result.h"

namespace walbd {

// Fails if a qcow or qcow2 file ends inside a table, whose clusters would read as unallocated, or
// inside a compressed cluster, which would be decompressed from zeros. Other drivers pass.
// qemu-img must have opened the image, so that the header's fields are within its limits.
Status CheckQcowTables(const std::string& path, const std::string& qemu_driver);

}  // namespace walbd

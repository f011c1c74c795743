#pragma once

// A conversion reads whatever lies beyond the end of a file as zeros, so a truncated image must be
// refused before it.

#include <string>

#include "base/result.h"

namespace walbd {

// Checks the image and every file that it refers to, so the caller must allow its references.
Status CheckImageIntegrity(const std::string& path, const std::string& qemu_driver);

}  // namespace walbd

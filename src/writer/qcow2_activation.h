#pragma once

#include <cstdint>

#include "base/buffer.h"

namespace walbd {

// Whether a write of `data` at `offset` is the first one of a QEMU that activates a qcow2 image
// with persistent bitmaps. QEMU reads the header and the bitmap directory, and writes only if a
// bitmap is not marked as in use. An active QEMU has marked them all, so none was active during
// those reads.
bool IsQcow2ActivationWrite(uint64_t offset, ByteSpan data);

}  // namespace walbd

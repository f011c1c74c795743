#pragma once

// What a qcow2 image on a volume shows about the writes that QEMU makes around a save or a load.
// QEMU tells the gateway neither a disk's format nor which disks a snapshot covers. The volume's
// content is untrusted. Both functions return false for another format, and if a read fails.

#include <cstdint>
#include <functional>
#include <string>

#include "base/task.h"

namespace walbd {

// Returns at most `size` bytes of the volume from `offset`: fewer at its end, and none on a
// failure.
using ImageReader = std::function<Task<std::string>(uint64_t offset, uint64_t size)>;

// Whether the image's content is that of one of its internal snapshots, as after a revert.
Task<bool> IsImageAtSnapshot(ImageReader read_image);

// Whether QEMU will write the image when it closes it: its refcounts are dirty, or a persistent
// bitmap is in use. It is false if IsImageAtSnapshot, because `loadvm` asks for a token too.
Task<bool> NeedsWritesToClose(ImageReader read_image);

}  // namespace walbd

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/result.h"
#include "io/file_device_base.h"
#include "io/uring_loop.h"

namespace walbd {

// Opens the regular file or block device at `path` for direct I/O, and locks it against any other
// opener (kConflict). If `create_size` is set and `path` is missing or an empty file, it becomes a
// durable sparse file of that size with mode 0600. An existing file is never resized. Without
// `create_size`, a missing file is kNotFound, as is any path in /dev, outside /dev/shm, that is not
// a block device. The device's size is rounded down to 4 KiB.
Result<DeviceFile> OpenDeviceFile(const std::string& path, std::optional<uint64_t> create_size);

// Destroying the device blocks until the kernel has finished its operations, then closes `file`.
Result<std::unique_ptr<FileDeviceBase>> CreateFileDevice(UringLoop& loop, DeviceFile file);

// Combines the two.
Result<std::unique_ptr<Device>> OpenFileDevice(UringLoop& loop, const std::string& path,
                                               std::optional<uint64_t> create_size = std::nullopt);

}  // namespace walbd

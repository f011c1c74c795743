#pragma once

// Erases what would make the host take a store for a RAID member, a partition table or a file
// system. libblkid, mdadm, LVM and ZFS look for their signatures in the first half of the header
// region, at 512 KiB, in the first 4 MiB of the journal, and in the trailer. Only blocks that are
// not zero are written, so a sparse file stays sparse. The result is durable.

#include "base/task.h"
#include "io/device.h"
#include "store/extent_pool.h"
#include "store/superblock.h"

namespace walbd {

// The end of the device, where a format puts no extent, so that a guest's data cannot pass for a
// signature either. The farthest one, Promise FastTrack's, is 3,087 sectors before the end.
inline constexpr uint64_t kTrailerSize = 2 * kMiB;

// Whether another program has taken over a device that still has a superblock of `format_version`.
// Partitioning leaves one or both copies, and `wipefs` knows neither.
Task<bool> HasLaterForeignSignature(Device& device, uint32_t format_version);

// Zeroes the trailer, and the header region except for the superblocks.
Task<Status> EraseSignaturesBeforeFormat(Device& device);

// For a store that release 0.1 formatted, which erased neither end and may have an extent in the
// trailer. Zeroes only what the store does not use. `pool` must not change meanwhile.
Task<Status> EraseSignaturesInUnusedSpace(Device& device, Superblock superblock,
                                          const ExtentPool& pool);

}  // namespace walbd

#pragma once

// What a VM's entry in the gateway's list requires of the VM's next attach (P7). The functions have
// no effects.

#include <cstdint>
#include <string>

#include "gateway/export.h"
#include "gateway/export_provider.h"
#include "gateway/vm_list.h"

namespace walbd {

VmConditions GetVmConditions(const VmDisk& disk, const ExportClient& client);
// Whether `client` may be the first connection of a guest that has read the volume in another
// process.
bool IsIncomingReader(const VmDisk& disk, const ExportClient& client);

// Whether `client` is an NBD disk whose `name` ends in `+N`. Such a name is saved before its first
// use, so one that the list lacks is a new disk. A name without a number may have been used
// unsaved.
bool IsNumberedDisk(const ExportClient& client, const ExportName& name);
// Whether `client`, which has `name`, is certainly none of the disks that `disk` describes, and may
// replace them.
bool IsNewDisk(const VmDisk& disk, const ExportClient& client, const ExportName& name);
// Returns the entry of a new disk that replaces `disk`. It outdates the export names of `disk`.
VmDisk ReplaceDisk(const VmDisk& disk, uint64_t volume_id);

// Returns the entry of a disk that has attached before, but that the list lacks. `disk` is its
// entry as a new disk, and `client`, which has `name`, is that disk or a later one of the same VM.
VmDisk RestoreDisk(VmDisk disk, const VolumeLayout& layout, const ExportClient& client,
                   ExportName name);

// Fails if `client` is a disk that a new one has replaced, if that cannot be decided yet, or if
// its guest has lost pages.
Status CheckDiskIsCurrent(const VmDisk& disk, const ExportClient& client);
// Returns what the operator can do about a refusal of `client`, to append to its message. It may be
// empty. `has_started_with_volume` is the result of ProcessMonitor::HasStartedWithVolume.
std::string DescribeRemedy(const VmDisk& disk, const ExportClient& client, ExportName name,
                           bool has_started_with_volume);

}  // namespace walbd

#pragma once

// A gateway's file of the VMs that use its volumes. If the file is lost, the replicas still refuse
// the wrong VM, but a record may outlast its VM until an operator ends it.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "gateway/process_monitor.h"
#include "protocol/attachment.h"

namespace walbd {

// One VM's use of one volume.
struct VmDisk {
  VmIdentity vm;
  std::string volume_name;
  uint64_t volume_id = 0;
  bool is_read_only = false;
  bool was_migrated = false;  // The guest had completed requests before its first open here.
  bool is_incoming = false;   // See DiskOrigin::kIncoming.
  bool is_replugged = false;  // It has replaced an attached disk, so its guest has no caches of it.
  // It has attached under `handover_generation` while the volume had no record to register it in.
  bool is_unrecorded_destination = false;
  bool has_lost_pages = false;  // See ExportClient. A reset of the device does not clear it.
  bool has_attached = false;    // This gateway has opened the volume for the VM.
  bool is_recorded = false;     // The replicas' record has named the VM.
  // The VM's other NBD disks of this volume, connected or not. Each needs its own unplug.
  size_t duplicate_count = 0;
  // See Writer::GetLastWriterSessionId. Set when a read-only VM first attaches.
  std::optional<uint64_t> last_writer_session_id;
  // An unplug has ended the attachment, but the VM may still have a disconnected disk.
  bool is_released = false;
  bool is_unplugged = false;  // The attachment has yet to end.
  // See WriterOptions. It is the VM's own session once the record has named the VM.
  std::optional<uint64_t> known_writer_session_id;
  // Of the handover that was open when the disk first connected. No other gives it another VM's
  // volume, or admits a migrated guest. 0 if there was none, or if the VM is no destination.
  uint64_t handover_generation = 0;
  std::set<std::string> export_names;  // That the VM's NBD disks may have attached by.
  // Of NBD disks that a new disk has replaced. They never attach again.
  std::set<std::string> outdated_export_names;

  bool operator==(const VmDisk&) const = default;
};

struct VmList {
  std::vector<VmDisk> disks;
  // Of the gateway that found no list. The list may lack the disks of older VMs.
  ProcessStart creator_start;
};

// Fails with kNotFound if the file is missing.
Result<VmList> LoadVmList(const std::filesystem::path& path);
// Replaces the file atomically, and returns when it is durable.
Status SaveVmList(const std::filesystem::path& path, const VmList& vm_list);

}  // namespace walbd

#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/result.h"
#include "gateway/vhost_user/guest_memory.h"
#include "gateway/vhost_user/inflight_table.h"
#include "gateway/vhost_user/protocol.h"
#include "gateway/vhost_user/shared_mapping.h"

namespace walbd::vhost_user {

// The shared file that holds the InflightTable of each queue of a device.
//
// The specification's region has one table of the described size per queue. Some releases of QEMU
// let the guest choose a larger queue than they describe, so a region that this back end creates
// continues with one table of the maximum size per queue.
class InflightRegion {
 public:
  // Creates an empty region, and sets the size and the file offset of `description`.
  static Result<FileDescriptor> CreateFile(InflightDescription& description);
  // `description` is untrusted. `memory` outlives the region, and reports its faults.
  static Result<InflightRegion> Map(GuestMemory& memory, const FileDescriptor& file,
                                    const InflightDescription& description);

  size_t GetQueueCount() const { return description_.queue_count; }
  // The table is valid as long as the region. Fails if the region has none for `queue_size`.
  Result<InflightTable> GetTable(size_t queue_index, uint16_t queue_size) const;
  // Checks the queue's tables of both sizes, because the size of a stopped queue is unknown.
  bool HasInflightMark(size_t queue_index) const;

 private:
  InflightRegion(const InflightDescription& description, std::unique_ptr<SharedMapping> mapping)
      : description_(description), mapping_(std::move(mapping)) {}

  std::optional<InflightTable> FindTable(size_t queue_index, uint16_t queue_size) const;

  InflightDescription description_;
  std::unique_ptr<SharedMapping> mapping_;
};

}  // namespace walbd::vhost_user

#pragma once

#include "base/result.h"
#include "writer/ownership_request.h"

namespace walbd {

// The saved state of one VM's disk, as the disk's session uses it. Thread-safe.
class GuestRecord {
 public:
  virtual ~GuestRecord() = default;

  virtual HolderRequest GetRequest() const = 0;
  // See WriterOptions::save_guest.
  virtual Status SaveGuest(GuestState guest) = 0;
  // Whether QEMU has called `Load`, even if the gateway has not handled that yet.
  virtual bool HasTokenArrived() const = 0;
  virtual void RecordRefusal(RefusalReason reason) = 0;
};

}  // namespace walbd

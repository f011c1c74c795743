#pragma once

#include "base/result.h"

namespace walbd {

// Saves the DeviceState of one vhost-user connection, and its destructor reports that connection's
// end. One thread uses it at a time. The setters cannot fail, because QEMU 7.2 aborts if it cannot
// start a dirty log. The gateway refuses to migrate a guest whose state is not saved.
class DeviceRecord {
 public:
  virtual ~DeviceRecord() = default;

  virtual void SetQueuesRunning(bool are_running) = 0;
  virtual void SetDirtyLogEnabled(bool is_enabled) = 0;
  // Reports that the guest's memory has been replaced since the device's last reset. Fails if no
  // token has come with it. The device must then be destroyed.
  virtual Status CheckLoadedGuest() = 0;
  // Whether a migration or a save of the guest would be checked against this record.
  virtual bool MayMigrate() const = 0;
};

}  // namespace walbd

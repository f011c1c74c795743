#pragma once

#include "base/result.h"

namespace walbd {

// Saves the DeviceState of one vhost-user connection, and its destructor reports that connection's
// end. One thread uses it at a time. After an error, the message must not be acknowledged.
class DeviceRecord {
 public:
  virtual ~DeviceRecord() = default;

  virtual Status SetQueuesRunning(bool are_running) = 0;
  virtual Status SetDirtyLogEnabled(bool is_enabled) = 0;
  // Whether a migration or a save of the guest would be checked against this record.
  virtual bool MayMigrate() const = 0;
};

}  // namespace walbd

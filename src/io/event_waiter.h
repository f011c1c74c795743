#pragma once

#include "base/units.h"
#include "io/spin_policy.h"

namespace walbd {

class UringLoop;

// Waits until a loop has work. It polls before it sleeps when its SpinPolicy says so.
class EventWaiter {
 public:
  // Returns whether the loop's HandleEvents must be called before the next Wait.
  bool Wait(UringLoop& loop);

 private:
  bool Spin(UringLoop& loop, TimePoint start);

  SpinPolicy spin_policy_;
};

}  // namespace walbd

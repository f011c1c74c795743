#pragma once

#include <vector>

#include "base/units.h"

namespace walbd {

class PolledSourceSet;

// Work in shared memory, whose producer can also notify the loop at the cost of a system call. The
// loop polls the source, with notifications disabled, from StartPolling until the source has been
// idle for kIdleTimeout or the thread is about to sleep.
class PolledSource {
 public:
  static constexpr Duration kIdleTimeout = 1ms;

  explicit PolledSource(PolledSourceSet& set) : set_(set) {}
  PolledSource(const PolledSource&) = delete;
  PolledSource& operator=(const PolledSource&) = delete;
  virtual ~PolledSource();

 protected:
  // Call it on a notification, and whenever HasWork may have become true for another reason.
  void StartPolling();

 private:
  friend class PolledSourceSet;

  // None of these may destroy a source or start polling another.
  virtual bool HasWork() const = 0;
  // Does a bounded amount of work.
  virtual void DoWork() = 0;
  // Once enabled, work that HasWork does not yet show must come with a notification.
  virtual void SetNotificationsEnabled(bool is_enabled) = 0;

  PolledSourceSet& set_;
  bool is_polled_ = false;
  TimePoint last_work_time_;
};

// The sources that one loop is polling.
class PolledSourceSet {
 public:
  bool HasWork() const;
  void DoWork(TimePoint now);
  // Stops polling the sources that have no work.
  void PrepareToSleep() { StopPollingIdleSources(TimePoint::max()); }

 private:
  friend class PolledSource;

  void StopPollingIdleSources(TimePoint idle_since);

  std::vector<PolledSource*> sources_;
  TimePoint last_poll_time_;
};

}  // namespace walbd

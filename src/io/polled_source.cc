#include "io/polled_source.h"

#include <algorithm>
#include <utility>

namespace walbd {

PolledSource::~PolledSource() {
  if (is_polled_) std::erase(set_.sources_, this);
}

void PolledSource::StartPolling() {
  last_work_time_ = set_.last_poll_time_;
  if (std::exchange(is_polled_, true)) return;
  set_.sources_.push_back(this);
  SetNotificationsEnabled(false);
}

bool PolledSourceSet::HasWork() const {
  return std::ranges::any_of(sources_, &PolledSource::HasWork);
}

void PolledSourceSet::DoWork(TimePoint now) {
  last_poll_time_ = now;
  for (PolledSource* source : sources_) {
    if (!source->HasWork()) continue;
    source->last_work_time_ = now;
    source->DoWork();
  }
  StopPollingIdleSources(now - PolledSource::kIdleTimeout);
}

void PolledSourceSet::StopPollingIdleSources(TimePoint idle_since) {
  std::erase_if(sources_, [idle_since](PolledSource* source) {
    if (source->last_work_time_ > idle_since) return false;
    source->SetNotificationsEnabled(true);
    source->is_polled_ = source->HasWork();
    if (source->is_polled_) source->SetNotificationsEnabled(false);
    return !source->is_polled_;
  });
}

}  // namespace walbd

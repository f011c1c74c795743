#include "load_generator/version_tracker.h"

#include <algorithm>

#include "base/check.h"

namespace walbd::bench {

void VersionTracker::BeginWrite(uint64_t unit_index, uint64_t version) {
  ActivateUnit(unit_index).candidates.push_back({.version = version});
}

void VersionTracker::CompleteWrite(uint64_t unit_index, uint64_t version, uint64_t now) {
  const auto entry = active_units_.find(unit_index);
  WALBD_CHECK(entry != active_units_.end());
  ActiveUnit& unit = entry->second;
  std::ranges::find(unit.candidates, version, &Candidate::version)->completion_time = now;
  SupersedeCandidates(unit, version, version, now);
  PruneCandidates(entry);
}

void VersionTracker::BeginRead(uint64_t unit_index, uint64_t submit_time) {
  ActivateUnit(unit_index).read_submit_times.push_back(submit_time);
}

bool VersionTracker::CompleteRead(uint64_t unit_index, uint64_t submit_time, uint64_t version,
                                  uint64_t now) {
  const auto entry = active_units_.find(unit_index);
  WALBD_CHECK(entry != active_units_.end());
  ActiveUnit& unit = entry->second;
  const bool is_allowed = std::ranges::any_of(unit.candidates, [&](const Candidate& candidate) {
    return candidate.version == version && candidate.superseded_time > submit_time;
  });
  if (is_allowed) SupersedeCandidates(unit, version, std::max(submit_time, version), now);
  unit.read_submit_times.erase(std::ranges::find(unit.read_submit_times, submit_time));
  PruneCandidates(entry);
  return is_allowed;
}

std::optional<uint64_t> VersionTracker::FindWrittenUnit(uint64_t unit_index) const {
  const auto entry = sparse_settled_versions_.lower_bound(unit_index);
  if (entry == sparse_settled_versions_.end()) return std::nullopt;
  return entry->first;
}

uint64_t VersionTracker::GetSettledVersion(uint64_t unit_index) const {
  if (unit_index < settled_versions_.size()) return settled_versions_[unit_index];
  const auto entry = sparse_settled_versions_.find(unit_index);
  return entry == sparse_settled_versions_.end() ? kInitialVersion : entry->second;
}

void VersionTracker::SetSettledVersion(uint64_t unit_index, uint64_t version) {
  if (unit_index < settled_versions_.size()) {
    settled_versions_[unit_index] = version;
  } else if (version != kInitialVersion) {
    sparse_settled_versions_[unit_index] = version;
  }
}

VersionTracker::ActiveUnit& VersionTracker::ActivateUnit(uint64_t unit_index) {
  const auto [entry, is_new] = active_units_.try_emplace(unit_index);
  if (is_new) {
    entry->second.candidates.push_back(
        {.version = GetSettledVersion(unit_index), .completion_time = 0});
  }
  return entry->second;
}

void VersionTracker::SupersedeCandidates(ActiveUnit& unit, uint64_t version, uint64_t cutoff_time,
                                         uint64_t now) {
  for (Candidate& candidate : unit.candidates) {
    if (candidate.version != version && candidate.completion_time < cutoff_time) {
      candidate.superseded_time = std::min(candidate.superseded_time, now);
    }
  }
}

void VersionTracker::PruneCandidates(ActiveUnitMap::iterator entry) {
  auto& [candidates, read_submit_times] = entry->second;
  const uint64_t oldest_read_time = read_submit_times.empty() ? kNever : read_submit_times.front();
  const auto removed = std::ranges::remove_if(candidates, [&](const Candidate& candidate) {
    return candidate.superseded_time < oldest_read_time;
  });
  candidates.erase(removed.begin(), removed.end());
  if (read_submit_times.empty() && candidates.size() == 1 &&
      candidates.front().completion_time != kNever) {
    SetSettledVersion(entry->first, candidates.front().version);
    active_units_.erase(entry);
  }
}

}  // namespace walbd::bench

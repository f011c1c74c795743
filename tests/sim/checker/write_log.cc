#include "tests/sim/checker/write_log.h"

#include <algorithm>

namespace walbd::sim {

void WriteLog::ForgetAcknowledgements() {
  for (auto& [write_id, write] : writes_) write.acknowledgement_time = kNever;
}

Result<WriteLog::Point> WriteLog::FindPoint(std::span<const uint64_t> contents,
                                            LogicalTime min_time) const {
  Point point{.time = min_time, .content_times = std::vector<LogicalTime>(contents.size())};
  auto& [point_time, content_times] = point;
  for (const auto& [write_id, write] : writes_) {
    const uint64_t end_cell = std::min<uint64_t>(write.cells.end, contents.size());
    for (uint64_t cell = write.cells.begin; cell < end_cell; ++cell) {
      if (contents[cell] != (write.is_zero ? kZeroContent : write_id)) continue;
      content_times[cell] = std::max(content_times[cell], write.acknowledgement_time);
      if (write.is_zero || write.acknowledgement_time == kNever) continue;
      point_time = std::max(point_time, write.start_time);
    }
  }
  for (const auto& [write_id, write] : writes_) {
    if (write.acknowledgement_time > point_time) continue;
    const uint64_t end_cell = std::min<uint64_t>(write.cells.end, contents.size());
    for (uint64_t cell = write.cells.begin; cell < end_cell; ++cell) {
      if (content_times[cell] > write.start_time) continue;
      return MakeError(ErrorCode::kCorruption,
                       "block {} holds write {} and lacks write {}, although the volume holds a "
                       "write that began after that was acknowledged, or its snapshot began later",
                       cell / kCellsPerBlock, contents[cell], write_id);
    }
  }
  return point;
}

Status WriteLog::CheckSnapshot(std::span<const uint64_t> contents, LogicalTime begin_time,
                               LogicalTime end_time) const {
  const auto& [base_time, base] = *std::prev(base_contents_.upper_bound(begin_time));
  WriteLog earlier_writes;
  std::vector<bool> may_be_zero(contents.size());
  for (const auto& [write_id, write] : writes_) {
    if (write.start_time < base_time || write.start_time > end_time) continue;
    earlier_writes.writes_.emplace(write_id, write);
    for (uint64_t cell = write.cells.begin; write.is_zero && cell < write.cells.end; ++cell) {
      if (cell < contents.size()) may_be_zero[cell] = true;
    }
  }
  for (size_t cell = 0; cell < contents.size(); ++cell) {
    if (contents[cell] == (cell < base.size() ? base[cell] : kZeroContent)) continue;
    if (contents[cell] == kZeroContent ? may_be_zero[cell]
                                       : earlier_writes.writes_.contains(contents[cell]))
      continue;
    const bool is_later =
        writes_.contains(contents[cell]) && writes_.at(contents[cell]).start_time > end_time;
    return MakeError(ErrorCode::kCorruption, "block {} holds write {}, which {}",
                     cell / kCellsPerBlock, contents[cell],
                     is_later ? "began after the snapshot was created"
                              : "is not the content of its cloning or rollback");
  }
  const Result<Point> point = earlier_writes.FindPoint(contents, begin_time);
  return point ? Status() : std::unexpected(point.error());
}

}  // namespace walbd::sim

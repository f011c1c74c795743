#include "tests/sim/checker/block_history.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace walbd::sim {

BlockHistory::BlockHistory(uint64_t block) : block_(block) {
  writes_.push_back(
      {.cells = CellRange::FromBlocks(block), .has_taken_effect = true, .deadline = 0});
}

void BlockHistory::ResetContent(std::span<const uint64_t> contents,
                                std::span<const LogicalTime> deadlines) {
  writes_.clear();
  for (uint64_t index = 0; index < kCellsPerBlock; ++index) {
    const uint64_t cell = (block_ * kCellsPerBlock) + index;
    writes_.push_back({.cells = {cell, cell + 1},
                       .content = contents[index],
                       .has_taken_effect = true,
                       .deadline = deadlines[index]});
  }
}

void BlockHistory::BeginWrite(uint64_t write_id, CellRange cells, bool is_zero, LogicalTime now) {
  if (writes_.size() >= prune_threshold_) {
    PruneOverwrittenWrites(now);
    prune_threshold_ = (2 * writes_.size()) + 2;
  }
  writes_.push_back({.id = write_id,
                     .cells = cells,
                     .content = is_zero ? kZeroContent : write_id,
                     .start_time = now});
}

void BlockHistory::AcknowledgeWrite(uint64_t write_id, LogicalTime now) {
  FenceWrite(write_id, now);
  if (Write* write = FindWrite(write_id)) write->has_taken_effect = true;
}

void BlockHistory::FenceWrite(uint64_t write_id, LogicalTime now) {
  if (Write* write = FindWrite(write_id)) write->deadline = std::min(write->deadline, now);
}

Status BlockHistory::CheckRead(CellRange cells, std::span<const uint64_t> contents,
                               LogicalTime start_time, LogicalTime now) {
  const auto make_error = [&](std::string_view problem, uint64_t cell) {
    return MakeError(ErrorCode::kCorruption,
                     "P2/P3: a read of block {} during [{}, {}] returned {} in cell {}; from cell "
                     "{} on it holds the writes {} (0 is zeros); the block's writes are:{}",
                     block_, start_time, now, problem, cell % kCellsPerBlock,
                     cells.begin % kCellsPerBlock, contents, DescribeWrites());
  };
  std::array<std::vector<Write*>, kCellsPerBlock> sources;
  for (uint64_t cell = cells.begin; cell < cells.end; ++cell) {
    std::vector<Write*>& cell_sources = sources[cell % kCellsPerBlock];
    cell_sources = ListSources(cell, contents[cell - cells.begin], start_time);
    if (cell_sources.empty()) return make_error("an overwritten or fenced write", cell);
    if (cell_sources.size() > 1) continue;
    Write& write = *cell_sources.front();
    write.has_taken_effect = true;
    write.deadline = std::min(write.deadline, now);
    LogicalTime& last_read_time = write.last_read_times[cell % kCellsPerBlock];
    last_read_time = std::max(last_read_time, start_time);
  }
  // Where a visible write is hidden in another of its cells, a later partial write must hide it.
  for (uint64_t visible_cell = cells.begin; visible_cell < cells.end; ++visible_cell) {
    if (sources[visible_cell % kCellsPerBlock].size() > 1) continue;
    const Write& visible = *sources[visible_cell % kCellsPerBlock].front();
    const auto can_follow = [&](const Write* other) {
      return other == &visible ||
             (!other->cells.Contains(visible_cell) && other->deadline > visible.start_time);
    };
    for (uint64_t cell = cells.begin; cell < cells.end; ++cell) {
      if (visible.cells.Contains(cell) &&
          std::ranges::none_of(sources[cell % kCellsPerBlock], can_follow)) {
        return make_error("a torn write", cell);
      }
    }
  }
  return {};
}

BlockHistory::Write* BlockHistory::FindWrite(uint64_t write_id) {
  const auto found = std::ranges::lower_bound(writes_, write_id, {}, &Write::id);
  return found != writes_.end() && found->id == write_id ? &*found : nullptr;
}

BlockHistory::OverwriteBound BlockHistory::GetOverwriteBound(uint64_t cell,
                                                             LogicalTime time) const {
  OverwriteBound bound;
  for (const Write& write : writes_) {
    if (!write.has_taken_effect || write.deadline >= time || !write.cells.Contains(cell)) continue;
    const LogicalTime order_time = write.GetOrderTime(cell);
    bound.second_latest_time =
        std::max(bound.second_latest_time, std::min(bound.latest_time, order_time));
    if (order_time > bound.latest_time) {
      bound.latest_time = order_time;
      bound.latest_write = &write;
    }
  }
  return bound;
}

std::vector<BlockHistory::Write*> BlockHistory::ListSources(uint64_t cell, uint64_t content,
                                                            LogicalTime start_time) {
  const OverwriteBound bound = GetOverwriteBound(cell, start_time);
  std::vector<Write*> sources;
  for (Write& write : writes_) {
    if (write.content == content && write.cells.Contains(cell) && !bound.Excludes(write)) {
      sources.push_back(&write);
    }
  }
  return sources;
}

void BlockHistory::PruneOverwrittenWrites(LogicalTime now) {
  const LogicalTime oldest_read_time = read_start_times_.empty() ? now : read_start_times_.front();
  std::array<OverwriteBound, kCellsPerBlock> bounds;
  for (uint64_t index = 0; index < kCellsPerBlock; ++index) {
    bounds[index] = GetOverwriteBound((block_ * kCellsPerBlock) + index, oldest_read_time);
  }
  std::vector<Write> readable_writes;
  for (const Write& write : writes_) {
    for (uint64_t cell = write.cells.begin; cell < write.cells.end; ++cell) {
      if (bounds[cell % kCellsPerBlock].Excludes(write)) continue;
      readable_writes.push_back(write);
      break;
    }
  }
  writes_ = std::move(readable_writes);
}

std::string BlockHistory::DescribeWrites() const {
  std::string description;
  for (const Write& write : writes_) {
    description += fmt::format("\n  write {}: {}, cells {} to {}, start {}, deadline {}, {}",
                               write.id, write.content == kZeroContent ? "zeros" : "data",
                               write.cells.begin % kCellsPerBlock,
                               (write.cells.end - 1) % kCellsPerBlock, write.start_time,
                               write.deadline == kNever ? "none" : std::to_string(write.deadline),
                               write.has_taken_effect ? "took effect" : "unconfirmed");
  }
  return description;
}

}  // namespace walbd::sim

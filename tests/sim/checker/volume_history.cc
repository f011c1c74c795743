#include "tests/sim/checker/volume_history.h"

#include <algorithm>
#include <array>
#include <utility>

namespace walbd::sim {

Status IdentifyCells(CellRange cells, ByteSpan data, std::span<uint64_t> contents) {
  for (uint64_t cell = cells.begin; cell < cells.end; ++cell) {
    const ByteSpan bytes =
        data.subspan(CellRange{cells.begin, cell}.GetSize(), CellRange{cell, cell + 1}.GetSize());
    const std::optional<uint64_t> content = IdentifyContent(cell, bytes);
    if (!content) {
      return MakeError(ErrorCode::kCorruption,
                       "P2: cell {} of block {} holds bytes that nobody wrote there (tag {:#x})",
                       cell % kCellsPerBlock, cell / kCellsPerBlock, ReadContentTag(bytes.data()));
    }
    contents[cell - cells.begin] = *content;
  }
  return {};
}

size_t VolumeHistory::BeginSession() {
  sessions_.push_back({.begin_time = ++now_});
  return sessions_.size() - 1;
}

void VolumeHistory::RecordAttach(size_t session_index) {
  sessions_[session_index].attach_time = ++now_;
  for (Session& session : sessions_) {
    if (session.attach_time && *session.attach_time < sessions_[session_index].begin_time) {
      session.fence_time = std::min(session.fence_time, now_);
    }
  }
  for (const auto& [write_id, write] : pending_writes_) {
    if (sessions_[write.session_index].fence_time == kNever) continue;
    for (uint64_t block = write.cells.GetFirstBlock(); block < write.cells.GetEndBlock(); ++block) {
      GetBlock(block).FenceWrite(write_id, now_);
    }
  }
}

void VolumeHistory::BeginWrite(size_t session_index, uint64_t write_id, CellRange cells,
                               bool is_zero) {
  ++now_;
  Session& session = sessions_[session_index];
  if (std::exchange(session.is_standby, false)) session.begin_time = now_;
  write_log_.BeginWrite(write_id, cells, is_zero, now_);
  pending_writes_[write_id] = {session_index, cells, is_zero, now_};
  AddToBlocks(write_id, pending_writes_[write_id]);
}

void VolumeHistory::AddToBlocks(uint64_t write_id, const PendingWrite& write) {
  if (sessions_[write.session_index].fence_time != kNever) return;
  for (uint64_t block = write.cells.GetFirstBlock(); block < write.cells.GetEndBlock(); ++block) {
    GetBlock(block).BeginWrite(write_id, write.cells.ClipToBlock(block), write.is_zero,
                               write.start_time);
  }
}

Status VolumeHistory::AcknowledgeWrite(uint64_t write_id) {
  ++now_;
  const auto pending = pending_writes_.extract(write_id);
  if (!pending ||
      pending.mapped().start_time > sessions_[pending.mapped().session_index].fence_time) {
    return MakeError(ErrorCode::kConflict,
                     "P1: write {} was acknowledged twice, or began after its session was fenced",
                     write_id);
  }
  if (const size_t index = pending.mapped().session_index; !sessions_[index].attach_time) {
    RecordAttach(index);
  }
  write_log_.AcknowledgeWrite(write_id, now_);
  const CellRange cells = pending.mapped().cells;
  for (uint64_t block = cells.GetFirstBlock(); block < cells.GetEndBlock(); ++block) {
    GetBlock(block).AcknowledgeWrite(write_id, now_);
  }
  return {};
}

VolumeHistory::Read VolumeHistory::BeginRead(CellRange cells) {
  ++now_;
  for (uint64_t block = cells.GetFirstBlock(); block < cells.GetEndBlock(); ++block) {
    GetBlock(block).BeginRead(now_);
  }
  return {cells, now_};
}

Status VolumeHistory::CompleteRead(const Read& read, ByteSpan data) {
  ++now_;
  if (data.size() != read.cells.GetSize()) {
    return MakeError(ErrorCode::kCorruption, "a read of {} bytes returned {} bytes",
                     read.cells.GetSize(), data.size());
  }
  Status status = CheckData(read, read.cells, data);
  AbandonRead(read);
  return status;
}

Status VolumeHistory::CompleteAllocationQuery(const Read& read,
                                              std::span<const AllocationExtent> extents) {
  ++now_;
  if (extents.empty()) return MakeError(ErrorCode::kCorruption, "an allocation reply is empty");
  CellRange cells{read.cells.begin, read.cells.begin};
  for (const AllocationExtent& extent : extents) {
    cells.begin = cells.end;
    while (cells.end < read.cells.end && cells.GetSize() < extent.size) ++cells.end;
    if (extent.size == 0 || cells.GetSize() != extent.size) {
      return MakeError(ErrorCode::kCorruption,
                       "the extent of {} bytes at offset {} is empty, misaligned or too long",
                       extent.size, cells.GetOffset());
    }
    if (!extent.is_hole) continue;
    const std::vector<uint8_t> zeros(extent.size);
    if (Status status = CheckData(read, cells, zeros); !status) {
      return MakeError(ErrorCode::kCorruption, "wrong hole: {}", status.error().message);
    }
  }
  AbandonRead(read);
  return {};
}

void VolumeHistory::AbandonRead(const Read& read) {
  for (uint64_t block = read.cells.GetFirstBlock(); block < read.cells.GetEndBlock(); ++block) {
    GetBlock(block).EndRead(read.start_time);
  }
}

Status VolumeHistory::RollBackTo(ByteSpan content) {
  const uint64_t block_count = content.size() / kBlockSize;
  std::vector<uint64_t> contents(block_count * kCellsPerBlock);
  const Status status = IdentifyCells(CellRange::FromBlocks(0, block_count), content, contents);
  if (!status) return status;
  Result<WriteLog::Point> point = write_log_.FindPoint(contents);
  if (!point) return std::unexpected(point.error());
  write_log_.ForgetAcknowledgements();
  rollback_time_ = ++now_;
  for (LogicalTime& time : point->content_times) time = std::min(time, now_);
  for (uint64_t block = 0; block < block_count; ++block) {
    GetBlock(block).ResetContent(std::span(contents).subspan(block * kCellsPerBlock),
                                 std::span(point->content_times).subspan(block * kCellsPerBlock));
  }
  for (Session& session : sessions_) {
    if (session.fence_time > point->time) session.fence_time = kNever;
  }
  for (const auto& [write_id, write] : pending_writes_) AddToBlocks(write_id, write);
  return {};
}

void VolumeHistory::ReplaceContent(std::span<const uint64_t> contents) {
  write_log_.ReplaceContent(contents, ++now_);
  pending_writes_.clear();
  blocks_.clear();
  const std::array<LogicalTime, kCellsPerBlock> deadlines{};
  for (uint64_t block = 0; block < contents.size() / kCellsPerBlock; ++block)
    GetBlock(block).ResetContent(contents.subspan(block * kCellsPerBlock), deadlines);
}

Status VolumeHistory::CheckData(const Read& read, CellRange cells, ByteSpan data) {
  for (uint64_t block = cells.GetFirstBlock(); block < cells.GetEndBlock(); ++block) {
    const CellRange block_cells = cells.ClipToBlock(block);
    std::array<uint64_t, kCellsPerBlock> storage{};
    const std::span contents(storage.data(), block_cells.end - block_cells.begin);
    Status status = IdentifyCells(
        block_cells, data.subspan(CellRange{cells.begin, block_cells.begin}.GetSize()), contents);
    if (status && read.start_time > rollback_time_) {
      status = GetBlock(block).CheckRead(block_cells, contents, read.start_time, now_);
    }
    if (!status) return status;
  }
  return {};
}

}  // namespace walbd::sim

#include "writer/log_window.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

namespace walbd {

void LogWindow::Push(LogEntry&& entry, Callback<Status>&& done, bool is_patch) {
  Slot& slot = slots_.emplace_back();
  slot.cost_before = total_cost_;
  total_cost_ += entry.GetCost();
  slot.request.entry = std::move(entry);
  slot.done = std::move(done);
  slot.is_patch = is_patch;
}

void LogWindow::NumberNext(uint64_t epoch, TimePoint now) {
  GetSlot(++last_seq_).time = now;
  GetRequest(last_seq_).entry.position = {.epoch = epoch, .seq = last_seq_};
}

void LogWindow::CompleteThrough(uint64_t seq, TimePoint now) {
  WALBD_CHECK(seq <= last_seq_);
  while (completed_seq_ < seq) {
    Slot& slot = GetSlot(++completed_seq_);
    commit_latency_ += (now - std::exchange(slot.time, now) - commit_latency_) / 16;
    if (slot.done) std::exchange(slot.done, nullptr)(Status());
  }
}

void LogWindow::TrimThrough(uint64_t seq) {
  for (; first_seq_ <= std::min(seq, completed_seq_); ++first_seq_) slots_.pop_front();
}

void LogWindow::StartEpoch(LogEntry epoch_start, TimePoint now) {
  TrimThrough(completed_seq_);
  uint64_t resend_count = last_seq_ - completed_seq_;
  if (resend_count > 0 && slots_.front().request.entry.kind == EntryKind::kEpochStart) {
    slots_.pop_front();
    --resend_count;
  }
  const LogPosition start = epoch_start.position;
  const uint64_t cost_before = GetCostBefore(first_seq_);
  Slot& slot = slots_.emplace_front();
  slot.request.entry = std::move(epoch_start);
  slot.cost_before = cost_before;
  slot.time = now;
  first_seq_ = start.seq;
  completed_seq_ = start.seq - 1;
  last_seq_ = start.seq;
  for (; resend_count > 0; --resend_count) NumberNext(start.epoch, now);
  last_resent_seq_ = last_seq_;
}

bool LogWindow::HasOverlappingPendingEntries() const {
  std::vector<BlockRange> ranges;
  for (uint64_t seq = completed_seq_ + 1; seq <= last_seq_; ++seq) {
    const BlockRange blocks = slots_[seq - first_seq_].request.entry.blocks;
    if (blocks.count > 0) ranges.push_back(blocks);
  }
  std::ranges::sort(ranges, {}, &BlockRange::first);
  const auto is_overlap = [](BlockRange left, BlockRange right) {
    return left.Contains(right.first);
  };
  return std::ranges::adjacent_find(ranges, is_overlap) != ranges.end();
}

bool LogWindow::MergePendingPatches() {
  std::map<uint64_t, const LogEntry*> last_patches;  // By block.
  for (uint64_t seq = last_seq_; seq > completed_seq_; --seq) {
    LogEntry& entry = GetSlot(seq).request.entry;
    if (GetSlot(seq).is_patch) {
      const auto [last_patch, is_last] = last_patches.try_emplace(entry.blocks.first, &entry);
      if (is_last) continue;
      entry.payload = last_patch->second->payload;
      entry.checksums = last_patch->second->checksums;
    } else if (const auto patch = last_patches.lower_bound(entry.blocks.first);
               patch != last_patches.end() && entry.blocks.Contains(patch->first)) {
      return false;
    }
  }
  return true;
}

bool LogWindow::HasPendingWrites() const {
  return CountUnnumbered() > 0 || std::ranges::any_of(GetPendingSlots(), [](const Slot& slot) {
           return slot.request.entry.kind != EntryKind::kEpochStart;
         });
}

std::optional<Buffer> LogWindow::FindBlock(uint64_t block) const {
  const auto slot = std::find_if(slots_.rbegin(), slots_.rend(), [block](const Slot& candidate) {
    return candidate.request.entry.blocks.Contains(block);
  });
  if (slot == slots_.rend()) return std::nullopt;
  return GetBlockContent(slot->request.entry, block);
}

Buffer GetBlockContent(const LogEntry& entry, uint64_t block) {
  if (entry.kind == EntryKind::kZero) return Buffer::AllocateZeroed(kBlockSize);
  return entry.payload.Slice((block - entry.blocks.first) * kBlockSize, kBlockSize);
}

}  // namespace walbd

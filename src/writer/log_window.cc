#include "writer/log_window.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <roaring/roaring.hh>
#include <utility>
#include <vector>

namespace walbd {

void LogWindow::Push(LogEntry&& entry, Callback<Status>&& done, bool is_patch,
                     std::optional<TimePoint> push_time) {
  Slot& slot = slots_.emplace_back();
  slot.cost_before = total_cost_;
  total_cost_ += entry.GetCost();
  slot.request.entry = std::move(entry);
  slot.done = std::move(done);
  slot.push_time = push_time;
  slot.is_patch = is_patch;
}

// PartialWriter may put entries with `done` between two parts of a write. They overlap the second
// part, which therefore cannot pass the first.
std::optional<size_t> LogWindow::FindReadyEntry(
    absl::FunctionRef<bool(const LogEntry&)> is_ready) const {
  const auto first = slots_.end() - static_cast<ptrdiff_t>(CountUnnumbered());
  Roaring passed_blocks;
  for (auto slot = first; slot != slots_.end(); ++slot) {
    const BlockRange blocks = slot->request.entry.blocks;
    if ((slot != first && !std::prev(slot)->done) || !is_ready(slot->request.entry) ||
        roaring_bitmap_range_cardinality(&passed_blocks.roaring, blocks.first, blocks.GetEnd()) >
            0) {
      passed_blocks.addRange(blocks.first, blocks.GetEnd());
      continue;
    }
    return slot - first;
  }
  return std::nullopt;
}

// The entries that stay unnumbered keep their order, on which FindReadyEntry relies.
void LogWindow::NumberNext(uint64_t epoch, TimePoint now, size_t index) {
  if (index > 0) {
    const auto first = slots_.end() - static_cast<ptrdiff_t>(CountUnnumbered());
    const auto slot = first + static_cast<ptrdiff_t>(index);
    const uint64_t cost = slot->request.entry.GetCost();
    slot->cost_before = first->cost_before;
    for (auto passed = first; passed != slot; ++passed) passed->cost_before += cost;
    std::rotate(first, slot, std::next(slot));
  }
  GetSlot(++last_seq_).time = now;
  GetRequest(last_seq_).entry.position = {.epoch = epoch, .seq = last_seq_};
}

void LogWindow::NumberInternalEntry(LogEntry entry, Callback<Status> done, uint64_t epoch,
                                    TimePoint now) {
  const uint64_t cost = entry.GetCost();
  Slot slot{
      .done = std::move(done), .cost_before = GetCostBefore(last_seq_ + 1), .is_internal = true};
  slot.request.entry = std::move(entry);
  auto position =
      slots_.insert(slots_.end() - static_cast<ptrdiff_t>(CountUnnumbered()), std::move(slot));
  while (++position != slots_.end()) position->cost_before += cost;
  total_cost_ += cost;
  NumberNext(epoch, now);
}

void LogWindow::CompleteThrough(uint64_t seq, TimePoint now) {
  WALBD_CHECK(seq <= last_seq_);
  while (completed_seq_ < seq) {
    Slot& slot = GetSlot(++completed_seq_);
    const Duration latency = now - std::exchange(slot.time, now);
    commit_latency_ += (latency - commit_latency_) / 16;
    const uint32_t cost_blocks = slot.request.entry.GetCost();
    ++commit_totals_.entry_count;
    commit_totals_.cost_blocks += cost_blocks;
    commit_totals_.block_seconds += cost_blocks * std::chrono::duration<double>(latency).count();
    if (slot.request.entry.kind != EntryKind::kEpochStart) {
      CompleteWrite(slot);
      continue;
    }
    epochs_.erase(epochs_.begin(), epochs_.end() - 1);
    for (Slot& adopted_slot : std::exchange(adopted_slots_, {})) CompleteWrite(adopted_slot);
  }
}

void LogWindow::CompleteWrite(Slot& slot) {
  ++completed_write_count_;
  if (!slot.done) return;
  if (held_callbacks_) return held_callbacks_->push_back(std::exchange(slot.done, nullptr));
  std::exchange(slot.done, nullptr)(Status());
}

void LogWindow::SetCallbacksHeld(bool is_held) {
  if (is_held == held_callbacks_.has_value()) return;
  if (is_held) {
    held_callbacks_.emplace();
    return;
  }
  std::vector<Callback<Status>> callbacks = std::move(*held_callbacks_);
  held_callbacks_.reset();
  for (Callback<Status>& callback : callbacks) callback(Status());
}

void LogWindow::TrimThrough(uint64_t seq) {
  for (; first_seq_ <= std::min(seq, completed_seq_); ++first_seq_) slots_.pop_front();
}

std::optional<size_t> LogWindow::CountAdoptedEntries(const EpochHistory& epochs,
                                                     uint64_t last_seq) const {
  for (const EpochRecord& record : epochs | std::views::reverse) {
    const auto epoch =
        std::ranges::find(epochs_, LogPosition{record.epoch, record.first_seq}, &Epoch::start);
    if (epoch == epochs_.end()) {
      last_seq = record.first_seq - 1;
      continue;
    }
    const uint64_t adopted_count =
        epoch->preceding_write_count + (last_seq - record.first_seq) - completed_write_count_;
    // Only a faulty store lists fewer entries than have completed, or more than were sent.
    if (adopted_count <= ListPendingSlots(*this).size()) return adopted_count;
    break;
  }
  return std::nullopt;
}

void LogWindow::StartEpoch(LogEntry epoch_start, TimePoint now, size_t adopted_count) {
  TrimThrough(completed_seq_);
  const size_t pending_count = ListPendingSlots(*this).size();
  WALBD_CHECK(adopted_count <= pending_count);
  if (!slots_.empty() && slots_.front().request.entry.kind == EntryKind::kEpochStart) {
    slots_.pop_front();
  }
  for (; adopted_slots_.size() > adopted_count; adopted_slots_.pop_back()) {
    slots_.push_front(std::move(adopted_slots_.back()));
  }
  for (; adopted_slots_.size() < adopted_count; slots_.pop_front()) {
    adopted_slots_.push_back(std::move(slots_.front()));
  }
  const LogPosition start = epoch_start.position;
  epochs_.push_back({start, completed_write_count_ + adopted_count});
  const uint64_t cost_before = GetCostBefore(first_seq_);
  Slot& slot = slots_.emplace_front();
  slot.request.entry = std::move(epoch_start);
  slot.cost_before = cost_before;
  slot.time = now;
  first_seq_ = start.seq;
  completed_seq_ = start.seq - 1;
  last_seq_ = start.seq;
  for (size_t index = adopted_count; index < pending_count; ++index) NumberNext(start.epoch, now);
  last_resent_seq_ = last_seq_;
}

bool LogWindow::HasOverlappingPendingEntries() const {
  std::vector<BlockRange> ranges;
  for (const Slot* slot : ListPendingSlots(*this)) {
    if (slot->request.entry.HasBlocks()) ranges.push_back(slot->request.entry.blocks);
  }
  std::ranges::sort(ranges, {}, &BlockRange::first);
  const auto is_overlap = [](BlockRange left, BlockRange right) {
    return left.Contains(right.first);
  };
  return std::ranges::adjacent_find(ranges, is_overlap) != ranges.end();
}

bool LogWindow::MergePendingPatches() {
  std::map<uint64_t, const LogEntry*> last_patches;  // By block.
  for (Slot* slot : ListPendingSlots(*this) | std::views::reverse) {
    LogEntry& entry = slot->request.entry;
    if (slot->is_patch) {
      const auto [last_patch, is_last] = last_patches.try_emplace(entry.blocks.first, &entry);
      if (is_last) continue;
      entry.kind = last_patch->second->kind;  // One block has the same cost in either kind.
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
  return CountUnnumbered() > 0 || HasNumberedPendingWrites();
}

bool LogWindow::HasNumberedPendingWrites() const {
  return std::ranges::any_of(ListPendingSlots(*this),
                             [](const Slot* slot) { return !slot->is_internal; });
}

bool LogWindow::HasPendingCopies() const {
  return std::ranges::any_of(ListPendingSlots(*this), [](const Slot* slot) {
    return slot->is_internal && slot->request.entry.HasBlocks();
  });
}

void LogWindow::RecordWrites(WriteWatch& watch) const {
  for (const Slot& slot : slots_) watch.RecordWrite(slot.request.entry.blocks);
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

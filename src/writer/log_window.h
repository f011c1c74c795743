#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"
#include "protocol/writer_messages.h"
#include "writer/write_watch.h"

namespace walbd {

// Sums over the entries that a LogWindow has completed.
struct CommitTotals {
  uint64_t entry_count = 0;
  uint64_t cost_blocks = 0;
  double block_seconds = 0;  // Each entry's cost times its commit latency.
};

// The end of a volume's log, in the writer's memory. In order, it holds completed entries that a
// member has yet to acknowledge, numbered entries that wait for a quorum, and unnumbered writes.
//
//   first seq - 1 <= completed seq <= last seq
class LogWindow {
 public:
  uint64_t GetFirstSeq() const { return first_seq_; }
  uint64_t GetCompletedSeq() const { return completed_seq_; }
  // The highest seq that has been assigned.
  uint64_t GetLastSeq() const { return last_seq_; }
  // The last seq that StartEpoch assigned.
  uint64_t GetLastResentSeq() const { return last_resent_seq_; }
  size_t CountUnnumbered() const { return slots_.size() - (last_seq_ + 1 - first_seq_); }

  AppendRequest& GetRequest(uint64_t seq) { return GetSlot(seq).request; }
  // The first requires an entry that is not completed, and the second one that is.
  TimePoint GetNumberingTime(uint64_t seq) { return GetSlot(seq).time; }
  // The `push_time` of an entry that has not completed. Without one, its numbering time.
  TimePoint GetPushTime(uint64_t seq) { return GetSlot(seq).push_time.value_or(GetSlot(seq).time); }
  TimePoint GetCompletionTime(uint64_t seq) { return GetSlot(seq).time; }
  // The recent mean time from the numbering of an entry to its completion.
  Duration GetCommitLatency() const { return commit_latency_; }
  const CommitTotals& GetCommitTotals() const { return commit_totals_; }
  // Returns the cost of the entries in (after_seq, through_seq].
  uint64_t GetCost(uint64_t after_seq, uint64_t through_seq) const {
    return GetCostBefore(through_seq + 1) - GetCostBefore(after_seq + 1);
  }
  // The cost of the unnumbered entry at `index`, which must exist.
  uint64_t GetNextCost(size_t index) const {
    return GetCost(last_seq_ + index, last_seq_ + index + 1);
  }
  uint64_t GetUnnumberedCost() const { return total_cost_ - GetCostBefore(last_seq_ + 1); }

  // Queues an unnumbered write or zero entry. `done` may be empty. An entry `is_patch` if it writes
  // a whole block for a client's write of a part of it.
  void Push(LogEntry&& entry, Callback<Status>&& done, bool is_patch = false,
            std::optional<TimePoint> push_time = std::nullopt);
  // Returns the index of the first unnumbered entry that `is_ready` and may pass those before it.
  // An entry passes neither one that it overlaps, nor an entry without `done` directly before it,
  // which its own `done` completes too.
  std::optional<size_t> FindReadyEntry(absl::FunctionRef<bool(const LogEntry&)> is_ready) const;
  // Gives the next seq to the unnumbered entry at `index`, which is 0 or from FindReadyEntry.
  void NumberNext(uint64_t epoch, TimePoint now, size_t index = 0);
  // Numbers an entry that changes no content, ahead of the unnumbered writes: a snapshot's marker,
  // or a copy of inherited blocks. It is sent again like a write, but is none for HasPendingWrites.
  void NumberInternalEntry(LogEntry entry, Callback<Status> done, uint64_t epoch, TimePoint now);
  // Runs the callbacks of the entries up to `seq`.
  void CompleteThrough(uint64_t seq, TimePoint now);
  // While `is_held`, the callbacks of completed entries wait. They run when it is cleared.
  void SetCallbacksHeld(bool is_held);
  // Drops the completed entries up to `seq`.
  void TrimThrough(uint64_t seq);
  // Returns how many of the entries that wait for a quorum are in a log that has `epochs` and ends
  // at `last_seq`. They are the first ones. Returns nullopt if `epochs` lists no epoch of this
  // window.
  std::optional<size_t> CountAdoptedEntries(const EpochHistory& epochs, uint64_t last_seq) const;
  // Continues after an adopted log: drops the completed entries and puts `epoch_start` first. Of
  // the entries that were waiting for a quorum, the first `adopted_count` complete with
  // `epoch_start`, and the others are numbered again, in the same order.
  void StartEpoch(LogEntry epoch_start, TimePoint now, size_t adopted_count = 0);

  // Returns the content that the newest entry for `block` gives it, if that entry is in the window.
  std::optional<Buffer> FindBlock(uint64_t block) const;
  // Whether two of the entries that wait for a quorum cover one block.
  bool HasOverlappingPendingEntries() const;
  // Copies each block's last pending patch into the pending patches before it, so that no prefix of
  // a resend reverts a patch. Returns false if another kind of entry precedes a patch of its block.
  [[nodiscard]] bool MergePendingPatches();
  // Whether a write or zero entry is not completed, numbered or not.
  bool HasPendingWrites() const;
  bool HasNumberedPendingWrites() const;
  bool HasPendingCopies() const;
  void RecordWrites(WriteWatch& watch) const;

 private:
  struct Slot {
    AppendRequest request;
    Callback<Status> done;
    uint64_t cost_before = 0;  // Of all entries that were pushed earlier.
    TimePoint time;            // When it was numbered, and later when it completed.
    std::optional<TimePoint> push_time;
    bool is_patch = false;
    bool is_internal = false;
  };

  struct Epoch {
    LogPosition start;
    uint64_t preceding_write_count = 0;  // The write and zero entries that it did not number.
  };

  // Returns the write and zero entries that wait for a quorum, in order.
  static auto ListPendingSlots(auto& self) {
    std::vector<decltype(&self.slots_.front())> slots;
    slots.reserve(self.adopted_slots_.size() + (self.last_seq_ - self.completed_seq_));
    for (auto& slot : self.adopted_slots_) slots.push_back(&slot);
    for (uint64_t seq = self.completed_seq_ + 1; seq <= self.last_seq_; ++seq) {
      auto& slot = self.slots_[seq - self.first_seq_];
      if (slot.request.entry.kind != EntryKind::kEpochStart) slots.push_back(&slot);
    }
    return slots;
  }
  void CompleteWrite(Slot& slot);
  Slot& GetSlot(uint64_t seq) {
    WALBD_CHECK(seq - first_seq_ < slots_.size());
    return slots_[seq - first_seq_];
  }
  uint64_t GetCostBefore(uint64_t seq) const {
    WALBD_CHECK(seq - first_seq_ <= slots_.size());
    return seq - first_seq_ < slots_.size() ? slots_[seq - first_seq_].cost_before : total_cost_;
  }

  std::deque<Slot> slots_;
  // The entries that complete with the epoch start. Another adopted log may lack them.
  std::vector<Slot> adopted_slots_;
  std::vector<Epoch> epochs_;  // From the last one whose start has completed.
  std::optional<std::vector<Callback<Status>>> held_callbacks_;
  uint64_t completed_write_count_ = 0;
  uint64_t first_seq_ = 1;
  uint64_t completed_seq_ = 0;
  uint64_t last_seq_ = 0;
  uint64_t last_resent_seq_ = 0;
  uint64_t total_cost_ = 0;
  Duration commit_latency_{};
  CommitTotals commit_totals_;
};

// Returns the content that the write or zero `entry` gives `block`, which it covers.
Buffer GetBlockContent(const LogEntry& entry, uint64_t block);

}  // namespace walbd

#include "replica/append_queue.h"

#include <algorithm>
#include <utility>

#include "protocol/validation.h"

namespace walbd {
namespace {

// Well above what a writer that obeys its window and a replay can have queued together.
constexpr uint64_t kMaxQueuedCost = uint64_t{2} * kMaxUnstableBlocks;

}  // namespace

LogPosition AppendQueue::GetLastPosition() const {
  const LogPosition position = core_.log.GetLastPosition();
  return entries_.empty() || entries_.back().position.seq < position.seq ? position
                                                                         : entries_.back().position;
}

Status AppendQueue::Push(LogEntry&& entry) {
  const LogPosition previous = GetLastPosition();
  if (entry.position.seq <= previous.seq) return {};
  if (Status valid = ValidateEntry(entry, previous, core_.GetBlockCount()); !valid) return valid;
  if (entry.position.epoch > writer_epoch_) {
    return MakeError(ErrorCode::kCorruption, "entry of epoch {} under a promise of epoch {}",
                     entry.position.epoch, writer_epoch_);
  }
  if (entries_.empty() && TryAppend(entry)) return {};
  if (queued_cost_ > kMaxQueuedCost || entries_.size() > kMaxQueuedCost) {
    return MakeError(ErrorCode::kCorruption, "the sender exceeded its window");
  }
  queued_cost_ += entry.GetCost();
  entry.payload.Compact();  // It waits for as long as the store is full.
  entries_.push_back(std::move(entry));
  return {};
}

bool AppendQueue::TryAppend(const LogEntry& entry) {
  if (core_.is_resetting) return false;
  const bool is_inherited =
      entry.position.epoch < writer_epoch_ && entry.position.seq > core_.known_commit_seq;
  if (!(is_inherited ? core_.log.TryAdmitInherited(entry) : core_.log.TryAdmit(entry)))
    return false;
  core_.log.Append(entry);
  if (entry.position.seq <= core_.known_commit_seq) ApplyCommit();
  return true;
}

void AppendQueue::AppendAdmittedEntries() {
  for (; !entries_.empty(); entries_.pop_front()) {
    const LogEntry& entry = entries_.front();
    // A resync may have restarted the log beyond the entry.
    if (entry.position.seq > core_.log.GetLastPosition().seq && !TryAppend(entry)) break;
    queued_cost_ -= entry.GetCost();
  }
}

void AppendQueue::Commit(uint64_t seq) {
  if (seq <= core_.known_commit_seq) return;
  core_.known_commit_seq = seq;
  ApplyCommit();
}

void AppendQueue::ApplyCommit() {
  const uint64_t seq = std::min(core_.known_commit_seq, core_.log.GetLastPosition().seq);
  if (seq > core_.log.GetCommitSeq()) core_.log.Commit(seq);
}

}  // namespace walbd

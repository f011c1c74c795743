#include "store/replica_record.h"

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "store/stamped_batch.h"

namespace walbd {
namespace {

void ApplyToSettings(const ControlRecord& record, ReplicaSettings& settings) {
  const RecordKind kind = record.kind;
  if (kind == RecordKind::kCreate || kind == RecordKind::kGrow) settings.block_count = record.value;
  if (kind == RecordKind::kCreate || kind == RecordKind::kMetadata || kind == RecordKind::kReset) {
    settings.metadata = record.metadata;
  }
  if (kind == RecordKind::kSuspect) settings.is_suspect = record.value != 0;
  if (kind == RecordKind::kSuspectBoot) settings.is_suspect = true;
}

}  // namespace

void ReplicaRecord::AddEntry(StoredEntry&& stored) {
  const LogEntry& entry = entries.emplace_back(std::move(stored)).entry;
  WALBD_CHECK(entry.position.seq == GetLastSeq());
  unstable_cost += entry.GetCost();
  if (entry.kind == EntryKind::kEpochStart) epochs.push_back(MakeEpochRecord(entry));
}

void ReplicaRecord::Apply(const ControlRecord& record) {
  ApplyToSettings(record, settings);
  if (record.kind == RecordKind::kTruncate) {
    WALBD_CHECK(record.value >= commit_seq);
    std::deque<StoredEntry>& tail = truncated_tails.emplace_back();
    for (; GetLastSeq() > record.value; entries.pop_back()) {
      const LogEntry& entry = tail.emplace_front(std::move(entries.back())).entry;
      unstable_cost -= entry.GetCost();
      if (entry.kind == EntryKind::kEpochStart) epochs.pop_back();
    }
    durable_seq = std::min(durable_seq, record.value);
  } else if (record.kind == RecordKind::kReset) {
    WALBD_CHECK(flushed_seq == GetLastSeq() && record.value > flushed_seq &&
                !record.epochs.empty());
    entries.clear();
    epochs = {record.epochs.back()};
    freed_seq = flushed_seq = stable_seq = commit_seq = durable_seq = reset_seq = record.value;
    journal_cursor.SetMarkedCommitSeq(record.value);
  }
}

void ReplicaRecord::Commit(uint64_t seq) {
  const auto mark_superseded = [this](uint64_t older_seq) {
    GetEntry(older_seq).is_superseded = true;
  };
  while (commit_seq < seq) {
    const uint64_t end_seq = std::min(seq, commit_seq + kPrefetchEntryCount);
    for (uint64_t next_seq = commit_seq + 1; next_seq <= end_seq; ++next_seq)
      dirty_map.PrefetchSlot(GetEntry(next_seq).entry.blocks.first);
    while (commit_seq < end_seq) dirty_map.Add(GetEntry(++commit_seq).entry, mark_superseded);
  }
}

void ReplicaRecord::MarkStable(uint64_t seq) {
  while (stable_seq < seq) {
    const LogEntry& entry = GetEntry(++stable_seq).entry;
    unstable_cost -= entry.GetCost();
    for (const auto& copier : copiers) AddRange(copier->overwritten_blocks, entry.blocks);
  }
  while (epochs.size() > 1 && epochs[1].first_seq <= stable_seq) epochs.erase(epochs.begin());
}

void ReplicaRecord::ApplyToBase(const ControlRecord& record) {
  if (record.kind == RecordKind::kTruncate) {
    for (const StoredEntry& stored : truncated_tails.front()) {
      ReleaseExtents(stored.entry);
      if (stored.entry.kind != EntryKind::kWrite) continue;
      VisitExtents(stored.entry.blocks, [this](uint32_t logical_index, uint16_t, uint16_t) {
        possibly_empty_indexes.push_back(logical_index);
      });
    }
    truncated_tails.pop_front();
    return;
  }
  ApplyToSettings(record, base.settings);
  base.changes.settings = base.settings;
  if (record.kind == RecordKind::kCreate) base.exists = true;
  if (record.kind == RecordKind::kReset) {
    base.flushed_seq = record.value;
    base.flushed_epoch = record.epochs.back();
    ClearChangeRecord(record.value);
  }
}

// The change record is dropped as soon as all of it is released, or a later resync would copy those
// blocks too. The next flush is too late: a new writer releases nothing while a member is absent.
void ReplicaRecord::Release(uint64_t seq) {
  released_seq = seq;
  if (seq >= base.flushed_seq && base.changed_after_seq < base.flushed_seq)
    ClearChangeRecord(base.flushed_seq);
}

uint32_t ReplicaRecord::RetireEntry() {
  StoredEntry& stored = GetEntry(flushed_seq + 1);
  LogEntry& entry = stored.entry;
  for (size_t index = 0; stored.has_damage && index < entry.checksums.size(); ++index) {
    const uint64_t block = entry.blocks.first + index;
    if (dirty_map.Find(block) == entry.position.seq &&
        ComputeBlockChecksum(entry.payload.data() + index * kBlockSize) != entry.checksums[index]) {
      damaged_blocks.push_back(block);
    }
  }
  dirty_map.Remove(entry);
  ReleaseExtents(entry);
  RecordChange(entry);
  if (entry.kind == EntryKind::kEpochStart) base.flushed_epoch = MakeEpochRecord(entry);
  if (stored.is_stamped && entry.position.seq > released_seq) {
    stored.displaced_bytes = CopyDisplacedBytes(entry.payload.span());
  } else if (stored.is_stamped) {
    stored.is_in_journal = false;  // No peer needs it, and it is about to be freed.
  }
  entry.payload = Buffer();
  base.flushed_seq = ++flushed_seq;
  return entry.GetCost();
}

void ReplicaRecord::RecordChange(const LogEntry& entry) {
  if (entry.position.seq <= released_seq) {
    base.changed_after_seq = entry.position.seq;  // Release has emptied the record.
  } else if (entry.blocks.count > 0) {
    AddRange(base.changed_blocks, entry.blocks);
    recent_changes.Add(entry.position.seq, entry.blocks);
    base.changes.changed_blocks.push_back(entry.blocks);
  }
}

void ReplicaRecord::ClearChangeRecord(uint64_t seq) {
  base.changed_after_seq = seq;
  base.changed_blocks = Roaring();
  recent_changes.Clear();
  base.changes.is_change_record_cleared = true;
  base.changes.changed_blocks.clear();
}

void ReplicaRecord::ReleaseExtents(const LogEntry& entry) {
  if (entry.kind != EntryKind::kWrite) return;
  VisitExtents(entry.blocks, [this](uint32_t logical_index, uint16_t, uint16_t) {
    --extents.Find(logical_index)->pending_write_count;
  });
}

bool ReplicaRecord::IsReadable(uint64_t seq, uint64_t min_journal_position) {
  if (seq <= freed_seq || seq > flushed_seq) return seq > flushed_seq;
  const StoredEntry& stored = GetEntry(seq);
  return stored.is_in_journal && stored.batch_position >= min_journal_position;
}

bool ReplicaRecord::TryFreeEntry(uint64_t min_journal_position) {
  if (freed_seq == flushed_seq ||
      (freed_seq >= released_seq && IsReadable(freed_seq + 1, min_journal_position))) {
    return false;
  }
  ++freed_seq;
  entries.pop_front();
  return true;
}

void ReplicaRecord::ReportDamagedBlocks() {
  while (observer != nullptr && !damaged_blocks.empty()) {
    const uint64_t block = damaged_blocks.back();
    damaged_blocks.pop_back();
    observer->OnBlockDamaged(block);
  }
}

}  // namespace walbd

// The methods of ChecksumTable that move updates from the checkpoint log to the pages.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "io/concurrency.h"
#include "store/checksum_table.h"

namespace walbd {
namespace {

// The store does not serve until the compaction ends.
constexpr size_t kMaxConcurrentExportGroups = 32;
constexpr size_t kGroupsPerSync = 256;
constexpr Duration kReadRetryDelay = 500ms;
// A page is lost after this long and this many attempts. The store's writes may wait meanwhile.
constexpr Duration kUnreadablePageTimeout = 30s;
constexpr uint32_t kMinReadAttemptCount = 3;

}  // namespace

Task<bool> ChecksumTable::WaitAfterReadError(uint32_t& failure_count) {
  loop_.CountEvent("store.compaction_read_retry");
  const bool is_device_readable = co_await device_.IsSuperblockReadable();
  if (!is_device_readable) {
    failure_count = 0;
    first_error_time_.reset();
  } else {
    const TimePoint start_time = first_error_time_.value_or(loop_.GetTime());
    first_error_time_ = start_time;
    if (++failure_count >= kMinReadAttemptCount &&
        loop_.GetTime() - start_time >= kUnreadablePageTimeout) {
      loop_.CountEvent("store.checksum_page_lost");
      spdlog::error("store {:016x} cannot read a checksum page; its blocks will be repaired",
                    superblock_.store_id);
      co_return true;
    }
  }
  co_await Sleep(loop_, kReadRetryDelay);
  co_return false;
}

Task<Buffer> ChecksumTable::ReadDeltaPageForCompaction(uint32_t group_index) {
  if (const Buffer& cached = groups_[group_index]->delta_page; !cached.empty()) co_return cached;
  Buffer page = Buffer::Allocate(kBlockSize);
  bool is_lost = false;
  for (uint32_t failure_count = 0; !is_lost;) {
    const bool is_readable =
        co_await device_.ReadAndWait(superblock_.GetDeltaPageOffset(group_index), page);
    if (is_readable) {
      CacheDeltaPage(group_index, page);
      co_return page;
    }
    is_lost = co_await WaitAfterReadError(failure_count);
  }
  for (uint32_t slot = 0; slot < kGroupExtents; ++slot)
    on_loss_(group_index * kGroupExtents + slot);
  co_return page;
}

Task<> ChecksumTable::LoadForCompaction(uint32_t extent, Buffer home_page) {
  bool is_lost = false;
  for (uint32_t failure_count = 0;;) {
    const bool is_loaded = co_await Load(extent, is_lost, std::exchange(home_page, {}));
    if (is_loaded) co_return;
    is_lost = co_await WaitAfterReadError(failure_count);
  }
}

// A device that fails every read says nothing about the page, and must keep taking writes.
Task<bool> ChecksumTable::VerifyHomePageWrite(uint32_t extent, Buffer home_page) {
  const Buffer stored_page = Buffer::Allocate(kBlockSize);
  bool is_lost = false;
  for (uint32_t failure_count = 0; !is_lost;) {
    const bool is_readable =
        co_await device_.ReadAndWait(superblock_.GetChecksumPageOffset(extent), stored_page);
    if (is_readable) {
      unreadable_home_extents_.remove(extent);
      co_return std::ranges::equal(stored_page.span(), home_page.span());
    }
    const bool is_device_readable = co_await device_.IsSuperblockReadable();
    if (!is_device_readable) co_return true;
    is_lost = unreadable_home_extents_.contains(extent);
    if (!is_lost) is_lost = co_await WaitAfterReadError(failure_count);
  }
  unreadable_home_extents_.add(extent);
  co_return false;
}

Task<> ChecksumTable::WriteHomePages(GroupWrite& write) {
  compaction_pacer_.CountGroup();
  co_await compaction_pacer_.WaitForStep();
  const uint32_t first_extent = write.group_index * kGroupExtents;
  Group& group = GetGroup(first_extent);
  const Buffer old_page = co_await ReadDeltaPageForCompaction(write.group_index);
  group.is_dirty = false;
  group.is_compacting = true;
  group.is_fully_updated.reset();
  dirty_groups_.remove(write.group_index);
  --dirty_group_count_;
  group.compacting_updates = std::exchange(group.updates, {});
  DeltaPage delta(superblock_, write.group_index, old_page, min_versions_[write.group_index]);
  const ExtentSet imported_extents = std::exchange(group.is_importing, {});
  for (uint32_t slot = 0; slot < kGroupExtents; ++slot) {
    if (imported_extents[slot])
      delta.ResetExtent({first_extent + slot, group.home_versions[slot], group.is_home_lost[slot]});
  }
  const ExtentSet exported_extents = std::exchange(group.is_exporting, {});
  // Memory repairs what a damaged sector has lost.
  ExtentSet extents = delta.Merge(
      group.compacting_updates,
      std::exchange(group.needs_home_write, {}) | (delta.GetLostExtents() & group.is_loaded),
      write.may_omit_homes);
  if (exported_extents.any()) {
    extents |= delta.Merge({}, exported_extents & delta.GetExtentsWithChanges());
  }
  if (write.version != 0) delta.SetVersion(write.version);
  for (uint32_t extent = first_extent; extent < first_extent + kGroupExtents; ++extent) {
    if (!extents[extent - first_extent] || extent >= superblock_.extent_count) continue;
    co_await compaction_pacer_.WaitForStep();
    if (group.is_removed[extent - first_extent]) continue;
    Buffer old_home_page;
    if (write.version != 0) {
      old_home_page = Buffer::Allocate(kBlockSize);
      const bool is_readable =
          co_await device_.ReadAndWait(superblock_.GetChecksumPageOffset(extent), old_home_page);
      delta.AdvanceHomeVersion(extent, is_readable ? &old_home_page : nullptr);
      if (!is_readable) old_home_page = {};
    }
    if (group.is_removed[extent - first_extent]) continue;
    // The new version is not known to invalidate a page that could not be read.
    const bool needs_verification = write.version != 0 && old_home_page.empty();
    co_await LoadForCompaction(extent, std::move(old_home_page));
    const Buffer home_page =
        EncodeHomePage(superblock_, extent, *Find(extent), delta.GetHomeVersion(extent));
    co_await device_.WriteAndWait(superblock_.GetChecksumPageOffset(extent), home_page,
                                  Device::Durability::kAfterSync);
    ++write.home_page_count;
    if (!needs_verification) continue;
    const bool is_stored = co_await VerifyHomePageWrite(extent, home_page);
    if (!is_stored) delta.MarkLost(extent);
  }
  for (uint32_t slot = 0; slot < kGroupExtents; ++slot) {
    if (exported_extents[slot])
      group.home_versions[slot] = delta.GetHomeVersion(first_extent + slot);
  }
  if (exported_extents.any()) {
    group.is_home_lost =
        (group.is_home_lost & ~exported_extents) | (delta.GetLostExtents() & exported_extents);
    RemoveExtents(group, exported_extents);
  }
  write.delta_page = delta.Encode();
}

Task<> ChecksumTable::WriteDeltaPage(GroupWrite& write) {
  co_await compaction_pacer_.WaitForStep();
  Group& group = *groups_[write.group_index];
  group.is_writing = true;
  ++group.write_count;
  co_await device_.WriteAndWait(superblock_.GetDeltaPageOffset(write.group_index), write.delta_page,
                                Device::Durability::kAfterSync);
  group.is_writing = group.is_compacting = false;
  group.delta_page = NeedsDeltaPage(group) ? write.delta_page : Buffer();
  min_versions_[write.group_index] = write.version;
  group.compacting_updates = std::vector<ChecksumUpdate>();
  delta_page_written_.NotifyAll();
}

Task<> ChecksumTable::RunForEach(std::vector<GroupWrite>& writes,
                                 Task<> (ChecksumTable::*step)(GroupWrite&)) {
  const IndexedTask run_step = [&](size_t index) { return (this->*step)(writes[index]); };
  co_await RunConcurrently(loop_, writes.size(),
                           export_count_ > 0 ? kMaxConcurrentExportGroups : kMaxConcurrentGroups,
                           run_step);
}

std::vector<uint64_t> ChecksumTable::ListVersions(uint64_t next_version) const {
  std::vector<uint64_t> versions = min_versions_;
  for (const uint32_t group_index : dirty_groups_) versions[group_index] = next_version;
  while (!versions.empty() && versions.back() == 0) versions.pop_back();
  return versions;
}

bool ChecksumTable::RestoreVersions(std::span<const uint64_t> versions) {
  if (versions.size() > min_versions_.size()) return false;
  std::ranges::copy(versions, min_versions_.begin());
  return true;
}

bool ChecksumTable::RestorePendingVersions(std::span<const uint64_t> versions) {
  if (versions.size() > min_versions_.size()) return false;
  for (uint32_t group_index = 0; group_index < versions.size(); ++group_index) {
    if (versions[group_index] > min_versions_[group_index]) MarkDirty(group_index);
  }
  return true;
}

Task<> ChecksumTable::Compact(uint64_t& written_bytes, uint64_t version, bool may_omit_homes,
                              CompactionPacer::Schedule schedule) {
  const Roaring group_indexes = dirty_groups_;
  compaction_pacer_.Start(group_indexes.cardinality(), std::move(schedule));
  first_error_time_.reset();
  for (auto next = group_indexes.begin(); next != group_indexes.end();) {
    std::vector<GroupWrite> writes;
    for (; next != group_indexes.end() && writes.size() < kGroupsPerSync; ++next)
      writes.push_back(
          {.group_index = *next, .version = version, .may_omit_homes = may_omit_homes});
    co_await RunForEach(writes, &ChecksumTable::WriteHomePages);
    co_await device_.Sync();
    co_await RunForEach(writes, &ChecksumTable::WriteDeltaPage);
    for (const GroupWrite& write : writes)
      written_bytes += (write.home_page_count + 1) * kBlockSize;
  }
}

}  // namespace walbd

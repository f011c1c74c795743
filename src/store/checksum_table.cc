#include "store/checksum_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "io/concurrency.h"

namespace walbd {
namespace {

// More than a delta page holds.
constexpr size_t kMaxGroupUpdates = 1024;
// A compaction takes a small share of the device from the flusher.
constexpr size_t kMaxConcurrentGroups = 8;
// An exported replica is offline until the compaction ends.
constexpr size_t kMaxConcurrentExportGroups = 32;
constexpr size_t kGroupsPerSync = 256;
constexpr uint64_t kWorkPerPage = 64;
constexpr size_t kPrefetchCount = 64;
constexpr Duration kReadRetryDelay = 500ms;
// A page is lost after this long and this many attempts. The store's writes may wait meanwhile.
constexpr Duration kUnreadablePageTimeout = 30s;
constexpr uint32_t kMinReadAttemptCount = 3;

void Fill(ExtentChecksums& checksums, const ChecksumUpdate& update) {
  std::fill_n(checksums.begin() + update.index, update.count, update.checksum);
}

}  // namespace

ChecksumTable::ChecksumTable(EventLoop& loop, StoreDevice& device, const Superblock& superblock,
                             const StoreStatistics& statistics)
    : loop_(loop),
      device_(device),
      superblock_(superblock),
      groups_(superblock.GetGroupCount()),
      min_versions_(groups_.size()),
      pacer_(loop, statistics),
      delta_page_written_(loop) {}

ChecksumTable::Group& ChecksumTable::GetGroup(uint32_t extent) {
  std::unique_ptr<Group>& group = groups_[extent / kGroupExtents];
  if (!group) {
    group = std::make_unique<Group>();
    RemoveUnrecoveredExtents(extent / kGroupExtents);
  }
  return *group;
}

void ChecksumTable::FillPage(Group& group, const ChecksumUpdate& update) {
  const size_t slot = update.extent % kGroupExtents;
  Page& page = *group.pages[slot];
  Fill(page.checksums, update);
  if (group.is_loaded[slot]) return;
  if (update.count == kExtentBlocks) {
    group.is_loaded[slot] = true;
    page.known_indexes.reset();
    return;
  }
  for (size_t index = 0; index < update.count; ++index)
    page.known_indexes->set(update.index + index);
}

void ChecksumTable::AbsorbUpdates(Group& group) {
  for (const ChecksumUpdate& update : std::exchange(group.updates, {})) {
    const size_t slot = update.extent % kGroupExtents;
    if (!group.pages[slot]) {
      group.pages[slot] = std::make_unique<Page>();
      group.pages[slot]->known_indexes = std::make_unique<std::bitset<kExtentBlocks>>();
    }
    group.needs_home_write[slot] = true;
    FillPage(group, update);
  }
}

ChecksumTable::Group& ChecksumTable::MarkDirty(uint32_t group_index) {
  Group& group = GetGroup(group_index * kGroupExtents);
  if (!std::exchange(group.is_dirty, true)) {
    dirty_groups_.add(group_index);
    ++dirty_group_count_;
  }
  return group;
}

void ChecksumTable::Apply(const ChecksumUpdate& update) {
  Group& group = MarkDirty(update.extent / kGroupExtents);
  const size_t slot = update.extent % kGroupExtents;
  group.is_removed[slot] = false;
  if (update.count == kExtentBlocks) group.is_fully_updated[slot] = true;
  if (group.pages[slot]) FillPage(group, update);
  if (group.needs_home_write[slot]) return;
  group.updates.push_back(update);
  if (group.updates.size() == kMaxGroupUpdates) AbsorbUpdates(group);
}

// In a large table, an update follows three pointers that all miss the cache. Each pass loads one
// level for all of `updates`.
void ChecksumTable::PrefetchTargets(std::span<const ChecksumUpdate> updates) {
  for (const ChecksumUpdate& update : updates) {
    const Group& group = GetGroup(update.extent);
    __builtin_prefetch(&group);
    __builtin_prefetch(&group.compacting_updates);  // The end of `updates`.
    __builtin_prefetch(&group.pages[update.extent % kGroupExtents]);
  }
  for (const ChecksumUpdate& update : updates) {
    const Group& group = GetGroup(update.extent);
    __builtin_prefetch(group.updates.data() + group.updates.size());
    if (const auto& page = group.pages[update.extent % kGroupExtents])
      __builtin_prefetch(page->checksums.data() + update.index);
  }
}

void ChecksumTable::ApplyAll(std::span<const ChecksumUpdate> updates) {
  for (size_t index = 0; index < updates.size(); ++index) {
    if (index % kPrefetchCount == 0)
      PrefetchTargets(updates.subspan(index, std::min(kPrefetchCount, updates.size() - index)));
    Apply(updates[index]);
  }
}

void ChecksumTable::RemoveExtents(Group& group, ExtentSet extents) {
  group.is_removed |= extents;
  group.is_loaded &= ~extents;
  group.needs_home_write &= ~extents;
  for (size_t slot = 0; slot < kGroupExtents; ++slot) {
    if (extents[slot]) group.pages[slot].reset();
  }
  std::erase_if(group.updates, [extents](const ChecksumUpdate& update) {
    return extents[update.extent % kGroupExtents];
  });
}

void ChecksumTable::Remove(uint32_t extent) {
  RemoveExtents(GetGroup(extent), ExtentSet().set(extent % kGroupExtents));
}

void ChecksumTable::RemoveUnrecoveredExtents(uint32_t group_index) {
  if (!recovered_extents_) return;
  ExtentSet removed;
  for (uint32_t slot = 0; slot < kGroupExtents; ++slot)
    removed[slot] = !recovered_extents_->contains(group_index * kGroupExtents + slot);
  if (removed.any()) RemoveExtents(*groups_[group_index], removed);
}

void ChecksumTable::RemoveAllExcept(const Roaring& extents) {
  recovered_extents_ = extents;
  for (uint32_t group_index = 0; group_index < groups_.size(); ++group_index) {
    if (groups_[group_index]) RemoveUnrecoveredExtents(group_index);
  }
}

bool ChecksumTable::MayBeWritingHomePage(uint32_t extent) {
  const Group& group = GetGroup(extent);
  return group.is_compacting && !group.is_removed[extent % kGroupExtents];
}

Task<> ChecksumTable::WaitForHomePage(uint32_t extent) {
  const Group& group = GetGroup(extent);
  while (group.is_compacting) co_await delta_page_written_.Wait();
}

void ChecksumTable::StartExport(uint32_t extent) {
  ++export_count_;
  MarkDirty(extent / kGroupExtents).is_exporting[extent % kGroupExtents] = true;
}

HomePageVersion ChecksumTable::FinishExport(uint32_t extent) {
  --export_count_;
  const Group& group = GetGroup(extent);
  WALBD_CHECK(group.is_removed[extent % kGroupExtents]);
  return {extent, group.home_versions[extent % kGroupExtents]};
}

void ChecksumTable::StartImport(HomePageVersion home_page) {
  Group& group = MarkDirty(home_page.extent / kGroupExtents);
  const size_t slot = home_page.extent % kGroupExtents;
  WALBD_CHECK(group.is_removed[slot]);
  group.is_importing[slot] = true;
  group.home_versions[slot] = home_page.version;
}

void ChecksumTable::Restore(uint32_t extent) {
  Remove(extent);  // A load of a removed extent has cached holes.
  Group& group = GetGroup(extent);
  group.is_removed[extent % kGroupExtents] = false;
  group.is_fully_updated[extent % kGroupExtents] = false;
}

bool ChecksumTable::IsOverwritten(const Group& group, uint32_t extent) {
  const auto covers_extent = [extent](const ChecksumUpdate& update) {
    return update.extent == extent && update.count == kExtentBlocks;
  };
  return (group.is_loaded | group.is_removed)[extent % kGroupExtents] ||
         std::ranges::any_of(group.updates, covers_extent) ||
         std::ranges::any_of(group.compacting_updates, covers_extent);
}

Task<ChecksumTable::PageState> ChecksumTable::ReadPages(uint32_t extent, Checksums& checksums) {
  const uint32_t group_index = extent / kGroupExtents;
  const Buffer home_page = Buffer::Allocate(kBlockSize);
  const Buffer delta_page = Buffer::Allocate(kBlockSize);
  Future<UnreadableOffsets> home_read;
  device_.Read(superblock_.GetChecksumPageOffset(extent), home_page, home_read.MakeCallback());
  const bool is_delta_readable =
      co_await device_.ReadAndWait(superblock_.GetDeltaPageOffset(group_index), delta_page);
  const UnreadableOffsets home_errors = co_await home_read;
  const DeltaPage delta(superblock_, group_index, delta_page, min_versions_[group_index]);
  const bool is_intact = DecodeChecksums(superblock_, extent, home_page, delta, checksums);
  if (!is_delta_readable || !home_errors.empty()) co_return PageState::kUnreadable;
  co_return is_intact ? PageState::kIntact : PageState::kDamaged;
}

// A home page is written only while it is loaded, but the delta page may be written at any time.
Task<bool> ChecksumTable::ReadChecksums(uint32_t extent, Checksums& checksums) {
  const Group& group = GetGroup(extent);
  while (!IsOverwritten(group, extent)) {
    if (group.is_writing) {
      co_await delta_page_written_.Wait();
      continue;
    }
    const uint32_t write_count = group.write_count;
    const PageState state = co_await ReadPages(extent, checksums);
    if (group.write_count != write_count) continue;
    loop_.CountEvent("store.checksum_page_loaded");
    if (state == PageState::kUnreadable) co_return false;
    if (state == PageState::kDamaged) loop_.CountEvent("store.checksum_sector_damaged");
    break;
  }
  co_return true;
}

Task<bool> ChecksumTable::VerifyPages(uint32_t extent) {
  const Group& group = GetGroup(extent);
  while (Find(extent) != nullptr && !group.is_fully_updated[extent % kGroupExtents]) {
    if (group.is_compacting) {
      co_await delta_page_written_.Wait();
      continue;
    }
    const uint32_t write_count = group.write_count;
    Checksums checksums;
    const PageState state = co_await ReadPages(extent, checksums);
    if (!group.is_compacting && group.write_count == write_count)
      co_return state == PageState::kIntact;
  }
  co_return true;
}

void ChecksumTable::ApplyUpdates(uint32_t extent, Checksums& checksums) {
  const Group& group = GetGroup(extent);
  const auto apply_updates = [&](const std::vector<ChecksumUpdate>& updates) {
    for (const ChecksumUpdate& update : updates) {
      if (update.extent == extent) Fill(checksums, update);
    }
  };
  apply_updates(group.compacting_updates);
  const Page* partial_page = group.pages[extent % kGroupExtents].get();
  for (size_t index = 0; partial_page != nullptr && index < kExtentBlocks; ++index) {
    if (partial_page->known_indexes->test(index)) checksums[index] = partial_page->checksums[index];
  }
  apply_updates(group.updates);
}

ChecksumTable::Checksums ChecksumTable::GetKnownChecksums(uint32_t extent) {
  if (const Checksums* loaded = Find(extent)) return *loaded;
  Checksums checksums;
  checksums.fill(superblock_.GetUnknownChecksum());
  ApplyUpdates(extent, checksums);
  return checksums;
}

Task<bool> ChecksumTable::Load(uint32_t extent, bool accepts_read_error) {
  if (Find(extent) != nullptr) co_return true;
  auto page = std::make_unique<Page>();
  const bool is_readable = co_await ReadChecksums(extent, page->checksums);
  if (Find(extent) != nullptr) co_return true;
  ApplyUpdates(extent, page->checksums);
  const bool has_loss = std::ranges::count(page->checksums, superblock_.GetUnknownChecksum()) > 0;
  if (has_loss && !is_readable && !accepts_read_error) co_return false;
  Group& group = GetGroup(extent);
  group.pages[extent % kGroupExtents] = std::move(page);
  group.is_loaded[extent % kGroupExtents] = true;
  if (has_loss) on_loss_(extent);
  co_return true;
}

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
  Buffer page = Buffer::Allocate(kBlockSize);
  bool is_lost = false;
  for (uint32_t failure_count = 0; !is_lost;) {
    const bool is_readable =
        co_await device_.ReadAndWait(superblock_.GetDeltaPageOffset(group_index), page);
    if (is_readable) co_return page;
    is_lost = co_await WaitAfterReadError(failure_count);
  }
  for (uint32_t slot = 0; slot < kGroupExtents; ++slot)
    on_loss_(group_index * kGroupExtents + slot);
  co_return page;
}

Task<> ChecksumTable::LoadForCompaction(uint32_t extent) {
  bool is_lost = false;
  for (uint32_t failure_count = 0;;) {
    const bool is_loaded = co_await Load(extent, is_lost);
    if (is_loaded) co_return;
    is_lost = co_await WaitAfterReadError(failure_count);
  }
}

Task<> ChecksumTable::WriteHomePages(GroupWrite& write) {
  if (pacer_.CountWork(kWorkPerPage)) co_await pacer_.Yield();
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
    if (imported_extents[slot]) delta.ResetExtent({first_extent + slot, group.home_versions[slot]});
  }
  const ExtentSet exported_extents = std::exchange(group.is_exporting, {});
  // Memory repairs what a damaged sector has lost.
  ExtentSet extents =
      delta.Merge(group.compacting_updates, std::exchange(group.needs_home_write, {}) |
                                                (delta.GetLostExtents() & group.is_loaded));
  if (exported_extents.any()) {
    extents |= delta.Merge(
        {}, exported_extents & (delta.GetExtentsWithEntries() | delta.GetLostExtents()));
  }
  if (write.version != 0) delta.SetVersion(write.version);
  for (uint32_t extent = first_extent; extent < first_extent + kGroupExtents; ++extent) {
    if (!extents[extent - first_extent] || extent >= superblock_.extent_count) continue;
    if (pacer_.CountWork(kWorkPerPage)) co_await pacer_.Yield();
    if (group.is_removed[extent - first_extent]) continue;
    if (write.version != 0) {
      const Buffer old_home_page = Buffer::Allocate(kBlockSize);
      const bool is_readable =
          co_await device_.ReadAndWait(superblock_.GetChecksumPageOffset(extent), old_home_page);
      delta.AdvanceHomeVersion(extent, is_readable ? &old_home_page : nullptr);
    }
    if (group.is_removed[extent - first_extent]) continue;
    co_await LoadForCompaction(extent);
    co_await device_.WriteAndWait(
        superblock_.GetChecksumPageOffset(extent),
        EncodeHomePage(superblock_, extent, *Find(extent), delta.GetHomeVersion(extent)),
        Device::Durability::kAfterSync);
    ++write.home_page_count;
  }
  for (uint32_t slot = 0; slot < kGroupExtents; ++slot) {
    if (exported_extents[slot])
      group.home_versions[slot] = delta.GetHomeVersion(first_extent + slot);
  }
  if (exported_extents.any()) RemoveExtents(group, exported_extents);
  write.delta_page = delta.Encode();
}

Task<> ChecksumTable::WriteDeltaPage(GroupWrite& write) {
  if (pacer_.CountWork(kWorkPerPage)) co_await pacer_.Yield();
  Group& group = *groups_[write.group_index];
  group.is_writing = true;
  ++group.write_count;
  co_await device_.WriteAndWait(superblock_.GetDeltaPageOffset(write.group_index), write.delta_page,
                                Device::Durability::kAfterSync);
  group.is_writing = group.is_compacting = false;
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

Task<> ChecksumTable::Compact(uint64_t& written_bytes, uint64_t version) {
  const Roaring group_indexes = dirty_groups_;
  first_error_time_.reset();
  for (auto next = group_indexes.begin(); next != group_indexes.end();) {
    std::vector<GroupWrite> writes;
    for (; next != group_indexes.end() && writes.size() < kGroupsPerSync; ++next)
      writes.push_back({.group_index = *next, .version = version});
    co_await RunForEach(writes, &ChecksumTable::WriteHomePages);
    co_await device_.Sync();
    co_await RunForEach(writes, &ChecksumTable::WriteDeltaPage);
    for (const GroupWrite& write : writes)
      written_bytes += (write.home_page_count + 1) * kBlockSize;
  }
}

}  // namespace walbd

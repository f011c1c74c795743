#include "store/checksum_table.h"

#include <algorithm>
#include <utility>

#include "io/concurrency.h"

namespace walbd {
namespace {

// More than a delta page holds.
constexpr size_t kMaxGroupUpdates = 1024;
constexpr size_t kPrefetchCount = 64;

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
  if (!NeedsDeltaPage(group)) group.delta_page = {};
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
  const size_t slot = extent % kGroupExtents;
  WALBD_CHECK(group.is_removed[slot]);
  return {extent, group.home_versions[slot], group.is_home_lost[slot]};
}

void ChecksumTable::StartImport(HomePageVersion home_page) {
  Group& group = MarkDirty(home_page.extent / kGroupExtents);
  const size_t slot = home_page.extent % kGroupExtents;
  WALBD_CHECK(group.is_removed[slot]);
  group.is_importing[slot] = true;
  group.home_versions[slot] = home_page.version;
  group.is_home_lost[slot] = home_page.is_lost;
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

void ChecksumTable::CacheDeltaPage(uint32_t group_index, const Buffer& page) {
  Group& group = *groups_[group_index];
  if (group.delta_page.empty() && NeedsDeltaPage(group) &&
      !DeltaPage(superblock_, group_index, page, min_versions_[group_index]).HasDamagedSector()) {
    group.delta_page = page;
  }
}

Task<> ChecksumTable::PreloadDeltaPage(uint32_t group_index) {
  if (pacer_.CountWork(CompactionPacer::kWorkPerPage)) co_await pacer_.Yield();
  const Group& group = GetGroup(group_index * kGroupExtents);
  if (!group.delta_page.empty() || group.is_writing || !NeedsDeltaPage(group)) co_return;
  const uint32_t write_count = group.write_count;
  const Buffer page = Buffer::Allocate(kBlockSize);
  const bool is_readable =
      co_await device_.ReadAndWait(superblock_.GetDeltaPageOffset(group_index), page);
  if (is_readable && group.write_count == write_count) CacheDeltaPage(group_index, page);
}

Task<> ChecksumTable::PreloadDeltaPages() {
  std::vector<uint32_t> group_indexes;
  for (auto next = recovered_extents_->begin(); next != recovered_extents_->end();
       next.equalorlarger(RoundUp(*next + 1, kGroupExtents))) {
    group_indexes.push_back(*next / kGroupExtents);
  }
  const IndexedTask preload = [&](size_t index) { return PreloadDeltaPage(group_indexes[index]); };
  co_await RunConcurrently(loop_, group_indexes.size(), kMaxConcurrentGroups, preload);
}

Task<ChecksumTable::PageState> ChecksumTable::ReadPages(uint32_t extent, PageBytes& pages,
                                                        Checksums& checksums) {
  const uint32_t group_index = extent / kGroupExtents;
  std::optional<DeltaPage> delta;
  const auto decode_delta = [&] {
    delta.emplace(superblock_, group_index, pages.delta_page, min_versions_[group_index], extent);
  };
  if (!pages.delta_page.empty()) decode_delta();
  const bool reads_home = pages.home_page.empty() && !(delta && delta->IsHomeOmitted(extent));
  Future<UnreadableOffsets> home_read;
  if (reads_home) {
    pages.home_page = Buffer::Allocate(kBlockSize);
    device_.Read(superblock_.GetChecksumPageOffset(extent), pages.home_page,
                 home_read.MakeCallback());
  }
  bool is_readable = true;
  if (!delta) {
    pages.delta_page = Buffer::Allocate(kBlockSize);
    is_readable =
        co_await device_.ReadAndWait(superblock_.GetDeltaPageOffset(group_index), pages.delta_page);
    decode_delta();
  }
  if (reads_home) {
    const UnreadableOffsets home_errors = co_await home_read;
    is_readable &= home_errors.empty() || delta->IsHomeOmitted(extent);
  }
  const bool is_intact = DecodeChecksums(superblock_, extent, pages.home_page, *delta, checksums);
  if (!is_readable) co_return PageState::kUnreadable;
  co_return is_intact ? PageState::kIntact : PageState::kDamaged;
}

// A home page is written only while it is loaded, but the delta page may be written at any time.
Task<bool> ChecksumTable::ReadChecksums(uint32_t extent, Buffer home_page, Checksums& checksums) {
  const Group& group = GetGroup(extent);
  while (!IsOverwritten(group, extent)) {
    if (group.is_writing) {
      co_await delta_page_written_.Wait();
      continue;
    }
    const uint32_t write_count = group.write_count;
    PageBytes pages{std::exchange(home_page, {}), group.delta_page};
    const PageState state = co_await ReadPages(extent, pages, checksums);
    if (group.write_count != write_count) continue;
    loop_.CountEvent("store.checksum_page_loaded");
    if (state == PageState::kUnreadable) co_return false;
    if (state == PageState::kDamaged) loop_.CountEvent("store.checksum_sector_damaged");
    CacheDeltaPage(extent / kGroupExtents, pages.delta_page);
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
    PageBytes pages;
    const PageState state = co_await ReadPages(extent, pages, checksums);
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

Task<bool> ChecksumTable::Load(uint32_t extent, bool accepts_read_error, Buffer home_page) {
  if (Find(extent) != nullptr) co_return true;
  auto page = std::make_unique<Page>();
  const bool is_readable = co_await ReadChecksums(extent, std::move(home_page), page->checksums);
  if (Find(extent) != nullptr) co_return true;
  ApplyUpdates(extent, page->checksums);
  const bool has_loss = std::ranges::count(page->checksums, superblock_.GetUnknownChecksum()) > 0;
  if (has_loss && !is_readable && !accepts_read_error) co_return false;
  Group& group = GetGroup(extent);
  group.pages[extent % kGroupExtents] = std::move(page);
  group.is_loaded[extent % kGroupExtents] = true;
  if (!NeedsDeltaPage(group)) group.delta_page = {};
  if (has_loss) on_loss_(extent);
  co_return true;
}

}  // namespace walbd

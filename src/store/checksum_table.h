#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <memory>
#include <optional>
#include <roaring/roaring.hh>
#include <vector>

#include "store/checksum_format.h"
#include "store/compaction_pacer.h"
#include "store/device_io.h"
#include "store/work_pacer.h"

namespace walbd {

// The checksum of every block of the allocated extents, in one page per extent, loaded on first use
// (journal/checksums.md). A checksum is durable in the first of these that has it:
//
//   1. the checkpoint log, until Compact has moved its updates on;
//   2. the delta page of its group of extents, until that overflows;
//   3. the extent's home page, unless the delta page says that the other blocks are holes.
//
// Each sector is written atomically and has its own CRC. A sector of a delta page loses an entry
// only after the home page with that entry has been synced, so every mix of old and new sectors is
// valid.
//
// From kIntegrityFormatVersion on, a full checkpoint has the version of each delta page, and a
// delta page those of its home pages. A sector that has missed a write therefore counts as damaged.
//
// Memory keeps the delta page of a group until all of its extents are loaded, so a load reads only
// the home page. That takes no more memory than the page of one of the extents will.
//
// The result of a failed read is not cached. A compaction waits until it can read what it replaces,
// or until the page has stayed unreadable for long on a device that reads other blocks.
//
// checksum_compaction.cc has the methods that write pages.
class ChecksumTable {
 public:
  using Checksums = ExtentChecksums;

  ChecksumTable(EventLoop& loop, StoreDevice& device, const Superblock& superblock,
                const StoreStatistics& statistics);

  // Null if the page is not loaded. The pointer is valid until the extent is removed.
  const Checksums* Find(uint32_t extent) const {
    const Group* group = groups_[extent / kGroupExtents].get();
    if (group == nullptr || !group->is_loaded[extent % kGroupExtents]) return nullptr;
    return &group->pages[extent % kGroupExtents]->checksums;
  }
  // Returns whether Find now succeeds. It is false after a read error.
  Task<bool> Load(uint32_t extent) { return Load(extent, /*accepts_read_error=*/false, {}); }
  // Reads the delta pages of the extents of RemoveAllExcept into memory.
  Task<> PreloadDeltaPages();
  // Returns the checksums that memory has for `extent`, and the unknown checksum for the others.
  Checksums GetKnownChecksums(uint32_t extent);
  // Reads the pages of `extent` again, if it is loaded and a restart would need them. Returns false
  // if they are damaged or unreadable. The caller then repeats each of its checksums in an update.
  Task<bool> VerifyPages(uint32_t extent);
  // The updates since the last compaction of `extent` cover all of it.
  void MarkFullyUpdated(uint32_t extent) {
    GetGroup(extent).is_fully_updated[extent % kGroupExtents] = true;
  }
  // The handler receives each extent, allocated or not, that may have lost checksums for good.
  void SetLossHandler(Callback<uint32_t> on_loss) { on_loss_ = std::move(on_loss); }

  // Needs no loaded page. The first update of a newly allocated extent covers all of it.
  void Apply(const ChecksumUpdate& update);
  // Applies `updates` in order, with their cache misses overlapped.
  void ApplyAll(std::span<const ChecksumUpdate> updates);
  // Frees the memory of an extent that is no longer allocated.
  void Remove(uint32_t extent);
  // Likewise for each extent that is not in `extents`. No compaction writes the home page of a
  // removed extent, which may belong to another shard.
  void RemoveAllExcept(const Roaring& extents);
  // Whether a compaction may be writing the home page of `extent`, or has yet to sync it.
  bool MayBeWritingHomePage(uint32_t extent);
  // Resumes when that is over for `extent`, which is removed.
  Task<> WaitForHomePage(uint32_t extent);

  // For a move between shards. The next compaction leaves all checksums of `extent`, which gets no
  // further update, in its home page, and removes it.
  void StartExport(uint32_t extent);
  // Follows that compaction.
  HomePageVersion FinishExport(uint32_t extent);
  // The next compaction makes the delta page refer to `home_page`, whose extent is removed.
  void StartImport(HomePageVersion home_page);
  // Undoes the removal of `extent`, whose checksums are all in its durable pages.
  void Restore(uint32_t extent);

  // An upper bound of what Compact would write.
  uint64_t GetCompactionSize() const {
    return dirty_group_count_ * (kGroupExtents + 1) * kBlockSize;
  }
  // Writes out the updates so far, without a final sync, and adds the size to `written_bytes`.
  // The delta pages get `version`, which never decreases. It is 0 before kIntegrityFormatVersion.
  // `may_omit_homes` is that of DeltaPage::Merge.
  Task<> Compact(uint64_t& written_bytes, uint64_t version, bool may_omit_homes = false,
                 CompactionPacer::Schedule schedule = nullptr);
  // Returns the least version of each delta page after a Compact with at least `next_version`.
  // Trailing zeros are omitted.
  std::vector<uint64_t> ListVersions(uint64_t next_version) const;
  // Takes a result of ListVersions whose compaction is durable. Returns false if it is too long.
  bool RestoreVersions(std::span<const uint64_t> versions);
  // Takes a later result of ListVersions, whose compaction was interrupted. The next Compact writes
  // each delta page that may be below its entry in `versions`, even if no update is replayed for
  // it. Returns false if `versions` is too long.
  bool RestorePendingVersions(std::span<const uint64_t> versions);

 private:
  using ExtentSet = std::bitset<kGroupExtents>;

  // Background work takes a small share of the device from the flusher.
  static constexpr size_t kMaxConcurrentGroups = 8;

  struct Page {
    Checksums checksums{};
    // Until the page is loaded, only these checksums are set.
    std::unique_ptr<std::bitset<kExtentBlocks>> known_indexes;
  };

  // The order of precedence is `updates`, `pages`, `compacting_updates`, and then the disk.
  struct Group {
    ExtentSet is_loaded;
    ExtentSet needs_home_write;  // Such an extent has a page, and nothing in `updates`.
    ExtentSet is_removed;        // Until its next update. Its durable checksums do not matter.
    ExtentSet is_fully_updated;
    ExtentSet is_exporting;
    ExtentSet is_importing;
    bool is_dirty = false;
    bool is_compacting = false;
    bool is_writing = false;  // The delta page is being written.
    uint32_t write_count = 0;
    Buffer delta_page;  // The intact content of the disk, or empty.
    std::vector<ChecksumUpdate> updates;
    std::vector<ChecksumUpdate> compacting_updates;
    std::array<std::unique_ptr<Page>, kGroupExtents> pages;
    std::array<uint8_t, kGroupExtents> home_versions{};  // Of exported and imported extents.
    ExtentSet is_home_lost;                              // Likewise.
  };

  struct GroupWrite {
    uint32_t group_index = 0;
    uint64_t version = 0;
    bool may_omit_homes = false;
    Buffer delta_page;
    uint32_t home_page_count = 0;
  };

  Group& GetGroup(uint32_t extent);
  void RemoveUnrecoveredExtents(uint32_t group_index);
  Group& MarkDirty(uint32_t group_index);
  void PrefetchTargets(std::span<const ChecksumUpdate> updates);
  static void FillPage(Group& group, const ChecksumUpdate& update);
  // Moves the group's updates into pages, which bounds their number.
  static void AbsorbUpdates(Group& group);
  static void RemoveExtents(Group& group, ExtentSet extents);
  static bool IsOverwritten(const Group& group, uint32_t extent);
  enum class PageState : uint8_t { kIntact, kDamaged, kUnreadable };
  struct PageBytes {
    Buffer home_page;
    Buffer delta_page;
  };
  static bool NeedsDeltaPage(const Group& group) {
    return !(group.is_loaded | group.is_removed).all();
  }
  // Keeps `page`, which a read has returned, if it is intact and the group needs it.
  void CacheDeltaPage(uint32_t group_index, const Buffer& page);
  Task<> PreloadDeltaPage(uint32_t group_index);
  // Reads those of `pages` that are empty. The result is meaningless if either page is written
  // meanwhile.
  Task<PageState> ReadPages(uint32_t extent, PageBytes& pages, Checksums& checksums);
  // Reads the durable checksums of `extent`, unless memory has them all. Returns false after a read
  // error. `home_page` is empty, or was just read.
  Task<bool> ReadChecksums(uint32_t extent, Buffer home_page, Checksums& checksums);
  // Applies what memory has for `extent`, which is not loaded, to its durable `checksums`.
  void ApplyUpdates(uint32_t extent, Checksums& checksums);
  Task<bool> Load(uint32_t extent, bool accepts_read_error, Buffer home_page);
  // Waits after a compaction has failed to read a page, and returns whether it must give the page
  // up. `failure_count` starts at 0 for each page.
  Task<bool> WaitAfterReadError(uint32_t& failure_count);
  Task<Buffer> ReadDeltaPageForCompaction(uint32_t group_index);
  Task<> LoadForCompaction(uint32_t extent, Buffer home_page);
  // Returns false if the disk does not return `home_page`, which was just written for `extent`,
  // although it reads other blocks.
  Task<bool> VerifyHomePageWrite(uint32_t extent, Buffer home_page);

  // Sets the new delta page, and writes the home pages of the extents whose entries it drops.
  Task<> WriteHomePages(GroupWrite& write);
  Task<> WriteDeltaPage(GroupWrite& write);
  Task<> RunForEach(std::vector<GroupWrite>& writes, Task<> (ChecksumTable::*step)(GroupWrite&));

  EventLoop& loop_;
  StoreDevice& device_;
  const Superblock& superblock_;
  std::vector<std::unique_ptr<Group>> groups_;
  std::vector<uint64_t> min_versions_;        // Of the delta pages.
  std::optional<Roaring> recovered_extents_;  // A new Group has the other extents removed.
  Roaring dirty_groups_;
  uint64_t dirty_group_count_ = 0;
  uint64_t export_count_ = 0;  // The extents between StartExport and FinishExport.
  WorkPacer pacer_;
  CompactionPacer compaction_pacer_{loop_, pacer_};
  Condition delta_page_written_;
  Callback<uint32_t> on_loss_ = [](uint32_t) {};
  // Since then, this compaction has had read errors while the device could read other blocks.
  std::optional<TimePoint> first_error_time_;
  // Their home pages have stayed unreadable after a write, and no later compaction waits for them.
  Roaring unreadable_home_extents_;
};

}  // namespace walbd

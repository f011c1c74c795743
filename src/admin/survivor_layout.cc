#include "admin/survivor_layout.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace walbd {
namespace {

class LayoutMerger {
 public:
  LayoutMerger(const ReplicaStatus& survivor, const VolumeLayout& own_layout,
               std::span<const VolumeRecord> records, RecoveryPlan& plan)
      : survivor_(survivor), own_layout_(own_layout), records_(records), plan_(plan) {}

  void Merge() {
    layout_.size_bytes = std::max(layout_.size_bytes, own_layout_.size_bytes);
    layout_.generation = std::max(layout_.generation, own_layout_.generation);
    MergeSnapshots();
    EndGroupRequest();
    MergeRollback();
    MergeAncestors();
    settings_.ended_operations.clear();  // Their seqs are not those of the recovered log.
    if (own_layout_.settings.is_importing && !settings_.is_importing)
      plan_.description +=
          "That replica stopped during the volume's import, and may lack a part.\n";
    ListLostSnapshots();
  }

 private:
  bool HasSnapshot(uint64_t snapshot_id) const {
    return own_snapshots_.HasId(snapshot_id) && !survivor_.LacksSnapshot(snapshot_id);
  }

  // Returns the last operation of that kind whose end the survivor's layout has and its log lacks.
  // It prefers a rollback whose snapshot the survivor has, such as that to an import's base.
  const EndedOperation* FindUnreachedOperation(bool is_flatten) const {
    const EndedOperation* found = nullptr;
    for (const EndedOperation& operation : own_layout_.settings.ended_operations) {
      if (operation.IsFlatten() == is_flatten &&
          survivor_.committed_generation < operation.generation &&
          plan_.survivor_position.seq < operation.last_seq &&
          (found == nullptr || HasSnapshot(operation.rollback.snapshot_id))) {
        found = &operation;
      }
    }
    return found;
  }

  // Without a fork, a snapshot that only the survivor lists has been deleted.
  void MergeSnapshots() {
    const bool is_forked =
        survivor_.is_diverged || (own_layout_.recovery_generation < layout_.recovery_generation &&
                                  layout_.FindMember(survivor_.replica_id) == nullptr);
    if (!is_forked) return;
    SnapshotSettings& snapshots = settings_.snapshots;
    snapshots.request_generation =
        std::max(snapshots.request_generation, own_snapshots_.request_generation);
    // The replica may have missed the confirmation of a snapshot.
    for (SnapshotRecord snapshot : own_snapshots_.records) {
      if (!HasSnapshot(snapshot.id)) continue;
      if (snapshot.IsCreating()) snapshot.size_bytes = own_layout_.size_bytes;
      AdoptSnapshot(std::move(snapshot));
    }
  }

  // Another volume of the group may be confirmed, which vouches for the first marker of this one.
  // If the survivor lacks that, a writer must not append a second one over other content.
  void EndGroupRequest() {
    SnapshotSettings& snapshots = settings_.snapshots;
    if (snapshots.hold_duration_ms != 0) snapshots.EndRequest(snapshots.requested_id);
  }

  void AdoptSnapshot(SnapshotRecord snapshot) {
    std::vector<SnapshotRecord>& records = settings_.snapshots.records;
    if (settings_.snapshots.HasId(snapshot.id)) return;
    if (own_layout_.settings.clone.HasBeenCloned(snapshot.id))
      settings_.clone.cloned_snapshot_ids.push_back(snapshot.id);
    settings_.snapshots.Adopt(std::move(snapshot));
    plan_.description +=
        fmt::format("The volume regains that replica's snapshot {}.\n", records.back().name);
    std::ranges::stable_sort(records, {}, [this](const SnapshotRecord& record) {
      return std::ranges::find(own_snapshots_.records, record.id, &SnapshotRecord::id);
    });
  }

  // An incremental import requests its snapshot after its last write.
  bool HasFinishedImport(const Rollback& rollback) const {
    if (own_snapshots_.request_generation <= rollback.generation || own_snapshots_.records.empty())
      return false;
    const uint64_t last_id = own_snapshots_.records.back().id;
    const SnapshotRecord* imported = settings_.snapshots.FindById(last_id);
    return last_id != rollback.snapshot_id && HasSnapshot(last_id) && imported != nullptr &&
           !imported->IsCreating();
  }

  // No client has written under a layout that has a rollback, so a repetition loses nothing.
  void MergeRollback() {
    std::optional<Rollback>& rollback = settings_.rollback;
    if (rollback && HasSnapshot(rollback->snapshot_id)) return;
    if (rollback && rollback->IsConfirmed()) {
      plan_.description += "The volume's rollback is canceled: that replica lacks its snapshot.\n";
      rollback.reset();
    }
    Rollback own_rollback = own_layout_.settings.rollback.value_or(Rollback());
    const EndedOperation* ended = FindUnreachedOperation(/*is_flatten=*/false);
    // The layout is from an import's confirmation, and the log lacks the new snapshot.
    const bool needs_import_base = ended != nullptr &&
                                   ended->generation == own_rollback.generation &&
                                   !HasSnapshot(own_rollback.snapshot_id);
    if (own_rollback.IsConfirmed() && !HasFinishedImport(own_rollback) && !needs_import_base) {
      plan_.description += "That replica stopped during a rollback or an incremental import";
    } else if (ended != nullptr) {
      own_rollback = ended->rollback;
      plan_.description += "That replica lacks writes of a rollback or an incremental import";
    } else {
      return;
    }
    if (!HasSnapshot(own_rollback.snapshot_id)) {
      plan_.description +=
          ", and lacks its snapshot. Its blocks may be from before and after it.\n";
      return;
    }
    rollback = own_rollback;
    plan_.description += fmt::format(
        ". The volume admits no client until a controller has rolled it back to snapshot {}.\n",
        own_snapshots_.FindById(own_rollback.snapshot_id)->name);
    AdoptSnapshot(*own_snapshots_.FindById(own_rollback.snapshot_id));
  }

  // The survivor's holes are inherited blocks if and only if it lacks the end of a flatten.
  void MergeAncestors() {
    CloneSettings& clone = settings_.clone;
    std::vector<Ancestor> ancestors = own_layout_.settings.clone.ancestors;
    if (const EndedOperation* ended = FindUnreachedOperation(/*is_flatten=*/true))
      ancestors = ended->ancestors;
    if (ancestors.empty()) {
      clone.ancestors.clear();
      clone.is_flattening = false;
    }
    if (ancestors.empty() || clone.HasParent()) return;
    for (Ancestor& ancestor : ancestors) {
      const auto record = std::ranges::find_if(records_, [&ancestor](const VolumeRecord& other) {
        return other.layout.volume_id == ancestor.volume_id &&
               other.state != VolumeState::kDeleting &&
               other.layout.settings.snapshots.HasId(ancestor.snapshot_id);
      });
      if (record == records_.end()) {
        plan_.description += fmt::format(
            "That replica is from before the end of the volume's flatten, and the snapshot of {} "
            "that it inherits from is deleted. Every inherited block that it has not copied is "
            "lost, and reads as zeros.\n",
            ancestor.volume_name);
        return;
      }
      ancestor.volume_name = record->layout.name;
      ancestor.members = record->layout.members;
    }
    plan_.description += fmt::format(
        "That replica still inherits blocks from {}, so the volume becomes its clone again.\n",
        ancestors.front().volume_name);
    clone.ancestors = std::move(ancestors);
    plan_.restores_ancestors = true;
  }

  void ListLostSnapshots() {
    for (const SnapshotRecord& snapshot : settings_.snapshots.records) {
      if (snapshot.IsCreating() || HasSnapshot(snapshot.id)) continue;
      plan_.lost_snapshot_ids.push_back(snapshot.id);
      std::vector<std::string_view> clone_names;
      for (const VolumeRecord& record : records_) {
        const std::vector<Ancestor>& ancestors = record.layout.settings.clone.ancestors;
        if (std::ranges::count(ancestors, snapshot.id, &Ancestor::snapshot_id) > 0)
          clone_names.push_back(record.layout.name);
      }
      plan_.description +=
          fmt::format("Snapshot {} is lost, because that replica lacks it.\n", snapshot.name);
      if (clone_names.empty()) continue;
      plan_.description +=
          fmt::format("  Its clones lose every inherited block, and become unavailable: {}\n",
                      fmt::join(clone_names, ", "));
    }
  }

  const ReplicaStatus& survivor_;
  const VolumeLayout& own_layout_;
  const SnapshotSettings& own_snapshots_ = own_layout_.settings.snapshots;
  const std::span<const VolumeRecord> records_;
  RecoveryPlan& plan_;
  VolumeLayout& layout_ = plan_.record.layout;
  VolumeSettings& settings_ = layout_.settings;
};

}  // namespace

void MergeSurvivorLayout(const ReplicaStatus& survivor, const VolumeLayout& own_layout,
                         std::span<const VolumeRecord> records, RecoveryPlan& plan) {
  LayoutMerger(survivor, own_layout, records, plan).Merge();
}

}  // namespace walbd

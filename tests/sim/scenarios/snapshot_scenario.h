#pragma once

#include "controller/snapshot_admin.h"
#include "protocol/snapshot_messages.h"
#include "tests/sim/cluster/snapshot_operator.h"
#include "tests/sim/random_run/disk_damager.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {

// Its destructor also compares every member's copy of every snapshot.
class SnapshotScenario : public Scenario {
 public:
  using Snapshot = SnapshotOperator::Snapshot;

  using Scenario::Scenario;
  ~SnapshotScenario() {
    ClearFaults();
    CheckConvergence(*this);
    snapshots_.CheckConvergence();
  }

  SnapshotOperator& GetOperator() { return snapshots_; }
  Snapshot& Create() {
    const Result<Snapshot*> snapshot = GetSimulation().RunTask(snapshots_.Create(GetVolume()));
    EXPECT_TRUE(snapshot) << snapshot.error().message;
    return *snapshot.value();
  }
  void Delete(Snapshot& snapshot) {
    EXPECT_TRUE(GetSimulation().RunTask(snapshots_.Delete(snapshot)));
  }
  Member GetMember(size_t node_index) {
    const std::vector<Member> members = GetLayout(GetVolume()).members;
    return *std::ranges::find(members, GetNode(node_index).GetAddress(),
                              [](const Member& member) { return member.store.address; });
  }
  Status Read(Snapshot& snapshot, size_t node_index) {
    return GetSimulation().RunTask(snapshots_.Read(snapshot, GetMember(node_index)));
  }
  // Flips a bit in each copy of `block` on the node's disk.
  void DamageCopies(size_t node_index, uint64_t block, uint64_t offset_in_block = 100) {
    Disk& disk = GetNode(node_index).GetDisk();
    for (const uint64_t offset : ListBlockOffsets(disk, BlockClass::kGuestData)) {
      const uint64_t tag = ReadContentTag(disk.GetImage().GetBlock(offset / kBlockSize));
      if (tag != 0 && GetTaggedBlock(tag) == block) disk.FlipBit(offset + offset_in_block);
    }
  }

 private:
  SnapshotOperator snapshots_{*this};
};

}  // namespace walbd::sim

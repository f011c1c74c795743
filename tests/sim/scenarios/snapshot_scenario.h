#pragma once

#include "controller/snapshot_admin.h"
#include "protocol/snapshot_messages.h"
#include "store/superblock.h"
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
  // Returns the offsets of the copies of `block` on the node's disk. With `write_id`, it returns
  // only those of that write, and none in the journal.
  std::vector<uint64_t> FindCopies(size_t node_index, uint64_t block,
                                   std::optional<uint64_t> write_id = {}) {
    NodeHost& node = GetNode(node_index);
    std::vector<uint64_t> offsets = ListBlockOffsets(node.GetDisk(), BlockClass::kGuestData);
    std::erase_if(offsets, [&](uint64_t offset) {
      const uint64_t tag = ReadContentTag(node.GetDisk().GetImage().GetBlock(offset / kBlockSize));
      return tag == 0 || GetTaggedBlock(tag) != block ||
             (write_id && (GetTaggedWriteId(tag) != *write_id ||
                           offset < kHeaderRegionSize + node.GetOptions().journal_size));
    });
    return offsets;
  }
  // Flips a bit in each copy of `block` on the node's disk.
  void DamageCopies(size_t node_index, uint64_t block, uint64_t offset_in_block = 100) {
    for (const uint64_t offset : FindCopies(node_index, block))
      GetNode(node_index).GetDisk().FlipBit(offset + offset_in_block);
  }

 private:
  SnapshotOperator snapshots_{*this};
};

}  // namespace walbd::sim

#pragma once

#include <gmock/gmock.h>

#include "tests/sim/cluster/clone_operator.h"
#include "tests/sim/scenarios/scenario.h"

namespace walbd::sim {

inline constexpr uint64_t kImageBlockCount = 600;  // Of the 1,024 blocks of the first volume.
inline constexpr WorkloadOptions kMixedWorkload{.allocation_query_probability = 0.1,
                                                .zero_probability = 0.1,
                                                .unaligned_probability = 0.2,
                                                .multi_block_probability = 0.2};

// Its destructor also compares every member's copy of every snapshot.
class CloneScenario : public Scenario {
 public:
  using Snapshot = CloneOperator::Snapshot;

  explicit CloneScenario(uint64_t seed, ClusterOptions options = {})
      : Scenario(seed, AddSnapshotSpace(std::move(options))) {}
  ~CloneScenario() {
    ClearFaults();
    CheckConvergence(*this);
    commands_.GetSnapshotOperator().CheckConvergence();
  }

  CloneOperator& GetOperator() { return commands_; }
  auto Run(auto task) { return GetSimulation().RunTask(std::move(task)); }

  Client& AttachVolume(CheckedVolume& volume, const WorkloadOptions& options = kMixedWorkload) {
    const auto index = std::ranges::find(GetVolumes(), &volume) - GetVolumes().begin();
    return Attach(kFirstGateway, AttachMode::kClient, options, index);
  }
  void Detach(Client& client) {
    WaitUntilIdle(client);
    client.session.Close();
    RunFor(100ms);
  }
  Snapshot& CreateSnapshot(CheckedVolume& volume) {
    return *GetValue(commands_.CreateSnapshot(volume));
  }
  // Returns a snapshot of the first volume in which the first kImageBlockCount blocks have data.
  Snapshot& CreateImage() {
    Client& client = AttachVolume(GetVolume());
    WriteBlocks(client, 0, kImageBlockCount);
    Detach(client);
    return CreateSnapshot(GetVolume());
  }
  CheckedVolume& Clone(Snapshot& snapshot) { return *GetValue(commands_.Clone(snapshot)); }
  void Submit(Client& client, RequestKind kind, CellRange cells) {
    client.session.Submit({kind, cells});
    WaitUntilIdle(client);
  }
  void ReadAllBlocks(Client& client) {
    Submit(client, RequestKind::kRead, CellRange::FromBlocks(0, client.session.GetBlockCount()));
  }
  // C is down and lacks writes. Only its disk survives, and it gets each volume's latest layout
  // before that volume is recovered from it.
  void RecoverFromCWithLatestLayouts() {
    for (const size_t index : {kA, kB}) {
      GetNode(index).Kill();
      GetNode(index).GetDisk().Wipe();
    }
    StartNodes({kA, kB, kC});
    RunFor(10s);
    for (CheckedVolume* volume : GetVolumes()) {
      const VolumeLayout layout = GetLayout(*volume);
      const auto member =
          std::ranges::find(layout.members, GetNode(kC).GetAddress(),
                            [](const Member& other) { return other.store.address; });
      ASSERT_TRUE(CallStore(member->store, SetLayoutRequest{member->replica_id, layout}));
      const RecoveryPlan plan = GetValue(PlanForcedRecovery(GetAdminAccess(), volume->name));
      GetValue(ForceRecovery(GetAdminAccess(), plan, {/*is_client_stopped=*/true, GetUnixTime()}));
    }
  }

 private:
  static ClusterOptions AddSnapshotSpace(ClusterOptions options) {
    options.node.disk_size += kGiB;
    return options;
  }
  template <typename T>
  T GetValue(Task<Result<T>> task) {
    const Result<T> result = Run(std::move(task));
    EXPECT_TRUE(result) << result.error().message;
    return result.value();
  }

  CloneOperator commands_{*this};
};

MATCHER_P2(FailsWith, code, text, "") {
  if (!arg.has_value()) *result_listener << arg.error().message;
  return !arg.has_value() && arg.error().code == code && arg.error().message.contains(text);
}

}  // namespace walbd::sim

#include <gmock/gmock.h>

#include "admin/settings_update.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

// The cluster has switched, but node0 and node1 have not read its version from etcd yet.
class BlockedFormatSwitchTest : public StubClusterTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Await(catalog_.InitializeCluster(1)));
    AddNodes(3);
    layout_ = Create("vm").value();
  }

  // Their stores start the switch at the first status request with an extension.
  void DeferSwitch(bool is_file_system_full) {
    for (StubStore* store : {&stores_[0], &stores_[1]}) {
      store->GetBaseStatistics().format_version = kFirstFormatVersion;
      store->SetRequestHook([this, store, is_file_system_full](const Message& message) -> Status {
        const auto* request = std::get_if<GetStatusRequest>(&message);
        if (request != nullptr && request->volume_id) {
          tasks_.Spawn(SwitchFormat(*store, is_file_system_full));
        }
        if (is_file_system_full && std::holds_alternative<PrepareDeletionRequest>(message)) {
          return MakeError(ErrorCode::kNoSpace, "no space for the format switch");
        }
        return {};
      });
    }
  }

  Task<> SwitchFormat(StubStore& store, bool is_file_system_full) {
    co_await Sleep(store_loop_, 1s);
    if (is_file_system_full) {
      store.SetSpaceShortage("the file system is full");
    } else {
      store.GetBaseStatistics().format_version = kFormatVersion;
    }
  }

  Result<VolumeLayout> GrantVolume() {
    return Await(UpdateSettings(cluster_, "vm", [](const VolumeStatus&, VolumeSettings& settings) {
      AddGrant(settings, "gateway0");
      return Status{};
    }));
  }

  VolumeLayout layout_;
  TaskGroup tasks_;
};

TEST_F(BlockedFormatSwitchTest, DeletionCompletesOnFullStores) {
  DeferSwitch(/*is_file_system_full=*/true);
  EXPECT_TRUE(Await(DeleteVolume(cluster_, "vm")));
  EXPECT_EQ(CountReplicas(), 0);
}

TEST_F(BlockedFormatSwitchTest, SettingsAreNotRecordedForFullStores) {
  DeferSwitch(/*is_file_system_full=*/true);
  const Result<VolumeLayout> updated = GrantVolume();
  ASSERT_FALSE(updated);
  EXPECT_EQ(updated.error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(Await(catalog_.LookUpVolume("vm")).value(), layout_);
}

TEST_F(BlockedFormatSwitchTest, SettingsAreRecordedForStoresWithFreeSpace) {
  DeferSwitch(/*is_file_system_full=*/false);
  const Result<VolumeLayout> updated = GrantVolume();
  ASSERT_TRUE(updated);
  EXPECT_THAT(updated->settings.granted_gateways, testing::ElementsAre("gateway0"));
}

}  // namespace
}  // namespace walbd

#include "controller/volume_rename.h"

#include <gmock/gmock.h>

#include "admin/operations.h"
#include "tests/unit/controller/stub_cluster.h"

namespace walbd {
namespace {

class VolumeRenameTest : public StubClusterTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(Await(catalog_.InitializeCluster(1)));
    AddNodes(3);
    layout_ = Create("old").value();
  }

  Result<VolumeLayout> Rename(const std::string& name, const std::string& new_name,
                              std::optional<uint64_t> volume_id = std::nullopt) {
    return Await(RenameVolume(cluster_, name, new_name, volume_id));
  }

  Task<> RenameRepeatedly(int& rename_count) {
    for (;; ++rename_count) {
      const std::string name = rename_count == 0 ? "old" : std::to_string(rename_count);
      const Result<VolumeLayout> renamed =
          co_await RenameVolume(cluster_, name, std::to_string(rename_count + 1), std::nullopt);
      EXPECT_TRUE(renamed);
    }
  }

  VolumeLayout layout_;
};

TEST_F(VolumeRenameTest, TakenNameAndOtherIdAreRefused) {
  ASSERT_TRUE(Create("taken"));
  EXPECT_EQ(Rename("old", "taken").error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(Rename("old", "new", layout_.volume_id + 1).error().code, ErrorCode::kConflict);
  EXPECT_EQ(Rename("absent", "new").error().code, ErrorCode::kNotFound);
  EXPECT_EQ(Await(catalog_.LookUpVolume("old")).value(), layout_);
}

TEST_F(VolumeRenameTest, InterruptedRenameIsRepeatedWithTheId) {
  InterruptAtRequest<SetLayoutRequest>(stores_[0],
                                       RenameVolume(cluster_, "old", "new", layout_.volume_id));
  EXPECT_EQ(Rename("old", "new").error().code, ErrorCode::kAlreadyExists);
  EXPECT_EQ(Rename("old", "new", layout_.volume_id)->volume_id, layout_.volume_id);
  for (const Member& member : layout_.members) EXPECT_EQ(GetReplica(member).layout.name, "new");
  EXPECT_EQ(Await(catalog_.ListVolumes())->size(), 1);
}

// `catalog rebuild` would give a volume that a listing misses a second record.
TEST_F(VolumeRenameTest, ListingHasTheVolumeExactlyOnce) {
  int rename_count = 0;
  TaskGroup tasks;
  tasks.Spawn(RenameRepeatedly(rename_count));
  while (rename_count < 200) ASSERT_EQ(Await(catalog_.ListVolumes()).value().size(), 1);
}

TEST_F(VolumeRenameTest, DeletionThatAllowsAMissingVolumeFailsAfterARename) {
  const DeleteVolumesOperation deletion{.layouts = {layout_}, .allows_missing = true};
  ASSERT_TRUE(Rename("old", "new"));
  EXPECT_EQ(Await(ExecuteOperation(cluster_, deletion))[0].error().code, ErrorCode::kNotFound);
  ASSERT_TRUE(Await(DeleteVolume(cluster_, "new")));
  EXPECT_TRUE(Await(ExecuteOperation(cluster_, deletion))[0]);
}

}  // namespace
}  // namespace walbd

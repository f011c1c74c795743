#include "gateway/witness_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace walbd {
namespace {

class WitnessFileTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(path_.parent_path()); }

  static CommitWitness MakeWitness(uint64_t seq) { return {7, {{11, {2, seq}}, {12, {1, 3}}}}; }

  void Reopen() {
    file_.reset();
    file_ = std::make_unique<WitnessFile>(path_);
  }

  const std::filesystem::path path_ =
      std::filesystem::path(testing::TempDir()) / fmt::format("witness-{}", ::getpid()) / "file";
  std::unique_ptr<WitnessFile> file_ = std::make_unique<WitnessFile>(path_);
};

TEST_F(WitnessFileTest, LastWriteOfEachVolumeSurvivesARestart) {
  for (uint64_t seq = 1; seq <= 3; ++seq) file_->OpenSlot(1)->Write(MakeWitness(seq));
  file_->OpenSlot(2)->Write(MakeWitness(20));
  Reopen();
  EXPECT_EQ(file_->OpenSlot(1)->Read(), MakeWitness(3));
  EXPECT_EQ(file_->OpenSlot(2)->Read(), MakeWitness(20));
  EXPECT_EQ(file_->OpenSlot(3)->Read(), CommitWitness());
}

TEST_F(WitnessFileTest, OnlyTheSessionOfAnEarlierProcessHasEnded) {
  for (uint64_t session_id = 1; session_id <= 2; ++session_id) {
    auto slot = file_->OpenSlot(1);
    slot->SetSessionId(session_id);
    slot->Write(MakeWitness(1));
    EXPECT_EQ(file_->OpenSlot(1)->GetEndedSessionId(), session_id - 1);
    slot.reset();
    Reopen();
    EXPECT_EQ(file_->OpenSlot(1)->GetEndedSessionId(), session_id);
  }
  EXPECT_EQ(file_->OpenSlot(2)->GetEndedSessionId(), 0);
}

TEST_F(WitnessFileTest, WitnessIsReportedOnceAfterItsSessionAndAfterARestart) {
  using Witnesses = std::map<uint64_t, CommitWitness>;
  auto slot = file_->OpenSlot(1);
  slot->Write(MakeWitness(1));
  EXPECT_EQ(file_->TakeChangedWitnesses(), (Witnesses{{1, {}}}));
  slot.reset();
  EXPECT_EQ(file_->TakeChangedWitnesses(), (Witnesses{{1, MakeWitness(1)}}));
  EXPECT_EQ(file_->TakeChangedWitnesses(), Witnesses());
  Reopen();
  EXPECT_EQ(file_->TakeChangedWitnesses(), (Witnesses{{1, MakeWitness(1)}}));
}

TEST_F(WitnessFileTest, TornRecordYieldsThePreviousWitness) {
  for (uint64_t seq = 1; seq <= 2; ++seq) file_->OpenSlot(1)->Write(MakeWitness(seq));
  constexpr int kFirstSeqOffset = 48;  // In the first record, which has the second write.
  std::fstream(path_, std::ios::in | std::ios::out).seekp(kFirstSeqOffset).put(99).flush();
  Reopen();
  EXPECT_EQ(file_->OpenSlot(1)->Read(), MakeWitness(1));
}

TEST_F(WitnessFileTest, NewVolumeTakesTheLeastRecentlyOpenedSlotThatIsUnused) {
  const auto first_slot = file_->OpenSlot(1);
  first_slot->Write(MakeWitness(1));
  for (uint64_t id = 2; id <= WitnessFile::kRetainedSlotCount; ++id) {
    file_->OpenSlot(id)->Write(MakeWitness(id));
  }
  EXPECT_EQ(file_->OpenSlot(WitnessFile::kRetainedSlotCount + 1)->Read(), CommitWitness());
  EXPECT_EQ(first_slot->Read(), MakeWitness(1));
  EXPECT_EQ(file_->OpenSlot(3)->Read(), MakeWitness(3));
  EXPECT_EQ(file_->OpenSlot(2)->Read(), CommitWitness());
}

TEST_F(WitnessFileTest, FileGrowsWhileAllSlotsAreInUse) {
  constexpr uint64_t kVolumeCount = WitnessFile::kRetainedSlotCount + 1;
  std::vector<std::unique_ptr<WitnessStorage::Slot>> slots;
  for (uint64_t id = 1; id <= kVolumeCount; ++id)
    slots.emplace_back(file_->OpenSlot(id))->Write(MakeWitness(id));
  slots.clear();
  Reopen();
  for (uint64_t id = 1; id <= kVolumeCount; ++id)
    ASSERT_EQ(file_->OpenSlot(id)->Read(), MakeWitness(id));
}

// A store beyond the end of a file raises SIGBUS, like one that the file system refuses.
TEST_F(WitnessFileTest, WitnessesOutlastAFaultOfTheMapping) {
  file_->OpenSlot(1)->Write(MakeWitness(1));
  const std::filesystem::path other_path = path_.string() + ".old";
  std::filesystem::rename(path_, other_path);
  std::filesystem::resize_file(other_path, 0);
  std::filesystem::create_directory(path_);
  file_->OpenSlot(2)->Write(MakeWitness(2));
  EXPECT_FALSE(file_->StorePendingWitnesses());
  file_->OpenSlot(2)->Write(MakeWitness(3));

  std::filesystem::remove(path_);
  EXPECT_TRUE(file_->StorePendingWitnesses());
  Reopen();
  EXPECT_EQ(file_->OpenSlot(1)->Read(), MakeWitness(1));
  EXPECT_EQ(file_->OpenSlot(2)->Read(), MakeWitness(3));
}

}  // namespace
}  // namespace walbd

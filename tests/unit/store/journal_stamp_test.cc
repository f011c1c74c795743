// Torn and damaged batches at the end of a stamped journal, where no later header proves them
// durable. Every test runs with both physical sector sizes.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>

#include "store/stamped_batch.h"
#include "tests/unit/store/store_harness.h"

namespace walbd {
namespace {

using testing::ElementsAre;

enum class Outcome : uint8_t { kKept, kTorn, kDamaged };

// The sectors of the last batch before a power cut, which a test changes.
struct LastBatch {
  size_t GetSectorCount() const { return bytes.size() / kMinSectorSize; }
  void Revert(size_t index, size_t count = 1) {
    std::copy_n(&old_bytes[index * kMinSectorSize], count * kMinSectorSize,
                &bytes[index * kMinSectorSize]);
  }
  void Fill(uint8_t value, size_t index, size_t count = 1) {
    std::fill_n(&bytes[index * kMinSectorSize], count * kMinSectorSize, value);
  }
  void FlipByte(size_t index, size_t offset) { bytes[(index * kMinSectorSize) + offset] ^= 0x11; }

  std::vector<uint8_t> old_bytes;  // What the batch overwrote.
  std::vector<uint8_t> bytes;
  size_t payload_index = 0;  // Of the first sector of the payload.
};

using BatchChange = std::function<void(LastBatch&)>;

void EraseTwoPayloadBlocks(LastBatch& batch) { batch.Fill(0, batch.payload_index, 16); }

class JournalStampTest : public testing::TestWithParam<uint64_t> {
 protected:
  // The header of this many blocks outgrows one sector.
  static constexpr uint32_t kBlockCount = 8;

  explicit JournalStampTest(uint32_t format_version = kFormatVersion)
      : harness({.format_version = format_version, .physical_sector_size = GetParam()}) {
    harness.CreateReplica(1, 1024);
  }

  ReplicaLog& GetLog() const { return harness.GetReplica(1); }
  uint64_t GetEndPosition() const { return harness.store->GetProgress().durable_position; }
  uint64_t GetOffset(uint64_t position) const {
    return harness.superblock.GetJournal().offset + (position % kMinJournalSize);
  }

  std::vector<uint8_t> ReadJournal(uint64_t position, uint64_t size) const {
    std::vector<uint8_t> bytes;
    for (uint64_t offset = 0; offset < size; offset += kMinSectorSize) {
      const auto sector = harness.disk.ReadBytes(GetOffset(position + offset), kMinSectorSize);
      bytes.insert(bytes.end(), sector.begin(), sector.end());
    }
    return bytes;
  }

  void FillJournalOnce() {
    for (uint64_t size = 0; size < kMinJournalSize; size += 61 * kBlockSize)
      harness.AppendStable(GetLog(), MakeWrite({100, 61}, 5000));
    harness.WaitUntilDrained();
  }

  // Writes one batch with the blocks of `first_tag`, cuts the power and applies `change`.
  void WriteLastBatch(Tag first_tag, const BatchChange& change) {
    harness.WaitUntilDrained();
    const uint64_t position = GetEndPosition();
    LastBatch batch{.old_bytes = ReadJournal(position, (kBlockCount + 2) * kBlockSize),
                    .payload_index = GetParam() / kMinSectorSize};
    last_seq = harness.Append(GetLog(), MakeWrite({0, kBlockCount}, first_tag));
    harness.WaitUntilDurable(GetLog());
    batch.bytes = ReadJournal(position, GetEndPosition() - position);
    harness.Kill();
    change(batch);
    for (uint64_t offset = 0; offset < batch.bytes.size(); offset += kMinSectorSize) {
      harness.disk.WriteBytes(GetOffset(position + offset),
                              ByteSpan(batch.bytes).subspan(offset, kMinSectorSize));
    }
  }

  Outcome Recover() {
    harness.Restart();
    EXPECT_FALSE(GetLog().IsSuspect());
    const bool is_kept = GetLog().GetLastPosition().seq == last_seq;
    if (!harness.store->HasDamagedLastBatch()) return is_kept ? Outcome::kKept : Outcome::kTorn;
    EXPECT_FALSE(is_kept);
    harness.simulation.RunTask(harness.store->ClearDamagedLastBatch());
    return Outcome::kDamaged;
  }

  StoreHarness harness;
  uint64_t last_seq = 0;
};
INSTANTIATE_TEST_SUITE_P(SectorSizes, JournalStampTest,
                         testing::Values(kMinSectorSize, kBlockSize));

struct RecoveryCase {
  const char* name;
  Outcome expected;
  BatchChange change;
};

std::vector<RecoveryCase> ListRecoveryCases() {
  using enum Outcome;
  return {
      {"intact", kKept, [](LastBatch&) {}},
      {"wrong payload byte", kKept,
       [](LastBatch& batch) { batch.FlipByte(batch.payload_index, 9); }},
      {"wrong displaced byte", kKept, [](LastBatch& batch) { batch.FlipByte(0, 400); }},
      {"wrong stamp", kKept, [](LastBatch& batch) { batch.FlipByte(batch.payload_index, 510); }},
      {"nothing written", kTorn, [](LastBatch& batch) { batch.Revert(0, batch.GetSectorCount()); }},
      {"first sector unwritten", kTorn, [](LastBatch& batch) { batch.Revert(0); }},
      {"only the first sector written", kTorn,
       [](LastBatch& batch) { batch.Revert(1, batch.GetSectorCount() - 1); }},
      {"payload sector unwritten", kTorn,
       [](LastBatch& batch) { batch.Revert(batch.payload_index + 20); }},
      {"second header sector unwritten", kTorn,
       [](LastBatch& batch) {
         batch.Revert(batch.payload_index > 1 ? 1 : batch.GetSectorCount() - 1);
       }},
      {"one sector unwritten and another erased", kTorn,
       [](LastBatch& batch) {
         batch.Fill(0, 2);
         batch.Revert(batch.payload_index + 20);
       }},
      {"first sector erased", kDamaged, [](LastBatch& batch) { batch.Fill(0, 0); }},
      {"wrong descriptor byte", kDamaged, [](LastBatch& batch) { batch.FlipByte(0, 40); }},
      {"wrong record byte", kDamaged, [](LastBatch& batch) { batch.FlipByte(0, 130); }},
      {"payload sector of ones", kDamaged,
       [](LastBatch& batch) { batch.Fill(0xff, batch.payload_index); }},
      {"two wrong bytes in a block", kDamaged,
       [](LastBatch& batch) {
         batch.FlipByte(batch.payload_index, 9);
         batch.FlipByte(batch.payload_index, 10);
       }},
      {"two payload blocks erased", kDamaged, EraseTwoPayloadBlocks},
      {"whole batch erased", kDamaged,
       [](LastBatch& batch) { batch.Fill(0, 0, batch.GetSectorCount()); }},
      {"older sector from another index", kDamaged,
       [](LastBatch& batch) {
         std::copy_n(batch.old_bytes.begin(), kMinSectorSize,
                     &batch.bytes[batch.payload_index * kMinSectorSize]);
       }},
  };
}

TEST_P(JournalStampTest, RecoveryTellsATornLastBatchFromADamagedOne) {
  Tag tag = 0;
  for (const bool is_first_lap : {true, false}) {
    for (const RecoveryCase& recovery_case : ListRecoveryCases()) {
      SCOPED_TRACE(testing::Message() << recovery_case.name << (is_first_lap ? ", first lap" : ""));
      if (!is_first_lap) FillJournalOnce();
      WriteLastBatch(tag += 100, recovery_case.change);
      ASSERT_EQ(Recover(), recovery_case.expected);
      // The first recovery has left nothing that a second one takes for damage.
      const bool is_kept = recovery_case.expected == Outcome::kKept;
      ASSERT_EQ(Recover(), is_kept ? Outcome::kKept : Outcome::kTorn);
      if (!is_kept) continue;
      GetLog().Commit(last_seq);
      harness.WaitUntilDurable(GetLog());
      ASSERT_EQ(harness.Read(GetLog(), {0, kBlockCount}), GetTags(MakeBlockData(tag, kBlockCount)));
    }
  }
}

// Each batch is torn over the sectors that the one before it wrote in the same lap.
TEST_P(JournalStampTest, SectorsOfAnEarlierTornBatchCountAsUnwritten) {
  for (Tag tag = 100; tag <= 500; tag += 100) {
    WriteLastBatch(tag, [](LastBatch& batch) { batch.Revert(batch.payload_index + 20); });
    EXPECT_EQ(Recover(), Outcome::kTorn);
  }
}

TEST_P(JournalStampTest, S10BatchBeyondATornOneIsNotReplayedAfterASecondCrash) {
  harness.Restart();
  harness.WaitUntilDrained();
  const uint64_t seq = GetLog().GetLastPosition().seq;
  const uint64_t position = GetEndPosition();
  const std::vector<uint8_t> old_bytes = ReadJournal(position, kMinSectorSize);
  harness.SetDelay(sim::DiskOperation::kWrite, {GetOffset(position), kMinSectorSize}, 10s);
  // The torn batch is one block, like the boot record that replaces it.
  GetLog().SetMetadata(std::vector<uint8_t>(3600));
  harness.simulation.RunFor(1ms);
  harness.Append(GetLog(), MakeWrite({1, 1}, 21));
  harness.simulation.RunFor(50ms);
  harness.Kill();
  harness.disk.GetOptions().get_extra_delay = nullptr;
  harness.disk.WriteBytes(GetOffset(position), old_bytes);
  ASSERT_EQ(harness.FindBlock(harness.superblock.GetJournal(), 21),
            GetOffset(position + kBlockSize + GetParam()));
  for (int boot = 0; boot < 3; ++boot) {
    harness.Restart();
    EXPECT_EQ(GetLog().GetLastPosition().seq, seq);
    EXPECT_FALSE(harness.store->HasDamagedLastBatch() || GetLog().IsSuspect());
  }
}

TEST_P(JournalStampTest, PowerCutDuringRecoveryKeepsTheVerdict) {
  for (const bool is_damaged : {false, true}) {
    WriteLastBatch(100, [is_damaged](LastBatch& batch) {
      is_damaged ? batch.Fill(0, batch.payload_index + 1) : batch.Revert(batch.payload_index + 1);
    });
    for (sim::DiskImage& image : harness.CollectCrashImages([this] { harness.Restart(); })) {
      harness.RestartFromImage(std::move(image));
      ASSERT_EQ(harness.store->HasDamagedLastBatch(), is_damaged);
    }
  }
}

TEST_P(JournalStampTest, PowerCutDuringRecoveryDoesNotHideALostHeader) {
  const uint64_t position = GetEndPosition();
  for (Tag tag = 1; tag <= 4; ++tag) harness.AppendStable(GetLog(), MakeWrite({0, 1}, tag));
  harness.Kill();
  harness.disk.FlipBit(GetOffset(position) + 40);
  for (sim::DiskImage& image : harness.CollectCrashImages([this] { harness.Restart(); })) {
    harness.RestartFromImage(std::move(image));
    ASSERT_TRUE(GetLog().IsSuspect());
    ASSERT_FALSE(harness.store->HasDamagedLastBatch());
  }
}

TEST_P(JournalStampTest, LoneWriteTakesOneSectorMoreThanItsPayload) {
  const uint64_t seq = harness.Append(GetLog(), MakeWrite({0, 1}, 10));
  harness.WaitUntilDurable(GetLog());
  const uint64_t position = GetEndPosition();
  GetLog().Commit(seq);
  harness.AppendStable(GetLog(), MakeWrite({1, 1}, 11));
  EXPECT_EQ(GetEndPosition() - position, kBlockSize + GetParam());
}

TEST_P(JournalStampTest, FlushedEntriesAreReadBackWithoutStamps) {
  const uint64_t seq = GetLog().GetLastPosition().seq;
  for (uint32_t count = 1; count <= 20; ++count)
    harness.AppendStable(GetLog(), MakeWrite({0, count}, Tag{100} * count));
  harness.Flush(GetLog());
  const std::vector<LogEntry> entries = harness.ReadEntries(GetLog(), seq).value();
  ASSERT_EQ(entries.size(), 20U);
  for (const LogEntry& entry : entries) {
    const uint32_t count = entry.blocks.count;
    EXPECT_TRUE(std::ranges::equal(entry.payload.span(),
                                   MakeBlockData(Tag{100} * count, count).payload.span()));
  }
  EXPECT_EQ(harness.simulation.GetEventCount("store.retained_entries_read"), 1U);
}

TEST_P(JournalStampTest, StoreMovesToADeviceWithOtherSectors) {
  for (Tag tag = 10; tag < 16; ++tag) {
    harness.AppendStable(GetLog(), MakeWrite({0, 1}, tag));
    if (tag >= 14) {
      ASSERT_TRUE(harness.simulation.RunTask(harness.store->Close()));
      EXPECT_EQ(GetEndPosition() % kBlockSize, 0U);
    }
    harness.Kill();
    harness.disk.GetOptions().physical_sector_size ^= kMinSectorSize | kBlockSize;
    harness.Restart();
    harness.Restart();
    ASSERT_FALSE(harness.store->HasDamagedLastBatch() || GetLog().IsSuspect());
    ASSERT_THAT(harness.Read(GetLog(), {0, 1}), ElementsAre(tag));
  }
}

// Each read of the last block fails from some read on, until the next start.
TEST(JournalSectorTest, ReadErrorAfterAMoveToLargerSectorsOverwritesNoBatch) {
  size_t refusal_count = 0;
  for (int intact_read_count = 1; intact_read_count <= 3; ++intact_read_count) {
    StoreHarness harness({.physical_sector_size = kMinSectorSize});
    ReplicaLog& log = harness.CreateReplica(1, 1024);
    uint64_t seq = 0;
    do {
      seq = harness.Append(log, MakeWrite({0, 1}, 10));
      harness.WaitUntilDurable(log);
    } while (harness.store->GetProgress().durable_position % kBlockSize == 0);
    const uint64_t block_offset = RoundDown(
        harness.superblock.GetJournal().offset + harness.store->GetProgress().durable_position,
        kBlockSize);
    harness.Kill();
    sim::DiskOptions& options = harness.disk.GetOptions();
    options.physical_sector_size = kBlockSize;
    int read_count = 0;
    options.get_extra_delay = [&](sim::DiskOperation operation, uint64_t offset, uint64_t size) {
      if (operation == sim::DiskOperation::kRead && block_offset - offset < size &&
          read_count++ == intact_read_count)
        harness.disk.FailNextReads(block_offset, UINT32_MAX);
      return Duration::zero();
    };
    refusal_count += harness.Open() ? 0 : 1;
    options.get_extra_delay = nullptr;
    harness.disk.CancelFailures();
    harness.Restart();
    EXPECT_FALSE(harness.GetReplica(1).IsSuspect());
    EXPECT_EQ(harness.GetReplica(1).GetLastPosition().seq, seq);
  }
  EXPECT_GT(refusal_count, 0U);
}

// A store whose journal has only batches of format version 3.
class JournalSwitchTest : public JournalStampTest {
 protected:
  JournalSwitchTest() : JournalStampTest(kIntegrityFormatVersion) { FillJournalOnce(); }

  void RaiseFormatVersion() {
    harness.store->RaiseFormatVersion(kFormatVersion);
    harness.simulation.RunTask(harness.store->WaitForFormatVersion(kFormatVersion));
    harness.AppendStable(GetLog(), MakeWrite({0, 1}, 10));
  }
};
INSTANTIATE_TEST_SUITE_P(SectorSizes, JournalSwitchTest,
                         testing::Values(kMinSectorSize, kBlockSize));

// The restarts interrupt the lap in which the ring gets its stamps.
TEST_P(JournalSwitchTest, TornBatchesAreCutThroughoutTheFirstLap) {
  RaiseFormatVersion();
  for (const uint64_t end = GetEndPosition() + (kMinJournalSize * 5 / 4); GetEndPosition() < end;) {
    harness.AppendStable(GetLog(), MakeWrite({100, 61}, 7000));
    WriteLastBatch(100, [](LastBatch& batch) { batch.Revert(batch.payload_index + 20); });
    ASSERT_EQ(Recover(), Outcome::kTorn);
  }
  EXPECT_EQ(harness.simulation.GetEventCount("store.stamping_started"), 1U);
}

TEST_P(JournalSwitchTest, DamageIsFoundInTheFirstLap) {
  RaiseFormatVersion();
  WriteLastBatch(100, [](LastBatch& batch) { batch.Fill(0, 0, batch.GetSectorCount()); });
  EXPECT_EQ(Recover(), Outcome::kDamaged);
}

TEST_P(JournalSwitchTest, DamageIsFoundInTheFirstStampedBatch) {
  harness.store->RaiseFormatVersion(kFormatVersion);
  harness.simulation.RunTask(harness.store->WaitForFormatVersion(kFormatVersion));
  WriteLastBatch(100, [](LastBatch& batch) { batch.Fill(0, 0, batch.GetSectorCount()); });
  EXPECT_EQ(Recover(), Outcome::kDamaged);
}

TEST_P(JournalSwitchTest, PowerCutAtEveryStepOfTheSwitchIsNoDamage) {
  harness.AppendStable(GetLog(), MakeWrite({1, 1}, 11));
  std::vector<sim::DiskImage> images = harness.CollectCrashImages([this] {
    harness.store->RaiseFormatVersion(kFormatVersion);
    for (int count = 0; count < 24; ++count) {
      GetLog().Commit(harness.Append(GetLog(), MakeWrite({100, 16}, 7000)));
      harness.simulation.RunFor(100us);
    }
    harness.WaitUntilDurable(GetLog());
  });
  ASSERT_EQ(harness.simulation.GetEventCount("store.stamping_started"), 1U);
  for (sim::DiskImage& image : images) {
    harness.RestartFromImage(std::move(image));
    ASSERT_FALSE(harness.store->HasDamagedLastBatch() || GetLog().IsSuspect());
    ASSERT_THAT(harness.Read(GetLog(), {1, 1}), ElementsAre(11));
  }
}

}  // namespace
}  // namespace walbd

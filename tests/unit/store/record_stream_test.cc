#include "store/record_stream.h"

#include <gtest/gtest.h>

#include "store/checkpoint_format.h"
#include "store/journal_format.h"

namespace walbd {
namespace {

// A record as a later release would declare it.
template <typename Record>
struct Extended : Record {
  static void VisitExtensions(auto& self, auto& visit) { visit(200, self.snapshot_id); }

  uint64_t snapshot_id = 0;
};

void AppendRecord(std::vector<uint8_t>& stream, const auto& record) {
  const size_t offset = stream.size();
  stream.resize(offset + GetStreamRecordSize(record));
  EXPECT_EQ(EncodeStreamRecord(stream.data() + offset, record), stream.data() + stream.size());
}

template <typename Record>
void ExpectRecordCanGrow(const Record& record) {
  std::vector<uint8_t> stream;
  AppendRecord(stream, Extended<Record>{record});
  EXPECT_EQ(stream, Encode(record));
  AppendRecord(stream, Extended<Record>{record, 7});
  AppendRecord(stream, record);

  RecordStreamReader later_reader(stream);
  RecordStreamReader present_reader(stream);
  Extended<Record> extended;
  Record plain;
  for (const uint64_t expected_snapshot_id : {0, 7, 0}) {
    ASSERT_TRUE(later_reader.Read(extended));
    EXPECT_EQ(extended.snapshot_id, expected_snapshot_id);
    ASSERT_TRUE(present_reader.Read(plain));
    EXPECT_EQ(Encode(plain), Encode(record));
  }
  EXPECT_TRUE(later_reader.GetRemainingBytes().empty());
  EXPECT_TRUE(present_reader.GetRemainingBytes().empty());
}

TEST(RecordStreamTest, JournalRecordCanGainAField) {
  ExpectRecordCanGrow(ControlRecord{.kind = RecordKind::kMetadata, .metadata = {1, 2}});
}

TEST(RecordStreamTest, CheckpointCanGainAField) {
  ExpectRecordCanGrow(Checkpoint{.deleted_replica_ids = {3}});
  ExpectRecordCanGrow(ReplicaCheckpoint{.replica_id = UINT64_MAX, .mappings = {{1, 2}}});
}

TEST(RecordStreamTest, KindOfAnExtendedRecordIsKnownBeforeItIsRead) {
  std::vector<uint8_t> stream;
  AppendRecord(stream, Extended<ControlRecord>{{.kind = RecordKind::kGrow}, 7});
  RecordKind kind{};
  ASSERT_TRUE(RecordStreamReader(stream).Peek(kind));
  EXPECT_EQ(kind, RecordKind::kGrow);
}

TEST(RecordStreamTest, TruncatedRecordIsMalformed) {
  std::vector<uint8_t> stream;
  AppendRecord(stream, Extended<ControlRecord>{{.kind = RecordKind::kGrow}, 7});
  for (size_t size = 0; size < stream.size(); ++size) {
    ControlRecord record;
    EXPECT_FALSE(RecordStreamReader(ByteSpan(stream).first(size)).Read(record)) << size;
  }
}

}  // namespace
}  // namespace walbd

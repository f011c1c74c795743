#include "base/codec.h"

#include <gmock/gmock.h>

#include <string>

namespace walbd {
namespace {

using Bytes = std::vector<uint8_t>;

enum class Color : uint8_t { kRed, kGreen, kLast = kGreen };

struct Record {
  uint16_t number = 0;
  bool flag = false;
  Color color = Color::kRed;
  std::optional<uint8_t> optional_value;
  std::vector<std::string> names;

  bool operator==(const Record&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.number, self.flag, self.color, self.optional_value, self.names);
  }
};

Record MakeRecord() { return {0x0102, true, Color::kGreen, 9, {"a", ""}}; }

TEST(CodecTest, EncodingIsStable) {
  const Bytes expected{2, 1, 1, 1, 1, 9, 2, 0, 0, 0, 1, 0, 0, 0, 'a', 0, 0, 0, 0};
  EXPECT_EQ(Encode(MakeRecord()), expected);
  EXPECT_EQ(GetEncodedSize(MakeRecord()), expected.size());
}

TEST(CodecTest, DecodingReplacesEarlierValues) {
  Record record;
  ASSERT_TRUE(Decode(Encode(MakeRecord()), record));
  EXPECT_EQ(record, MakeRecord());
  ASSERT_TRUE(Decode(Encode(Record()), record));
  EXPECT_EQ(record, Record());
}

TEST(CodecTest, RejectsEveryPrefixAndTrailingBytes) {
  Bytes bytes = Encode(MakeRecord());
  Record record;
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(Decode(ByteSpan(bytes).first(size), record)) << size;
  }
  bytes.push_back(0);
  EXPECT_FALSE(Decode(bytes, record));
}

TEST(CodecTest, RejectsBoolEnumAndOptionalOutOfRange) {
  for (const size_t index : {2, 3, 4}) {
    Bytes bytes = Encode(MakeRecord());
    bytes[index] = 2;
    Record record;
    EXPECT_FALSE(Decode(bytes, record)) << index;
  }
}

TEST(CodecTest, HugeCountAllocatesNothing) {
  const Bytes bytes = Encode(uint32_t{0xffffffff}, uint64_t{0});
  std::vector<uint64_t> integers;
  std::vector<Record> records;
  EXPECT_FALSE(Decode(bytes, integers));
  EXPECT_FALSE(Decode(bytes, records));
  EXPECT_EQ(integers.capacity() + records.capacity(), 0);
}

TEST(CodecTest, DecoderLeavesTheRemainingBytes) {
  const Bytes bytes{1, 2, 3};
  Decoder decoder(bytes);
  uint16_t value = 0;
  decoder(value);
  EXPECT_TRUE(decoder.IsValid());
  EXPECT_EQ(value, 0x0201);
  EXPECT_EQ(decoder.GetRemainingBytes().size(), 1);
}

// `Record` in a later release.
struct ExtendedRecord : Record {
  uint16_t count = 0;

  bool operator==(const ExtendedRecord&) const = default;
  static void VisitExtensions(auto& self, auto& visit) { visit(7, self.count); }
};

struct OuterRecord {
  std::vector<ExtendedRecord> records;
  std::optional<ExtendedRecord> added_record;

  bool operator==(const OuterRecord&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.records); }
  static void VisitExtensions(auto& self, auto& visit) { visit(1, self.added_record); }
};

TEST(CodecTest, UnusedExtensionChangesNoByte) {
  EXPECT_FALSE(HasExtensions(ExtendedRecord{MakeRecord()}));
  EXPECT_EQ(Encode(ExtendedRecord{MakeRecord()}), Encode(MakeRecord()));
  ExtendedRecord record{.count = 5};
  ASSERT_TRUE(Decode(Encode(MakeRecord()), record));
  EXPECT_EQ(record, ExtendedRecord{MakeRecord()});
}

TEST(CodecTest, ExtensionEncodingIsStable) {
  const std::vector<ExtendedRecord> records{{}, {.count = 0x0102}};
  Bytes expected = Encode(std::vector<Record>(2));
  expected.insert(expected.end(), {1, 0, 0, 0, 7, 2, 0, 0, 0, 2, 1});
  EXPECT_TRUE(HasExtensions(records));
  EXPECT_EQ(Encode(records), expected);
}

TEST(CodecTest, NestedExtensionsAreDecodedOrSkipped) {
  const OuterRecord outer{.records = {{.count = 1}, {MakeRecord()}, {MakeRecord(), 3}},
                          .added_record = ExtendedRecord{MakeRecord(), 4}};
  OuterRecord decoded;
  ASSERT_TRUE(Decode(Encode(outer), decoded));
  EXPECT_EQ(decoded, outer);
  std::vector<Record> earlier_records;
  ASSERT_TRUE(Decode(Encode(outer), earlier_records));
  EXPECT_THAT(earlier_records, testing::ElementsAre(Record(), MakeRecord(), MakeRecord()));
}

TEST(CodecTest, RejectsMalformedExtensions) {
  const auto decode = [](const auto&... trailer) {
    ExtendedRecord record;
    return Decode(Encode(MakeRecord(), trailer...), record);
  };
  EXPECT_TRUE(decode(ExtensionHeader{0, 7, 2}, uint16_t{1}));
  EXPECT_FALSE(decode(ExtensionHeader{0, 7, 1}, uint8_t{1})) << "short value";
  EXPECT_FALSE(decode(ExtensionHeader{0, 8, 3}, uint16_t{1})) << "size beyond the input";
  EXPECT_FALSE(decode(ExtensionHeader())) << "tag 0";
  EXPECT_FALSE(decode(ExtensionHeader{2, 8, 0}, ExtensionHeader{1, 8, 0})) << "descending order";
}

}  // namespace
}  // namespace walbd

#include "gateway/export_name.h"

#include <gtest/gtest.h>

namespace walbd {
namespace {

TEST(ExportNameTest, SuffixesSelectTheAccessAndTheId) {
  const std::pair<std::string, ExportName> cases[] = {
      {"abc", {"abc"}},
      {"db0@ro", {"db0", ExportAccess::kReadOnly}},
      {"db0@00000000000000ff", {"db0", ExportAccess::kReadWrite, 0xff}},
      {"db0@live@f000000000000001", {"db0", ExportAccess::kLive, 0xf000000000000001}},
      {"db0@ro@00000000000000ff+255", {"db0", ExportAccess::kReadOnly, 0xff, 255}},
      {"db0@00000000000000ff:pod@000000000000000a",
       {.volume_name = "db0", .volume_id = 0xff, .attachment_name = "pod", .attachment_id = 0xa}},
      {"db0@ro@00000000000000ff:pod-1", {"db0", ExportAccess::kReadOnly, 0xff, 0, "pod-1"}},
      {"db0@single", {.volume_name = "db0", .is_single = true}},
      {"single", {"single"}},
      {"db0@snapshot:a",
       {.volume_name = "db0", .access = ExportAccess::kReadOnly, .snapshot_name = "a"}},
      {"db0@snapshot:a@00000000000000ff",
       {.volume_name = "db0",
        .access = ExportAccess::kReadOnly,
        .snapshot_name = "a",
        .snapshot_id = 0xff}},
  };
  for (const auto& [text, expected_name] : cases) {
    EXPECT_EQ(ExportName::Parse(text).value(), expected_name) << text;
    EXPECT_EQ(expected_name.Format(), text);
  }
}

TEST(ExportNameTest, EachExportHasOneSpelling) {
  for (const char* text : {"",
                           "@ro",
                           "a/b@ro",
                           "db0@",
                           "db0@rw",
                           "db0@ro@ro",
                           "db0@ff",
                           "db0@00000000000000FF",
                           "db0@0000000000000000",
                           "db0@00000000000000ff@ro",
                           "db0+1",
                           "db0@ro+1",
                           "db0@00000000000000ff+",
                           "db0@00000000000000ff+0",
                           "db0@00000000000000ff+01",
                           "db0@00000000000000ff+257",
                           "db0:pod",
                           "db0@00000000000000ff:pod@a",
                           "db0@00000000000000ff:pod@0000000000000000",
                           "db0@snapshot",
                           "db0@snapshot:a@ff",
                           "db0@snapshot:a@ro",
                           "db0@snapshot:a@0000000000000000",
                           "db0@00000000000000ff:",
                           "db0@00000000000000ff+1:pod",
                           "db0@live@00000000000000ff:pod",
                           "db0@00000000000000ff:a/b",
                           "db0@single@00000000000000ff",
                           "db0@00000000000000ff@single"}) {
    EXPECT_FALSE(ExportName::Parse(text)) << text;
  }
}

}  // namespace
}  // namespace walbd

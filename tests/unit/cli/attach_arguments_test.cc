#include "hypervisor/attach_arguments.h"

#include <gmock/gmock.h>

namespace walbd {
namespace {

using testing::HasSubstr;

DiskAttachment MakeDisk(FrontEnd front_end, Address address) {
  return {.volume_name = "a-name-of-more-than-20-bytes",
          .volume_id = 1,
          .front_end = front_end,
          .address = std::move(address)};
}

TEST(AttachArgumentsTest, PathIsEscapedForQemuAndTheShell) {
  const DiskAttachment disk = MakeDisk(FrontEnd::kVhostUser, {.unix_path = "/a,b 'c'$d"});
  EXPECT_THAT(FormatQemuArguments(disk, 0), HasSubstr(R"(,path=/a,,b '\''c'\''$d,reconnect=1' )"));
}

TEST(AttachArgumentsTest, MemoryArgumentsEnableThreadNamesBeforeQemu11) {
  const DiskAttachment disk = MakeDisk(FrontEnd::kVhostUser, {.unix_path = "/a"});
  EXPECT_THAT(FormatQemuArguments(disk, 1, {10, 2}), HasSubstr(" -name debug-threads=on "));
  EXPECT_THAT(FormatQemuArguments(disk, 1, {11, 0}), testing::Not(HasSubstr("-name debug")));
  EXPECT_THAT(FormatQemuArguments(disk, 0, {10, 2}), testing::Not(HasSubstr("-name debug")));
}

TEST(AttachArgumentsTest, ReconnectOptionSuitsTheQemuVersion) {
  const DiskAttachment disk = MakeDisk(FrontEnd::kVhostUser, {.unix_path = "/a"});
  for (const char* version : {"7.2.22 (Debian 1:7.2+dfsg)", "9.1"}) {
    EXPECT_THAT(FormatQemuArguments(disk, 0, *ParseQemuVersion(version)),
                HasSubstr(",reconnect=1 "));
  }
  for (const char* version : {"9.2", "10.0.13", "10.2", "11.1.0"}) {
    EXPECT_THAT(FormatQemuArguments(disk, 0, *ParseQemuVersion(version)),
                HasSubstr(",reconnect-ms=1000 "));
  }
  for (const char* text : {"", "10", "10.", "-1.2", "latest"}) {
    EXPECT_FALSE(ParseQemuVersion(text)) << text;
  }
}

TEST(AttachArgumentsTest, ValuesAreEscapedForXml) {
  for (const FrontEnd front_end : {FrontEnd::kVhostUser, FrontEnd::kNbd}) {
    const std::string xml = FormatLibvirtDisk(MakeDisk(front_end, {.unix_path = "/<'&\n"}), "v'd");
    EXPECT_THAT(xml, HasSubstr("='/&lt;&apos;&amp;&#10;'"));
    EXPECT_THAT(xml, HasSubstr("dev='v&apos;d'"));
  }
}

TEST(AttachArgumentsTest, SerialOfALongNameHasItsHash) {
  const DiskAttachment disk = MakeDisk(FrontEnd::kNbd, {.unix_path = "/nbd.sock"});
  EXPECT_THAT(FormatQemuArguments(disk, 0), HasSubstr(",serial=a-name-+b8f7c5ac4430,"));
  EXPECT_THAT(FormatLibvirtDisk(disk, "vdb"), HasSubstr("<serial>a-name-+b8f7c5ac4430</serial>"));
}

TEST(AttachArgumentsTest, NbdMayUseTcp) {
  const DiskAttachment disk = MakeDisk(FrontEnd::kNbd, {.host = "::1", .port = 10809});
  EXPECT_THAT(FormatQemuArguments(disk, 0),
              HasSubstr("server.type=inet,server.host=::1,server.port=10809,"));
  EXPECT_THAT(FormatLibvirtDisk(disk, "vdb"), HasSubstr("<host name='::1' port='10809'/>"));
}

}  // namespace
}  // namespace walbd

// VMs whose disks are named attachments.

#include "tests/unit/gateway/vm_registry_fixture.h"

namespace walbd::nbd {
namespace {

using testing::HasSubstr;

constexpr const char* kFirstName = "disk@0000000000000001:first";
constexpr const char* kSecondName = "disk@0000000000000001:second";
constexpr uint32_t kUnknownProcessId = 9;

using VmNamedAttachmentTest = VmRegistryFixture;

TEST_F(VmNamedAttachmentTest, NameAdmitsOneWritingVmUntilItExits) {
  ASSERT_TRUE(Open(1, kFirstName));
  RestartRegistry();
  EXPECT_THAT(GetRefusal(2, kFirstName), HasSubstr("attached by VM process 1"));
  EXPECT_THAT(GetRefusal(kUnknownProcessId, kFirstName), HasSubstr("attached by VM process 1"));
  EXPECT_TRUE(Open(kUnknownProcessId, "disk@ro@0000000000000001:first"));
  EXPECT_TRUE(Open(1, kFirstName));
  processes.Exit(1);
  EXPECT_TRUE(Open(2, kFirstName));
}

TEST_F(VmNamedAttachmentTest, FencedVmDoesNotOpenALaterAttachmentOfItsName) {
  ASSERT_TRUE(Open(1, kFirstName));
  RestartRegistry();
  ++disk.named_attachment_id;
  EXPECT_THAT(GetRefusal(1, kFirstName), HasSubstr("was fenced"));
  EXPECT_TRUE(Open(2, kFirstName));
  EXPECT_TRUE(Open(1, kSecondName));
}

TEST_F(VmNamedAttachmentTest, OutdatedGuestIsRefusedAndLeavesTheNameToANewVm) {
  ConnectToRelay(3);
  ASSERT_TRUE(Open(1, kFirstName));
  RestartRegistry();
  const std::string token = Save(1).value();
  ReplaceVersion();
  const auto destination = Open(3, kSecondName);
  const Status loaded = Load(3, token);
  ASSERT_FALSE(loaded);
  EXPECT_THAT(loaded.error().message, HasSubstr("outdated"));
  EXPECT_THAT(GetRefusal(3, kSecondName), HasSubstr("outdated"));
  processes.Exit(3);
  EXPECT_TRUE(Open(2, kSecondName));
}

TEST_F(VmNamedAttachmentTest, CurrentGuestAndTokenOfRelease04AreAdmitted) {
  ConnectToRelay(3);
  ASSERT_TRUE(Open(1, kFirstName));
  const auto destination = Open(3, kSecondName);
  EXPECT_TRUE(Load(3, R"({"devices":{},"disks":[],"has_lost_disks":false,"has_used_relay":false,)"
                      R"("is_incoming":false,"token_hash":0,"vm":{"boot_id":0,"host_id":0,)"
                      R"("process_id":0,"process_token":0}})"));
  EXPECT_TRUE(Load(3, Save(1).value()));
  EXPECT_TRUE(Open(3, kSecondName));
}

}  // namespace
}  // namespace walbd::nbd

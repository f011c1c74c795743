#include "hypervisor/domain_xml.h"

#include <gmock/gmock.h>

#include "hypervisor/vmstate_object.h"
#include "tests/unit/cli/test_support.h"

namespace walbd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kRelayAddress = "unix:path=/r/vmstate.sock";

std::string MakeDomainXml(std::string_view content) {
  return fmt::format("<domain xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>{}</domain>",
                     content);
}

TEST(DomainXmlTest, RelayAddressEscapesSeparatorsOfQemuAndDbus) {
  EXPECT_EQ(FormatRelayAddress("/a b,c;'\xff"), "unix:path=/a%20b%2cc%3b%27%ff/vmstate.sock");
}

TEST(DomainXmlTest, ObjectIsAddedOnce) {
  const std::string xml =
      AddVmstateObject(MakeDomainXml("<name> a </name>"), kRelayAddress).value();
  EXPECT_THAT(xml, HasSubstr("<name> a </name>"));
  EXPECT_THAT(xml, HasSubstr(FormatVmstateObject(kRelayAddress)));
  EXPECT_EQ(AddVmstateObject(xml, kRelayAddress), "");
  EXPECT_EQ(AddVmstateObject(MakeDomainXml(FormatVmstateElement(kRelayAddress)), kRelayAddress),
            "");
}

TEST(DomainXmlTest, ObjectJoinsAnExistingCommandLine) {
  const std::string xml =
      MakeDomainXml("<qemu:commandline><qemu:arg value='-s'/></qemu:commandline>");
  EXPECT_THAT(AddVmstateObject(xml, kRelayAddress).value(),
              HasSubstr(fmt::format(R"(<qemu:commandline><qemu:arg value="-object"/>)"
                                    R"(<qemu:arg value="{}"/><qemu:arg value="-s"/>)",
                                    FormatVmstateObject(kRelayAddress))));
}

TEST(DomainXmlTest, AnotherProgramsObjectIsRefused) {
  const std::string xml =
      MakeDomainXml("<qemu:commandline><qemu:arg value='dbus-vmstate,id=x'/></qemu:commandline>");
  EXPECT_THAT(GetErrorMessage(AddVmstateObject(xml, kRelayAddress)), HasSubstr("only one"));
}

TEST(DomainXmlTest, OnlyAMarkedDomainGetsTheObject) {
  const auto make_xml = [](std::string_view namespace_uri) {
    return MakeDomainXml(fmt::format("<metadata><w:vmstate xmlns:w='{}' address='{}'/></metadata>",
                                     namespace_uri, kRelayAddress));
  };
  EXPECT_THAT(AddMarkedVmstateObject(make_xml(kMarkerNamespace)).value(),
              HasSubstr(FormatVmstateObject(kRelayAddress)));
  EXPECT_EQ(AddMarkedVmstateObject(make_xml("urn:other")), "");
  EXPECT_EQ(AddMarkedVmstateObject(MakeDomainXml("")), "");
}

TEST(DomainXmlTest, SocketsAreThoseOfVhostUserDisks) {
  const std::string xml = MakeDomainXml(R"(<devices>
    <disk type='vhostuser'><source type='unix' path='/a&amp;b.sock'/></disk>
    <interface type='vhostuser'><source type='unix' path='/network.sock'/></interface>
  </devices>)");
  EXPECT_THAT(ListVhostUserSockets(xml).value(), ElementsAre("/a&b.sock"));
}

TEST(DomainXmlTest, InvalidXmlIsAnError) {
  for (const char* xml : {"", "<domain>", "<disk/>"}) {
    EXPECT_THAT(GetErrorMessage(ListVhostUserSockets(xml)), HasSubstr("XML is invalid"));
  }
}

}  // namespace
}  // namespace walbd

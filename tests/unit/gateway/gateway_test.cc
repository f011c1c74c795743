#include "gateway/gateway.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "metadata/catalog.h"
#include "tests/sim/runtime/memory_key_value_store.h"
#include "tests/unit/cli/test_support.h"

namespace walbd {
namespace {

using testing::HasSubstr;

// A gateway with real threads and sockets, and an in-memory catalog.
class GatewayTest : public testing::Test {
 protected:
  GatewayTest() { EXPECT_TRUE(loop->RunTask(catalog.InitializeCluster(1))); }

  Result<std::unique_ptr<Gateway>> StartGateway(GatewayOptions options) {
    options.state_directory = state_directory.GetPath();
    return loop->RunTask(Gateway::Start(*loop, key_value_store, std::move(options)));
  }

  Registered<GatewayRecord> GetRegistration() {
    return loop->RunTask(catalog.ListGateways()).value().at(0);
  }

  // Tests that run in parallel share the default, which is the working directory.
  TemporaryDirectory state_directory;
  std::unique_ptr<UringLoop> loop = UringLoop::Create().value();
  MemoryKeyValueServer key_value_server{*loop};
  MemoryKeyValueStore key_value_store{*loop, key_value_server};
  Catalog catalog{key_value_store};
  const std::string address = fmt::format("unix:{}nbd-{}.sock", testing::TempDir(), getpid());
};

TEST_F(GatewayTest, IsRegisteredFromStartToStop) {
  const auto gateway = StartGateway({.name = "gateway0", .nbd_addresses = {address}});
  ASSERT_TRUE(gateway) << gateway.error().message;
  EXPECT_EQ(GetRegistration().record, (GatewayRecord{"gateway0", {address}}));
  EXPECT_TRUE(GetRegistration().is_live);
  loop->RunTask((*gateway)->Stop());
  EXPECT_FALSE(GetRegistration().is_live);
}

TEST_F(GatewayTest, InvalidOptionsAreNamed) {
  const auto first = StartGateway({.name = "gateway0", .nbd_addresses = {address}});
  ASSERT_TRUE(first);
  const std::vector<std::pair<GatewayOptions, std::string>> cases = {
      {{.name = "a/b", .nbd_addresses = {address}}, "gateway name"},
      {{.name = "a"}, "no NBD address"},
      {{.name = "a", .nbd_addresses = {address}, .thread_count = 1000}, "thread count"},
      {{.name = "a", .nbd_addresses = {address}}, "in use"},
  };
  for (const auto& [options, expected_text] : cases) {
    const auto gateway = StartGateway(options);
    ASSERT_FALSE(gateway) << expected_text;
    EXPECT_THAT(gateway.error().message, HasSubstr(expected_text));
  }
}

}  // namespace
}  // namespace walbd

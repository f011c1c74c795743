// These tests write a cluster's files and start no process. tests/cluster runs real clusters.

#include "launcher/local_cluster.h"

#include <gmock/gmock.h>

#include "config/config.h"
#include "config/files.h"
#include "tests/unit/cli/test_support.h"

namespace walbd {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

class LocalClusterTest : public testing::Test {
 protected:
  fs::path GetPath(const std::string& name = "") const { return directory_.GetPath() / name; }

  std::string WriteCluster(DevUpOptions options, const std::string& subdirectory = "") {
    options.journal_size = options.journal_size.value_or(kMinJournalSize);
    options.base_port = options.base_port.value_or(23000);
    return GetErrorMessage(
        StartLocalCluster(GetPath(subdirectory), options, /*starts_processes=*/false));
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(LocalClusterTest, ProcessesGetLoadableConfigsWithConsecutivePorts) {
  ASSERT_EQ(WriteCluster({.stores_per_node = 2, .gateway_count = 2, .nbd_tcp = true}), "no error");
  const Config client = LoadConfig(GetPath("walbd.toml")).value();
  const Config gateway = LoadConfig(GetPath("gateway1/walbd.toml")).value();
  const Config node = LoadConfig(GetPath("node2/walbd.toml")).value();
  EXPECT_THAT(client.etcd.endpoints, ElementsAre("https://127.0.0.1:23000"));
  EXPECT_EQ(gateway.gateway->nbd_addresses.back(), "127.0.0.1:23003");
  EXPECT_EQ(node.node->stores.at(1).listen_address, "127.0.0.1:23009");
  EXPECT_EQ(node.node->stores.at(1).path, GetPath("node2/store1.img"));
  EXPECT_EQ(node.cluster_id, client.cluster_id);
}

TEST_F(LocalClusterTest, LongDirectoryGetsNoUnixSocketAndNeedsTheTcpOption) {
  const std::string subdirectory(120, 'd');
  EXPECT_THAT(WriteCluster({}, subdirectory), testing::HasSubstr("--nbd-tcp"));
  ASSERT_EQ(WriteCluster({.nbd_tcp = true}, subdirectory), "no error");
  EXPECT_THAT(WriteCluster({.nbd_tcp = false}, subdirectory), testing::HasSubstr("--nbd-tcp"));
  EXPECT_THAT(LoadConfig(GetPath(subdirectory) / "gateway0/walbd.toml")->gateway->nbd_addresses,
              ElementsAre("127.0.0.1:23002"));
}

TEST_F(LocalClusterTest, SecondRunKeepsOptionsAndEditsAndAddsNodes) {
  ASSERT_EQ(WriteCluster({.stores_per_node = 2, .volatile_cache = true}), "no error");
  ASSERT_TRUE(WriteTextFile(GetPath("node0/walbd.toml"), "edited"));
  ASSERT_EQ(WriteCluster({.node_count = 4}), "no error");
  EXPECT_EQ(ReadTextFile(GetPath("node0/walbd.toml")).value(), "edited");
  const Config added = LoadConfig(GetPath("node3/walbd.toml")).value();
  EXPECT_EQ(added.node->stores.size(), 2U);
  EXPECT_EQ(added.cluster_id, LoadConfig(GetPath("walbd.toml"))->cluster_id);
  EXPECT_TRUE(LoadDevLayout(GetPath())->volatile_cache);
}

TEST_F(LocalClusterTest, ConflictingOptionIsRefusedAndChangesNothing) {
  ASSERT_EQ(WriteCluster({.node_count = 4}), "no error");
  const std::string original = ReadTextFile(GetPath("dev.toml")).value();
  EXPECT_THAT(WriteCluster({.node_count = 3}), HasSubstr("has --nodes 4"));
  EXPECT_THAT(WriteCluster({.base_port = 23100}), HasSubstr("has --base-port 23000"));
  EXPECT_EQ(ReadTextFile(GetPath("dev.toml")).value(), original);
}

TEST_F(LocalClusterTest, ImpossibleClusterLeavesTheDirectoryEmpty) {
  EXPECT_THAT(WriteCluster({.base_port = 65533}), HasSubstr("exceed port 65535"));
  EXPECT_THAT(WriteCluster({.journal_size = kMiB}), HasSubstr("at least 4 MiB"));
  EXPECT_THAT(WriteCluster({.journal_size = 500 * kTiB, .store_size = 1000 * kTiB}),
              HasSubstr("the journals need"));
  EXPECT_TRUE(fs::is_empty(GetPath()));
}

TEST_F(LocalClusterTest, ForeignConfigIsNotOverwritten) {
  ASSERT_TRUE(WriteTextFile(GetPath("walbd.toml"), "production"));
  EXPECT_THAT(WriteCluster({}), HasSubstr("use another --dir"));
  EXPECT_EQ(ReadTextFile(GetPath("walbd.toml")).value(), "production");
}

TEST_F(LocalClusterTest, UnknownProcessAndDirectoryAreNamed) {
  EXPECT_THAT(GetErrorMessage(StopLocalCluster(GetPath())), HasSubstr("holds no local cluster"));
  ASSERT_EQ(WriteCluster({}), "no error");
  EXPECT_THAT(GetErrorMessage(StartLocalProcess(GetPath(), "node3", true)),
              HasSubstr("no process 'node3'"));
}

}  // namespace
}  // namespace walbd

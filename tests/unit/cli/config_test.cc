#include "config/config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "config/files.h"
#include "tests/unit/cli/test_support.h"

namespace walbd {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kValidConfig = R"([cluster]
id = "ff00000000000001"
etcd_endpoints = ["https://127.0.0.1:2379"]
[node]
name = "node0"
overcommit_ratio = 2
[[node.stores]]
path = "a.img"
size = "1 TiB"
[[node.stores]]
path = "/srv/b.img"
journal_size = 8388608
[gateway]
name = "gateway0"
listen = ["unix:nbd.sock", "127.0.0.1:10809"]
threads = 2
)";

class ConfigTest : public testing::Test {
 protected:
  std::filesystem::path GetConfigPath() const { return directory_.GetPath() / "walbd.toml"; }

  Result<Config> LoadText(const std::string& text) {
    WALBD_CHECK(WriteTextFile(GetConfigPath(), text));
    return LoadConfig(GetConfigPath());
  }

  void ExpectValidConfig(const std::string& text) {
    const Result<Config> config = LoadText(text);
    ASSERT_TRUE(config) << config.error().message;
    EXPECT_EQ(config->cluster_id, 0xff00000000000001);
    EXPECT_THAT(config->etcd.endpoints, ElementsAre("https://127.0.0.1:2379"));
    EXPECT_EQ(config->node->store.overcommit_ratio, 2.0);
    const std::vector<NodeStoreOptions>& stores = config->node->stores;
    ASSERT_EQ(stores.size(), 2U);
    EXPECT_EQ(stores[0].path, directory_.GetPath() / "a.img");
    EXPECT_EQ(stores[0].create_size, kTiB);
    EXPECT_EQ(stores[0].journal_size, 2 * kGiB);
    EXPECT_EQ(stores[1].path, "/srv/b.img");
    EXPECT_EQ(stores[1].create_size, std::nullopt);
    EXPECT_EQ(stores[1].journal_size, 8 * kMiB);
    EXPECT_EQ(stores[1].listen_address, "127.0.0.1:7401");
    EXPECT_EQ(stores[1].advertised_address, "127.0.0.1:7401");
    EXPECT_THAT(
        config->gateway->nbd_addresses,
        ElementsAre("unix:" + (directory_.GetPath() / "nbd.sock").string(), "127.0.0.1:10809"));
    EXPECT_EQ(config->gateway->thread_count, 2U);
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(ConfigTest, ReadsValuesDefaultsAndRelativePaths) { ExpectValidConfig(kValidConfig); }

TEST_F(ConfigTest, ByteOrderMarkAndCrlfChangeNothing) {
  ExpectValidConfig("\xEF\xBB\xBF" + absl::StrReplaceAll(kValidConfig, {{"\n", "\r\n"}}));
}

TEST_F(ConfigTest, ErrorNamesFileLineAndKey) {
  struct Case {
    const char* original;
    const char* replacement;
    const char* expected_error;
  };
  const std::vector<Case> cases = {
      {"name = \"node0\"", "nmae = \"node0\"", ":5: node.nmae: unknown key"},
      {"[gateway]", "[gateways]", ":13: gateways: unknown key"},
      {"path = \"a.img\"", "", ":7: node.stores.path: required key is missing"},
      {"threads = 2", "threads = \"2\"", ":16: gateway.threads: expected an integer"},
      {"threads = 2", "threads = 0", ":16: gateway.threads: must be from 1 to 256"},
      {"threads = 2", "threads = ", ":16: "},
      {"threads = 2", "metrics_listen = \"[::1]:9741\"", ":16: gateway.metrics_listen: '[::1]"},
      {"ratio = 2", "ratio = nan", ":6: node.overcommit_ratio: must be from 1"},
      {"ff00000000000001", "ff000000000000001", ":2: cluster.id: "},
      {"ff00000000000001", "0", ":2: cluster.id: "},
      {"https", "http", ":3: cluster.etcd_endpoints: the etcd endpoint 'http://127.0.0.1:2379' is"},
      {"[\"https://127.0.0.1:2379\"]", "[]", ":3: cluster.etcd_endpoints: must not be empty"},
      {"\"node0\"", "\"node/0\"", ":5: node.name: "},
      {"1 TiB", "1 parsec", ":9: node.stores.size: invalid size"},
      {"8388608", "-1", ":12: node.stores.journal_size: invalid size"},
      {"8388608", "\"1M\"", ":12: node.stores.journal_size: must be at least 4 MiB"},
      {"/srv/b.img", "a.img", ":11: node.stores.path: another store has the same path"},
      {"/srv/b.img", "b\\u0000", ":11: node.stores.path: must not be empty or contain a NUL"},
      {"journal_size = 8388608", "listen = \"0.0.0.0:1\"", ":10: node.stores.advertise: must be"},
      {":10809", ":70000", ":15: gateway.listen: "},
  };
  for (const Case& test_case : cases) {
    const std::string text =
        absl::StrReplaceAll(kValidConfig, {{test_case.original, test_case.replacement}});
    EXPECT_THAT(GetErrorMessage(LoadText(text)),
                HasSubstr(GetConfigPath().string() + test_case.expected_error));
  }
}

TEST_F(ConfigTest, UnreadableFileNamesTheCause) {
  EXPECT_THAT(GetErrorMessage(LoadConfig(GetConfigPath())), HasSubstr("No such file"));
  EXPECT_THAT(GetErrorMessage(LoadConfig(GetConfigPath().parent_path())),
              HasSubstr("Is a directory"));
  EXPECT_THAT(GetErrorMessage(LoadText("")), HasSubstr("cluster: required key is missing"));
  EXPECT_THAT(GetErrorMessage(LoadText(std::string(2 * kMiB, '#'))), HasSubstr("larger than"));
}

// test_control_plane_failover.py depends on these values.
TEST_F(ConfigTest, NameSelectsTheFirstOfThreeEtcdMembers) {
  const auto select_member = [&](const char* name) {
    const Result<Config> config = LoadText(absl::StrReplaceAll(kValidConfig, {{"node0", name}}));
    return config.value().etcd.first_endpoint_index % 3;
  };
  EXPECT_EQ(select_member("gateway0"), 2);
  EXPECT_EQ(select_member("node0"), 1);
  EXPECT_EQ(select_member("node1"), 0);
  EXPECT_EQ(select_member("node2"), 1);
  EXPECT_EQ(select_member("node3"), 0);
}

TEST_F(ConfigTest, NodesAreSpreadOverEtcdMembers) {
  std::vector<int> node_counts(3);
  for (int index = 0; index < 60; ++index) {
    const Result<Config> config =
        LoadText(absl::StrReplaceAll(kValidConfig, {{"node0", fmt::format("node{}", index)}}));
    ++node_counts[config.value().etcd.first_endpoint_index % node_counts.size()];
  }
  EXPECT_THAT(node_counts, testing::Each(testing::Ge(10)));
}

TEST_F(ConfigTest, MoreStoresThanANodeCanRegisterAreRefused) {
  std::string text = kValidConfig;
  for (int index = 2; index < 128; ++index)
    text += fmt::format("[[node.stores]]\npath = '{}'\n", index);
  EXPECT_THAT(GetErrorMessage(LoadText(text)), HasSubstr("at most 127 stores, not 128"));
}

TEST_F(ConfigTest, SocketPathThatIsNotUtf8IsRefused) {
  const std::filesystem::path path = GetConfigPath().parent_path() / "caf\xe9" / "walbd.toml";
  std::filesystem::create_directory(path.parent_path());
  ASSERT_TRUE(WriteTextFile(path, kValidConfig));
  EXPECT_THAT(GetErrorMessage(LoadConfig(path)), HasSubstr("is not valid UTF-8"));
}

}  // namespace
}  // namespace walbd

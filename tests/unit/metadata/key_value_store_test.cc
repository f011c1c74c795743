// The contract of KeyValueStore, checked against a real etcd and against the simulator's model.

#include <gmock/gmock.h>

#include "tests/sim/runtime/memory_key_value_store.h"
#include "tests/unit/metadata/etcd_server.h"
#include "tests/unit/metadata/real_time_fixture.h"

namespace walbd {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class KeyValueStoreTest : public RealTimeFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "Memory") {
      store_ = std::make_unique<MemoryKeyValueStore>(*loop_, memory_server_);
    } else {
      ConnectToEtcd({.endpoints = {etcd_.emplace().GetEndpoint()}, .request_timeout = 60s});
    }
  }

  void TearDown() override {
    tasks_.CancelAll();
    store_.reset();
  }

  MemoryKeyValueServer memory_server_{*loop_};
  std::optional<EtcdServer> etcd_;
};

TEST_P(KeyValueStoreTest, GetDistinguishesAbsentEmptyAndBinaryValues) {
  const std::string binary("\0\xff\"\n", 4);
  const Revision empty_revision = Put("empty", "").value();
  const Revision binary_revision = Put("empty" + binary, binary).value();
  EXPECT_EQ(Get("absent"), (KeyValue{"absent", "", 0}));
  EXPECT_EQ(Get("empty"), (KeyValue{"empty", "", empty_revision}));
  EXPECT_EQ(Get("empty" + binary), (KeyValue{"empty" + binary, binary, binary_revision}));
  EXPECT_EQ(binary_revision, empty_revision + 1);
}

TEST_P(KeyValueStoreTest, TransactionAppliesAllMutationsOrNone) {
  const Revision revision = Put("a", "old").value();
  Transaction transaction{{{"a", revision}, {"b", revision}}, {{"a", std::nullopt}, {"b", "new"}}};
  EXPECT_EQ(Await(store_->Commit(transaction)).error().code, ErrorCode::kConflict);
  EXPECT_EQ(Get("a").value, "old");
  EXPECT_EQ(Get("b").revision, 0);

  transaction.comparisons[1].revision = 0;
  EXPECT_EQ(Await(store_->Commit(transaction)).value(), revision + 1);
  EXPECT_EQ(Get("a").revision, 0);
  EXPECT_EQ(Get("b").value, "new");
  EXPECT_EQ(Await(store_->Commit(transaction)).error().code, ErrorCode::kConflict);
}

TEST_P(KeyValueStoreTest, PrefixComparisonFailsOnlyAfterAChangeUnderThePrefix) {
  const Revision revision = Put("p/old", "").value();
  const Transaction transaction{{{"p/", revision, true}, {"empty/", revision, true}}, {{"q", ""}}};
  ASSERT_TRUE(Put("p0", ""));
  EXPECT_TRUE(Await(store_->Commit(transaction)));
  ASSERT_TRUE(Put("p/new", ""));
  EXPECT_EQ(Await(store_->Commit(transaction)).error().code, ErrorCode::kConflict);
}

TEST_P(KeyValueStoreTest, ReadPrefixSpansPagesAndExcludesNeighbors) {
  constexpr size_t kKeyCount = 70 * kMaxTransactionSize;
  ASSERT_TRUE(Put("p", "before") && Put("p0", "after"));
  PutNumberedKeys("p/", kKeyCount);
  const RangePage page = Await(store_->ReadPrefix("p/")).value();
  ASSERT_EQ(page.entries.size(), kKeyCount);
  for (size_t index = 0; index < kKeyCount; ++index) {
    ASSERT_EQ(page.entries[index].key, fmt::format("p/{:05}", index));
  }
  EXPECT_FALSE(page.has_more);
  EXPECT_EQ(page.revision, page.entries.back().revision);
}

TEST_P(KeyValueStoreTest, RevokedLeaseDeletesOnlyKeysStillAttached) {
  const LeaseId lease_id = Await(store_->GrantLease(600s)).value();
  ASSERT_TRUE(Put("leased", "v", lease_id) && Put("detached", "v", lease_id));
  ASSERT_TRUE(Put("detached", "v"));
  EXPECT_TRUE(Await(store_->RenewLease(lease_id)));
  EXPECT_TRUE(Await(store_->RevokeLease(lease_id)));
  EXPECT_EQ(Get("leased").revision, 0);
  EXPECT_NE(Get("detached").revision, 0);
  EXPECT_EQ(Await(store_->RenewLease(lease_id)).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(Await(store_->RevokeLease(lease_id)).error().code, ErrorCode::kNotFound);
  EXPECT_EQ(Put("late", "v", lease_id).error().code, ErrorCode::kNotFound);
}

TEST_P(KeyValueStoreTest, LeaseExpiresWithoutRenewal) {
  LeaseId lease_id = 0;
  ASSERT_TRUE(PollUntil([&] {
    lease_id = Await(store_->GrantLease(1s)).value();
    return Put("leased", "v", lease_id).has_value();
  }));
  EXPECT_TRUE(PollUntil([this] { return Get("leased").revision == 0; }));
  EXPECT_EQ(Await(store_->RenewLease(lease_id)).error().code, ErrorCode::kNotFound);
}

TEST_P(KeyValueStoreTest, WatchReportsPastAndFutureChangesOfItsPrefix) {
  const Revision revision = Put("p/a", "unwatched").value();
  const std::string large_value(500'000, 'x');
  ASSERT_TRUE(Put("p/a", ""));
  tasks_.Spawn(RecordEvents("p/", revision));
  ASSERT_TRUE(Put("q/a", "other") && Put("p/b", large_value));
  ASSERT_TRUE(Await(store_->Commit({.mutations = {{"p/a", std::nullopt}}})));
  ASSERT_TRUE(PollUntil([this] { return events_.size() >= 3; }));
  EXPECT_THAT(events_, ElementsAre(FieldsAre("p/a", "", revision + 1),
                                   FieldsAre("p/b", large_value, revision + 3),
                                   FieldsAre("p/a", std::nullopt, revision + 4)));
  EXPECT_FALSE(watch_error_);
}

INSTANTIATE_TEST_SUITE_P(Stores, KeyValueStoreTest, testing::Values("Memory", "Etcd"),
                         [](const auto& parameter) { return parameter.param; });

}  // namespace
}  // namespace walbd

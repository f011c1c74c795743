#include "metadata/batching_store.h"

#include "io/concurrency.h"
#include "tests/unit/metadata/simulated_fixture.h"

namespace walbd {
namespace {

Transaction MakeCreation(const std::string& key, const std::string& value) {
  return {.comparisons = {{key, 0}}, .mutations = {{key, value}}};
}

std::vector<Transaction> MakeCreations(size_t count) {
  std::vector<Transaction> transactions;
  transactions.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    transactions.push_back(MakeCreation(std::to_string(index), fmt::format("value{}", index)));
  }
  return transactions;
}

class BatchingStoreTest : public SimulatedFixture {
 protected:
  std::vector<Result<Revision>> CommitAll(const std::vector<Transaction>& transactions) {
    std::vector<Result<Revision>> results(transactions.size());
    Await(RunConcurrently(loop_, results.size(), results.size(), [&](size_t index) {
      return AssignResult(batching_store_.Commit(transactions[index]), results[index]);
    }));
    return results;
  }

  // Reads the keys "0" to `count` - 1.
  std::vector<Result<KeyValue>> GetAll(size_t count) {
    std::vector<Result<KeyValue>> results(count);
    Await(RunConcurrently(loop_, count, count, [&](size_t index) {
      return AssignResult(batching_store_.Get(std::to_string(index)), results[index]);
    }));
    return results;
  }

  BatchingStore batching_store_{store_};
};

TEST_F(BatchingStoreTest, MergesConcurrentCommits) {
  for (const Result<Revision>& revision : CommitAll(MakeCreations(10 * kMaxTransactionSize))) {
    EXPECT_TRUE(revision);
  }
  EXPECT_EQ(server_.GetEntries().size(), 10 * kMaxTransactionSize);
  EXPECT_EQ(server_.GetRequestCount(), 10);
}

TEST_F(BatchingStoreTest, LargeValuesAreSplitBelowTheRequestLimit) {
  std::vector<Transaction> transactions = MakeCreations(kMaxTransactionSize);
  for (Transaction& transaction : transactions)
    transaction.mutations[0].value = std::string(26 * kKiB, 'x');
  for (const Result<Revision>& revision : CommitAll(transactions)) EXPECT_TRUE(revision);
  EXPECT_EQ(server_.GetEntries().size(), kMaxTransactionSize);
  EXPECT_EQ(server_.GetRequestCount(), 4);
}

TEST_F(BatchingStoreTest, AConflictFailsOnlyItsOwnTransaction) {
  ASSERT_TRUE(Await(store_.Commit(MakeCreation("1", "first"))));
  const std::vector<Result<Revision>> results = CommitAll(MakeCreations(3));
  EXPECT_EQ(results[0].value(), server_.GetEntries().at("0").revision);
  EXPECT_EQ(results[1].error().code, ErrorCode::kConflict);
  EXPECT_EQ(results[2].value(), server_.GetEntries().at("2").revision);
  EXPECT_EQ(server_.GetEntries().at("1").value, "first");
}

TEST_F(BatchingStoreTest, BatchThatExceedsTheQuotaIsNotSentAgain) {
  store_.ExceedQuota();
  for (const Result<Revision>& revision : CommitAll(MakeCreations(3))) {
    EXPECT_EQ(revision.error().code, ErrorCode::kNoSpace);
  }
  EXPECT_EQ(store_.GetRefusalCount(), 1);
}

TEST_F(BatchingStoreTest, OneOfTwoCreationsOfAKeyWins) {
  const auto results = CommitAll({MakeCreation("key", "0"), MakeCreation("key", "1")});
  EXPECT_NE(results[0].has_value(), results[1].has_value());
  EXPECT_EQ(server_.GetEntries().at("key").value, results[0] ? "0" : "1");
}

TEST_F(BatchingStoreTest, EachReadGetsItsOwnKey) {
  CommitAll(MakeCreations(999));
  const std::vector<Result<KeyValue>> entries = GetAll(1000);
  for (size_t index = 0; index < 999; ++index) {
    EXPECT_EQ(entries[index].value().value, fmt::format("value{}", index));
  }
  EXPECT_EQ(entries.back().value().revision, 0);
}

TEST_F(BatchingStoreTest, AnOutageFailsALongQueueWithinTwoTimeouts) {
  store_.SetFaults({.is_partitioned = true});
  const TimePoint start_time = loop_.GetTime();
  for (const Result<KeyValue>& entry : GetAll(5000)) EXPECT_TRUE(IsTransient(entry.error()));
  EXPECT_LT(loop_.GetTime() - start_time, 2 * MemoryKeyValueStore::kRequestTimeout + 1s);
}

}  // namespace
}  // namespace walbd

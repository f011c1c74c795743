#include "metadata/certificate_list.h"

#include <gmock/gmock.h>

#include "metadata/audit_log.h"
#include "metadata/certificate_mirror.h"
#include "metadata/gateway_certificates.h"
#include "metadata/keys.h"
#include "tests/unit/metadata/simulated_fixture.h"

namespace walbd {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

PeerIdentity MakeGateway(const std::string& name, uint64_t key_id, bool is_trusted = false) {
  return {Role::kGateway, name, key_id != 0 && !is_trusted, key_id};
}

TEST(CertificateIdTest, ParsesOnlyWhatItFormats) {
  for (const PeerIdentity& identity : {MakeGateway("a", 0),
                                       MakeGateway("a", 1),
                                       MakeGateway("a", 1, true),
                                       {Role::kAdmin, "a", false, 2}}) {
    EXPECT_EQ(ParseCertificateId(FormatCertificateId(identity)), identity);
  }
  for (const char* id : {"", "gateway", "admin:a", "gateway:a:1", "gateway:a:0000000000000001:x",
                         "gateway:a:0000000000000000:all-volumes", "root:a:0000000000000001"}) {
    EXPECT_EQ(ParseCertificateId(id), std::nullopt) << id;
  }
}

TEST(GatewayCertificatesTest, ReplacedCertificateIsRevokedOnceItsSuccessorIsInUse) {
  GatewayCertificates gateways{.registered_names = {"a", "ab"}};
  gateways.list.AddIssued(MakeGateway("a", 0));
  gateways.list.AddReplacement(MakeGateway("a", 1));
  EXPECT_TRUE(gateways.FindDueRevocations().IsEmpty());
  EXPECT_EQ(gateways.GetAccess("a"), GatewayAccess::kUnconfined);

  gateways.reports["a"] = {MakeGateway("a", 1)};
  EXPECT_THAT(gateways.FindDueRevocations().GetRevokedIds(), ElementsAre("gateway:a"));
  gateways.list.Merge(gateways.FindDueRevocations());
  EXPECT_EQ(gateways.GetAccess("a"), GatewayAccess::kConfined);
  EXPECT_EQ(gateways.GetAccess("ab"), GatewayAccess::kUnconfined);

  gateways.list.AddRevoked("gateway:ab");
  EXPECT_THAT(gateways.FindDueRevocations().GetRevokedIds(), ElementsAre("gateway"));
  gateways.list.Merge(gateways.FindDueRevocations());
  EXPECT_TRUE(gateways.list.IsRevoked(MakeGateway("unlisted", 0)));
  EXPECT_FALSE(gateways.list.IsRevoked(MakeGateway("a", 1)));
}

TEST(GatewayCertificatesTest, OldCertificateCannotRevokeItsSuccessor) {
  GatewayCertificates gateways;
  gateways.list.AddReplacement(MakeGateway("a", 1, true));
  gateways.list.AddReplacement(MakeGateway("a", 2));
  gateways.reports["a"] = {MakeGateway("a", 1, true)};
  EXPECT_THAT(gateways.FindDueRevocations().GetRevokedIds(), IsEmpty());
  EXPECT_EQ(gateways.GetAccess("a"), GatewayAccess::kAllVolumes);
}

using CertificateMirrorTest = SimulatedFixture;

TEST_F(CertificateMirrorTest, MergesBothWaysAcrossAnOutageAndADeletion) {
  CertificateList own = CertificateList::Parse("later-kind/x\n");
  for (uint64_t key_id = 1; key_id <= 2 * kMaxTransactionSize; ++key_id) {
    own.AddIssued(MakeGateway("a", key_id));
  }
  CertificateMirror mirror(store_, {.initial_list = own, .on_updated = [] {}});
  simulation_.RunFor(1s);
  EXPECT_EQ(Await(ReadCertificates(reliable_store_))->list.Format(), own.Format());

  store_.SetFaults({.is_partitioned = true});
  ASSERT_TRUE(Await(MergeCertificates(reliable_store_, CertificateList::Parse("revoked/x\n"))));
  simulation_.RunFor(60s);
  EXPECT_THAT(mirror.GetList().GetRevokedIds(), IsEmpty());
  store_.SetFaults({});
  simulation_.RunFor(10s);
  EXPECT_THAT(mirror.GetList().GetRevokedIds(), ElementsAre("x"));

  Transaction deletion;
  deletion.mutations.push_back({keys::kCertificatePrefix + std::string("revoked/x"), std::nullopt});
  ASSERT_TRUE(Await(reliable_store_.Commit(deletion)));
  simulation_.RunFor(1s);
  EXPECT_THAT(Await(ReadCertificates(reliable_store_))->list.GetRevokedIds(), ElementsAre("x"));
}

TEST_F(CertificateMirrorTest, RestoreDoesNotReadTheListAgainForEachTransaction) {
  constexpr uint64_t kTransactionCount = 20;
  CertificateList list;
  for (uint64_t key_id = 1; key_id <= kTransactionCount * kMaxTransactionSize; ++key_id) {
    list.AddIssued(MakeGateway("a", key_id));
  }
  const uint64_t request_count = server_.GetRequestCount();
  EXPECT_EQ(Await(MergeCertificates(reliable_store_, list))->list.Format(), list.Format());
  EXPECT_EQ(server_.GetRequestCount() - request_count, kTransactionCount + 2);
}

using AuditLogTest = SimulatedFixture;

TEST_F(AuditLogTest, KeepsTheNewestLinesInOrder) {
  TaskGroup follower;
  ASSERT_TRUE(Await(WriteAuditLines(store_, 3, {"oldest", "second"})));
  ASSERT_TRUE(Await(WriteAuditLines(store_, 2, std::vector<std::string>(kMaxAuditLineCount - 2))));
  follower.Spawn(FollowAuditLog(store_));
  ASSERT_TRUE(Await(WriteAuditLines(store_, 1, {"replaced"})));
  ASSERT_TRUE(Await(WriteAuditLines(store_, 1, {"newest"})));
  simulation_.RunFor(5s);
  const std::vector<KeyValue> entries = Await(ReadAuditLog(store_)).value().entries;
  ASSERT_EQ(entries.size(), kMaxAuditLineCount);
  EXPECT_EQ(entries.front().value, "second");
  EXPECT_EQ(entries.back().value, "newest");
}

}  // namespace
}  // namespace walbd

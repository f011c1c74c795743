#include "gateway/export.h"

#include <gmock/gmock.h>

#include "gateway/nbd/connection.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace walbd::nbd {
namespace {

using testing::HasSubstr;

class ExportTest : public GatewayFixture {
 protected:
  // Returns a client whose NBD_OPT_GO has reached the export.
  std::unique_ptr<TestClient> BeginAttach() {
    std::unique_ptr<TestClient> client = ConnectAndGreet();
    client->SendOption(Option::kGo, TestClient::EncodeExportRequest("disk"));
    simulation.RunFor(20ms);
    return client;
  }

  // Returns a client that has one write of `data` outstanding. The volume has lost its quorum.
  std::unique_ptr<TestClient> AttachWithBlockedWrite(std::string_view data) {
    std::unique_ptr<TestClient> client = Attach();
    disk.has_quorum = false;
    client->SendWrite(0, data);
    simulation.RunFor(10ms);
    return client;
  }

  // Returns a client that the gateway has stopped reading from. Its writes of "old" to offset 0
  // are unread.
  std::unique_ptr<TestClient> AttachWithUnreadWrites() {
    std::unique_ptr<TestClient> client = AttachWithBlockedWrite("old");
    for (size_t count = 0; count < 3 * Connection::kMaxOutstandingCount; ++count) {
      client->SendWrite(0, "old");
    }
    simulation.RunFor(10ms);
    return client;
  }

  // Restores the quorum, and checks that the client's outstanding write of "new" is the last.
  void ExpectNewWriteSurvives(TestClient& client) {
    simulation.RunFor(10ms);
    disk.has_quorum = true;
    EXPECT_EQ(client.ReceiveReply().error, ReplyError::kNone);
    simulation.RunFor(1s);
    EXPECT_EQ(client.Read(0, 3), "new");
    EXPECT_EQ(disk.created_writer_count, 1);
  }

  const Error owned_error{ErrorCode::kConflict, "volume disk is attached by gateway7"};
};

TEST_F(ExportTest, SessionLastsFromTheFirstConnectionToTheLast) {
  auto first = Attach();
  auto second = Attach();
  first->Write(0, "data");
  first.reset();
  simulation.RunFor(60s);
  EXPECT_EQ(second->Read(0, 4), "data");
  EXPECT_EQ(disk.created_writer_count, 1);
  second.reset();
  simulation.RunFor(10ms);
  EXPECT_EQ(disk.writer, nullptr);
}

TEST_F(ExportTest, ConnectionBeyondTheLimitIsRefusedUntilOneCloses) {
  std::vector<std::unique_ptr<TestClient>> clients;
  while (clients.size() < Export::kMaxConnectionCount) clients.push_back(Attach());
  const auto refused_client = ConnectAndGreet();
  const OptionReplyMessage expected_reply{OptionReply::kErrorPolicy,
                                          "volume disk already has the maximum of 256 connections"};
  ASSERT_EQ(refused_client->Go("disk"), expected_reply);
  ASSERT_EQ(refused_client->Go("disk@ro"), expected_reply);
  EXPECT_EQ(clients.back()->Write(0, "data"), ReplyError::kNone);
  CreateVolume("other");
  EXPECT_EQ(Attach("other")->Write(0, "data"), ReplyError::kNone);

  disk.has_quorum = false;
  clients.back()->SendWrite(0, "old");
  simulation.RunFor(10ms);
  clients.pop_back();
  simulation.RunFor(10ms);
  ASSERT_EQ(refused_client->Go("disk").type, OptionReply::kAck);
  refused_client->SendWrite(0, "new");
  ExpectNewWriteSurvives(*refused_client);
}

TEST_F(ExportTest, ReconnectSucceedsAtEveryStageOfTheRelease) {
  key_value_store.SetFaults({.max_delay = 1us});
  auto client = Attach();
  for (int step = 0; step < 300; ++step) {
    auto next = ConnectAndGreet();
    next->SendOption(Option::kGo, TestClient::EncodeExportRequest("disk"));
    simulation.RunFor(step * 200ns);
    client = std::move(next);
    ASSERT_EQ(client->ReceiveOptionReplies(Option::kGo).back().type, OptionReply::kAck);
    ASSERT_EQ(client->Write(0, "data"), ReplyError::kNone);
  }
  EXPECT_GT(disk.created_writer_count, 1);
  EXPECT_LT(disk.created_writer_count, 300);
}

TEST_F(ExportTest, WriteIsAbandonedWhenItsClientClosesAfterDisconnect) {
  auto client = AttachWithBlockedWrite("old");
  client->SendRequest({Command::kDisconnect});
  simulation.RunFor(10ms);
  EXPECT_FALSE(disk.writer->HasAbandonedRequest());
  client.reset();
  simulation.RunFor(10ms);
  EXPECT_TRUE(disk.writer->HasAbandonedRequest());
}

TEST_F(ExportTest, ReadOfAClosedConnectionIsNoAbandonedWrite) {
  auto client = Attach();
  disk.has_quorum = false;
  client->SendRequest({Command::kRead, 0, 1});
  simulation.RunFor(10ms);
  client.reset();
  simulation.RunFor(10ms);
  EXPECT_FALSE(disk.writer->HasAbandonedRequest());
}

TEST_F(ExportTest, GoWaitsForAQuorumBeyondTheNegotiationTimeout) {
  disk.has_quorum = false;
  const auto client = BeginAttach();
  EXPECT_FALSE(client->WaitUntilClosed(3 * Negotiation::kClientTimeout));
  EXPECT_EQ(client->GetReceivedSize(), 0);
  disk.has_quorum = true;
  EXPECT_EQ(client->ReceiveOptionReplies(Option::kGo).back().type, OptionReply::kAck);
}

TEST_F(ExportTest, ClientThatClosesDuringGoReleasesTheVolume) {
  disk.has_quorum = false;
  auto client = BeginAttach();
  EXPECT_NE(disk.writer, nullptr);
  client.reset();
  simulation.RunFor(10ms);
  EXPECT_EQ(disk.writer, nullptr);
}

TEST_F(ExportTest, OwnedVolumeIsRefusedWithTheOwnersName) {
  disk.attach_error = owned_error;
  const auto client = ConnectAndGreet();
  const OptionReplyMessage reply = client->Go("disk");
  EXPECT_EQ(reply.type, OptionReply::kErrorPolicy);
  EXPECT_THAT(reply.data, HasSubstr("gateway7"));
  const int attempt_count = disk.created_writer_count;
  simulation.RunFor(10s);
  EXPECT_EQ(disk.created_writer_count, attempt_count);
}

TEST_F(ExportTest, RefusedAttachSucceedsWhenTheOwnerReleases) {
  disk.attach_error = owned_error;
  const auto client = BeginAttach();
  simulation.RunFor(Export::kAttachRetryTimeout / 2);
  disk.attach_error.reset();
  EXPECT_EQ(client->ReceiveOptionReplies(Option::kGo).back().type, OptionReply::kAck);
}

TEST_F(ExportTest, StoppedWriterClosesAllConnectionsWithoutReplies) {
  const auto second = Attach();
  const auto first = AttachWithBlockedWrite("old");
  disk.writer->Stop(owned_error);
  EXPECT_TRUE(first->WaitUntilClosed());
  EXPECT_TRUE(second->WaitUntilClosed());
  EXPECT_EQ(first->GetReceivedSize(), 0);
  disk.has_quorum = true;
  EXPECT_EQ(Attach()->Read(0, 3), std::string(3, '\0'));
}

TEST_F(ExportTest, OutstandingWriteFinishesAfterTheLastConnectionCloses) {
  AttachWithBlockedWrite("data").reset();
  simulation.RunFor(Export::kDrainTimeout / 2);
  disk.has_quorum = true;
  simulation.RunFor(10ms);
  EXPECT_EQ(disk.writer, nullptr);
  EXPECT_EQ(disk.bytes[0], 'd');
}

TEST_F(ExportTest, DrainIsBounded) {
  AttachWithBlockedWrite("data").reset();
  simulation.RunFor(Export::kDrainTimeout + 10ms);
  EXPECT_EQ(disk.writer, nullptr);
}

TEST_F(ExportTest, R11OutstandingWriteOfAClosedConnectionPrecedesTheNewConnection) {
  disk.is_newest_first = true;
  AttachWithBlockedWrite("old").reset();
  const auto client = Attach();
  client->SendWrite(0, "new");
  simulation.RunFor(2 * Export::kDrainTimeout);
  ExpectNewWriteSurvives(*client);
}

TEST_F(ExportTest, R11UnreadWritesOfAClosedConnectionAreDropped) {
  AttachWithUnreadWrites().reset();
  const auto client = Attach();
  client->SendWrite(0, "new");
  ExpectNewWriteSurvives(*client);
}

TEST_F(ExportTest, R11UnreadWritesAreDroppedWhenTheCloseArrivesAfterTheNewConnection) {
  auto old_client = AttachWithUnreadWrites();
  const auto client = Attach();
  simulation.RunFor(10ms);
  old_client.reset();
  client->SendWrite(0, "new");
  ExpectNewWriteSurvives(*client);
}

TEST_F(ExportTest, R11BacklogThatPrecedesTheCloseWaitsForAReply) {
  auto old_client = AttachWithBlockedWrite("old");
  const auto client = Attach();
  client->SendWrite(0, "new");
  simulation.RunFor(10ms);
  old_client->SendWrite(0, "old");
  simulation.RunFor(10ms);
  old_client.reset();
  ExpectNewWriteSurvives(*client);
}

// The network may delay the close that follows NBD_CMD_DISC.
TEST_F(ExportTest, R11OutstandingWriteOfADisconnectingClientPrecedesTheNewConnection) {
  disk.is_newest_first = true;
  const auto old_client = AttachWithBlockedWrite("old");
  old_client->SendRequest({Command::kDisconnect});
  simulation.RunFor(10ms);
  const auto client = Attach();
  client->SendWrite(0, "new");
  ExpectNewWriteSurvives(*client);
  EXPECT_EQ(old_client->ReceiveReply().error, ReplyError::kNone);
}

TEST_F(ExportTest, UnreadReplyOfADisconnectingClientDoesNotDelayTheNewConnection) {
  const auto old_client = AttachWithBlockedWrite("old");
  old_client->GetStream().SetReceivePaused(true);
  for (int count = 0; count < 32; ++count)
    old_client->SendRequest({Command::kRead, 0, kVolumeSize});
  old_client->SendRequest({Command::kDisconnect});
  simulation.RunFor(10ms);
  const auto client = Attach();
  client->SendWrite(0, "new");
  ExpectNewWriteSurvives(*client);
}

TEST_F(ExportTest, BusyConnectionContinuesAfterAnotherIsAdded) {
  const auto first = AttachWithBlockedWrite("one");
  const auto second = Attach();
  first->SendWrite(3, "two");
  simulation.RunFor(5s);
  disk.has_quorum = true;
  EXPECT_EQ(first->ReceiveReply().error, ReplyError::kNone);
  EXPECT_EQ(first->ReceiveReply().error, ReplyError::kNone);
  EXPECT_EQ(second->Read(0, 6), "onetwo");
}

TEST_F(ExportTest, LiveConnectionWithOutstandingRequestsDoesNotDelayANewOne) {
  const auto first = AttachWithBlockedWrite("data");
  EXPECT_EQ(Attach()->Call({Command::kFlush}).error, ReplyError::kNone);
  EXPECT_FALSE(first->IsClosed());
}

TEST_F(ExportTest, VolumesAreSpreadEvenlyOverWorkers) {
  std::map<std::string, std::unique_ptr<TestClient>> clients;
  for (const char* name : {"a", "b", "c", "d"}) {
    CreateVolume(name);
    clients[name] = Attach(name);
  }
  clients.erase("b");
  clients.erase("d");
  simulation.RunFor(10ms);
  for (const char* name : {"e", "f"}) {
    CreateVolume(name);
    clients[name] = Attach(name);
  }
  const std::map<std::string, size_t> expected = {{"a", 0}, {"b", 1}, {"c", 0},
                                                  {"d", 1}, {"e", 1}, {"f", 1}};
  EXPECT_EQ(worker_indexes, expected);
}

TEST_F(ExportTest, VolumeGetsItsPreferredWorkerUnlessThatHasFarMore) {
  for (char name = 'a'; name <= 'h'; ++name) CreateVolume({name});  // With the ids 2 to 9.
  std::vector<std::unique_ptr<TestClient>> clients;
  for (const char* name : {"b", "a", "d", "f", "c"}) clients.push_back(Attach(name));
  const std::map<std::string, size_t> expected = {{"b", 1}, {"a", 0}, {"d", 1}, {"f", 1}, {"c", 0}};
  EXPECT_EQ(worker_indexes, expected);
  clients.pop_back();
  simulation.RunFor(10ms);
  clients.push_back(Attach("h"));
  EXPECT_EQ(worker_indexes["h"], 0);
}

TEST_F(ExportTest, AttachedVolumeAcceptsConnectionsWhileEtcdIsUnreachable) {
  CreateVolume("detached");
  const auto first = Attach();
  key_value_store.SetFaults({.is_partitioned = true});
  const TimePoint start_time = simulation.GetTime();
  EXPECT_EQ(Attach()->Write(0, "data"), ReplyError::kNone);
  EXPECT_LT(simulation.GetTime() - start_time, 2 * ExportRouter::kCachedLookupTimeout);
  EXPECT_EQ(ConnectAndGreet()->Go("detached").type, OptionReply::kErrorUnknown);

  key_value_store.SetFaults({});
  key_value_server.SetDown(true);
  disk.writer->ReportDoubtfulLayout();
  EXPECT_EQ(Attach()->Read(0, 4), "data");
  EXPECT_EQ(first->Read(0, 4), "data");
}

TEST_F(ExportTest, AttachWaitsWhileLookupsTimeOut) {
  key_value_store.SetFaults({.is_partitioned = true});
  Timer heal_timer(key_value_store.GetLoop(), [this] { key_value_store.SetFaults({}); });
  heal_timer.Start(ExportRouter::kLookupRetryTimeout / 2);
  EXPECT_EQ(Attach()->Write(0, "data"), ReplyError::kNone);
  EXPECT_GT(simulation.GetEventCount("gateway.lookup_repeated"), 0);
}

TEST_F(ExportTest, NewConnectionSeesAResizedVolume) {
  const auto first = Attach();
  VolumeRecord record = GetRecord("disk");
  ++record.layout.generation;
  record.layout.size_bytes *= 2;
  UpdateRecord(record);
  EXPECT_EQ(Attach()->Write(kVolumeSize, "data"), ReplyError::kNone);
}

TEST_F(ExportTest, DoubtfulLayoutIsRefreshedFromTheCatalog) {
  const auto client = Attach();
  VolumeRecord record = GetRecord("disk");
  ++record.layout.generation;
  UpdateRecord(record);
  disk.writer->ReportDoubtfulLayout();
  simulation.RunFor(100ms);
  EXPECT_EQ(disk.writer->GetLayout(), record.layout);
}

TEST_F(ExportTest, DeletedVolumeClosesItsConnectionsButNotThoseOfItsSuccessor) {
  const auto old_client = Attach();
  ASSERT_TRUE(simulation.RunTask(catalog.RemoveVolume(GetRecord("disk"))));
  const MemoryVolume& successor = CreateVolume("disk");
  const auto client = Attach();
  disk.writer->ReportDoubtfulLayout();
  EXPECT_TRUE(old_client->WaitUntilClosed());
  EXPECT_EQ(client->Write(0, "data"), ReplyError::kNone);
  EXPECT_EQ(successor.bytes[0], 'd');
}

TEST_F(ExportTest, LossOfEtcdDataIsNotADeletion) {
  const auto client = Attach();
  key_value_server.Clear();
  disk.writer->ReportDoubtfulLayout();
  EXPECT_FALSE(client->WaitUntilClosed());
}

TEST_F(ExportTest, CloseExportsLetsOutstandingWritesFinish) {
  const auto client = AttachWithBlockedWrite("data");
  const auto negotiating = ConnectAndGreet();
  server.reset();
  simulation.Schedule(1s, [this] { disk.has_quorum = true; });
  simulation.RunTask(router->CloseExports());
  EXPECT_EQ(disk.writer, nullptr);
  EXPECT_EQ(disk.bytes[0], 'd');
  EXPECT_TRUE(client->IsClosed());
  EXPECT_TRUE(negotiating->IsClosed());
}

TEST_F(ExportTest, ConnectionWithABlockedWriteServesOtherRequestsAfterAnotherIsAdded) {
  const auto first = AttachWithBlockedWrite("data");
  const auto second = Attach();
  simulation.RunFor(10ms);
  first->SendRequest({Command::kRead, kBlockSize, 1});
  simulation.RunFor(10ms);
  EXPECT_EQ(disk.writer->GetPendingCount(), 2);
}

TEST_F(ExportTest, DrainIsBoundedIfAConnectionClosesBeforeItStarts) {
  AttachWithBlockedWrite("data").reset();
  auto waiting_client = Attach();
  waiting_client->SendWrite(0, "new");
  simulation.RunFor(100ms);
  waiting_client.reset();
  simulation.RunFor(Export::kDrainTimeout + 2s);
  EXPECT_EQ(disk.writer, nullptr);
}

class UnchangingGuest final : public GuestRecord {
 public:
  HolderRequest GetRequest() const override { return {.vm = VmIdentity{.process_id = 1}}; }
  Status SaveGuest(GuestState /*guest*/) override { return {}; }
  bool HasTokenArrived() const override { return false; }
  void RecordRefusal(RefusalReason /*reason*/) override {}
};

Task<> RetryEndAttachment(ExportRouter& router, ExportName name) {
  const auto guest = std::make_shared<UnchangingGuest>();
  const SessionKey session{name.volume_id, {.vm = guest->GetRequest().vm}};
  while (true) {
    const Status status =
        co_await router.EndAttachment(name.volume_name, session, guest, std::nullopt);
    EXPECT_FALSE(status);
  }
}

Task<> CloseExports(ExportRouter& router, bool& is_closed) {
  co_await router.CloseExports();
  is_closed = true;
}

TEST_F(ExportTest, CloseExportsEndsAlthoughEndAttachmentIsRetried) {
  bool is_closed = false;
  TaskGroup tasks;
  for (const char* name : {"first", "second"}) {
    CreateVolume(name).has_quorum = false;
    tasks.Spawn(RetryEndAttachment(
        *router, {.volume_name = name, .volume_id = GetRecord(name).layout.volume_id}));
    simulation.RunFor(Export::kDrainTimeout / 3);
  }
  tasks.Spawn(CloseExports(*router, is_closed));
  simulation.RunFor(2 * Export::kDrainTimeout);
  EXPECT_TRUE(is_closed);
}

}  // namespace
}  // namespace walbd::nbd

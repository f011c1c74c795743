#include "tests/unit/gateway/gateway_fixture.h"

#include <utility>

namespace walbd::nbd {
namespace {

constexpr const char* kAddress = "unix:/run/nbd.sock";

}  // namespace

GatewayFixture::GatewayFixture() {
  std::vector<ExportWorker*> worker_pointers;
  for (size_t index = 0; index < kWorkerCount; ++index) {
    auto create_writer = [this, index](WriterOptions options) {
      worker_indexes[options.layout.name] = index;
      MemoryVolume& volume = volumes.at(options.layout.volume_id);
      return std::make_unique<MemoryWriter>(gateway_process, volume, std::move(options));
    };
    workers.push_back(
        std::make_unique<SimulatedWorker>(gateway_process, memory_budget, create_writer));
    worker_pointers.push_back(workers.back().get());
  }
  router.emplace(gateway_process, key_value_store, worker_pointers);
  server.emplace(gateway_process, *router);
  EXPECT_TRUE(server->Listen(kAddress));
}

MemoryVolume& GatewayFixture::CreateVolume(const std::string& name, uint64_t size_bytes) {
  const uint64_t volume_id = volumes.size() + 1;
  VolumeLayout layout{
      .volume_id = volume_id, .generation = 1, .name = name, .size_bytes = size_bytes};
  for (uint64_t id = 1; id <= kReplicaCount; ++id) {
    layout.members.push_back({.replica_id = id, .store = {id, fmt::format("node{}:1", id)}});
  }
  UpdateRecord({.layout = layout, .state = VolumeState::kActive});
  return volumes[volume_id];
}

VolumeRecord GatewayFixture::GetRecord(const std::string& name) {
  return simulation.RunTask(catalog.GetVolume(name)).value();
}

void GatewayFixture::UpdateRecord(const VolumeRecord& record) {
  EXPECT_TRUE(simulation.RunTask(catalog.UpdateVolume(record)));
}

std::unique_ptr<TestClient> GatewayFixture::Connect() {
  return std::make_unique<TestClient>(client_process, kAddress);
}

std::unique_ptr<TestClient> GatewayFixture::ConnectAndGreet() {
  std::unique_ptr<TestClient> client = Connect();
  client->Greet();
  return client;
}

std::unique_ptr<TestClient> GatewayFixture::Attach(const std::string& name, bool has_features) {
  std::unique_ptr<TestClient> client = ConnectAndGreet();
  if (has_features) {
    client->CallOption(Option::kStructuredReply);
    client->CallOption(Option::kSetMetaContext,
                       EncodeFields(EncodeString(name), 1U, EncodeString("base:allocation")));
  }
  const OptionReplyMessage reply = client->Go(name);
  EXPECT_EQ(reply.type, OptionReply::kAck) << reply.data;
  return client;
}

}  // namespace walbd::nbd

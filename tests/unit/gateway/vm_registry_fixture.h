#pragma once

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include <fstream>
#include <map>

#include "gateway/relay_protocol.h"
#include "gateway/vm_registry.h"
#include "tests/unit/gateway/fake_process_monitor.h"
#include "tests/unit/gateway/gateway_fixture.h"

namespace walbd::nbd {

// Adds a VmRegistry with real directories, and plays the relay's part. Processes 1 and 2 have
// booted, and process 3 is incoming.
class VmRegistryFixture : public GatewayFixture {
 public:
  ~VmRegistryFixture() override {
    server.reset();
    std::filesystem::remove_all(root);
  }

 protected:
  static constexpr const char* kDiskName = "disk@0000000000000001";

  VmRegistryFixture() {
    std::filesystem::create_directories(relay_directory);
    RestartRegistry();
  }

  void RestartRegistry() {
    if (registry) registry->ReleaseHandles();
    simulation.RunFor(1s);
    server.reset();
    registry.emplace(
        gateway_process, *router, processes,
        VmRegistry::Options{directory, relay_directory, "gateway1"},
        OpenProcessDirectory(gateway_process, directory, list_path, processes.GetGatewayStart())
            .value());
    server.emplace(gateway_process, *registry);
    EXPECT_TRUE(server->Listen("unix:/run/nbd.sock"));
    simulation.RunFor(1s);
    processes.gateway_start_ticks = 2;
  }

  Result<std::unique_ptr<ExportHandle>> Open(uint32_t process_id, std::string name = kDiskName) {
    return simulation.RunTask(registry->Open({std::move(name), process_id}));
  }
  // Returns the error's message, which is empty if the open succeeds.
  std::string GetRefusal(uint32_t process_id, std::string name = kDiskName) {
    const auto handle = Open(process_id, std::move(name));
    return handle ? "" : handle.error().message;
  }
  std::vector<uint32_t> ListHolders(Duration delay = 1s) {
    simulation.RunFor(delay);
    std::vector<uint32_t> process_ids;
    process_ids.reserve(disk.holders.size());
    for (const auto& [process_id, attachment_id] : disk.holders) process_ids.push_back(process_id);
    return process_ids;
  }
  // Another client fences the holders, or writes the free volume.
  void ReplaceVersion() {
    simulation.RunFor(1s);
    disk.holders.clear();
    ++disk.version.low;
  }

  void ConnectToRelay(uint32_t process_id) {
    const std::filesystem::path path = relay::GetLockPath(relay_directory, process_id);
    relay_locks[process_id] = FileDescriptor(::open(path.c_str(), O_CREAT | O_CLOEXEC, S_IRWXU));
    ASSERT_EQ(::flock(relay_locks[process_id].Get(), LOCK_EX), 0);
  }
  Result<std::string> Save(uint32_t process_id) {
    return simulation.RunTask(registry->SaveToken(process_id));
  }
  void StoreToken(uint32_t process_id, const std::string& token) {
    const std::filesystem::path path = relay::GetTokenPath(relay_directory, process_id);
    std::ofstream(path) << token;
    std::filesystem::last_write_time(path, token_time += 1s);  // Real time has hardly advanced.
  }
  Status Load(uint32_t process_id, const std::string& token) {
    StoreToken(process_id, token);
    return simulation.RunTask(registry->LoadToken(process_id));
  }

  const std::filesystem::path root =
      fmt::format("{}vm-registry-{}", testing::TempDir(), ::getpid());
  std::filesystem::path directory = root / "processes";
  const std::filesystem::path relay_directory = root / "relay";
  const std::filesystem::path list_path = root / "vms.json";
  std::map<uint32_t, FileDescriptor> relay_locks;
  std::filesystem::file_time_type token_time = std::filesystem::file_time_type::clock::now();
  FakeProcessMonitor processes;
  std::optional<VmRegistry> registry;
};

}  // namespace walbd::nbd

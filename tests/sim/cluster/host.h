#pragma once

#include <memory>
#include <string>

#include "protocol/layout_signature.h"
#include "protocol/store_client.h"
#include "tests/sim/runtime/memory_key_value_store.h"
#include "tests/sim/runtime/simulation.h"

namespace walbd::sim {

inline constexpr uint64_t kClusterId = 0xc1;
inline constexpr LayoutKey kLayoutKey{0x1a};

// A machine that runs one process at a time. It is killed before it is destroyed. Each function
// does nothing if the host is already in the requested state.
class Host {
 public:
  Host(Simulation& simulation, MemoryKeyValueServer& metadata_server, std::string name,
       Role role = Role::kAdmin)
      : simulation_(simulation),
        metadata_server_(metadata_server),
        name_(std::move(name)),
        role_(role) {}
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;
  virtual ~Host() = default;

  const std::string& GetName() const { return name_; }
  bool IsRunning() const { return process_ != nullptr; }
  bool IsPaused() const { return IsRunning() && process_->IsPaused(); }

  void Start();
  void Kill(KillMode mode = KillMode::kPowerCut);
  void Pause();
  void Resume();
  // It also applies to later processes of the host.
  void SetMetadataFaults(const KeyValueFaults& faults);

  // These require a running process.
  Process& GetProcess() const { return *process_; }
  KeyValueStore& GetMetadata() const { return *metadata_; }
  StoreClient& GetStoreClient() const { return *store_client_; }

 protected:
  // Construct and destroy the objects of the process.
  virtual void OnStart() {}
  virtual void OnKill(KillMode /*mode*/) {}

  Simulation& GetSimulation() const { return simulation_; }

 private:
  Simulation& simulation_;
  MemoryKeyValueServer& metadata_server_;
  std::string name_;
  Role role_;
  KeyValueFaults metadata_faults_;
  Process* process_ = nullptr;
  std::unique_ptr<MemoryKeyValueStore> metadata_;
  std::unique_ptr<StoreClient> store_client_;
};

}  // namespace walbd::sim

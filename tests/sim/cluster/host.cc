#include "tests/sim/cluster/host.h"

#include <spdlog/spdlog.h>

namespace walbd::sim {

void Host::Start() {
  if (IsRunning()) return;
  spdlog::info("starting {}", name_);
  process_ = &simulation_.CreateProcess(name_);
  process_->SetRole(role_);
  metadata_ = std::make_unique<MemoryKeyValueStore>(*process_, metadata_server_);
  metadata_->SetRole(role_);
  metadata_->SetFaults(metadata_faults_);
  store_client_ = std::make_unique<StoreClient>(*process_, kClusterId);
  OnStart();
}

void Host::Kill(KillMode mode) {
  if (!IsRunning()) return;
  spdlog::info("{} {}", mode == KillMode::kPowerCut ? "cutting the power of" : "killing", name_);
  process_->Kill(mode);
  OnKill(mode);
  store_client_.reset();
  metadata_.reset();
  process_ = nullptr;
}

void Host::Pause() {
  if (!IsRunning()) return;
  spdlog::info("pausing {}", name_);
  process_->Pause();
}

void Host::Resume() {
  if (!IsPaused()) return;
  spdlog::info("resuming {}", name_);
  process_->Resume();
}

void Host::SetMetadataFaults(const KeyValueFaults& faults) {
  metadata_faults_ = faults;
  if (IsRunning()) metadata_->SetFaults(faults);
}

}  // namespace walbd::sim

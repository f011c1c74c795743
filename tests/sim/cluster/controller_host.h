#pragma once

#include <memory>
#include <utility>

#include "controller/controller.h"
#include "tests/sim/cluster/host.h"

namespace walbd::sim {

class ControllerHost final : public Host {
 public:
  ControllerHost(Simulation& simulation, MemoryKeyValueServer& metadata_server,
                 ControllerOptions options)
      : Host(simulation, metadata_server, options.name, Role::kController),
        options_(std::move(options)) {
    options_.save_epoch = [this](const CatalogEpoch& epoch) { options_.saved_epoch = epoch; };
  }

 private:
  void OnStart() override {
    controller_ = Controller::Start({GetMetadata(), GetStoreClient(), kLayoutKey}, options_);
  }
  void OnKill(KillMode /*mode*/) override { controller_.reset(); }

  ControllerOptions options_;
  std::unique_ptr<Controller> controller_;
};

}  // namespace walbd::sim

#include "tests/sim/cluster/gateway_host.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "gateway/export_router.h"
#include "gateway/nbd/server.h"
#include "tests/unit/gateway/simulated_worker.h"
#include "writer/ancestor_cache.h"

namespace walbd::sim {
namespace {

constexpr const char* kNbdAddress = "unix:/nbd";

}  // namespace

// A gateway whose router and only worker share an event loop.
class GatewayHost::NbdFrontEnd {
 public:
  explicit NbdFrontEnd(GatewayHost& host)
      : worker_(host.GetProcess(), memory_budget_,
                [this, &host](WriterOptions options) {
                  options.ancestor_access.cache = &ancestor_cache_;
                  options.owner_name = host.GetName();
                  return Writer::Create(host.GetStoreClient(), std::move(options));
                }),
        gate_(host.GetMetadata(), host.GetStoreClient(), host.GetName(), host.saved_epoch_,
              [&host](const CatalogEpoch& epoch) { host.saved_epoch_ = epoch; }),
        router_(host.GetProcess(), host.GetMetadata(), {&worker_},
                host.IsConfined() ? host.GetName() : ""),
        server_(host.GetProcess(), router_) {
    router_.SetCatalogGate(gate_);
    WALBD_CHECK(server_.Listen(kNbdAddress).has_value());
  }

 private:
  MemoryBudget memory_budget_;
  AncestorCache ancestor_cache_{200 * kBlockSize};
  SimulatedWorker worker_;
  CatalogGate gate_;
  ExportRouter router_;
  nbd::Server server_;
};

GatewayHost::GatewayHost(Simulation& simulation, MemoryKeyValueServer& metadata_server,
                         std::string name, Checker& checker, GatewayAccess access)
    : Host(simulation, metadata_server, std::move(name), Role::kGateway),
      checker_(checker),
      access_(access) {}

GatewayHost::~GatewayHost() = default;

Client& GatewayHost::AddWriterClient(CheckedVolume& volume, AttachMode mode,
                                     const WorkloadOptions& options, bool expects_writes) {
  Client& client = clients_.emplace_back(GetProcess(), checker_, volume, options);
  spdlog::info("opening {}{}", client.session.GetName(),
               mode == AttachMode::kForced ? " by force" : "");
  if (expects_writes) client.session.ExpectWrites();
  client.session.Open([&](Attachment::Callbacks callbacks) {
    return AttachWithWriter(*this, volume.name, mode, std::move(callbacks), expects_writes);
  });
  return client;
}

Client& GatewayHost::AddNbdClient(CheckedVolume& volume, WorkloadOptions options) {
  for (Client& earlier : clients_) {
    Session& session = earlier.session;
    if (&session.GetVolume() == &volume && &session.GetProcess() == guest_process_) session.Close();
  }
  options.allocation_query_probability = 0;
  Client& client = clients_.emplace_back(*guest_process_, checker_, volume, options);
  spdlog::info("opening {} through NBD", client.session.GetName());
  GetSimulation().CountEvent("client.nbd_connection");
  client.session.Open([&](Attachment::Callbacks callbacks) {
    return AttachWithNbd(*guest_process_, kNbdAddress, volume.name, std::move(callbacks));
  });
  return client;
}

void GatewayHost::OnStart() {
  if (access_ != GatewayAccess::kUnconfined) {
    GetProcess().SetIdentity(
        {.role = Role::kGateway, .name = GetName(), .is_confined = IsConfined(), .key_id = 1});
  }
  guest_process_ = &GetSimulation().CreateProcess(GetName());
  front_end_ = std::make_unique<NbdFrontEnd>(*this);
}

void GatewayHost::OnKill(KillMode mode) {
  guest_process_->Kill(mode);
  for (Client& client : clients_) client.session.Close();
  front_end_.reset();
}

}  // namespace walbd::sim

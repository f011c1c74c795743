#pragma once

#include <list>
#include <memory>

#include "metadata/gateway_certificates.h"
#include "protocol/catalog_messages.h"
#include "tests/sim/cluster/host.h"
#include "tests/sim/cluster/session.h"
#include "tests/sim/cluster/workload.h"

namespace walbd::sim {

// A guest's use of one volume. Its workload is idle until it is given requests.
struct Client {
  Client(Process& process, Checker& checker, CheckedVolume& volume, const WorkloadOptions& options)
      : session(process, checker, volume), workload(session, options) {}

  Session session;
  Workload workload;
};

// A VM host. It runs the production NBD server and exports on one thread, and a second process for
// the guests that use NBD, which a pause of the gateway does not stop. Killing the host ends its
// sessions.
class GatewayHost final : public Host {
 public:
  GatewayHost(Simulation& simulation, MemoryKeyValueServer& metadata_server, std::string name,
              Checker& checker, GatewayAccess access);
  ~GatewayHost() override;

  bool IsConfined() const { return access_ == GatewayAccess::kConfined; }

  // The host is running. A client lives as long as the host. With `expects_writes`, its first write
  // reaches a replica even if the session has lost its quorum (see WriterOptions).
  Client& AddWriterClient(CheckedVolume& volume, AttachMode mode, const WorkloadOptions& options,
                          bool expects_writes = true);
  // Closes the host's earlier NBD client of the volume first, as a guest that reconnects does.
  Client& AddNbdClient(CheckedVolume& volume, WorkloadOptions options);
  std::list<Client>& GetClients() { return clients_; }

 private:
  class NbdFrontEnd;

  void OnStart() override;
  void OnKill(KillMode mode) override;

  Checker& checker_;
  GatewayAccess access_;
  CatalogEpoch saved_epoch_;  // It outlasts the process.
  Process* guest_process_ = nullptr;
  std::unique_ptr<NbdFrontEnd> front_end_;
  std::list<Client> clients_;
};

}  // namespace walbd::sim

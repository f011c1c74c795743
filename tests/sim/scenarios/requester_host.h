#pragma once

// The processes that execute an operator's or an orchestrator's requests, for tests that pause
// them.

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "api/api_server.h"
#include "tests/sim/cluster/cluster.h"

namespace walbd::sim {

using Command = std::function<Task<Status>(ClusterAccess)>;

// Serves the REST API, and runs commands as the command line does.
class RequesterHost final : public Host {
 public:
  RequesterHost(Cluster& cluster, std::string name);
  ~RequesterHost() override;

  std::string GetAddress() const { return GetName() + ":7380"; }
  // Sets `result` when the command ends. Both outlive that, or the process.
  void StartCommand(const Command& command, std::optional<Status>& result);
  // Whether the last command has received the record of a volume that exists.
  bool HasReadVolumeRecord() const;

 private:
  class ObservedStore;

  void OnStart() override;
  void OnKill(KillMode mode) override;
  Task<> RunCommand(Command command, std::optional<Status>& result);

  std::unique_ptr<ObservedStore> store_;
  std::unique_ptr<api::ApiServer> server_;
  TaskGroup commands_;
};

// One request to the API, on its own connection. Destroying it closes that, as a timeout does.
class ApiCall final : public StreamHandler {
 public:
  // `request` is "METHOD PATH" or "METHOD PATH BODY", without the prefix /v1.
  ApiCall(EventLoop& loop, const std::string& address, const std::string& request);

  // Absent until the response has arrived. An error has its text.
  const std::optional<Status>& GetResult() const { return result_; }

  Consumption OnReceive(const Buffer& data) override;
  void OnClosed(const Error& error) override;

 private:
  std::unique_ptr<Stream> stream_;
  std::string response_;
  std::optional<Status> result_;
};

}  // namespace walbd::sim

#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "base/units.h"
#include "io/event_loop.h"

namespace walbd {

class GrpcConnection;

struct EtcdOptions {
  std::vector<std::string> endpoints;  // "https://HOST:PORT".
  Duration request_timeout = 5s;       // For each endpoint that a request tries.
  size_t first_endpoint_index = 0;     // Modulo the number of endpoints.
};

// Returns the "HOST:PORT" of an endpoint.
Result<std::string> ParseEtcdEndpoint(std::string_view endpoint);

// Carries etcd's gRPC calls over one TLS connection, on which it presents the process's certificate
// and requires one with the role etcd. It connects on first use, and moves to the next endpoint
// when one fails. Errors name the endpoint. It outlives its calls.
class EtcdTransport {
 public:
  // kIfUnprocessed requires proof that no server has acted on the request.
  enum class Resend : uint8_t { kAlways, kIfUnprocessed };
  // An error ends the call.
  using MessageHandler = std::function<Status(const std::string&)>;

  // Fails with kInvalidArgument if there is no endpoint or one is malformed.
  static Result<std::unique_ptr<EtcdTransport>> Create(EventLoop& loop, const EtcdOptions& options);

  EventLoop& GetLoop() const { return loop_; }

  // `method` is "SERVICE/METHOD" of the package etcdserverpb. It tries each endpoint once with the
  // full timeout, at most.
  Task<Result<std::string>> Call(const char* method, std::string request, Resend resend);
  // Delivers messages until the call fails or the transport moves to another endpoint.
  Task<Error> CallStreaming(const char* method, std::string request, MessageHandler on_message);

 private:
  EtcdTransport(EventLoop& loop, std::vector<std::string> addresses, Duration request_timeout)
      : loop_(loop), addresses_(std::move(addresses)), request_timeout_(request_timeout) {}

  // Returns the connection to the endpoint in use. It may still be connecting.
  std::shared_ptr<GrpcConnection> GetConnection();
  Task<Result<std::string>> CallOnce(const char* method, const std::string& request,
                                     bool& may_be_processed);
  // Counts the endpoints that the transport has never left, if it has a choice.
  size_t CountUntriedEndpoints() const;
  Duration GetConnectTimeout() const;
  // Moves on, unless another call has done so since `failover_count`.
  void FailOver(uint64_t failover_count);
  const std::string& GetAddress(uint64_t failover_count) const {
    return addresses_[failover_count % addresses_.size()];
  }
  Error AddEndpoint(uint64_t failover_count, const Error& error) const;

  EventLoop& loop_;
  const std::vector<std::string> addresses_;
  const Duration request_timeout_;
  uint64_t failover_count_ = 0;  // It selects the endpoint in use.
  std::shared_ptr<GrpcConnection> connection_;
};

}  // namespace walbd

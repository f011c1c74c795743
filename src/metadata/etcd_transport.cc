#include "metadata/etcd_transport.h"

#include <algorithm>
#include <utility>

#include "io/address.h"
#include "metadata/grpc_connection.h"
#include "metadata/key_value_store.h"

namespace walbd {
namespace {

// A handshake waits for the others that the two processes have begun.
constexpr Duration kMaxConnectTimeout = 3s;
// Until each endpoint has had one turn, so that a command loses little time on a silent member.
constexpr Duration kFirstConnectTimeout = 500ms;
constexpr Duration kStreamCheckInterval = 1s;
constexpr int kMaxStaleUserRetryCount = 100;
constexpr std::string_view kStaleUserMessage = "auth store is old";

std::string GetMethodPath(const char* method) { return fmt::format("/etcdserverpb.{}", method); }

// etcd's gRPC codes do not tell these cases from others.
Error RefineError(Error error) {
  if (error.message.contains("space exceeded")) {
    error.code = ErrorCode::kNoSpace;
    error.message += "; run `etcdctl defrag` on each member, then `etcdctl alarm disarm`";
  }
  if (error.message.contains("already exists")) error.code = ErrorCode::kAlreadyExists;
  if (error.message.contains("name not found")) error.code = ErrorCode::kNotFound;
  if (error.message.contains(kStaleUserMessage)) error.code = ErrorCode::kUnavailable;
  // A renewal of etcd's certificate, or a correction of the clock, ends these without a restart.
  if (error.message.contains("certificate has expired") ||
      error.message.contains("certificate is not yet valid")) {
    error.code = ErrorCode::kUnavailable;
  }
  return error;
}

// Any change of users or roles makes etcd refuse, without effect, the requests in flight.
bool IsUserStale(const Result<std::string>& reply) {
  return !reply && reply.error().message.contains(kStaleUserMessage);
}

// A member gives these answers before it reads the request.
bool IsRefusedByMember(const Status& status) {
  return !status && (status.error().message == "etcdserver: no leader" ||
                     status.error().message == "etcdserver: rpc not supported for learner");
}

}  // namespace

Result<std::string> ParseEtcdEndpoint(std::string_view endpoint) {
  constexpr std::string_view kScheme = "https://";
  if (endpoint.starts_with(kScheme)) {
    std::string address(endpoint.substr(kScheme.size()));
    if (address.ends_with('/')) address.pop_back();
    if (const Result<Address> parsed = ParseAddress(address); parsed && !parsed->IsUnix()) {
      return address;
    }
  }
  return MakeError(ErrorCode::kInvalidArgument, "the etcd endpoint '{}' is not https://HOST:PORT",
                   endpoint);
}

Result<std::unique_ptr<EtcdTransport>> EtcdTransport::Create(EventLoop& loop,
                                                             const EtcdOptions& options) {
  std::vector<std::string> addresses;
  for (const std::string& endpoint : options.endpoints) {
    Result<std::string> address = ParseEtcdEndpoint(endpoint);
    if (!address) return std::unexpected(address.error());
    addresses.push_back(std::move(*address));
  }
  if (addresses.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "no etcd endpoint is configured");
  }
  const auto first_index = static_cast<ptrdiff_t>(options.first_endpoint_index % addresses.size());
  std::ranges::rotate(addresses, addresses.begin() + first_index);
  return std::unique_ptr<EtcdTransport>(
      new EtcdTransport(loop, std::move(addresses), options.request_timeout));
}

Task<Result<std::string>> EtcdTransport::Call(const char* method, std::string request,
                                              Resend resend) {
  const size_t max_attempt_count = addresses_.size() + CountUntriedEndpoints();
  for (size_t attempt = 1;; ++attempt) {
    const uint64_t failover_count = failover_count_;
    bool may_be_processed = false;
    Result<std::string> reply = co_await CallOnce(method, request, may_be_processed);
    for (int count = 0; count < kMaxStaleUserRetryCount && IsUserStale(reply); ++count) {
      reply = co_await CallOnce(method, request, may_be_processed);
    }
    if (reply) co_return reply;
    const Error error = RefineError(std::move(reply.error()));
    const bool is_endpoint_faulty = IsTransient(error) || !may_be_processed;
    if (is_endpoint_faulty) FailOver(failover_count);
    if (!is_endpoint_faulty || attempt == max_attempt_count ||
        (resend == Resend::kIfUnprocessed && may_be_processed)) {
      co_return std::unexpected(AddEndpoint(failover_count, error));
    }
  }
}

Task<Result<std::string>> EtcdTransport::CallOnce(const char* method, const std::string& request,
                                                  bool& may_be_processed) {
  const TimePoint deadline = loop_.GetTime() + request_timeout_;
  const std::shared_ptr<GrpcConnection> connection = GetConnection();
  const Status ready = co_await connection->WaitUntilReady(GetConnectTimeout());
  if (!ready) co_return std::unexpected(ready.error());
  GrpcCall call(*connection, GetMethodPath(method), request);
  while (!call.GetStatus() && loop_.GetTime() < deadline) {
    co_await call.WaitForProgress(deadline - loop_.GetTime());
  }
  const std::optional<Status>& status = call.GetStatus();
  may_be_processed = !call.IsRefused() && !(status && IsRefusedByMember(*status));
  if (!status) {
    co_return MakeError(ErrorCode::kTimeout, "no reply within {} ms", request_timeout_ / 1ms);
  }
  if (!*status) co_return std::unexpected(status->error());
  if (std::optional<std::string> reply = call.TakeMessage()) co_return std::move(*reply);
  co_return MakeError(ErrorCode::kUnavailable, "the reply has no message");
}

Task<Error> EtcdTransport::CallStreaming(const char* method, std::string request,
                                         MessageHandler on_message) {
  const uint64_t failover_count = failover_count_;
  const std::shared_ptr<GrpcConnection> connection = GetConnection();
  const Status ready = co_await connection->WaitUntilReady(GetConnectTimeout());
  if (!ready) {
    FailOver(failover_count);
    co_return AddEndpoint(failover_count, ready.error());
  }
  GrpcCall call(*connection, GetMethodPath(method), request);
  // A paused server keeps the stream open and silent, but other requests to it time out.
  while (!call.GetStatus() && failover_count_ == failover_count) {
    co_await call.WaitForProgress(kStreamCheckInterval);
    while (const std::optional<std::string> message = call.TakeMessage()) {
      const Status handled = on_message(*message);
      if (!handled) co_return AddEndpoint(failover_count, handled.error());
    }
  }
  if (const Status status = call.GetStatus().value_or(Status()); !status) {
    co_return AddEndpoint(failover_count, status.error());
  }
  co_return AddEndpoint(failover_count, {ErrorCode::kUnavailable, "the watch lost its connection"});
}

std::shared_ptr<GrpcConnection> EtcdTransport::GetConnection() {
  if (connection_ && connection_->IsUsable()) return connection_;
  const std::string& address = GetAddress(failover_count_);
  std::unique_ptr<Stream> stream = loop_.Connect(address);
  stream->Authenticate({.accepted_roles = {Role::kEtcd}, .protocol = "h2"});
  // A member that is cut off from its cluster then fails requests and ends watches at once.
  GrpcConnection::Metadata metadata = {{"hasleader", "true"}};
  connection_ =
      std::make_shared<GrpcConnection>(loop_, std::move(stream), address, std::move(metadata));
  return connection_;
}

size_t EtcdTransport::CountUntriedEndpoints() const {
  return addresses_.size() == 1 ? 0
                                : addresses_.size() - std::min(addresses_.size(), failover_count_);
}

Duration EtcdTransport::GetConnectTimeout() const {
  return std::min(request_timeout_,
                  CountUntriedEndpoints() != 0 ? kFirstConnectTimeout : kMaxConnectTimeout);
}

void EtcdTransport::FailOver(uint64_t failover_count) {
  if (failover_count_ != failover_count) return;
  ++failover_count_;
  connection_.reset();
}

Error EtcdTransport::AddEndpoint(uint64_t failover_count, const Error& error) const {
  return {error.code, fmt::format("etcd at {}: {}", GetAddress(failover_count), error.message)};
}

}  // namespace walbd

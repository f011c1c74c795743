#pragma once

// HTTP/1.1 with JSON bodies, over the process's mutual TLS, on one event loop. A connection has one
// request in progress, whose handler runs on if the client disconnects. So the limit on connections
// also bounds the requests and their memory.

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "api/request_parser.h"
#include "base/result.h"
#include "base/task.h"
#include "io/event_loop.h"
#include "io/peer_identity.h"

namespace walbd::api {

struct HttpResponse {
  int status = 0;
  std::string body;             // JSON, or empty for status 204.
  std::string allowed_methods;  // For status 405.
};

HttpResponse MakeErrorResponse(const Error& error);
HttpResponse MakeErrorResponse(const HttpError& error);

struct HttpClient {
  PeerIdentity identity;
  // Fails with kUnavailable if the client had closed its connection before the call, even if the
  // network has not delivered that close. It is valid until the handler returns.
  std::function<Task<Status>()> confirm_is_waiting;
};

class HttpServer {
 public:
  using Handler = std::function<Task<HttpResponse>(HttpClient client, HttpRequest request)>;

  // The handshake fails unless the client's certificate has one of `accepted_roles`.
  HttpServer(EventLoop& loop, RoleSet accepted_roles, Handler handler);
  ~HttpServer();

  Status Listen(const std::string& address);

 private:
  class Connection;

  void Accept(std::unique_ptr<Stream> stream);

  EventLoop& loop_;
  const RoleSet accepted_roles_;
  const Handler handler_;
  bool has_remote_clients_ = true;
  uint64_t next_connection_id_ = 0;
  std::map<uint64_t, std::unique_ptr<Connection>> connections_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace walbd::api

#pragma once

// HTTP/1.1 with JSON bodies, over the process's mutual TLS, on one event loop. A connection has one
// request in progress, which finishes even if the client disconnects. So the limit on connections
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

class HttpServer {
 public:
  using Handler = std::function<Task<HttpResponse>(PeerIdentity client, HttpRequest request)>;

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
  uint64_t next_connection_id_ = 0;
  std::map<uint64_t, std::unique_ptr<Connection>> connections_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace walbd::api

#pragma once

#include <string>

#include "api/handlers.h"
#include "api/http_server.h"
#include "metadata/batching_store.h"

namespace walbd::api {

// Serves the REST API on the event loop of `cluster`, whose members outlive it.
class ApiServer {
 public:
  explicit ApiServer(ClusterAccess cluster);

  Status Listen(const std::string& address) { return server_.Listen(address); }

 private:
  Task<HttpResponse> HandleRequest(HttpClient client, HttpRequest request);

  const HandlerTable handlers_;
  const ClusterAccess cluster_;
  BatchingStore metadata_;
  VolumeCreator creator_;
  StatusCache status_cache_;
  HttpServer server_;
};

}  // namespace walbd::api

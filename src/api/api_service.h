#pragma once

// The REST API of a controller (docs/api.md). It has its own thread and its own connections to etcd
// and the stores, so that the controller's surveys delay no request, and no request delays a
// repair.

#include <memory>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "protocol/layout_signature.h"

namespace walbd::api {

class ApiService {
 public:
  // Without a configured address it listens on loopback: on `previous_address` if that is one
  // of loopback and is free, and otherwise on any free port.
  static Result<std::unique_ptr<ApiService>> Start(const Config& config,
                                                   const LayoutKey& layout_key,
                                                   const std::string& previous_address);
  // Abandons the requests in progress, as a crash would.
  virtual ~ApiService() = default;

  // Returns "HOST:PORT", where clients reach it.
  virtual std::string GetAddress() const = 0;
};

}  // namespace walbd::api

#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "io/uring_loop.h"
#include "metadata/key_value_store.h"

namespace walbd {

struct EtcdOptions {
  std::vector<std::string> endpoints;  // "http://HOST:PORT" or "https://HOST:PORT".
  Duration request_timeout = 5s;       // For each endpoint that a request tries.
  // PEM files for https endpoints. Empty for the system's CAs and for no client certificate.
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
};

// Returns a client of etcd's JSON gateway that runs on `loop`. It connects on first use, moves to
// the next endpoint when one fails, and ignores proxy environment variables. Fails with
// kInvalidArgument if there is no endpoint or one is malformed.
Result<std::unique_ptr<KeyValueStore>> CreateEtcdClient(UringLoop& loop, EtcdOptions options);

}  // namespace walbd

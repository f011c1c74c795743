#pragma once

// A local cluster's gateways listen on a loopback port only with `dev up --nbd-tcp`, because every
// local user can connect to it. Release 0.1 always configured the port.

#include <filesystem>
#include <string>

#include "base/result.h"

namespace walbd {

// Adds `address` to, or removes it from, `gateway.listen` in the file `config_path`, and keeps
// every other setting. Returns whether the file changed. A file that is not valid is left to the
// gateway, which reports it.
Result<bool> SetNbdPort(const std::filesystem::path& config_path, const std::string& address,
                        bool is_open);

}  // namespace walbd

#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "io/endpoint.h"

namespace walbd::bench {

struct NbdUri {
  std::string export_name;
  Address server;
};

// An NBD export and the resolved address of its server.
struct NbdExport {
  std::string name;
  Endpoint server;
};

// Parses "nbd://HOST[:PORT][/NAME]" or "nbd+unix:///[NAME]?socket=PATH". NAME and PATH are
// percent-encoded.
Result<NbdUri> ParseNbdUri(std::string_view uri);
// Parses `uri` and resolves its host.
Result<NbdExport> ResolveNbdUri(std::string_view uri);

}  // namespace walbd::bench

#pragma once

// The text of the configuration files that `walbd cluster` and `walbd dev` write.

#include <cstdint>
#include <string>
#include <vector>

#include "io/address.h"

namespace walbd {

std::string FormatHostPort(const std::string& host, uint32_t port);
// A DNS name may resolve to a loopback address on its own host, so a server that is reached by name
// listens on every interface.
std::string GetListenHost(const std::string& host, const std::string& wildcard);
std::string QuoteForToml(const std::string& text);

std::string FormatClusterSection(uint64_t cluster_id, uint32_t initial_format_version,
                                 const std::vector<std::string>& endpoints);

// A member is the address for clients. Its peers connect to the next port.
std::string GetEtcdMemberName(size_t index);
std::vector<std::string> ListEtcdEndpoints(const std::vector<Address>& members);
// Its paths are relative to etcd's working directory.
std::string FormatEtcdConfig(uint64_t cluster_id, const std::vector<Address>& members, size_t index,
                             std::string_view data_directory = "data");

}  // namespace walbd

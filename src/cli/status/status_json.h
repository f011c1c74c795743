#pragma once

// The --json output. docs/cli.md lists its fields.

#include <string_view>

#include "cli/output.h"
#include "cli/status/diagnosis.h"
#include "controller/admin.h"
#include "controller/cluster_status.h"

namespace walbd {

Json ToJson(const StoreStatistics& statistics);
Json ToJson(const StoreStatus& store);
Json ToJson(const NodeStatus& node);
Json ToJson(const Registered<GatewayRecord>& gateway);
Json ToJson(const VolumeStatus& volume);
Json ToJson(const Problem& problem);
Json ToJson(const VolumeLayout& layout);
Json ToJson(const VerifyReport& report);

template <typename Element>
Json ToJson(const std::vector<Element>& elements) {
  Json array = Json::array();
  for (const Element& element : elements) array.push_back(ToJson(element));
  return array;
}

void PrintJson(const std::vector<VolumeStatus>& volumes);
// `format` and `gateways` are the values of the fields of those names.
void PrintClusterJson(const ClusterStatus& cluster, const Json& format, const Json& gateways);

// The JSON and the text output share it.
std::string_view GetReplicaStateName(const MemberStatus& member);

}  // namespace walbd

#include "tests/sim/checker/grant_history.h"

#include <algorithm>

namespace walbd::sim {

void GrantHistory::BeginGrant(const std::string& gateway_name) {
  Gateway& gateway = gateways_[gateway_name];
  ++gateway.running_grant_count;
  gateway.end_time = kNever;
}

void GrantHistory::FinishGrant(const std::string& gateway_name) {
  Gateway& gateway = gateways_[gateway_name];
  --gateway.running_grant_count;
  gateway.grant_finish_time = ++now_;
}

void GrantHistory::ConfirmEnd(const std::string& gateway_name, LogicalTime begin_time) {
  Gateway& gateway = gateways_[gateway_name];
  if (gateway.running_grant_count > 0 || gateway.grant_finish_time > begin_time) return;
  gateway.end_time = std::min(gateway.end_time, ++now_);
}

Status GrantHistory::CheckSuccess(const std::string& gateway_name, LogicalTime begin_time,
                                  std::string_view action) const {
  const auto gateway = gateways_.find(gateway_name);
  if (gateway == gateways_.end() || begin_time < gateway->second.end_time) return {};
  return MakeError(ErrorCode::kPermissionDenied, "P8: {} {} after its grant had ended",
                   gateway_name, action);
}

}  // namespace walbd::sim

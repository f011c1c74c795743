#pragma once

#include <map>
#include <string>
#include <string_view>

#include "base/result.h"
#include "tests/sim/checker/block_history.h"

namespace walbd::sim {

// Checks P8 for one volume: no request that a confined gateway sends after a confirmed end of its
// grant succeeds, until another command may have granted the volume. Commands may overlap.
class GrantHistory {
 public:
  // Returns a time for the `begin_time` of a session, a request or a command.
  LogicalTime AdvanceTime() { return ++now_; }

  // These enclose a command that may grant the volume, whether it succeeds or not.
  void BeginGrant(const std::string& gateway_name);
  void FinishGrant(const std::string& gateway_name);
  // Follows the success of a command that ends the grant.
  void ConfirmEnd(const std::string& gateway_name, LogicalTime begin_time);

  // `action` names the request that has succeeded, such as "wrote".
  Status CheckSuccess(const std::string& gateway_name, LogicalTime begin_time,
                      std::string_view action) const;

 private:
  struct Gateway {
    int running_grant_count = 0;
    LogicalTime grant_finish_time = 0;
    LogicalTime end_time = kNever;
  };

  LogicalTime now_ = 0;
  std::map<std::string, Gateway> gateways_;
};

}  // namespace walbd::sim

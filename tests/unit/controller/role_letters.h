#pragma once

#include <string_view>

namespace walbd {

// For tables of layouts: Voter, Learner, Outgoing and Joining, in the order of MemberRole.
inline constexpr std::string_view kRoleLetters = "VLOJ";

}  // namespace walbd

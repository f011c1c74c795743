#include <gtest/gtest.h>

#include "controller/assessment.h"

namespace walbd {
namespace {

// A node in maintenance has listed store 2 in place of the member's store 1.
TEST(UnlistedStoreTest, MemberIsLostOnlyOnceTheSuccessorHasAnswered) {
  const Member member{.replica_id = 7, .store = {1, "node0:1"}};
  const NodeRecord node{
      .name = "node0", .stores = {{.store = {2, "node0:1"}}}, .mode = {.is_in_maintenance = true}};
  const Topology topology({{node, true}});
  const auto get_condition = [&](uint64_t store_id, Result<GetStatusReply> reply) {
    Survey survey;
    survey.replies.emplace(store_id, std::move(reply));
    return ObserveMember(member, topology, survey).condition;
  };
  const auto timeout = MakeError(ErrorCode::kTimeout, "no reply");
  EXPECT_EQ(get_condition(2, GetStatusReply()), MemberCondition::kStoreLost);
  EXPECT_EQ(get_condition(2, timeout), MemberCondition::kUnreachable);
  // The survey began before the node's record changed.
  EXPECT_EQ(get_condition(1, timeout), MemberCondition::kUnreachable);
}

}  // namespace
}  // namespace walbd

#include "metadata/gateway_name.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "io/host_identity.h"
#include "metadata/registration.h"
#include "tests/unit/metadata/simulated_fixture.h"

namespace walbd {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class GatewayNameTest : public SimulatedFixture {
 protected:
  void StartHolder(const std::string& process) {
    holder_.emplace(loop_, store_, record_, process);
    Await(holder_->WaitUntilRegistered());
  }

  // Returns the error message, which is empty on success.
  std::string Claim(const GatewayRecord& record) {
    const TimePoint start_time = loop_.GetTime();
    const Status status = Await(ClaimGatewayName(reliable_store_, record, DescribeOwnProcess()));
    claim_duration_ = loop_.GetTime() - start_time;
    return status ? "" : status.error().message;
  }

  const GatewayRecord record_{"gateway0", {"unix:/run/nbd.sock"}};
  std::optional<Registration> holder_;
  Duration claim_duration_{};
};

TEST_F(GatewayNameTest, CloneOfARunningHostIsRefusedUntilTheLeaseEnds) {
  StartHolder("original 77 1 another-kernel");
  EXPECT_THAT(Claim(record_), AllOf(HasSubstr("process 77 on host original"),
                                    HasSubstr(fmt::format("process {} on host", getpid()))));
  holder_.reset();
  EXPECT_EQ(Claim(record_), "");
}

TEST_F(GatewayNameTest, ExitedProcessWhosePidIsReusedIsReplacedAtOnce) {
  StartHolder(fmt::format("host {} 1 {}", getpid(), ReadPidNamespaceId()));
  holder_.reset();
  EXPECT_EQ(Claim(record_), "");
  EXPECT_LT(claim_duration_, 100ms);
}

TEST_F(GatewayNameTest, FreeNameIsUsedWhileEtcdIsFull) {
  store_.ExceedQuota();
  EXPECT_TRUE(Await(ClaimGatewayName(store_, record_, DescribeOwnProcess())));
}

TEST_F(GatewayNameTest, UnidentifiedProcessKeepsItsNameUntilItsLeaseEnds) {
  StartHolder("");
  EXPECT_THAT(Claim({"gateway0", {"unix:/other.sock"}}), HasSubstr("unix:/run/nbd.sock"));
  EXPECT_THAT(Claim(record_), HasSubstr("a process at unix:/run/nbd.sock"));
  holder_.reset();
  EXPECT_EQ(Claim(record_), "");
}

}  // namespace
}  // namespace walbd

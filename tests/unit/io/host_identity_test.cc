#include "io/host_identity.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

namespace walbd {
namespace {

TEST(HostIdentityTest, FileIdFollowsTheFileAndNotThePath) {
  EXPECT_EQ(ReadFileId("/dev/."), ReadFileId("/dev"));
  EXPECT_NE(ReadFileId("/dev"), ReadFileId("/"));
  EXPECT_EQ(ReadFileId("/dev/null/absent"), "");
}

TEST(HostIdentityTest, ExitedProcessHasNoStartTimeEvenBeforeItIsReaped) {
  EXPECT_NE(ReadProcessStartTime(getpid()), "");
  const pid_t child = fork();
  if (child == 0) _exit(0);
  siginfo_t information{};
  ASSERT_EQ(waitid(P_PID, child, &information, WEXITED | WNOWAIT), 0);
  EXPECT_EQ(ReadProcessStartTime(child), "");
  ASSERT_EQ(waitpid(child, nullptr, 0), child);
  EXPECT_EQ(ReadProcessStartTime(child), "");
}

}  // namespace
}  // namespace walbd

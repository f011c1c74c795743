#include "launcher/process.h"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>

#include "config/files.h"
#include "tests/unit/cli/test_support.h"

namespace walbd {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class ProcessTest : public testing::Test {
 protected:
  void TearDown() override { EXPECT_TRUE(StopProcesses(specs_)); }

  ProcessSpec AddProcess(const std::string& name, std::vector<std::string> arguments) {
    std::filesystem::create_directory(directory_.GetPath() / name);
    return specs_.emplace_back(name, directory_.GetPath() / name, std::move(arguments));
  }

  static std::vector<StartedProcess> StartProcess(const ProcessSpec& spec) {
    std::vector<StartedProcess> started;
    EXPECT_EQ(GetErrorMessage(StartProcesses(std::span(&spec, 1), started)), "no error");
    return started;
  }

  static int GetTerminatingSignal(const StartedProcess& process) {
    int status = 0;
    EXPECT_EQ(waitpid(process.pid, &status, WNOHANG), process.pid);
    return WTERMSIG(status);
  }

 private:
  TemporaryDirectory directory_;
  std::vector<ProcessSpec> specs_;
};

TEST_F(ProcessTest, RunningProcessIsNotStartedAgain) {
  const ProcessSpec spec = AddProcess("sleeper", {"sleep", "600"});
  const pid_t pid = StartProcess(spec).at(0).pid;
  EXPECT_TRUE(StartProcess(spec).empty());
  EXPECT_EQ(ReadTextFile(spec.directory / "pid").value_or(""), fmt::format("{}\n", pid));
}

TEST_F(ProcessTest, ProcessStartsImmediatelyAfterSigkill) {
  const ProcessSpec spec = AddProcess("sleeper", {"sleep", "600"});
  for (int round = 0; round < 20; ++round) {
    const std::vector<StartedProcess> started = StartProcess(spec);
    ASSERT_EQ(started.size(), 1U);
    ASSERT_EQ(kill(started[0].pid, SIGKILL), 0);
  }
}

TEST_F(ProcessTest, StalePidFileSignalsNothing) {
  const ProcessSpec unrelated = AddProcess("unrelated", {"sleep", "600"});
  const ProcessSpec stopped = AddProcess("stopped", {"sleep", "600"});
  const pid_t unrelated_pid = StartProcess(unrelated).at(0).pid;
  StartProcess(stopped);
  ASSERT_TRUE(StopProcesses(std::span(&stopped, 1)));
  ASSERT_TRUE(WriteTextFile(stopped.directory / "pid", std::to_string(unrelated_pid)));

  EXPECT_TRUE(StopProcesses(std::span(&stopped, 1)));
  EXPECT_TRUE(IsProcessRunning(unrelated));
  EXPECT_EQ(StartProcess(stopped).size(), 1U);
}

TEST_F(ProcessTest, PausedProcessStopsWithSigterm) {
  const ProcessSpec spec = AddProcess("sleeper", {"sleep", "600"});
  const std::vector<StartedProcess> started = StartProcess(spec);
  ASSERT_EQ(kill(started.at(0).pid, SIGSTOP), 0);
  ASSERT_EQ(waitpid(started[0].pid, nullptr, WUNTRACED), started[0].pid);
  EXPECT_TRUE(StopProcesses(std::span(&spec, 1)));
  EXPECT_EQ(GetTerminatingSignal(started[0]), SIGTERM);
  EXPECT_FALSE(std::filesystem::exists(spec.directory / "pid"));
}

TEST_F(ProcessTest, ProcessThatIgnoresSigtermIsKilled) {
  const ProcessSpec spec = AddProcess("sleeper", {"sleep", "600"});
  const auto previous_handler = std::signal(SIGTERM, SIG_IGN);  // The child inherits it.
  const std::vector<StartedProcess> started = StartProcess(spec);
  std::signal(SIGTERM, previous_handler);
  EXPECT_TRUE(StopProcesses(std::span(&spec, 1), 10ms));
  EXPECT_EQ(GetTerminatingSignal(started.at(0)), SIGKILL);
}

TEST_F(ProcessTest, EarlyExitReportsOnlyTheNewLogLines) {
  const ProcessSpec spec = AddProcess("failing", {"sh", "-c", "echo port is in use; exit 3"});
  ASSERT_TRUE(WriteTextFile(spec.directory / "log", "earlier run\n"));
  EXPECT_THAT(GetErrorMessage(WaitUntilReady(StartProcess(spec), 600s)),
              AllOf(HasSubstr("failing exited with code 3"), HasSubstr("port is in use"),
                    Not(HasSubstr("earlier run"))));
}

TEST_F(ProcessTest, ProcessThatNeverNotifiesTimesOut) {
  const ProcessSpec spec = AddProcess("sleeper", {"sleep", "600"});
  EXPECT_THAT(GetErrorMessage(WaitUntilReady(StartProcess(spec), 10ms)),
              HasSubstr("sleeper did not become ready"));
}

TEST_F(ProcessTest, MissingExecutableIsNamed) {
  const ProcessSpec spec = AddProcess("missing", {"./no-such-executable"});
  std::vector<StartedProcess> started;
  EXPECT_THAT(GetErrorMessage(StartProcesses(std::span(&spec, 1), started)),
              HasSubstr("'./no-such-executable': No such file"));
  EXPECT_FALSE(IsProcessRunning(spec));
}

}  // namespace
}  // namespace walbd

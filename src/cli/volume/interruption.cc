#include "cli/volume/interruption.h"

#include <csignal>

namespace walbd {
namespace {

volatile std::sig_atomic_t received_signal = 0;

}  // namespace

void CatchInterruptions() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  struct sigaction action{};
  action.sa_handler = [](int number) { received_signal = number; };
  action.sa_flags = static_cast<int>(SA_RESETHAND);
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction previous{};
    sigaction(number, nullptr, &previous);
    if (previous.sa_handler != SIG_IGN) sigaction(number, &action, nullptr);  // As under nohup.
  }
}

Status CheckInterruption() {
  const int number = received_signal;
  if (number == 0) return {};
  return MakeError(ErrorCode::kUnavailable, "interrupted by signal {}", number);
}

}  // namespace walbd

#include "cli/log_sink.h"

#include <poll.h>
#include <spdlog/sinks/dist_sink.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <unistd.h>

#include <climits>
#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>

namespace walbd {
namespace {

// Only the first message of a stall waits.
constexpr int kWriteTimeoutMs = 100;
// A writable pipe takes PIPE_BUF bytes without blocking. The rest is for the time and the level.
constexpr size_t kMaxLineTextSize = PIPE_BUF - 128;

class DroppingSink final : public spdlog::sinks::dist_sink_mt {
 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    if (dropped_count_ > 0 && IsWritable()) {
      WriteLine({message.logger_name, spdlog::level::warn, ""},
                fmt::format("dropped {} log messages, because standard error was not writable",
                            std::exchange(dropped_count_, 0)));
    }
    const std::string_view text(message.payload.data(), message.payload.size());
    for (size_t offset = 0; offset < text.size(); offset += kMaxLineTextSize) {
      if (!IsWritable()) {
        ++dropped_count_;
        return;
      }
      WriteLine(message, text.substr(offset, kMaxLineTextSize));
    }
  }

 private:
  bool IsWritable() const {
    pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
    return ::poll(&request, 1, dropped_count_ == 0 ? kWriteTimeoutMs : 0) != 0;
  }

  void WriteLine(spdlog::details::log_msg message, std::string_view text) {
    message.payload = text;
    spdlog::sinks::dist_sink_mt::sink_it_(message);
  }

  uint64_t dropped_count_ = 0;
};

}  // namespace

spdlog::sink_ptr CreateLogSink() {
  auto sink = std::make_shared<DroppingSink>();
  sink->add_sink(std::make_shared<spdlog::sinks::stderr_color_sink_mt>());
  return sink;
}

}  // namespace walbd

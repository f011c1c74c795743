#pragma once

#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <memory>
#include <sstream>
#include <string>

namespace walbd::sim {

// Collects the warnings and errors that are logged while it exists. Construct it after the
// Scenario.
class WarningLog {
 public:
  WarningLog() {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "test", std::make_shared<spdlog::sinks::ostream_sink_st>(text_)));
    spdlog::default_logger()->set_level(spdlog::level::warn);
  }
  WarningLog(const WarningLog&) = delete;
  WarningLog& operator=(const WarningLog&) = delete;
  ~WarningLog() { spdlog::set_default_logger(previous_logger_); }

  std::string GetText() const { return text_.str(); }

 private:
  std::ostringstream text_;
  const std::shared_ptr<spdlog::logger> previous_logger_ = spdlog::default_logger();
};

}  // namespace walbd::sim

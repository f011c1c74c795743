#include "tests/sim/cluster/simulation_log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

namespace walbd::sim {
namespace {

class SimulationFlag final : public spdlog::custom_flag_formatter {
 public:
  explicit SimulationFlag(const Simulation& simulation) : simulation_(simulation) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    const Process* process = simulation_.GetRunningProcess();
    fmt::format_to(std::back_inserter(output), "{:11.6f} {:<11}",
                   std::chrono::duration<double>(simulation_.GetElapsedTime()).count(),
                   process != nullptr ? process->GetHost() : "-");
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<SimulationFlag>(simulation_);
  }

 private:
  const Simulation& simulation_;
};

}  // namespace

SimulationLog::SimulationLog(const Simulation& simulation) {
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<SimulationFlag>('*', simulation).set_pattern("%* %L %v");
  spdlog::set_formatter(std::move(formatter));
}

SimulationLog::~SimulationLog() { spdlog::set_pattern("%+"); }

}  // namespace walbd::sim

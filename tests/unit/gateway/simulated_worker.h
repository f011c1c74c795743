#pragma once

#include <memory>
#include <utility>

#include "gateway/export_router.h"
#include "tests/sim/runtime/process.h"

namespace walbd {

// An ExportWorker that shares the router's simulated process. Kill the process before destroying
// the worker if the simulation continues.
class SimulatedWorker final : public ExportWorker {
 public:
  SimulatedWorker(sim::Process& process, MemoryBudget& memory_budget, WriterFactory create_writer)
      : process_(process), table_(process, memory_budget, std::move(create_writer)) {}

  void Post(Callback<ExportTable&> function) override {
    process_.Post([this, function = std::move(function)]() mutable { function(table_); });
  }

  void PostWithStream(std::unique_ptr<Stream> stream,
                      Callback<ExportTable&, std::unique_ptr<Stream>> function) override {
    stream->SetHandler(nullptr);
    Post([stream = std::move(stream), function = std::move(function)](ExportTable& table) mutable {
      function(table, std::move(stream));
    });
  }

  void PostToRouter(Callback<> function) override { process_.Post(std::move(function)); }

 private:
  sim::Process& process_;
  ExportTable table_;
};

}  // namespace walbd

#pragma once

#include <memory>

#include "gateway/export_table.h"

namespace walbd {

// A thread that has an ExportTable. Callbacks run from an event loop, in the order of the calls.
class ExportWorker {
 public:
  virtual ~ExportWorker() = default;

  // Both are called on the router's thread, and run `function` on the worker's.
  virtual void Post(Callback<ExportTable&> function) = 0;
  // `function` gets a null stream if `stream` failed before it could be moved.
  virtual void PostWithStream(std::unique_ptr<Stream> stream,
                              Callback<ExportTable&, std::unique_ptr<Stream>> function) = 0;
  // Called on the worker's thread. Runs `function` on the router's.
  virtual void PostToRouter(Callback<> function) = 0;
};

}  // namespace walbd

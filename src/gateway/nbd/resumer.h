#pragma once

#include <absl/container/btree_set.h>

#include <string>

#include "gateway/export_provider.h"
#include "gateway/saved_connection.h"
#include "io/event_loop.h"

namespace walbd::nbd {

// Continues the NBD connections that the gateway's previous executable has saved.
class Resumer {
 public:
  // `provider` outlives the resumer. Destroying it closes the connections that have not resumed.
  Resumer(EventLoop& loop, ExportProvider& provider) : loop_(loop), provider_(provider) {}

  // Opens the connection's export again. Closes the connection if that fails, or if the volume is
  // not as SavedSession requires. The provider's volumes must be served by UringLoops.
  void ResumeConnection(SavedConnection saved);

  // Resumes when no saved connection to the volume of `export_name` is pending. A new connection
  // waits for that, because it may be the replacement of a saved one and must then close it.
  Task<> WaitForSavedConnections(std::string export_name);

  // Resumes when no saved connection is pending, or after `timeout`.
  Task<> WaitUntilResumed(Duration timeout);

 private:
  Task<> RunResumption(SavedConnection saved);
  Task<Status> OpenAndServe(SavedConnection& saved);

  EventLoop& loop_;
  ExportProvider& provider_;
  absl::btree_multiset<std::string> pending_volume_names_;
  Condition resumption_finished_{loop_};
  TaskGroup tasks_;
};

}  // namespace walbd::nbd

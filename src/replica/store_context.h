#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "io/event_loop.h"
#include "protocol/activity_messages.h"
#include "protocol/store_client.h"
#include "replica/background_scheduler.h"
#include "replica/replica_options.h"
#include "replica/scrub_progress.h"
#include "store/store.h"

namespace walbd {

// One start of a store's server. It is the same in every shard.
struct StoreRun {
  uint64_t id = 0;  // See AttachReply.
  StoreProgress initial_progress;
  std::shared_ptr<ScrubProgress> scrub_progress;
  std::shared_ptr<BackgroundBudget> budget;
};

// What the replicas of one shard share.
class StoreContext {
 public:
  StoreContext(EventLoop& loop, Store& store, const ReplicaOptions& options, const StoreRun& run);

  EventLoop& GetLoop() { return loop_; }
  Store& GetStore() { return store_; }
  StoreClient& GetPeers() { return peers_; }
  BackgroundScheduler& GetBackground() { return background_; }
  ScrubProgress& GetScrubProgress() { return *run_.scrub_progress; }
  RequestTotals& GetClientReads() { return client_reads_; }
  const LayoutKey& GetLayoutKey() const { return layout_key_; }
  const std::string& GetAddress() const { return address_; }  // See ReplicaOptions.
  uint64_t GetRunId() const { return run_.id; }
  StoreProgress GetInitialProgress() const { return run_.initial_progress; }

 private:
  EventLoop& loop_;
  Store& store_;
  const LayoutKey layout_key_;
  const std::string address_;
  const StoreRun run_;
  StoreClient peers_;
  BackgroundScheduler background_;
  RequestTotals client_reads_;
};

}  // namespace walbd

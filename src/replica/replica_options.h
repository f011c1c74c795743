#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"
#include "protocol/layout_signature.h"

namespace walbd {

class BackgroundBudget;
class WitnessService;

struct ReplicaOptions {
  LayoutKey layout_key{};
  std::string address;  // At which the store is registered. Empty if it is not.
  // An upper limit for the resyncs of one store. A node pools those of its stores in `budget`.
  std::optional<uint64_t> resync_bytes_per_second;
  // Replaces the rate that follows from `scrub_interval`. 0 disables the scrub.
  std::optional<uint64_t> scrub_bytes_per_second;
  // The time between the starts of two scrub passes over the store.
  Duration scrub_interval = std::chrono::weeks(1);
  // Shared by all threads of a node. If it is null, the server has a budget of its own.
  std::shared_ptr<BackgroundBudget> budget;
  // Handles a MergeCertificatesRequest. Optional.
  std::function<void(std::string_view list_text)> merge_certificates;
  WitnessService* witness = nullptr;  // Optional. It outlives the server.
};

}  // namespace walbd

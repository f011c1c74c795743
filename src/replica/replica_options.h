#pragma once

#include <cstdint>
#include <functional>
#include <string_view>

#include "base/units.h"
#include "protocol/layout_signature.h"

namespace walbd {

class WitnessService;

struct ReplicaOptions {
  LayoutKey layout_key{};
  // Rate limits of one store's background work.
  uint64_t resync_bytes_per_second = 400 * kMiB;
  uint64_t scrub_bytes_per_second = 16 * kMiB;  // 0 disables the scrub.
  // The least time between the starts of two scrub passes over the store.
  Duration scrub_interval = std::chrono::hours(24);
  // Handles a MergeCertificatesRequest. Optional.
  std::function<void(std::string_view list_text)> merge_certificates;
  WitnessService* witness = nullptr;  // Optional. It outlives the server.
};

}  // namespace walbd

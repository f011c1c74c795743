#pragma once

#include <cstdint>

#include "store/store_core.h"

namespace walbd {

// Implements ReplicaLog::VerifyChecksumPages.
class PageVerifier {
 public:
  PageVerifier(StoreCore& core, ReplicaRecord& replica) : core_(core), replica_(replica) {}

  void VerifyPages(uint64_t first_block, uint64_t end_block, Callback<> done) {
    tasks_.Spawn(RunVerifyPages(first_block, end_block, std::move(done)));
  }

 private:
  Task<> RunVerifyPages(uint64_t first_block, uint64_t end_block, Callback<> done);
  Task<> RewriteChecksums(uint32_t logical_index);

  StoreCore& core_;
  ReplicaRecord& replica_;
  TaskGroup tasks_;
};

}  // namespace walbd

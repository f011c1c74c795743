#include "tests/sim/cluster/workload.h"

#include <algorithm>

namespace walbd::sim {

Workload::Workload(Session& session, const WorkloadOptions& options)
    : session_(session),
      options_(options),
      random_(session.GetProcess().GenerateRandom()),
      submit_timer_(session.GetProcess(), [this] { SubmitRequests(); }),
      background_timer_(session.GetProcess(),
                        [this] { AddRequests(remaining_count_ == 0 ? 1 : 0); }) {
  session_.SetAttachHandler([this] { submit_timer_.Defer(); });
}

void Workload::AddRequests(uint64_t count) {
  if (session_.HasEnded()) return;
  remaining_count_ += count;
  submit_timer_.Defer();
  if (options_.background_interval) background_timer_.Start(*options_.background_interval);
}

void Workload::RaiseLoadTo(uint64_t block_count) {
  const auto max_blocks = static_cast<double>(
      std::min(options_.max_request_blocks, session_.GetVolume().block_count / 2));
  const double mean_blocks = 1 + (options_.multi_block_probability * max_blocks / 4);
  const auto count = static_cast<uint64_t>(static_cast<double>(block_count) / mean_blocks) + 1;
  AddRequests(count - std::min(count, remaining_count_));
}

void Workload::Stop() {
  remaining_count_ = 0;
  background_timer_.Stop();
}

void Workload::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  if (!session_.HasEnded()) submit_timer_.Defer();
}

void Workload::SubmitRequests() {
  while (session_.IsAttached() && !is_paused_ && remaining_count_ > 0 &&
         session_.GetPendingCount() < options_.queue_depth) {
    --remaining_count_;
    session_.Submit(GenerateRequest(), [this] {
      // A client may submit from within a completion, or in a later iteration.
      if (random_.GenerateBool()) {
        SubmitRequests();
      } else {
        submit_timer_.StartOrKeepEarlier(Duration::zero());
      }
    });
  }
}

Request Workload::GenerateRequest() {
  Request request;
  if (options_.initial_read_count > 0 || random_.GenerateBool(options_.read_probability)) {
    if (options_.initial_read_count > 0) --options_.initial_read_count;
    const bool is_query = random_.GenerateBool(options_.allocation_query_probability);
    request.kind = is_query ? RequestKind::kGetAllocation : RequestKind::kRead;
  } else if (random_.GenerateBool(options_.zero_probability)) {
    request.kind = RequestKind::kWriteZeroes;
  }
  const uint64_t volume_blocks = session_.GetBlockCount();
  const uint64_t first_block =
      random_.GenerateBelow(random_.GenerateBool(options_.hot_probability)
                                ? std::min(options_.hot_block_count, volume_blocks)
                                : volume_blocks);
  uint64_t block_count = 1;
  const bool carries_data =
      request.kind == RequestKind::kWrite || request.kind == RequestKind::kRead;
  if (random_.GenerateBool(options_.multi_block_probability) || !carries_data) {
    const uint64_t limit = carries_data || random_.GenerateBool(1 - options_.long_range_probability)
                               ? options_.max_request_blocks
                               : volume_blocks;
    block_count = random_.GenerateLogUniform(1, std::min(limit, volume_blocks - first_block));
  }
  request.cells = CellRange::FromBlocks(first_block, block_count);
  if (random_.GenerateBool(options_.unaligned_probability)) {
    request.cells.begin += random_.GenerateBelow(kCellsPerBlock);
    request.cells.end -=
        random_.GenerateBelow(std::min(kCellsPerBlock, request.cells.end - request.cells.begin));
  }
  return request;
}

}  // namespace walbd::sim

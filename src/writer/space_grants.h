#pragma once

#include <cstdint>
#include <roaring/roaring.hh>
#include <vector>

#include "protocol/writer_messages.h"

namespace walbd {

// One member's answers to the SpaceRequests since it began to follow the writer. The three sets of
// logical extent indexes are disjoint.
class SpaceGrants {
 public:
  bool IsGranted(BlockRange blocks) const {
    return granted_.containsRange(GetFirstExtentIndex(blocks), GetEndExtentIndex(blocks));
  }
  bool HasRefusals() const { return !refused_.isEmpty(); }

  // Adds to `request` the extents of `blocks` that are not requested, granted or refused.
  void AddToRequest(BlockRange blocks, SpaceRequest& request) {
    for (uint32_t index = GetFirstExtentIndex(blocks); index < GetEndExtentIndex(blocks); ++index) {
      if (request.extent_indexes.size() < kMaxSpaceRequestExtents && !granted_.contains(index) &&
          !refused_.contains(index) && requested_.addChecked(index)) {
        request.extent_indexes.push_back(index);
      }
    }
  }
  void RecordReply(const SpaceReply& reply) {
    for (const uint32_t index : reply.granted_indexes) {
      if (requested_.removeChecked(index)) granted_.add(index);
    }
    for (const uint32_t index : reply.refused_indexes) {
      if (requested_.removeChecked(index)) refused_.add(index);
    }
  }
  void ForgetRefusals() { refused_ = {}; }
  // A zero entry for `blocks` has been numbered, and may free their extents.
  void RecordDiscard(BlockRange blocks) {
    for (Roaring* indexes : {&granted_, &requested_}) {
      roaring_bitmap_remove_range(&indexes->roaring, GetFirstExtentIndex(blocks),
                                  GetEndExtentIndex(blocks));
    }
  }

 private:
  Roaring requested_;
  Roaring granted_;
  Roaring refused_;
};

}  // namespace walbd

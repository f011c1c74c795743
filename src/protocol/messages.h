#pragma once

#include <cstdint>
#include <variant>

#include "protocol/activity_messages.h"
#include "protocol/admin_messages.h"
#include "protocol/catalog_messages.h"
#include "protocol/format_version.h"
#include "protocol/shard_routing.h"
#include "protocol/snapshot_messages.h"
#include "protocol/writer_messages.h"

namespace walbd {

inline constexpr uint32_t kWireVersion = 1;

// The first message of a client. A store that is not the one named answers with an ErrorReply. The
// frame header, this message and ErrorReply are the same in every wire version.
//
// The frame's tag is the highest format version that the client supports, or 0 for version 1.
struct Hello {
  uint32_t wire_version = kWireVersion;
  uint64_t cluster_id = 0;
  uint64_t store_id = 0;
  uint8_t shard_index = 0;  // Of the shard that serves the connection. See ShardRedirect.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.wire_version, self.cluster_id, self.store_id);
  }
  static void VisitExtensions(auto& self, auto& visit) { visit(65, self.shard_index); }
};

struct Heartbeat {
  static void VisitFields(auto& /*self*/, auto& /*visit*/) {}
};

// A message's index in this list is its type on the wire. Add new types at the end.
using Message = std::variant<
    Hello, ErrorReply, Heartbeat, DoneReply, AttachRequest, AttachReply, Rejection, FollowRequest,
    AppendRequest, CatchUpRequest, MarkRequest, Progress, ReadRequest, DataReply, AllocationReply,
    DetachRequest, CreateReplicaRequest, DeleteReplicaRequest, SetLayoutRequest, GetLayoutRequest,
    GetLayoutReply, GetStatusRequest, GetStatusReply, ListBlocksRequest, ListBlocksReply,
    ReadBlocksRequest, ReadBlocksReply, HashBlocksRequest, HashBlocksReply, FetchEntriesRequest,
    FetchEntriesReply, VolumeActivity, GetActivityRequest, StoreActivity, ProgressReceipt,
    PrepareDeletionRequest, MergeCertificatesRequest, GetWitnessRequest, GetWitnessReply,
    SaveTombstoneRequest, ReadDoubtfulBlockRequest, ReadDoubtfulBlockReply,
    AcceptDoubtfulBlockRequest, ShardRedirect, WriterLayout, ListSnapshotsRequest,
    ListSnapshotsReply, ListSnapshotChangesRequest, ReadSnapshotRequest, ListSnapshotBlocksRequest,
    GetAncestorTicketRequest, AncestorTicket, SpaceRequest, SpaceReply>;

}  // namespace walbd

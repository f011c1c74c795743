#pragma once

// Which certificate roles may send which messages to a store. replica/access_control.h limits a
// confined gateway further.

#include <array>
#include <concepts>
#include <cstddef>
#include <variant>

#include "io/role.h"
#include "io/stream.h"
#include "protocol/messages.h"

namespace walbd {

inline constexpr RoleSet kStoreClientRoles = {Role::kAdmin, Role::kController, Role::kNode,
                                              Role::kGateway};

inline constexpr AuthenticationOptions kStoreClientAuthentication = {
    .accepted_roles = {Role::kNode}, .protocol = "walbd", .allows_local_plaintext = true};
inline constexpr AuthenticationOptions kStoreServerAuthentication = {
    .is_server = true,
    .accepted_roles = kStoreClientRoles,
    .protocol = "walbd",
    .allows_local_plaintext = true};

template <typename T, typename... Candidates>
concept AnyOf = (std::same_as<T, Candidates> || ...);

// A type that is added to Message does not compile until it is listed here.
template <typename T>
consteval RoleSet GetSenderRoles() {
  if constexpr (AnyOf<T, Hello, Heartbeat, GetStatusRequest, ReadBlocksRequest, ReadSnapshotRequest,
                      ListSnapshotBlocksRequest>) {
    return kStoreClientRoles;
  } else if constexpr (AnyOf<T, AttachRequest, FollowRequest, AppendRequest, CatchUpRequest,
                             MarkRequest, ReadRequest, DetachRequest, VolumeActivity, WriterLayout,
                             GetLayoutRequest, GetAncestorTicketRequest, SpaceRequest>) {
    return {Role::kAdmin, Role::kController, Role::kGateway};
  } else if constexpr (AnyOf<T, ListBlocksRequest, HashBlocksRequest, FetchEntriesRequest,
                             ListSnapshotsRequest, ListSnapshotChangesRequest>) {
    return {Role::kAdmin, Role::kController, Role::kNode};
  } else if constexpr (AnyOf<T, CreateReplicaRequest, DeleteReplicaRequest, SetLayoutRequest,
                             GetActivityRequest, PrepareDeletionRequest, MergeCertificatesRequest,
                             GetWitnessRequest, SaveTombstoneRequest>) {
    return {Role::kAdmin, Role::kController};
  } else if constexpr (AnyOf<T, ReadDoubtfulBlockRequest, AcceptDoubtfulBlockRequest>) {
    return {Role::kAdmin};
  } else {
    static_assert(AnyOf<T, ErrorReply, DoneReply, AttachReply, Rejection, Progress, DataReply,
                        AllocationReply, GetLayoutReply, GetStatusReply, ListBlocksReply,
                        ReadBlocksReply, HashBlocksReply, ReadDoubtfulBlockReply, FetchEntriesReply,
                        StoreActivity, ProgressReceipt, GetWitnessReply, ListSnapshotsReply,
                        ShardRedirect, AncestorTicket, SpaceReply>,
                  "list the message with the roles that may send it, or here if only stores do");
    return {};
  }
}

inline bool MaySend(Role role, const Message& message) {
  static constexpr auto kSenderRoles =
      []<typename... Types>(std::type_identity<std::variant<Types...>>) {
        return std::array{GetSenderRoles<Types>()...};
      }(std::type_identity<Message>());
  return kSenderRoles[message.index()].Contains(role);
}

}  // namespace walbd

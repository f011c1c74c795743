#include "replica/ancestor_access.h"

#include <algorithm>
#include <string>

#include "base/codec.h"
#include "protocol/layout_signature.h"

namespace walbd {
namespace {

struct TicketStatement {
  // Every other signed statement has a nonzero id in one of these two positions.
  uint64_t first_separator = 0;
  uint64_t second_separator = 0;
  uint64_t volume_id = 0;
  uint64_t snapshot_id = 0;
  uint64_t expiry_unix_time_s = 0;
  std::string gateway_name;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.first_separator, self.second_separator, self.volume_id, self.snapshot_id,
          self.expiry_unix_time_s, self.gateway_name);
  }
};

LayoutSignature SignTicket(const ReplicaCore& signer, const PeerIdentity& peer, uint64_t volume_id,
                           uint64_t snapshot_id, uint64_t expiry_unix_time_s) {
  const TicketStatement statement{.volume_id = volume_id,
                                  .snapshot_id = snapshot_id,
                                  .expiry_unix_time_s = expiry_unix_time_s,
                                  .gateway_name = peer.name};
  return SignBytes(Encode(statement), signer.context.GetLayoutKey());
}

}  // namespace

Result<AncestorTicket> IssueAncestorTicket(const PeerIdentity& peer, const ReplicaCore& clone,
                                           uint64_t snapshot_id) {
  const VolumeLayout& layout = clone.metadata.layout;
  const std::vector<Ancestor>& ancestors = layout.settings.clone.ancestors;
  const auto ancestor = std::ranges::find(ancestors, snapshot_id, &Ancestor::snapshot_id);
  if (ancestor == ancestors.end()) {
    return MakeError(ErrorCode::kNotFound, "volume {} does not inherit from snapshot {:016x}",
                     layout.name, snapshot_id);
  }
  const uint64_t expiry_unix_time_s = (clone.loop.GetUnixTime() + kAncestorTicketLifetime) / 1s;
  return AncestorTicket{expiry_unix_time_s, SignTicket(clone, peer, ancestor->volume_id,
                                                       snapshot_id, expiry_unix_time_s)};
}

bool IsTicketValid(const AncestorTicket& ticket, const PeerIdentity& peer,
                   const ReplicaCore& ancestor, uint64_t snapshot_id) {
  return static_cast<uint64_t>(ancestor.loop.GetUnixTime() / 1s) < ticket.expiry_unix_time_s &&
         AreSignaturesEqual(ticket.signature,
                            SignTicket(ancestor, peer, ancestor.metadata.layout.volume_id,
                                       snapshot_id, ticket.expiry_unix_time_s));
}

}  // namespace walbd

#include "gateway/saved_store_client.h"

#include <memory>
#include <utility>

#include "io/tls/revocation.h"

namespace walbd {

SavedStoreClient SaveStoreClient(UringLoop& loop, StoreClient& client, uint64_t key,
                                 std::vector<FileDescriptor>& descriptors) {
  StoreClient::IdleConnections idle = client.ReleaseIdleConnections();
  SavedStoreClient saved{.key = key, .next_tag = idle.next_tag};
  for (auto& [store, shard_index, stream] : idle.connections) {
    Result<DetachedStream> detached = loop.DetachStream(std::move(stream));
    if (!detached) continue;
    std::optional<tls::SavedClientSession> tls_session;
    if (detached->tls_session) {
      tls_session = tls::Session::SaveClient(std::move(detached->tls_session));
      if (!tls_session) continue;
    }
    saved.connections.push_back({.store = store,
                                 .shard_index = shard_index,
                                 .descriptor_index = static_cast<uint32_t>(descriptors.size()),
                                 .peer_certificate_id = FormatCertificateId(detached->peer),
                                 .tls_session = std::move(tls_session),
                                 .unconsumed_bytes = std::move(detached->unconsumed_bytes),
                                 .unsent_bytes = std::move(detached->unsent_bytes)});
    descriptors.push_back(std::move(detached->socket));
  }
  return saved;
}

void ResumeStoreClient(UringLoop& loop, SavedStoreClient& saved,
                       std::span<FileDescriptor> descriptors, StoreClient& client) {
  StoreClient::IdleConnections idle{.next_tag = saved.next_tag};
  for (SavedStoreConnection& connection : saved.connections) {
    const std::optional<PeerIdentity> peer = ParseCertificateId(connection.peer_certificate_id);
    if (!peer || connection.descriptor_index >= descriptors.size()) continue;
    DetachedStream detached{.socket = std::move(descriptors[connection.descriptor_index]),
                            .unconsumed_bytes = std::move(connection.unconsumed_bytes),
                            .unsent_bytes = std::move(connection.unsent_bytes),
                            .peer = *peer};
    if (connection.tls_session) {
      detached.tls_session = std::make_unique<tls::Session>(std::move(*connection.tls_session));
    }
    tls::TrackConnection(detached.socket, *peer);
    idle.connections.push_back(
        {connection.store, connection.shard_index, loop.AdoptStream(std::move(detached))});
    loop.CountEvent("gateway.store_connection_resumed");
  }
  client.AdoptConnections(std::move(idle));
}

}  // namespace walbd

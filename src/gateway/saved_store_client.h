#pragma once

// The idle connections of a StoreClient, as they cross a restart in place. See saved_connection.h.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "io/tls/session.h"
#include "io/uring_loop.h"
#include "protocol/store_client.h"

namespace walbd {

struct SavedStoreConnection {
  StoreAddress store;
  uint8_t shard_index = 0;
  uint32_t descriptor_index = 0;
  std::string peer_certificate_id;
  std::optional<tls::SavedClientSession> tls_session;
  std::vector<uint8_t> unconsumed_bytes;
  std::vector<uint8_t> unsent_bytes;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.store, self.shard_index, self.descriptor_index, self.peer_certificate_id,
          self.tls_session, self.unconsumed_bytes, self.unsent_bytes);
  }
};

struct SavedStoreClient {
  uint64_t key = 0;  // Identifies the client within its loop.
  uint64_t next_tag = 0;
  std::vector<SavedStoreConnection> connections;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.key, self.next_tag, self.connections);
  }
};

// Appends the sockets to `descriptors`. An idle connection that cannot be saved is closed.
SavedStoreClient SaveStoreClient(UringLoop& loop, StoreClient& client, uint64_t key,
                                 std::vector<FileDescriptor>& descriptors);

// Moves the connections out of `saved` and `descriptors`, into the unused `client`.
void ResumeStoreClient(UringLoop& loop, SavedStoreClient& saved,
                       std::span<FileDescriptor> descriptors, StoreClient& client);

}  // namespace walbd

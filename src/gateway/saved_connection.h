#pragma once

// A gateway that restarts in place passes its connections to its next executable
// (journal/gateway-restart.md). That may be a later release, so these structs only gain extensions.

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace walbd {

// What an NBD client assumes of its volume for as long as its connection is open.
struct SavedSession {
  uint64_t volume_id = 0;
  uint64_t size_bytes = 0;
  // 0 for a holder's session. Otherwise no other session may have followed this one.
  uint64_t plain_session_id = 0;
  bool is_read_only = false;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.volume_id, self.size_bytes, self.plain_session_id, self.is_read_only);
  }
};

// A client connection on a Unix socket that has no outstanding request.
struct SavedConnection {
  std::string export_name;
  bool is_vhost_user = false;
  SavedSession session;                     // Unused by vhost-user, whose clients reconnect anyway.
  std::vector<uint8_t> front_end_state;     // Its front end encodes it.
  std::vector<FileDescriptor> descriptors;  // The socket, and those that the state refers to.

  static void VisitFields(auto& self, auto& visit) {
    visit(self.export_name, self.is_vhost_user, self.session, self.front_end_state);
  }
};

// One I/O loop's connections to the stores. They spare the next executable a TLS handshake each.
struct SavedWorker {
  std::vector<uint64_t> volume_ids;         // Of the sessions that used them.
  std::vector<uint8_t> store_clients;       // LoopWorker encodes it.
  std::vector<FileDescriptor> descriptors;  // The sockets that `store_clients` describes.

  static void VisitFields(auto& self, auto& visit) { visit(self.volume_ids, self.store_clients); }
};

struct SavedGateway {
  std::vector<SavedConnection> connections;
  std::vector<SavedWorker> workers;
  // Everything that the connections of `workers` depend on. They are closed if it has changed.
  std::string store_connection_settings;

  static void VisitFields(auto& self, auto& visit) {
    visit(self.connections, self.workers, self.store_connection_settings);
  }
};

// Returns a file in memory that describes `saved`. It and the descriptors of `saved` stay open
// across an exec.
Result<FileDescriptor> WriteSavedGateway(const SavedGateway& saved);

// Takes the descriptors that `file`, a result of WriteSavedGateway, lists.
Result<SavedGateway> ReadSavedGateway(const FileDescriptor& file);

}  // namespace walbd

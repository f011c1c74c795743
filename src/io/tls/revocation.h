#pragma once

// The certificates that this process refuses, on every connection of every thread. Thread-safe.

#include <set>
#include <string>

#include "io/file_descriptor.h"
#include "io/peer_identity.h"

namespace walbd::tls {

// Whether `revoked_ids` has the certificate's id. The id "gateway" stands for all legacy gateways.
bool IsRevoked(const std::set<std::string>& revoked_ids, const PeerIdentity& identity);

// Refuses these certificates from now on, and shuts down their connections before it returns.
void RevokeCertificates(const std::set<std::string>& ids);
bool IsRevokedInProcess(const PeerIdentity& identity);

// Lets RevokeCertificates find an authenticated connection, for as long as `socket` keeps its
// number. It shuts the connection down at once if `peer` is already revoked.
void TrackConnection(const FileDescriptor& socket, PeerIdentity peer);

}  // namespace walbd::tls

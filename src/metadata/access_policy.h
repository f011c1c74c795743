#pragma once

// What each role may do in etcd, which takes a certificate's common name for the user's name.
// Administrators and controllers may do anything. Nodes and gateways may read every key, and write
// under their prefixes below. A named gateway has a user of its own, which may write only the key
// of its name under each, and may not read the audit log or the stores' progress. Other roles have
// no user.

#include <array>
#include <string_view>

#include "base/result.h"
#include "base/task.h"
#include "base/units.h"
#include "io/role.h"
#include "metadata/certificate_list.h"
#include "metadata/etcd_transport.h"
#include "metadata/key_value_store.h"
#include "metadata/keys.h"

namespace walbd {

struct WriteGrant {
  Role role;
  const char* key_prefix;
};

inline constexpr std::array kWriteGrants = {
    WriteGrant{Role::kNode, keys::kNodePrefix},
    WriteGrant{Role::kNode, keys::kLiveNodePrefix},
    WriteGrant{Role::kNode, keys::kProgressPrefix},
    WriteGrant{Role::kNode, keys::kPublisherPrefix},
    WriteGrant{Role::kNode, keys::kCertificatePrefix},
    WriteGrant{Role::kNode, keys::kUnconfirmed},
    WriteGrant{Role::kGateway, keys::kGatewayLossReportPrefix},
    WriteGrant{Role::kGateway, keys::kGatewayPrefix},
    WriteGrant{Role::kGateway, keys::kLiveGatewayPrefix},
    WriteGrant{Role::kGateway, keys::kGatewayConflictPrefix},
};

inline constexpr RoleSet kUnrestrictedRoles = {Role::kAdmin, Role::kController};

// How long a controller may take to create a new gateway's user, or to restore it after a loss.
inline constexpr Duration kEnrollmentTimeout = 20s;

// It tests the message, because a failed TLS handshake also has the code kPermissionDenied.
inline bool IsDeniedByEtcd(const Error& error) {
  return error.message.contains("etcdserver: permission denied");
}

// Creates etcd's missing users, deletes those of revoked gateway certificates, and enables
// authentication. It is idempotent. The process has one of kUnrestrictedRoles, and `store` is a
// client of the etcd that `options` names.
Task<Status> ApplyAccessPolicy(KeyValueStore& store, EtcdOptions options,
                               CertificateList certificates = {});

// Runs on each node. If etcd has lost its data and no controller initializes it, the first live
// node applies the policy, which etcd permits while its authentication is off. It never returns.
Task<> RestoreLostAccessPolicy(KeyValueStore& store, EtcdOptions options, std::string node_name);

}  // namespace walbd

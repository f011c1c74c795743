#pragma once

// Which certificates were issued, and which are revoked. It is a set of
// entries that only grows, so any two copies merge by union: etcd's, each store's and the cluster
// directory's. An entry is one of these, with the ids of io/peer_identity.h:
//
//   issued/ID          The certificate exists. Release 0.2 listed only those of gateways.
//   replaced/OLD/NEW   OLD is to be revoked once its gateway runs with NEW.
//   revoked/ID
//
// Entries of any other form are kept, and ignored.

#include <array>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "io/peer_identity.h"
#include "metadata/key_value_store.h"

namespace walbd {

// The etcd user of all legacy gateways. As an id, it stands for all their certificates.
inline constexpr std::string_view kLegacyGatewayUser = GetRoleName(Role::kGateway);

// etcd checks no revocation, so the certificates of its members are not listed.
inline constexpr std::array kRevocableRoles = {Role::kGateway,    Role::kAdmin,
                                               Role::kController, Role::kNode,
                                               Role::kNbdClient,  Role::kProvisioner};

class CertificateList {
 public:
  // The text has one entry on each line.
  static CertificateList Parse(std::string_view text);
  std::string Format() const;
  // Returns what a store keeps: all entries if they fit in StoreProperty::kRevocations, and
  // otherwise only the revocations, which may still be too large.
  std::string FormatForStore() const;

  void AddIssued(const PeerIdentity& certificate);
  void AddRevoked(std::string_view id);
  // Makes `gateway` replace the other unrevoked certificates that were issued for its name.
  void AddReplacement(const PeerIdentity& gateway);
  void Merge(const CertificateList& other);

  // Returns the issued certificates, the revoked ones too. An empty `name` selects every name.
  std::vector<PeerIdentity> ListIssued(std::string_view name = "",
                                       Role role = Role::kGateway) const;
  std::vector<PeerIdentity> ListUnrevoked(std::string_view name = "",
                                          Role role = Role::kGateway) const;
  bool IsReplacedBy(const PeerIdentity& old_certificate, const PeerIdentity& new_certificate) const;
  bool IsRevoked(const PeerIdentity& identity) const;
  const std::set<std::string>& GetRevokedIds() const { return revoked_ids_; }

  const std::set<std::string>& GetEntries() const { return entries_; }
  // Returns the entries that `other` lacks.
  CertificateList Subtract(const CertificateList& other) const;
  bool IsEmpty() const { return entries_.empty(); }
  // The CRC32C of FormatForStore. A process reports it to confirm that it has applied the list.
  uint32_t ComputeDigest() const;

 private:
  void AddEntry(const std::string& entry);

  std::set<std::string> entries_;
  std::set<std::string> revoked_ids_;
};

struct RecordedCertificates {
  CertificateList list;
  Revision revision = 0;  // Of the store, when it was read.
};

Task<Result<RecordedCertificates>> ReadCertificates(KeyValueStore& store);
// Fails with kPermissionDenied if etcd has a revocation of `identity`, which is not a legacy
// gateway.
Task<Status> CheckIsNotRevoked(KeyValueStore& store, PeerIdentity identity);
// Adds the entries of `list` that etcd lacks, and returns the union.
Task<Result<RecordedCertificates>> MergeCertificates(KeyValueStore& store, CertificateList list);

}  // namespace walbd

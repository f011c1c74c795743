#include "metadata/certificate_list.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/checksum.h"
#include "io/tls/revocation.h"
#include "metadata/keys.h"
#include "store/store_property.h"

namespace walbd {
namespace {

constexpr std::string_view kIssuedPrefix = "issued/";
constexpr std::string_view kRevokedPrefix = "revoked/";
constexpr Duration kConflictRetryInterval = 500ms;

std::string FormatReplacement(const PeerIdentity& old_certificate,
                              const PeerIdentity& new_certificate) {
  return fmt::format("replaced/{}/{}", FormatCertificateId(old_certificate),
                     FormatCertificateId(new_certificate));
}

// Fails with kConflict if another process is writing the same entries. In descending order a
// `revoked/` entry precedes the `issued/` one, so a revoked user is never created again.
Task<Status> WriteEntries(KeyValueStore& store, const std::set<std::string>& entries) {
  for (auto entry = entries.rbegin(); entry != entries.rend();) {
    Transaction transaction;
    for (; entry != entries.rend() && transaction.mutations.size() < kMaxTransactionSize; ++entry) {
      transaction.mutations.push_back({keys::kCertificatePrefix + *entry, ""});
    }
    transaction.comparisons.push_back({transaction.mutations.front().key, 0});
    const Result<Revision> written = co_await store.Commit(std::move(transaction));
    if (!written) co_return std::unexpected(written.error());
  }
  co_return Status();
}

}  // namespace

CertificateList CertificateList::Parse(std::string_view text) {
  const std::vector<std::string> lines = absl::StrSplit(std::string(text), '\n', absl::SkipEmpty());
  CertificateList list;
  for (const std::string& line : lines) list.AddEntry(line);
  return list;
}

std::string CertificateList::Format() const {
  std::string text;
  for (const std::string& entry : entries_) text.append(entry).append("\n");
  return text;
}

std::string CertificateList::FormatForStore() const {
  std::string text = Format();
  if (text.size() <= GetMaxPropertySize(StoreProperty::kRevocations)) return text;
  CertificateList revocations;
  for (const std::string& id : revoked_ids_) revocations.AddRevoked(id);
  return revocations.Format();
}

void CertificateList::AddEntry(const std::string& entry) {
  entries_.insert(entry);
  if (entry.starts_with(kRevokedPrefix)) revoked_ids_.insert(entry.substr(kRevokedPrefix.size()));
}

void CertificateList::AddIssued(const PeerIdentity& certificate) {
  AddEntry(std::string(kIssuedPrefix) + FormatCertificateId(certificate));
}

void CertificateList::AddRevoked(std::string_view id) {
  AddEntry(std::string(kRevokedPrefix).append(id));
}

void CertificateList::AddReplacement(const PeerIdentity& gateway) {
  for (const PeerIdentity& other : ListUnrevoked(gateway.name, gateway.role)) {
    if (other != gateway) AddEntry(FormatReplacement(other, gateway));
  }
  AddIssued(gateway);
}

void CertificateList::Merge(const CertificateList& other) {
  for (const std::string& entry : other.entries_) AddEntry(entry);
}

std::vector<PeerIdentity> CertificateList::ListIssued(std::string_view name, Role role) const {
  const std::string prefix = fmt::format("{}{}:{}", kIssuedPrefix, GetRoleName(role), name);
  std::vector<PeerIdentity> gateways;
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->starts_with(prefix); ++entry) {
    const std::optional<PeerIdentity> gateway =
        ParseCertificateId(entry->substr(kIssuedPrefix.size()));
    if (gateway && (name.empty() || gateway->name == name)) gateways.push_back(*gateway);
  }
  return gateways;
}

std::vector<PeerIdentity> CertificateList::ListUnrevoked(std::string_view name, Role role) const {
  std::vector<PeerIdentity> gateways = ListIssued(name, role);
  std::erase_if(gateways, [this](const PeerIdentity& gateway) { return IsRevoked(gateway); });
  return gateways;
}

bool CertificateList::IsReplacedBy(const PeerIdentity& old_certificate,
                                   const PeerIdentity& new_certificate) const {
  return entries_.contains(FormatReplacement(old_certificate, new_certificate));
}

bool CertificateList::IsRevoked(const PeerIdentity& identity) const {
  return tls::IsRevoked(revoked_ids_, identity);
}

CertificateList CertificateList::Subtract(const CertificateList& other) const {
  CertificateList difference;
  for (const std::string& entry : entries_) {
    if (!other.entries_.contains(entry)) difference.AddEntry(entry);
  }
  return difference;
}

uint32_t CertificateList::ComputeDigest() const {
  const std::string text = FormatForStore();
  return ComputeCrc32c({reinterpret_cast<const uint8_t*>(text.data()), text.size()});
}

Task<Result<RecordedCertificates>> ReadCertificates(KeyValueStore& store) {
  const Result<RangePage> page = co_await store.ReadPrefix(keys::kCertificatePrefix);
  if (!page) co_return std::unexpected(page.error());
  std::string text;
  for (const KeyValue& entry : page->entries) {
    text.append(entry.key, std::strlen(keys::kCertificatePrefix)).append("\n");
  }
  co_return RecordedCertificates{CertificateList::Parse(text), page->revision};
}

Task<Status> CheckIsNotRevoked(KeyValueStore& store, PeerIdentity identity) {
  const std::string id = FormatCertificateId(identity);
  const Result<KeyValue> entry =
      co_await store.Get(fmt::format("{}{}{}", keys::kCertificatePrefix, kRevokedPrefix, id));
  if (!entry) co_return std::unexpected(entry.error());
  if (entry->revision == 0) co_return Status();
  co_return MakeError(ErrorCode::kPermissionDenied, "the certificate {} is revoked", id);
}

// After a loss of etcd every store calls this at once. One of them writes the entries, and the
// others get a conflict and wait before they read the list again.
Task<Result<RecordedCertificates>> MergeCertificates(KeyValueStore& store, CertificateList list) {
  while (true) {
    Result<RecordedCertificates> recorded = co_await ReadCertificates(store);
    if (!recorded) co_return recorded;
    const CertificateList missing = list.Subtract(recorded->list);
    if (missing.IsEmpty()) co_return recorded;
    const Status written = co_await WriteEntries(store, missing.GetEntries());
    if (written) continue;
    if (written.error().code != ErrorCode::kConflict) co_return std::unexpected(written.error());
    co_await Sleep(store.GetLoop(), kConflictRetryInterval);
  }
}

}  // namespace walbd

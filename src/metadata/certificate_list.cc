#include "metadata/certificate_list.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "io/tls/revocation.h"
#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr std::string_view kIssuedPrefix = "issued/";
constexpr std::string_view kRevokedPrefix = "revoked/";

std::string FormatReplacement(const PeerIdentity& old_certificate,
                              const PeerIdentity& new_certificate) {
  return fmt::format("replaced/{}/{}", FormatCertificateId(old_certificate),
                     FormatCertificateId(new_certificate));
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

void CertificateList::AddEntry(const std::string& entry) {
  entries_.insert(entry);
  if (entry.starts_with(kRevokedPrefix)) revoked_ids_.insert(entry.substr(kRevokedPrefix.size()));
}

void CertificateList::AddIssued(const PeerIdentity& gateway) {
  AddEntry(std::string(kIssuedPrefix) + FormatCertificateId(gateway));
}

void CertificateList::AddRevoked(std::string_view id) {
  AddEntry(std::string(kRevokedPrefix).append(id));
}

void CertificateList::AddReplacement(const PeerIdentity& gateway) {
  for (const PeerIdentity& other : ListUnrevoked(gateway.name)) {
    if (other != gateway) AddEntry(FormatReplacement(other, gateway));
  }
  AddIssued(gateway);
}

void CertificateList::Merge(const CertificateList& other) {
  for (const std::string& entry : other.entries_) AddEntry(entry);
}

std::vector<PeerIdentity> CertificateList::ListIssued(std::string_view name) const {
  const std::string prefix = fmt::format("{}{}:{}", kIssuedPrefix, kLegacyGatewayUser, name);
  std::vector<PeerIdentity> gateways;
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->starts_with(prefix); ++entry) {
    const std::optional<PeerIdentity> gateway =
        ParseCertificateId(entry->substr(kIssuedPrefix.size()));
    if (gateway && (name.empty() || gateway->name == name)) gateways.push_back(*gateway);
  }
  return gateways;
}

std::vector<PeerIdentity> CertificateList::ListUnrevoked(std::string_view name) const {
  std::vector<PeerIdentity> gateways = ListIssued(name);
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
  const std::string text = Format();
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

// Every store does this at once after a loss of etcd. The comparison lets only the first one write.
Task<Result<RecordedCertificates>> MergeCertificates(KeyValueStore& store, CertificateList list) {
  while (true) {
    Result<RecordedCertificates> recorded = co_await ReadCertificates(store);
    if (!recorded) co_return recorded;
    const CertificateList missing = list.Subtract(recorded->list);
    if (missing.IsEmpty()) co_return recorded;
    // In reverse order a revocation precedes the issue, so a revoked user is never created again.
    Transaction transaction;
    for (auto entry = missing.GetEntries().rbegin();
         entry != missing.GetEntries().rend() && transaction.mutations.size() < kMaxTransactionSize;
         ++entry) {
      transaction.mutations.push_back({keys::kCertificatePrefix + *entry, ""});
    }
    transaction.comparisons.push_back({transaction.mutations.front().key, 0});
    const Result<Revision> written = co_await store.Commit(std::move(transaction));
    if (!written && written.error().code != ErrorCode::kConflict) {
      co_return std::unexpected(written.error());
    }
  }
}

}  // namespace walbd

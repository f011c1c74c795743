#include "metadata/access_policy.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "metadata/catalog.h"
#include "metadata/protobuf.h"

namespace walbd {
namespace {

// The field numbers of etcd's rpc.proto and auth.proto.
namespace field {
constexpr uint32_t kName = 1;  // Of the user or role that a request adds or changes.
constexpr uint32_t kUserOptions = 3;
constexpr uint32_t kNoPassword = 1;
constexpr uint32_t kGrantedRole = 2;
constexpr uint32_t kGrantedPermission = 2;
constexpr uint32_t kPermissionType = 1;
constexpr uint32_t kPermissionKey = 2;
constexpr uint32_t kPermissionRangeEnd = 3;
constexpr uint32_t kListedUsers = 2;
}  // namespace field

constexpr Duration kLossCheckInterval = 7s;  // Longer than a controller's.

enum class Permission : uint8_t { kRead = 0, kReadWrite = 2 };

// etcd's superuser role. It enables authentication only if a user of this name has it.
constexpr std::string_view kRootName = "root";

// What a named gateway may not read. Neither it nor a command on its host needs these keys.
constexpr std::array kPrefixesHiddenFromGateways = {keys::kAccessPolicyPrefix, keys::kAuditPrefix,
                                                    keys::kProgressPrefix, keys::kPublisherPrefix};
static_assert(std::ranges::is_sorted(kPrefixesHiddenFromGateways, std::less<std::string_view>()));

struct Request {
  const char* method;
  std::string body;
};

ProtobufBuilder FormatName(std::string_view name) {
  return ProtobufBuilder().AddBytes(field::kName, name);
}

// The requests that create one user. A role other than root has the name of its only user.
class Account {
 public:
  Account(std::string_view user, std::string_view role) : user_(user) {
    requests_.push_back({"Auth/RoleAdd", FormatName(role).Build()});
    requests_.push_back(
        {"Auth/UserAdd",
         FormatName(user)
             .AddMessage(field::kUserOptions, ProtobufBuilder().AddInteger(field::kNoPassword, 1))
             .Build()});
    requests_.push_back(
        {"Auth/UserGrantRole", FormatName(user).AddBytes(field::kGrantedRole, role).Build()});
  }

  void AllowPrefix(Permission type, const std::string& prefix) {
    AllowRange(type, prefix, GetPrefixEnd(prefix));
  }
  void AllowKey(const std::string& key) { AllowRange(Permission::kReadWrite, key, ""); }
  // Allows reading every key of walbd that is not under one of `prefixes`, which are sorted.
  void AllowReadsExcept(std::span<const char* const> prefixes) {
    std::string begin_key = keys::kRootPrefix;
    for (const char* prefix : prefixes) {
      AllowRange(Permission::kRead, begin_key, prefix);
      begin_key = GetPrefixEnd(prefix);
    }
    AllowRange(Permission::kRead, begin_key, GetPrefixEnd(keys::kRootPrefix));
  }

  const std::string& GetUser() const { return user_; }
  const std::vector<Request>& GetRequests() const { return requests_; }
  // Returns the key that records that all requests were applied. It contains their checksum, so
  // controllers of two releases do not overwrite each other's marker.
  std::string GetMarkerKey() const {
    std::string bytes;
    for (const Request& request : requests_) bytes += request.body;
    const ByteSpan span(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
    return fmt::format("{}{}/{:08x}", keys::kAccessPolicyPrefix, user_, ComputeCrc32c(span));
  }

 private:
  void AllowRange(Permission type, const std::string& begin_key, const std::string& end_key) {
    ProtobufBuilder permission;
    permission.AddInteger(field::kPermissionType, std::to_underlying(type))
        .AddBytes(field::kPermissionKey, begin_key)
        .AddBytes(field::kPermissionRangeEnd, end_key);
    requests_.push_back(
        {"Auth/RoleGrantPermission",
         FormatName(user_).AddMessage(field::kGrantedPermission, permission).Build()});
  }

  std::string user_;
  std::vector<Request> requests_;
};

std::vector<Account> ListAccounts(const CertificateList& certificates) {
  std::vector<Account> accounts;
  for (const std::string_view user :
       {kRootName, GetRoleName(Role::kAdmin), GetRoleName(Role::kController)}) {
    accounts.emplace_back(user, kRootName);
  }
  for (const Role role : {Role::kNode, Role::kGateway}) {
    Account& account = accounts.emplace_back(GetRoleName(role), GetRoleName(role));
    account.AllowPrefix(Permission::kRead, keys::kRootPrefix);
    for (const WriteGrant& grant : kWriteGrants) {
      if (grant.role == role) account.AllowPrefix(Permission::kReadWrite, grant.key_prefix);
    }
  }
  for (const PeerIdentity& gateway : certificates.ListIssued()) {
    if (gateway.IsLegacyGateway()) continue;
    Account& account = accounts.emplace_back(GetCommonName(gateway), GetCommonName(gateway));
    account.AllowReadsExcept(kPrefixesHiddenFromGateways);
    for (const WriteGrant& grant : kWriteGrants) {
      if (grant.role == Role::kGateway) account.AllowKey(grant.key_prefix + gateway.name);
    }
    account.AllowKey(keys::kGatewayReportPrefix + gateway.name);
  }
  return accounts;
}

bool IsNamedGatewayAccount(const Account& account) {
  return account.GetUser().starts_with(kLegacyGatewayUser) &&
         account.GetUser() != kLegacyGatewayUser;
}

Task<Result<std::set<std::string>>> ListUsers(EtcdTransport& transport) {
  const Result<std::string> reply =
      co_await transport.Call("Auth/UserList", "", EtcdTransport::Resend::kAlways);
  if (!reply) co_return std::unexpected(reply.error());
  std::set<std::string> users;
  try {
    protozero::pbf_reader reader(*reply);
    while (reader.next(field::kListedUsers, protozero::pbf_wire_type::length_delimited)) {
      users.insert(reader.get_string());
    }
  } catch (const protozero::exception& error) {
    co_return MakeError(ErrorCode::kUnavailable, "malformed reply from etcd: {}", error.what());
  }
  co_return users;
}

// Another process may be sending the same requests.
Task<Status> SendRequests(EtcdTransport& transport, std::vector<Request> requests) {
  for (const Request& request : requests) {
    const Result<std::string> reply =
        co_await transport.Call(request.method, request.body, EtcdTransport::Resend::kAlways);
    if (!reply && reply.error().code != ErrorCode::kAlreadyExists &&
        reply.error().code != ErrorCode::kNotFound) {
      co_return std::unexpected(reply.error());
    }
  }
  co_return Status();
}

Task<Status> CreateAccount(KeyValueStore& store, EtcdTransport& transport, const Account& account) {
  const Status sent = co_await SendRequests(transport, account.GetRequests());
  if (!sent) co_return sent;
  Transaction marker;
  marker.mutations.push_back({account.GetMarkerKey(), ""});
  const Result<Revision> recorded = co_await store.Commit(std::move(marker));
  if (!recorded) co_return std::unexpected(recorded.error());
  co_return Status();
}

// A process without `is_unrestricted` can create no user once authentication is enabled.
Task<Status> SynchronizeAccounts(KeyValueStore& store, EtcdOptions options,
                                 CertificateList certificates, bool is_unrestricted) {
  const Result<std::unique_ptr<EtcdTransport>> transport =
      EtcdTransport::Create(store.GetLoop(), options);
  if (!transport) co_return std::unexpected(transport.error());
  const Result<RangePage> markers = co_await store.ReadPrefix(keys::kAccessPolicyPrefix);
  if (!markers) co_return std::unexpected(markers.error());
  const Result<std::set<std::string>> users = co_await ListUsers(**transport);
  if (!users) co_return std::unexpected(users.error());

  std::vector<Account> accounts = ListAccounts(certificates);
  const auto is_revoked = [&certificates](const Account& account) {
    return account.GetUser().starts_with(kLegacyGatewayUser) &&
           certificates.GetRevokedIds().contains(account.GetUser());
  };
  std::vector<Request> deletions;
  for (const Account& account : accounts) {
    if (!is_revoked(account) || !users->contains(account.GetUser())) continue;
    deletions.push_back({"Auth/UserDelete", FormatName(account.GetUser()).Build()});
    deletions.push_back({"Auth/RoleDelete", FormatName(account.GetUser()).Build()});
  }
  Status status = co_await SendRequests(**transport, std::move(deletions));
  std::erase_if(accounts, is_revoked);
  std::erase_if(accounts, [&](const Account& account) {
    return users->contains(account.GetUser()) &&
           std::ranges::binary_search(markers->entries, account.GetMarkerKey(), {}, &KeyValue::key);
  });
  // Hundreds of gateways' users take a minute, for which etcd must not admit every certificate.
  const auto is_deferred = [is_unrestricted](const Account& account) {
    return is_unrestricted && IsNamedGatewayAccount(account);
  };
  for (const Account& account : accounts) {
    if (status && !is_deferred(account)) {
      status = co_await CreateAccount(store, **transport, account);
    }
  }
  // etcd 3.4 cannot be asked whether authentication is on, and this changes nothing if it is.
  std::vector<Request> enabling = {{"Auth/AuthEnable", ""}};
  if (status) status = co_await SendRequests(**transport, std::move(enabling));
  for (const Account& account : accounts) {
    if (status && is_deferred(account)) {
      status = co_await CreateAccount(store, **transport, account);
    }
  }
  co_return status;
}

// etcd cannot lose its data without ending every watch, and an idle watch costs no requests.
Task<> WaitForInterruption(KeyValueStore& store) {
  const Result<RangePage> page = co_await store.ReadPrefix(keys::kCluster);
  if (!page || page->entries.empty()) co_return;
  WatchHandler ignore_event = [](const WatchEvent& /*event*/) {};
  co_await store.Watch(keys::kCluster, page->revision, std::move(ignore_event));
}

Task<bool> IsFirstLiveNode(KeyValueStore& store, std::string node_name) {
  const Result<RangePage> page = co_await store.ReadPrefix(keys::kLiveNodePrefix);
  co_return page && !page->entries.empty() &&
      page->entries.front().key == keys::kLiveNodePrefix + node_name;
}

}  // namespace

Task<Status> ApplyAccessPolicy(KeyValueStore& store, EtcdOptions options,
                               CertificateList certificates) {
  return SynchronizeAccounts(store, std::move(options), std::move(certificates),
                             /*is_unrestricted=*/true);
}

// The cluster's id is recorded after the policy. It must be absent in two checks, between which a
// controller acts, and the nodes register and restore the certificate list.
Task<> RestoreLostAccessPolicy(KeyValueStore& store, EtcdOptions options, std::string node_name) {
  Catalog catalog(store);
  for (bool was_absent = false;;) {
    co_await Sleep(store.GetLoop(), kLossCheckInterval);
    const Result<uint64_t> cluster_id = co_await catalog.GetClusterId();
    const bool is_absent = !cluster_id && cluster_id.error().code == ErrorCode::kNotFound;
    const bool is_lost = std::exchange(was_absent, is_absent) && is_absent;
    if (cluster_id) co_await WaitForInterruption(store);
    if (!is_lost) continue;
    const bool is_first = co_await IsFirstLiveNode(store, node_name);
    if (!is_first) continue;
    const Result<RecordedCertificates> certificates = co_await ReadCertificates(store);
    if (!certificates) continue;
    const Status applied =
        co_await SynchronizeAccounts(store, options, certificates->list, /*is_unrestricted=*/false);
    if (applied) spdlog::warn("etcd has lost its data; this node has enabled its authentication");
  }
}

}  // namespace walbd

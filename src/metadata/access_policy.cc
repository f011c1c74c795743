#include "metadata/access_policy.h"

#include <string>
#include <vector>

#include "base/checksum.h"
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
}  // namespace field

enum class Permission : uint8_t { kRead = 0, kReadWrite = 2 };

// etcd's superuser role. It enables authentication only if a user of this name has it.
constexpr std::string_view kRootName = "root";

struct Request {
  const char* method;
  std::string body;
};

void AddRole(std::string_view name, std::vector<Request>& requests) {
  requests.push_back({"Auth/RoleAdd", ProtobufBuilder().AddBytes(field::kName, name).Build()});
}

void AddUser(std::string_view name, std::string_view role_name, std::vector<Request>& requests) {
  requests.push_back(
      {"Auth/UserAdd",
       ProtobufBuilder()
           .AddBytes(field::kName, name)
           .AddMessage(field::kUserOptions, ProtobufBuilder().AddInteger(field::kNoPassword, 1))
           .Build()});
  requests.push_back({"Auth/UserGrantRole", ProtobufBuilder()
                                                .AddBytes(field::kName, name)
                                                .AddBytes(field::kGrantedRole, role_name)
                                                .Build()});
}

void AddGrant(Role role, Permission type, const std::string& prefix,
              std::vector<Request>& requests) {
  ProtobufBuilder permission;
  permission.AddInteger(field::kPermissionType, std::to_underlying(type))
      .AddBytes(field::kPermissionKey, prefix)
      .AddBytes(field::kPermissionRangeEnd, GetPrefixEnd(prefix));
  requests.push_back(
      {"Auth/RoleGrantPermission", ProtobufBuilder()
                                       .AddBytes(field::kName, GetRoleName(role))
                                       .AddMessage(field::kGrantedPermission, permission)
                                       .Build()});
}

std::vector<Request> ListRequests() {
  std::vector<Request> requests;
  AddRole(kRootName, requests);
  for (const std::string_view user :
       {kRootName, GetRoleName(Role::kAdmin), GetRoleName(Role::kController)}) {
    AddUser(user, kRootName, requests);
  }
  for (const Role role : {Role::kNode, Role::kGateway}) {
    AddRole(GetRoleName(role), requests);
    AddUser(GetRoleName(role), GetRoleName(role), requests);
    AddGrant(role, Permission::kRead, keys::kRootPrefix, requests);
  }
  for (const auto& [role, prefix] : kWriteGrants) {
    AddGrant(role, Permission::kReadWrite, prefix, requests);
  }
  requests.push_back({"Auth/AuthEnable", ""});
  return requests;
}

// Each policy has a key of its own, so that controllers of two versions do not take turns.
std::string GetPolicyKey(const std::vector<Request>& requests) {
  std::string bytes;
  for (const Request& request : requests) bytes += request.body;
  return fmt::format("{}{:08x}", keys::kAccessPolicyPrefix,
                     ComputeCrc32c({reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size()}));
}

}  // namespace

Task<Status> ApplyAccessPolicy(KeyValueStore& store, EtcdOptions options) {
  const std::vector<Request> requests = ListRequests();
  const std::string key = GetPolicyKey(requests);
  const Result<KeyValue> applied = co_await store.Get(key);
  if (!applied) co_return std::unexpected(applied.error());
  if (applied->revision != 0) co_return Status();

  const Result<std::unique_ptr<EtcdTransport>> transport =
      EtcdTransport::Create(store.GetLoop(), options);
  if (!transport) co_return std::unexpected(transport.error());
  for (const Request& request : requests) {
    Task<Result<std::string>> call =
        (*transport)->Call(request.method, request.body, EtcdTransport::Resend::kAlways);
    const Result<std::string> reply = co_await std::move(call);
    if (!reply && reply.error().code != ErrorCode::kAlreadyExists) {
      co_return std::unexpected(reply.error());
    }
  }
  Transaction record;
  record.mutations.push_back({key, ""});
  const Result<Revision> recorded = co_await store.Commit(record);
  if (!recorded) co_return std::unexpected(recorded.error());
  co_return Status();
}

}  // namespace walbd

#include "controller/admin.h"
#include "metadata/keys.h"

namespace walbd {

Task<Status> RemoveGateway(ClusterAccess cluster, std::string name) {
  if (Status valid = ValidateName("gateway", name); !valid) co_return valid;
  const std::string key = keys::kGatewayPrefix + name;
  const Result<KeyValue> entry = co_await cluster.metadata.Get(key);
  if (!entry) co_return std::unexpected(entry.error());
  if (entry->revision == 0) {
    co_return MakeError(ErrorCode::kNotFound, "gateway {} is not registered", name);
  }
  Transaction transaction;
  transaction.comparisons.push_back({keys::kLiveGatewayPrefix + name, 0});
  transaction.mutations.push_back({key, std::nullopt});
  const Result<Revision> revision = co_await cluster.metadata.Commit(std::move(transaction));
  if (revision) co_return Status{};
  if (revision.error().code != ErrorCode::kConflict) co_return std::unexpected(revision.error());
  co_return MakeError(ErrorCode::kConflict,
                      "gateway {} is running, or its lease has not expired yet; stop it first",
                      name);
}

}  // namespace walbd

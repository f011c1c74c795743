#include "metadata/gateway_name.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <sstream>
#include <utility>

#include "io/host_identity.h"
#include "metadata/keys.h"
#include "metadata/node_name.h"
#include "metadata/registration.h"

namespace walbd {
namespace {

constexpr size_t kMaxConflictMessageSize = 1024;

struct GatewayProcess {
  explicit GatewayProcess(const std::string& text) {
    std::istringstream(text) >> host_name >> pid >> start_time >> pid_namespace_id;
  }

  bool HasExited() const {
    return !pid_namespace_id.empty() && pid_namespace_id == ReadPidNamespaceId() &&
           start_time != ReadProcessStartTime(pid);
  }

  std::string Describe(const GatewayRecord& record) const {
    const std::string text =
        pid == 0 ? "a process" : fmt::format("process {} on host {}", pid, host_name);
    return absl::Utf8SafeCHexEscape(
        fmt::format("{} at {}", text, fmt::join(record.nbd_addresses, ", ")));
  }

  std::string host_name;
  pid_t pid = 0;
  std::string start_time;
  std::string pid_namespace_id;
};

Task<Status> TryToClaimName(KeyValueStore& store, GatewayRecord record, std::string own_process) {
  const Result<KeyValue> live_entry = co_await CheckGatewayName(store, record, own_process);
  if (!live_entry) co_return std::unexpected(live_entry.error());
  const Result<LeaseId> lease_id = co_await store.GrantLease(kLeaseTimeToLive);
  if (!lease_id) co_return std::unexpected(lease_id.error());
  Transaction transaction;
  transaction.comparisons.push_back({live_entry->key, live_entry->revision});
  transaction.mutations.push_back({live_entry->key, own_process, *lease_id});
  const Result<Revision> revision = co_await store.Commit(std::move(transaction));
  if (revision) co_return Status();
  const ErrorCode code = revision.error().code;
  if (code != ErrorCode::kConflict && code != ErrorCode::kNotFound) {
    co_return std::unexpected(revision.error());
  }
  co_return MakeError(ErrorCode::kUnavailable, "{}", revision.error().message);
}

}  // namespace

std::string DescribeOwnProcess() {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  ::gethostname(host_name.data(), HOST_NAME_MAX);
  return fmt::format("{} {} {} {}", host_name.data(), ::getpid(), ReadProcessStartTime(::getpid()),
                     ReadPidNamespaceId());
}

Task<Result<KeyValue>> CheckGatewayName(KeyValueStore& store, GatewayRecord record,
                                        std::string own_process) {
  Result<KeyValue> live_entry = co_await store.Get(keys::kLiveGatewayPrefix + record.name);
  if (!live_entry || live_entry->revision == 0 || live_entry->value == own_process) {
    co_return live_entry;
  }
  const GatewayProcess holder(live_entry->value);
  if (holder.HasExited()) co_return live_entry;
  const Result<KeyValue> entry = co_await store.Get(keys::kGatewayPrefix + record.name);
  if (!entry) co_return entry;
  const GatewayRecord holder_record = DecodeRecord<GatewayRecord>(*entry).value_or(GatewayRecord());
  co_return MakeError(ErrorCode::kAlreadyExists,
                      "gateway name {} is used by a running gateway, {}, so this one, {}, may not "
                      "use it; stop one of them, or give each gateway its own gateway.name",
                      record.name, holder.Describe(holder_record),
                      GatewayProcess(own_process).Describe(record));
}

Task<Status> ClaimGatewayName(KeyValueStore& store, GatewayRecord record, std::string own_process) {
  const NameCheck try_to_claim = [&] { return TryToClaimName(store, record, own_process); };
  const Status claimed = co_await WaitUntilNameIsFree(store.GetLoop(), try_to_claim);
  // The name is free, and VMs must not wait for an etcd that is full.
  co_return claimed || claimed.error().code == ErrorCode::kNoSpace ? Status() : claimed;
}

Task<Result<std::vector<std::string>>> ListGatewayNameConflicts(KeyValueStore& store) {
  const Result<RangePage> page = co_await store.ReadPrefix(keys::kGatewayConflictPrefix);
  if (!page) co_return std::unexpected(page.error());
  std::vector<std::string> lines;
  for (const KeyValue& entry : page->entries) {
    lines.push_back(absl::Utf8SafeCHexEscape(
        fmt::format("an unregistered gateway {} reports: {}",
                    entry.key.substr(std::strlen(keys::kGatewayConflictPrefix)),
                    entry.value.substr(0, kMaxConflictMessageSize))));
  }
  co_return lines;
}

}  // namespace walbd

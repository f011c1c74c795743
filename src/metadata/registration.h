#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "base/task.h"
#include "io/event_loop.h"
#include "metadata/key_value_store.h"
#include "metadata/node_name.h"
#include "metadata/records.h"

namespace walbd {

inline constexpr Duration kLeaseTimeToLive = 10s;

// Keeps a process's record and release in etcd, and its liveness key under a lease. It retries for
// as long as etcd is unreachable, and registers again when the lease has ended or a restore of
// etcd has lost the keys. It never replaces the record of another running node or gateway
// (metadata/node_name.h, metadata/gateway_name.h). `store` outlives it.
class Registration {
 public:
  // The record's name is valid. `check_stores` must succeed before each write of the record.
  Registration(EventLoop& loop, KeyValueStore& store, const NodeRecord& record,
               NameCheck check_stores = nullptr);
  // `own_process` is what ClaimGatewayName was given.
  Registration(EventLoop& loop, KeyValueStore& store, const GatewayRecord& record,
               std::string own_process = "");
  // For a controller.
  Registration(EventLoop& loop, KeyValueStore& store, const ProcessRecord& record);

  // Replaces the record that the constructor was given. `record` has the same type and name.
  void UpdateRecord(const NodeRecord& record);
  void UpdateRecord(const GatewayRecord& record);
  // Resumes when etcd has the current record.
  Task<> WaitUntilRegistered();
  // Counts the times that the record was written, or checked after a failure. etcd may have lost
  // its data or been restored from a snapshot before each.
  uint64_t GetRegistrationCount() const { return registration_count_; }
  // Stops renewing the lease and makes one attempt to revoke it.
  Task<Status> Stop();

 private:
  Registration(EventLoop& loop, KeyValueStore& store, std::string record_key, std::string live_key,
               std::string value);

  void SetValue(std::string value);
  Task<> Run();
  Task<> WatchForRestore();
  Task<Status> Refresh(bool follows_failure);
  Task<Status> WriteRecord();
  Task<> PublishNameConflict(Status refresh_status);

  KeyValueStore& store_;
  const std::string record_key_;
  const std::string live_key_;
  // The record that the constructor was given. Both are absent for a controller.
  std::optional<NodeRecord> node_;
  std::optional<GatewayRecord> gateway_;
  NameCheck check_stores_;
  std::string live_value_;
  std::string value_;
  bool was_updated_ = false;         // etcd has had another record while this process ran.
  bool is_check_scheduled_ = false;  // The next renewal also reads the record.
  std::string registered_value_;     // Empty unless it was written under `lease_id_`.
  Revision registered_revision_ = 0;
  uint64_t registration_count_ = 0;
  LeaseId lease_id_ = 0;
  LeaseId conflict_lease_id_ = 0;  // Of the key that PublishNameConflict wrote, or 0.
  Condition value_changed_;
  Condition registered_;
  TaskGroup tasks_;
};

}  // namespace walbd

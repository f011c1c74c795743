#pragma once

// The subset of etcd that the control plane uses.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "base/units.h"
#include "io/event_loop.h"

namespace walbd {

// Counts the transactions that changed the store. A key that is absent has revision 0.
using Revision = int64_t;
using LeaseId = int64_t;

struct KeyValue {
  std::string key;
  std::string value;
  Revision revision = 0;  // Of the key's last change.

  bool operator==(const KeyValue&) const = default;
};

struct RangeRequest {
  std::string begin_key;
  std::string end_key;  // Exclusive.
  uint32_t max_entry_count = 1;
  Revision revision = 0;  // 0 is the current one. One that is no longer kept is kUnavailable.
};

struct RangePage {
  std::vector<KeyValue> entries;  // In ascending order of key.
  bool has_more = false;
  Revision revision = 0;  // Of the store, when it was read.
};

struct Comparison {
  std::string key;
  Revision revision = 0;
  // It then holds if no key that starts with `key` has a later revision.
  bool is_prefix = false;
};

struct Mutation {
  std::string key;
  std::optional<std::string> value;  // Absent to delete the key.
  LeaseId lease_id = 0;              // If nonzero, the key is deleted when this lease ends.
};

inline constexpr size_t kMaxTransactionSize = 128;

// Applies every mutation if every compared key has the given revision. Each list has at most
// kMaxTransactionSize elements, and a key is mutated at most once.
struct Transaction {
  std::vector<Comparison> comparisons;
  std::vector<Mutation> mutations;
};

struct WatchEvent {
  std::string key;
  std::optional<std::string> value;  // Absent if the key was deleted.
  Revision revision = 0;
};

// It must not destroy the watch's task or the store.
using WatchHandler = std::move_only_function<void(const WatchEvent&)>;

// A linearizable key-value store, used from one event loop. It outlives the tasks that it returns.
// Every operation but Watch ends within a timeout. After kUnavailable, kTimeout or kNoSpace, the
// operation may have taken effect, or may still take effect.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  virtual EventLoop& GetLoop() const = 0;

  virtual Task<Result<RangePage>> ReadRange(RangeRequest request) = 0;
  // Returns the new revision. Fails with kConflict if a comparison is false, and with kNotFound if
  // a lease has ended.
  virtual Task<Result<Revision>> Commit(Transaction transaction) = 0;

  // The lease ends when it has not been renewed for `time_to_live`, a whole number of seconds.
  virtual Task<Result<LeaseId>> GrantLease(Duration time_to_live) = 0;
  // Both fail with kNotFound if the lease has ended.
  virtual Task<Status> RenewLease(LeaseId lease_id) = 0;
  virtual Task<Status> RevokeLease(LeaseId lease_id) = 0;

  // Describes the active alarms, such as that of the space quota. Each makes writes fail.
  virtual Task<Result<std::vector<std::string>>> ListAlarms();

  // Reports, in order, each change after `after_revision` to a key that starts with `prefix`.
  // Returns why it cannot continue: a failed connection, or compaction of the history.
  virtual Task<Error> Watch(std::string prefix, Revision after_revision, WatchHandler on_event) = 0;

  // Returns revision 0 and an empty value if `key` is absent.
  virtual Task<Result<KeyValue>> Get(std::string key);
  // Returns what Get would for each of at most kMaxTransactionSize keys, in their order.
  virtual Task<Result<std::vector<KeyValue>>> ReadKeys(std::vector<std::string> keys);
  // Reads every key that starts with `prefix`, page by page. All pages are of `revision`, or
  // without it of the returned one.
  Task<Result<RangePage>> ReadPrefix(std::string prefix, Revision revision = 0);
};

// Returns whether a later attempt may succeed.
inline bool IsTransient(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
}

// Returns the first key after all those that start with `prefix`, whose last byte is ASCII.
std::string GetPrefixEnd(std::string prefix);

}  // namespace walbd

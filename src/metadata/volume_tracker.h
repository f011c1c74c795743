#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "metadata/catalog.h"

namespace walbd {

// Finds the records of volumes by id, for whatever outlives a request. A record's key is the name,
// which may have changed, so a name is only a hint. `store` outlives the tracker.
class VolumeTracker {
 public:
  using MemberHandler = std::function<void(const std::vector<Member>&)>;

  // The catalog is searched for a renamed volume at most once in this time.
  static constexpr Duration kSearchInterval = 5s;

  explicit VolumeTracker(KeyValueStore& store) : store_(store), searched_(store.GetLoop()) {}

  // Returns the record in any state. Fails with kNotFound if the volume has a tombstone, and with
  // kUnavailable if it has neither that nor a record.
  Task<Result<VolumeRecord>> FindVolume(uint64_t volume_id, std::string last_name);
  // Calls `on_members` with the volume's members when they are known, and after each change, until
  // `subscriber` expires. The subscribers of a volume share one watch. `on_members` must not call
  // or destroy the tracker.
  void WatchMembers(uint64_t volume_id, const std::string& last_name,
                    std::weak_ptr<const void> subscriber, MemberHandler on_members);

 private:
  struct WatchedVolume {
    std::vector<Member> members;  // Empty until its record has been read.
    std::vector<std::pair<std::weak_ptr<const void>, MemberHandler>> subscribers;
  };

  // Returns nothing unless the record of the volume's latest known name has `volume_id`.
  Task<Result<std::optional<VolumeRecord>>> ReadRecord(uint64_t volume_id, std::string last_name);
  Task<> SearchCatalog();
  Task<> WatchWhileSubscribed(uint64_t volume_id, std::string last_name);
  Task<> FollowRecord(uint64_t volume_id, std::string name);
  // Resumes when the key `name` no longer has the volume's record, or when etcd fails.
  Task<> WatchRecord(uint64_t volume_id, std::string name);
  // Returns false unless `entry` is the record of `volume_id`.
  bool PublishMembers(uint64_t volume_id, const KeyValue& entry);

  KeyValueStore& store_;
  Catalog catalog_{store_};
  absl::flat_hash_map<uint64_t, std::string> names_;  // By volume id, as of the last search.
  TimePoint next_search_time_;
  Condition searched_;
  std::map<uint64_t, WatchedVolume> watched_volumes_;  // By volume id.
  TaskGroup search_task_;
  TaskGroup watch_tasks_;
};

}  // namespace walbd

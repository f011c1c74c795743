#include "metadata/volume_tracker.h"

#include <utility>

#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr Duration kRecordRetryInterval = 1s;
constexpr Duration kSubscriberCheckInterval = 10s;

Task<> AwaitWatchEnd(Task<Error> watch, std::function<void()> on_ended) {
  co_await std::move(watch);
  on_ended();
}

}  // namespace

Task<Result<VolumeRecord>> VolumeTracker::FindVolume(uint64_t volume_id, std::string last_name) {
  Result<std::optional<VolumeRecord>> record = co_await ReadRecord(volume_id, last_name);
  if (record && !*record) {
    const Result<bool> is_deleted = co_await catalog_.HasTombstone(volume_id);
    if (!is_deleted) co_return std::unexpected(is_deleted.error());
    if (*is_deleted)
      co_return MakeError(ErrorCode::kNotFound, "volume '{}' was deleted", last_name);
    if (search_task_.GetTaskCount() == 0 && store_.GetLoop().GetTime() >= next_search_time_) {
      search_task_.Spawn(SearchCatalog());
    }
    if (search_task_.GetTaskCount() > 0) co_await searched_.Wait();
    record = co_await ReadRecord(volume_id, last_name);
  }
  if (!record) co_return std::unexpected(record.error());
  if (*record) co_return std::move(**record);
  co_return MakeError(ErrorCode::kUnavailable, "volume {} with id {:016x} is not in the catalog",
                      last_name, volume_id);
}

Task<Result<std::optional<VolumeRecord>>> VolumeTracker::ReadRecord(uint64_t volume_id,
                                                                    std::string last_name) {
  if (const auto found = names_.find(volume_id); found != names_.end()) last_name = found->second;
  Result<std::optional<VolumeRecord>> record = co_await catalog_.FindRecord(std::move(last_name));
  if (record && *record && (*record)->layout.volume_id != volume_id) record->reset();
  co_return record;
}

Task<> VolumeTracker::SearchCatalog() {
  const Result<std::vector<VolumeRecord>> records = co_await catalog_.ListVolumes();
  if (records) {
    names_.clear();
    for (const VolumeRecord& record : *records) {
      names_[record.layout.volume_id] = record.layout.name;
    }
  }
  next_search_time_ = store_.GetLoop().GetTime() + kSearchInterval;
  searched_.NotifyAll();
}

void VolumeTracker::WatchMembers(uint64_t volume_id, const std::string& last_name,
                                 std::weak_ptr<const void> subscriber, MemberHandler on_members) {
  const auto [entry, is_new] = watched_volumes_.try_emplace(volume_id);
  WatchedVolume& volume = entry->second;
  if (!volume.members.empty()) on_members(volume.members);
  volume.subscribers.emplace_back(std::move(subscriber), std::move(on_members));
  if (is_new) watch_tasks_.Spawn(WatchWhileSubscribed(volume_id, last_name));
}

Task<> VolumeTracker::WatchWhileSubscribed(uint64_t volume_id, std::string last_name) {
  TaskGroup follower;
  follower.Spawn(FollowRecord(volume_id, std::move(last_name)));
  auto& subscribers = watched_volumes_.at(volume_id).subscribers;
  while (!subscribers.empty()) {
    co_await Sleep(store_.GetLoop(), kSubscriberCheckInterval);
    std::erase_if(subscribers, [](const auto& subscriber) { return subscriber.first.expired(); });
  }
  follower.CancelAll();
  watched_volumes_.erase(volume_id);
}

Task<> VolumeTracker::FollowRecord(uint64_t volume_id, std::string name) {
  while (true) {
    co_await WatchRecord(volume_id, name);
    const Result<VolumeRecord> record = co_await FindVolume(volume_id, name);
    if (record && std::exchange(name, record->layout.name) != record->layout.name) continue;
    co_await Sleep(store_.GetLoop(), kRecordRetryInterval);
  }
}

Task<> VolumeTracker::WatchRecord(uint64_t volume_id, std::string name) {
  const std::string key = keys::GetVolumeKey(name);
  const RangeRequest request{key, key + '\0'};
  const Result<RangePage> page = co_await store_.ReadRange(request);
  if (!page || page->entries.empty() || !PublishMembers(volume_id, page->entries.front()))
    co_return;
  bool has_ended = false;
  Condition ended(store_.GetLoop());
  const auto end_watch = [&] {
    has_ended = true;
    ended.NotifyAll();
  };
  WatchHandler on_event = [&](const WatchEvent& event) {
    if (event.key != key) return;
    if (!event.value || !PublishMembers(volume_id, {key, *event.value})) end_watch();
  };
  TaskGroup watch;
  watch.Spawn(AwaitWatchEnd(store_.Watch(key, page->revision, std::move(on_event)), end_watch));
  while (!has_ended) co_await ended.Wait();
}

bool VolumeTracker::PublishMembers(uint64_t volume_id, const KeyValue& entry) {
  const Result<VolumeRecord> record = DecodeRecord<VolumeRecord>(entry);
  if (!record || record->layout.volume_id != volume_id) return false;
  WatchedVolume& volume = watched_volumes_.at(volume_id);
  if (std::exchange(volume.members, record->layout.members) == record->layout.members) return true;
  for (const auto& [subscriber, on_members] : volume.subscribers) {
    if (!subscriber.expired()) on_members(volume.members);
  }
  return true;
}

}  // namespace walbd

#include "controller/catalog_cache.h"

#include <spdlog/spdlog.h>

#include "metadata/keys.h"

namespace walbd {
namespace {

constexpr Duration kReloadDelay = 1s;

std::optional<std::string> RemovePrefix(const std::string& key, std::string_view prefix) {
  if (!key.starts_with(prefix)) return std::nullopt;
  return key.substr(prefix.size());
}

// An unreadable node record leaves the previous one, so that its stores do not appear lost. An
// unreadable volume record leaves one whose revision no longer allows a change.
template <typename Records>
void ApplyRecord(const WatchEvent& event, const std::string& name, Records& records) {
  if (!event.value) {
    records.erase(name);
    return;
  }
  auto record = DecodeRecord<typename Records::mapped_type>(
      KeyValue{event.key, *event.value, event.revision});
  if (record) {
    records.insert_or_assign(name, std::move(*record));
  } else {
    spdlog::error("{}", record.error().message);
  }
}

// The stores of a skipped node would appear lost, and their replicas would be replaced at once.
Status CheckNodeRecordVersions(const RangePage& page) {
  for (const KeyValue& entry : page.entries) {
    if (!entry.key.starts_with(keys::kNodePrefix)) continue;
    Status supported = CheckRecordVersion(DecodeRecord<NodeRecord>(entry));
    if (!supported) return supported;
  }
  return {};
}

}  // namespace

CatalogCache::CatalogCache(EventLoop& loop, KeyValueStore& store,
                           std::move_only_function<void()> on_nodes_changed)
    : loop_(loop), store_(store), on_nodes_changed_(std::move(on_nodes_changed)) {
  tasks_.Spawn(Run());
}

const Topology& CatalogCache::GetTopology() {
  if (!topology_) {
    std::vector<Registered<NodeRecord>> nodes;
    nodes.reserve(nodes_.size());
    for (const auto& [name, node] : nodes_) {
      nodes.push_back({node, live_node_names_.contains(name)});
      node_modes_.ApplyModes(nodes.back().record);
    }
    topology_.emplace(nodes);
  }
  return *topology_;
}

std::vector<std::string> CatalogCache::ListNodeNames() const {
  std::vector<std::string> names;
  names.reserve(nodes_.size());
  for (const auto& [name, node] : nodes_) names.push_back(name);
  return names;
}

const VolumeRecord* CatalogCache::FindVolume(const std::string& name) const {
  const auto volume = volumes_.find(name);
  return volume == volumes_.end() ? nullptr : &volume->second;
}

Task<> CatalogCache::Run() {
  while (true) {
    const Error error = co_await LoadAndWatch();
    if (std::exchange(is_loaded_, false)) {
      spdlog::warn("reading the catalog again: {}", error.message);
      loop_.CountEvent("controller.catalog_reload");
    }
    co_await Sleep(loop_, kReloadDelay);
  }
}

Task<Error> CatalogCache::LoadAndWatch() {
  Revision revision = 0;
  {
    Result<RangePage> page = co_await store_.ReadPrefix(keys::kCatalogPrefix);
    if (!page) co_return page.error();
    if (const Status supported = CheckNodeRecordVersions(*page); !supported) {
      spdlog::error("repairs are suspended: {}", supported.error().message);
      co_return supported.error();
    }
    nodes_.clear();
    live_node_names_.clear();
    node_modes_ = {};
    volumes_.clear();
    loss_reports_.clear();
    pending_deletions_.clear();
    topology_.reset();
    for (KeyValue& entry : page->entries) {
      ApplyEvent({std::move(entry.key), std::move(entry.value), entry.revision});
    }
    revision = page->revision;
  }
  is_loaded_ = true;
  ++load_count_;
  on_nodes_changed_();
  WatchHandler on_event = [this](const WatchEvent& event) { ApplyEvent(event); };
  co_return co_await store_.Watch(keys::kCatalogPrefix, revision, std::move(on_event));
}

void CatalogCache::ApplyEvent(const WatchEvent& event) {
  if (event.key.starts_with(keys::kVolumePrefix)) {
    ApplyRecord(event, event.key.substr(event.key.rfind('/') + 1), volumes_);
    return;
  }
  if (event.key.starts_with(keys::kPendingDeletionPrefix)) {
    pending_deletions_.erase(event.key);
    if (const auto deletion = DecodePendingDeletion(event.value.value_or(""))) {
      pending_deletions_[event.key] = *deletion;
    }
    return;
  }
  if (event.key.starts_with(keys::kUnconfirmed)) {
    loss_reports_.erase(event.key);
    if (event.value) loss_reports_[event.key] = event.revision;
  } else if (const auto name = RemovePrefix(event.key, keys::kNodePrefix)) {
    ApplyRecord(event, *name, nodes_);
  } else if (const auto live_name = RemovePrefix(event.key, keys::kLiveNodePrefix)) {
    live_node_names_.erase(*live_name);
    if (event.value) live_node_names_.insert(*live_name);
  } else {
    node_modes_.SetKey(event.key, event.value);
  }
  topology_.reset();
  if (is_loaded_) on_nodes_changed_();
}

}  // namespace walbd

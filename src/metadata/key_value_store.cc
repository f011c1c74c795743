#include "metadata/key_value_store.h"

#include <algorithm>
#include <iterator>

namespace walbd {
namespace {

// etcd 3.4 walks the rest of the range for every page, so small pages cost quadratic time.
constexpr uint32_t kPageEntryCount = 8192;

}  // namespace

Task<Result<KeyValue>> KeyValueStore::Get(std::string key) {
  const RangeRequest request{.begin_key = key, .end_key = key + '\0'};
  Result<RangePage> page = co_await ReadRange(request);
  if (!page) co_return std::unexpected(page.error());
  if (page->entries.empty()) co_return KeyValue{.key = std::move(key)};
  co_return std::move(page->entries.front());
}

Task<Result<std::vector<KeyValue>>> KeyValueStore::ReadKeys(std::vector<std::string> keys) {
  std::vector<KeyValue> entries;
  for (std::string& key : keys) {
    Result<KeyValue> entry = co_await Get(std::move(key));
    if (!entry) co_return std::unexpected(entry.error());
    entries.push_back(std::move(*entry));
  }
  co_return entries;
}

Task<Result<std::vector<std::string>>> KeyValueStore::ListAlarms() {
  co_return std::vector<std::string>();
}

Task<Result<RangePage>> KeyValueStore::ReadPrefix(std::string prefix, Revision revision) {
  RangeRequest request{prefix, GetPrefixEnd(prefix), kPageEntryCount, revision};
  Result<RangePage> result = co_await ReadRange(request);
  while (result && result->has_more && !result->entries.empty()) {
    request.begin_key = result->entries.back().key + '\0';
    if (request.revision == 0) request.revision = result->revision;
    Result<RangePage> page = co_await ReadRange(request);
    if (!page) co_return page;
    std::ranges::move(page->entries, std::back_inserter(result->entries));
    result->has_more = page->has_more;
  }
  co_return result;
}

std::string GetPrefixEnd(std::string prefix) {
  WALBD_CHECK(!prefix.empty());
  ++prefix.back();
  return prefix;
}

}  // namespace walbd

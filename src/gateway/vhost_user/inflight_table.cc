#include "gateway/vhost_user/inflight_table.h"

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "gateway/vhost_user/shared_mapping.h"

namespace walbd::vhost_user {
namespace {

constexpr uint16_t kTableVersion = 1;
constexpr size_t kTableAlignment = 64;

}  // namespace

struct InflightTable::Header {
  uint64_t features;
  uint16_t version;  // 0 in an unused table.
  uint16_t entry_count;
  uint16_t last_batch_head;
  uint16_t used_index;  // Behind the used ring's until the last batch has been cleared.
};

struct InflightTable::Entry {
  uint8_t is_in_flight;
  uint8_t padding[5];
  uint16_t next_in_batch;
  uint64_t counter;
};

size_t InflightTable::GetSize(uint16_t queue_size) {
  return RoundUp(sizeof(Header) + (queue_size * sizeof(Entry)), kTableAlignment);
}

InflightTable::InflightTable(std::span<uint8_t> bytes, uint16_t queue_size)
    : header_(reinterpret_cast<Header*>(bytes.data())),
      entries_(reinterpret_cast<Entry*>(header_ + 1), queue_size) {}

Result<std::vector<InflightTable::Request>> InflightTable::Recover(uint16_t used_index) {
  const uint16_t version = LoadShared(header_->version);
  if (version == 0) {
    std::ranges::fill(entries_, Entry{});
    *header_ = {.entry_count = static_cast<uint16_t>(entries_.size()), .used_index = used_index};
    StoreShared(header_->version, kTableVersion);
    return {};
  }
  const uint16_t entry_count = LoadShared(header_->entry_count);
  const auto batch_size = static_cast<uint16_t>(used_index - LoadShared(header_->used_index));
  if (version != kTableVersion || entry_count != entries_.size() || batch_size > entry_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the in-flight table has version {}, {} entries and a last batch of {}, "
                     "expected version {} and {} entries",
                     version, entry_count, batch_size, kTableVersion, entries_.size());
  }
  uint16_t head = LoadShared(header_->last_batch_head);
  for (uint16_t index = 0; index < batch_size; ++index) {
    if (head >= entry_count) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the in-flight table refers to descriptor {} of {}", head, entry_count);
    }
    StoreShared(entries_[head].is_in_flight, 0);
    head = LoadShared(entries_[head].next_in_batch);
  }
  StoreShared(header_->used_index, used_index);

  std::vector<Request> requests;
  for (head = 0; head < entry_count; ++head) {
    Entry& entry = entries_[head];
    if (LoadShared(entry.is_in_flight) != 0) requests.push_back({LoadShared(entry.counter), head});
  }
  std::ranges::sort(requests);
  return requests;
}

bool InflightTable::IsInitialized() const { return LoadShared(header_->version) != 0; }

bool InflightTable::HasInflightMark() const {
  if (!IsInitialized()) return false;
  const size_t entry_count = std::min<size_t>(LoadShared(header_->entry_count), entries_.size());
  return std::ranges::any_of(entries_.first(entry_count),
                             [](Entry& entry) { return LoadShared(entry.is_in_flight) != 0; });
}

void InflightTable::RecordFetch(Request request) {
  StoreShared(entries_[request.head].counter, request.counter);
  StoreShared(entries_[request.head].is_in_flight, 1);
}

void InflightTable::BeginPublish(std::span<const uint16_t> heads) {
  uint16_t previous_head = 0;
  for (const uint16_t head : heads) {
    StoreShared(entries_[head].next_in_batch, std::exchange(previous_head, head));
  }
  StoreShared(header_->last_batch_head, previous_head);
}

void InflightTable::EndPublish(std::span<const uint16_t> heads, uint16_t used_index) {
  for (const uint16_t head : heads) StoreShared(entries_[head].is_in_flight, 0);
  StoreShared(header_->used_index, used_index);
}

void InflightTable::Clear() { StoreShared(header_->version, 0); }

}  // namespace walbd::vhost_user

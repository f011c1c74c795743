#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"

namespace walbd::vhost_user {

// One queue's record of the requests that have been fetched and not yet published as used. It is in
// memory that the front end keeps while the back end restarts, in the layout that the vhost-user
// specification gives for split queues.
//
// The process may be killed between any two stores. Only Recover, IsInitialized and
// HasInflightMark read the memory.
class InflightTable {
 public:
  struct Request {
    uint64_t counter = 0;  // Orders the fetches of all queues of the device.
    uint16_t head = 0;

    auto operator<=>(const Request&) const = default;
  };

  static size_t GetSize(uint16_t queue_size);

  // `bytes` has GetSize(queue_size) bytes, is aligned to 8 and outlives the table.
  InflightTable(std::span<uint8_t> bytes, uint16_t queue_size);

  // False until Recover and after Clear, and so in the new region of a migration's destination.
  bool IsInitialized() const;

  // Comes first. Returns the requests that the previous back end left unfinished, in the order in
  // which it fetched them. `used_index` is that of the used ring.
  Result<std::vector<Request>> Recover(uint16_t used_index);

  // Whether any entry is marked as in flight. It may be called before Recover, and then also counts
  // the marks of published requests that Recover would clear.
  bool HasInflightMark() const;

  void RecordFetch(Request request);
  // These two go before and after the store to the used ring's index that publishes `heads`.
  void BeginPublish(std::span<const uint16_t> heads);
  void EndPublish(std::span<const uint16_t> heads, uint16_t used_index);
  // Marks the table as unused. The queue's next start may have any index.
  void Clear();

 private:
  struct Header;
  struct Entry;

  Header* header_;
  std::span<Entry> entries_;
};

}  // namespace walbd::vhost_user

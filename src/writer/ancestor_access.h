#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "protocol/layout.h"

namespace walbd {

class AncestorCache;

// Calls `on_members` with the members that the catalog has for `ancestor`, and after each change of
// them, until `subscriber` expires. `on_members` runs on the caller's event loop, and is safe to
// run after the caller's destruction.
using LayoutLookup =
    std::function<void(const Ancestor& ancestor, std::weak_ptr<const void> subscriber,
                       std::function<void(const std::vector<Member>&)> on_members)>;

// What a process lends to the readers of clones.
struct AncestorAccess {
  // It finds an ancestor whose replicas have moved since the clone's creation. Without it, a
  // session does not flatten.
  LayoutLookup find_layout;
  AncestorCache* cache = nullptr;  // Optional. It outlives the readers.
};

}  // namespace walbd

#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "protocol/layout.h"

namespace walbd {

class AncestorCache;

// Reads the layout of the volume `name` from the catalog, in any state. `done` runs on the caller's
// event loop, and is safe to run after the caller's destruction.
using LayoutLookup =
    std::function<void(const std::string& name, Callback<Result<VolumeLayout>> done)>;

// What a process lends to the readers of clones.
struct AncestorAccess {
  // It finds an ancestor whose replicas have moved since the clone's creation. Without it, a
  // session does not flatten.
  LayoutLookup find_layout;
  AncestorCache* cache = nullptr;  // Optional. It outlives the readers.
};

}  // namespace walbd

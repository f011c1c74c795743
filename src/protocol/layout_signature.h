#pragma once

// A gateway passes layouts from etcd to replicas, but may not make one. The signature lets a
// replica tell that an administrator or controller did (journal/layout-signatures.md).

#include <array>
#include <cstdint>

#include "base/buffer.h"
#include "protocol/layout.h"

namespace walbd {

// The secret that a cluster's administrators, controllers and nodes share.
using LayoutKey = std::array<uint8_t, 32>;

// Returns the first 16 bytes of the HMAC-SHA-256 of `message`.
LayoutSignature SignBytes(ByteSpan message, const LayoutKey& key);
// Compares in constant time.
bool AreSignaturesEqual(const LayoutSignature& first, const LayoutSignature& second);

// Signs `layout`, encoded with a zero signature.
LayoutSignature ComputeSignature(VolumeLayout layout, const LayoutKey& key);
bool HasValidSignature(const VolumeLayout& layout, const LayoutKey& key);

}  // namespace walbd

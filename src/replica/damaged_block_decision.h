#pragma once

// Decides what a resync does with its own copy of a block that no peer supplies, from one peer's
// report (docs/architecture.md, "Catching up").

#include <cstdint>

namespace walbd {

enum class OwnCopyState : uint8_t {
  kIntact,
  kHole,
  kDamaged,
  kUnreadable,  // Reported as damaged after a read error, so it may be intact.
  kDeferred,
};

// What a peer that has reported the block as damaged says about the own copy.
struct PeerBlockReport {
  bool is_equal = false;      // To the peer's stored hash. A hole is compared as zeros.
  bool is_different = false;  // From the peer's stored checksum or intact copy.
  bool is_unchanged = false;  // The peer has deferred it no later than the resync's base.
  // The peer's read fails, or has succeeded since it reported the damage.
  bool may_be_intact = false;
};

enum class DamagedBlockDecision : uint8_t {
  kKeep,        // The own copy is the block's committed version.
  kOutdated,    // Nothing is lost by replacing the own copy.
  kUnreadable,  // The own copy may be the last intact one once it is readable.
  kUndecided,
};

constexpr DamagedBlockDecision DecideDamagedBlock(OwnCopyState own_copy, PeerBlockReport peer) {
  using enum DamagedBlockDecision;
  const bool has_peer_checksum = peer.is_equal || peer.is_different;
  // A hole is outdated too if the peer's block was written with zeros.
  if (own_copy == OwnCopyState::kHole) return has_peer_checksum ? kOutdated : kUndecided;
  if (peer.is_unchanged) return kKeep;
  if (own_copy == OwnCopyState::kIntact) {
    if (peer.is_equal) return kKeep;
    return peer.is_different ? kOutdated : kUndecided;
  }
  if (own_copy == OwnCopyState::kDeferred) return kOutdated;
  return own_copy == OwnCopyState::kUnreadable ? kUnreadable : kUndecided;
}

}  // namespace walbd

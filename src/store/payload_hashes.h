#pragma once

// Verifies the payloads of the journal and of spills. An entry's checksums cannot: all blocks that
// end with their own CRC32C have the same one, so a stale block would pass for a new one.

#include <cstdint>

#include "base/checksum.h"
#include "protocol/log_entry.h"

namespace walbd {

// ComputeBlockHash of each block of a payload, under the store's salt.
using BlockHashes = BlockChecksums;
// Stands in for the hash of a damaged block that was stored without one. No block has it.
inline constexpr uint32_t kUnknownBlockHash = kHoleChecksum;

// The extension of an entry's journal record. It needs kExtensibleFormatVersion.
struct EntryExtension {
  BlockHashes hashes;

  static void VisitFields(auto& /*self*/, auto& /*visit*/) {}
  static void VisitExtensions(auto& self, auto& visit) { visit(1, self.hashes); }
};

BlockHashes HashPayload(const Buffer& payload, uint64_t salt);

// Returns whether the payload of `entry`, which was read from the device, matches its checksums and
// `hashes`. If `hashes` is empty, it is set from the intact blocks. A block that fails its hash is
// changed so that it fails its checksum too.
bool VerifyPayload(const LogEntry& entry, uint64_t salt, BlockHashes& hashes);

// Restores each block of the payload of `entry` that differs from its checksum and its hash in one
// byte. Returns whether the payload then passes VerifyPayload.
bool CorrectPayload(const LogEntry& entry, uint64_t salt, const BlockHashes& hashes);

// Erases `block` if it has `checksum`, and gives it content that does not.
void InvalidateBlock(uint8_t* block, uint32_t checksum);

}  // namespace walbd

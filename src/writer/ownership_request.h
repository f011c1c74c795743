#pragma once

// What a session asks of a volume's ownership record, and why it may be refused.
// writer/ownership_policy.h decides.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>

#include "protocol/attachment.h"

namespace walbd {

// What a gateway knows about the state of a VM's guest. Except for kLoaded, it matters only while
// the record does not name the VM: a holder has missed no write.
enum class GuestOrigin : uint8_t {
  kKnown,  // The GuestState is complete. The VM joins if that has no version or the current one.
  // The guest's state has yet to arrive (Writer::LoadGuest). The VM joins only a free volume that
  // is unwritten, or under a handover with `is_unverified`. Otherwise its session attaches without
  // joining: it serves reads unchecked, and its writes wait.
  kIncoming,
  kLostNamedById,  // The gateway has lost the GuestState. The VM joins only an unwritten volume.
  kLost,           // As kLostNamedById, but the disk may be another volume. The VM never joins.
  // Like kKnown, but the guest has been replaced since its process may have become a holder. A
  // holder too is admitted only if the GuestState has no version or the current one.
  kLoaded,
};

// The holder that a session serves. Exactly one of `vm` and `name` is set.
struct HolderRequest {
  std::optional<VmIdentity> vm;
  std::string name;           // Of a named attachment, which CreateAttachmentCommand has recorded.
  bool is_read_only = false;  // Of a VM. The session of a read-only holder must get no write.
  GuestState guest;           // Of a VM. Its `attachment_id` is nonzero for every `origin`.
  GuestOrigin origin = GuestOrigin::kKnown;
  // With LeaveCommand: no other VM of the gateway reads the volume, so its reader group leaves too.
  bool is_last_reader = false;
};

// Removes the session's own VM from the holders.
struct LeaveCommand {};

// Completes the open handover. It fences a plain client and the holders at other gateways than the
// handover's destination. If there is no such holder, and the handover was not complete, it fences
// those at the destination.
struct TakeoverCommand {};

// Fences the holders and the plain client of one gateway, or of all.
struct ForcedDetachCommand {
  std::optional<std::string> gateway_name;
};

// Records a named attachment. It succeeds without a change if the attachment exists with the same
// gateway and `is_read_only`. It fails with kConflict if the attachment exists with other values,
// if a plain client is connected, or if a holder other than the predecessor conflicts.
struct CreateAttachmentCommand {
  std::string name;
  std::string gateway_name;
  bool is_read_only = false;
  std::string predecessor_name;  // Optional. It is ignored if no holder has that name.
};

// Fences a named attachment. It succeeds if there is none.
struct DeleteAttachmentCommand {
  std::string name;
};

using OwnershipCommand = std::variant<LeaveCommand, TakeoverCommand, ForcedDetachCommand,
                                      CreateAttachmentCommand, DeleteAttachmentCommand>;

// Why the ownership record has refused a session. The replicas decide again for each new session.
enum class RefusalReason : uint8_t {
  kNone,  // The session runs, or has stopped for another cause, such as a missing grant.
  // These come with ErrorCode::kConflict. A later session may succeed.
  kInUse,         // Another attachment has the volume, or a handover or a detach reserves it.
  kFormatTooOld,  // The request needs format version 4, and the cluster has not switched.
  // These come with ErrorCode::kPermissionDenied.
  kSuperseded,    // Another process of the same guest has written the volume, and still holds it.
  kOutdated,      // Another client has written the volume, or a command has fenced the guest.
  kUnknownGuest,  // The record does not name the VM, and its GuestOrigin lets it not join.
  kUnknownName,   // The gateway has no attachment of that name, or no longer has it.
};

}  // namespace walbd

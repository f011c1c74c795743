#pragma once

// Who uses a volume, and which version of it they use. The replicas keep this record, so it
// outlives connections, gateway processes and etcd's data. writer/ownership_policy.h has the rules
// that change it.

#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/legacy_ownership.h"
#include "protocol/vm_identity.h"
#include "protocol/volume_settings.h"

namespace walbd {

// Random bits that identify a state of a volume's content. Zero until the first write. In a record
// of format version 3, `high` is 0 and `low` is the record's `last_writer_session_id`.
struct VolumeVersion {
  uint64_t high = 0;
  uint64_t low = 0;

  bool IsUnwritten() const { return high == 0 && low == 0; }

  auto operator<=>(const VolumeVersion&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.high, self.low); }
};

// Returns a random version. `random_source` has GenerateRandom, as an EventLoop does.
VolumeVersion GenerateVersion(auto& random_source, bool is_format_4) {
  return {.high = is_format_4 ? random_source.GenerateRandom() : 0,
          .low = random_source.GenerateRandom() | 1};
}

// What a guest knows of one volume. Its gateway saves it, and it migrates with the guest.
struct GuestState {
  uint64_t attachment_id = 0;  // Random and nonzero. Drawn when the guest first opens the disk.
  // The guest has missed no write while the volume has one of these versions. The list is empty if
  // the guest has never used the volume. It has several elements if the guest's session has saved a
  // version whose commit it has not yet seen.
  std::vector<VolumeVersion> versions;

  bool operator==(const GuestState&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.attachment_id, self.versions); }
};

// No attachment has this name. See Holder::IsReaderGroup.
inline constexpr std::string_view kReaderGroupName = "+readers";

// One VM process, one named attachment or one reader group that uses the volume.
struct Holder {
  uint64_t attachment_id = 0;  // The source and the destination of a migration have the same one.
  std::string gateway_name;
  bool is_read_only = false;
  std::optional<VmIdentity> vm;  // Absent for a named attachment.
  std::string name;              // Empty for a VM.
  // Nonzero for a successor, which remains a holder when a holder with this attachment id writes.
  uint64_t predecessor_id = 0;
  bool waits_for_predecessor = false;  // The successor writes only after its predecessor has left.

  // Whether it stands for the read-only VMs of its gateway that have no entry of their own.
  bool IsReaderGroup() const { return name == kReaderGroupName; }
  bool IsNamedAttachment() const { return !vm && !IsReaderGroup(); }

  bool operator==(const Holder&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.attachment_id, self.gateway_name, self.is_read_only, self.vm, self.name,
          self.predecessor_id, self.waits_for_predecessor);
  }
};

struct Attachments {
  VolumeVersion version;
  std::vector<Holder> holders;  // In the order in which they joined.
  // Of the last handover with `is_unverified` that has admitted its one process.
  uint64_t unverified_handover_generation = 0;

  bool operator==(const Attachments&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.version, self.holders, self.unverified_handover_generation);
  }
};

// The most bytes that a replica accepts in an encoded OwnershipRecord.
inline constexpr size_t kMaxEncodedOwnershipSize = 4096;

// A consensus register. Each attach adopts the record of the highest epoch among its quorum, may
// change it, and has the replicas save it before its epoch-start entry. The record is committed
// with that entry.
struct OwnershipRecord {
  uint64_t epoch = 0;  // The epoch that saved this record. 0 if the volume has no record yet.
  // Of the last handover whose destination has taken the volume.
  uint64_t completed_handover_generation = 0;
  // Present from the first epoch after the switch to format version 4. Until then `legacy` holds
  // the version and the one writable VM. GetAttachments reads either form.
  std::optional<Attachments> attachments;
  LegacyOwnership legacy;

  Attachments GetAttachments() const;
  VolumeVersion GetVersion() const;
  std::vector<Holder> ListHolders() const { return GetAttachments().holders; }
  bool HasHolders() const { return !ListHolders().empty(); }
  std::vector<std::string> ListGatewayNames() const;  // Each once.
  bool NamesGateway(std::string_view gateway_name) const;
  // Whether a command has fenced `vm` without a new version, and the version has not changed since.
  bool IsFencedWithoutVersion(const VmIdentity& vm) const;
  // The record keeps all of `vms`, and the latest of earlier calls up to a total of 32.
  void FenceWithoutVersion(std::span<const VmIdentity> vms);

  // Stores `value` in `attachments` if that is present or `is_format_4` is true. Otherwise `value`
  // has only holders that the record already has, or one writable VM.
  void SetAttachments(Attachments value, bool is_format_4);
  // The record is as old as the survivor's data, so it loses its holders and gets `new_version`.
  void ApplyForcedRecovery(VolumeVersion new_version);

  void KeepNewer(const OwnershipRecord& other) {
    if (other.epoch > epoch) *this = other;
  }
  // Whether the destination of `handover` has taken the volume.
  bool HasCompleted(const Handover& handover) const {
    return handover.generation == completed_handover_generation;
  }
  // Whether `settings` has an open handover whose destination has taken the volume.
  bool HasCompletedHandover(const VolumeSettings& settings) const {
    return settings.handover && HasCompleted(*settings.handover);
  }

  bool operator==(const OwnershipRecord&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.epoch, self.legacy.attachment, self.legacy.destination, self.legacy.fenced_vms,
          self.completed_handover_generation, self.legacy.last_writer_session_id,
          self.legacy.has_unrecorded_client, self.legacy.may_have_lost_writes);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(41, self.legacy.has_had_read_only_vm);
    visit(43, self.legacy.has_ended_attachment);
    visit(44, self.legacy.outdated_handover_generation);
    visit(160, self.attachments);
  }
};

// Whether the confined gateway `gateway_name` may use a volume. A completed handover ends every
// grant but its destination's.
bool IsGatewayGranted(const VolumeSettings& settings, const OwnershipRecord& ownership,
                      std::string_view gateway_name);

// Whether a replica that has `saved_record` accepts `record` from the confined gateway
// `gateway_name`. It does not if `record` names another gateway that has no grant, is not in
// `saved_record` or `proven_names`, and is no party of a handover.
bool MayGatewayWriteRecord(const VolumeSettings& settings, const OwnershipRecord& saved_record,
                           std::string_view gateway_name, const OwnershipRecord& record,
                           std::span<const std::string> proven_names = {});

}  // namespace walbd

#pragma once

// Which virtual machine has a volume. The replicas keep this record, so it outlives connections,
// gateway processes and etcd's data.

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/volume_settings.h"

namespace walbd {

// One process, among all that any host has ever run.
struct VmIdentity {
  uint64_t host_id = 0;  // Constant across reboots, and different on a cloned host.
  uint64_t boot_id = 0;  // A hash of the random id that the host's kernel draws when it boots.
  uint32_t process_id = 0;
  uint64_t process_token = 0;  // Differs between processes of one boot that have the same id.

  auto operator<=>(const VmIdentity&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.host_id, self.boot_id, self.process_id, self.process_token);
  }
};

struct Attachment {
  std::string gateway_name;
  VmIdentity vm;

  bool operator==(const Attachment&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.gateway_name, self.vm); }
};

// A VM that has opened the volume under a handover, and reads it in standby.
struct HandoverDestination {
  Attachment attachment;
  uint64_t handover_generation = 0;
  // After a switchover or the handover's end: the seq of the last epoch start. A later entry is a
  // write of the source, which outdates the destination's state.
  uint64_t idle_seq = 0;
  // The destination's first write has set `idle_seq`, and the source has reported no switchover.
  // The source may have written since the migration, so that write waits.
  bool awaits_switchover = false;
  // The source's last report was MigrationStep::kBacklog. The destination may have the same
  // requests, so their entries do not outdate it. The source's next report does.
  bool has_source_backlog = false;
  // Release 0.2 drops the extensions, so the lack of `awaits_switchover` proves no report.
  bool has_switchover_report = false;

  // Under an open handover: whether the source has reported a switchover.
  bool HasSwitchedOver() const { return idle_seq != 0 && !awaits_switchover; }
  void RecordSwitchover() {
    awaits_switchover = false;
    has_switchover_report = true;
  }

  bool operator==(const HandoverDestination&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.attachment, self.handover_generation, self.idle_seq);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.awaits_switchover);
    visit(40, self.has_source_backlog);
    visit(42, self.has_switchover_report);
  }
};

inline constexpr size_t kMaxFencedVmCount = 32;

// A consensus register. Each attach adopts the record of the highest epoch among its quorum, may
// change it, and has the replicas save it before its epoch-start entry. The record is committed
// with that entry.
struct OwnershipRecord {
  uint64_t epoch = 0;  // The epoch that saved this record. 0 if the volume has no record yet.
  std::optional<Attachment> attachment;
  std::optional<HandoverDestination> destination;
  // The last VMs that lost the volume while they ran, oldest first. They never attach again.
  std::vector<VmIdentity> fenced_vms;
  // Of the last handover whose destination has taken the volume.
  uint64_t completed_handover_generation = 0;
  uint64_t last_writer_session_id = 0;  // Of the last client session that was not read-only.
  // The last client attached before the volume had a record, and may be a VM that still runs.
  bool has_unrecorded_client = false;
  // A forced recovery may have lost writes of the recorded VM, or the command that fenced it. So
  // that VM does not attach again.
  bool may_have_lost_writes = false;
  // A read-only VM, which the record omits, has attached since the last writer.
  bool has_had_read_only_vm = false;
  // A VM's attachment has ended since the last writer attached, so no plain client is the source of
  // a handover.
  bool has_ended_attachment = false;
  // Of the last handover under which a plain writer has attached, or whose source had
  // `may_have_lost_writes` or has an unsynced log. A guest's state may differ from the volume's.
  uint64_t outdated_handover_generation = 0;

  void Fence(const VmIdentity& vm) {
    if (fenced_vms.size() >= kMaxFencedVmCount) fenced_vms.erase(fenced_vms.begin());
    fenced_vms.push_back(vm);
  }
  void FenceDestination() {
    if (destination) Fence(destination->attachment.vm);
    destination.reset();
  }
  // The record is as old as the survivor's data, so it lets no VM return that ran before.
  void ApplyForcedRecovery(uint64_t generation) {
    may_have_lost_writes = attachment.has_value();
    has_unrecorded_client = false;
    FenceDestination();
    // The recovery counts as a writer for the VMs that the record omits. Session ids are odd.
    if (epoch != 0) last_writer_session_id = 2 * generation;
  }
  void KeepNewer(const OwnershipRecord& other) {
    if (other.epoch > epoch) *this = other;
  }
  // Returns the VM that has the volume or else the one that waits for it, or null.
  const Attachment* FindHolder() const {
    if (attachment) return &*attachment;
    return destination ? &destination->attachment : nullptr;
  }
  bool NamesGateway(std::string_view gateway_name) const {
    return (attachment && attachment->gateway_name == gateway_name) ||
           (destination && destination->attachment.gateway_name == gateway_name);
  }
  // Whether the recorded VM has had requests in a pre-copy under the handover `generation`, and has
  // reported no end of it. QEMU discards those pages of its dirty log if the gateway stops.
  bool HasUnsyncedLog(uint64_t generation) const {
    return attachment && !may_have_lost_writes && generation == outdated_handover_generation &&
           generation != 0 && generation != completed_handover_generation;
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
    visit(self.epoch, self.attachment, self.destination, self.fenced_vms,
          self.completed_handover_generation, self.last_writer_session_id,
          self.has_unrecorded_client, self.may_have_lost_writes);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(41, self.has_had_read_only_vm);
    visit(43, self.has_ended_attachment);
    visit(44, self.outdated_handover_generation);
  }
};

// Whether the confined gateway `gateway_name` may use a volume. A completed handover ends every
// grant but its destination's, also if it completes after its end.
inline bool IsGatewayGranted(const VolumeSettings& settings, const OwnershipRecord& ownership,
                             std::string_view gateway_name) {
  const std::optional<Handover>& handover =
      settings.handover ? settings.handover : settings.unsettled_handover;
  return std::ranges::binary_search(settings.granted_gateways, gateway_name) &&
         (!handover || !ownership.HasCompleted(*handover) ||
          handover->destination_name == gateway_name);
}

// Whether a replica that has `saved_record` accepts `record` from the confined gateway
// `gateway_name`. It does not if `record` names another gateway that has no grant, is not in
// `saved_record` or `proven_names`, and is no party of a handover.
inline bool MayGatewayWriteRecord(const VolumeSettings& settings,
                                  const OwnershipRecord& saved_record,
                                  std::string_view gateway_name, const OwnershipRecord& record,
                                  std::span<const std::string> proven_names = {}) {
  // After a handover has ended, only the grants tell a replica that missed it of the other party.
  const auto is_known = [&](const Attachment& attachment) {
    const std::string& name = attachment.gateway_name;
    return name == gateway_name || settings.IsHandoverDestination(name) ||
           std::ranges::binary_search(settings.granted_gateways, name) ||
           saved_record.NamesGateway(name) || std::ranges::count(proven_names, name) > 0;
  };
  // A destination carries the source's entry forward, which the replica may have missed.
  return settings.IsHandoverDestination(gateway_name) ||
         ((!record.attachment || is_known(*record.attachment)) &&
          (!record.destination || is_known(record.destination->attachment)));
}

}  // namespace walbd

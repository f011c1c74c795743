#pragma once

// The fields that describe attachments in an ownership record of format version 2 or 3. Only
// protocol/attachment.cc interprets them. A field without a comment is decoded and passed on, for
// the gateways of release 0.3 that run during a rolling upgrade.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/vm_identity.h"

namespace walbd {

struct LegacyAttachment {
  std::string gateway_name;
  VmIdentity vm;

  bool operator==(const LegacyAttachment&) const = default;
  static void VisitFields(auto& self, auto& visit) { visit(self.gateway_name, self.vm); }
};

struct LegacyDestination {
  LegacyAttachment attachment;  // The VM that waits for the volume under a handover.
  uint64_t handover_generation = 0;
  uint64_t idle_seq = 0;
  bool awaits_switchover = false;
  bool has_source_backlog = false;
  bool has_switchover_report = false;

  bool operator==(const LegacyDestination&) const = default;
  static void VisitFields(auto& self, auto& visit) {
    visit(self.attachment, self.handover_generation, self.idle_seq);
  }
  static void VisitExtensions(auto& self, auto& visit) {
    visit(1, self.awaits_switchover);
    visit(40, self.has_source_backlog);
    visit(42, self.has_switchover_report);
  }
};

struct LegacyOwnership {
  std::optional<LegacyAttachment> attachment;  // The one VM that may write.
  std::optional<LegacyDestination> destination;
  // VMs that lost the volume while they ran, without a change of `last_writer_session_id`.
  std::vector<VmIdentity> fenced_vms;
  uint64_t last_writer_session_id = 0;  // The low half of the volume's version.
  bool has_unrecorded_client = false;   // A client used the volume before it had a record.
  bool may_have_lost_writes = false;    // A forced recovery has taken the volume from `attachment`.
  bool has_had_read_only_vm = false;
  bool has_ended_attachment = false;
  uint64_t outdated_handover_generation = 0;

  bool operator==(const LegacyOwnership&) const = default;
};

}  // namespace walbd

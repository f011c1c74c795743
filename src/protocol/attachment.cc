#include "protocol/attachment.h"

#include <algorithm>
#include <utility>

namespace walbd {
namespace {

constexpr size_t kMaxFencedVmCount = 32;

// Each conversion of the record must yield the same nonzero attachment id.
Holder ConvertToHolder(const LegacyAttachment& attachment) {
  const VmIdentity& vm = attachment.vm;
  return {.attachment_id = (vm.boot_id ^ vm.process_token ^ (uint64_t{vm.process_id} << 32)) | 1,
          .gateway_name = attachment.gateway_name,
          .vm = vm};
}

}  // namespace

// The destination of a release 0.3 handover is no holder, because no version dates its state.
Attachments OwnershipRecord::GetAttachments() const {
  if (attachments) return *attachments;
  Attachments converted{.version = GetVersion()};
  if (legacy.attachment && !legacy.may_have_lost_writes) {
    converted.holders.push_back(ConvertToHolder(*legacy.attachment));
  }
  return converted;
}

VolumeVersion OwnershipRecord::GetVersion() const {
  if (attachments) return attachments->version;
  return {.low = std::max<uint64_t>(legacy.last_writer_session_id, legacy.has_unrecorded_client)};
}

std::vector<std::string> OwnershipRecord::ListGatewayNames() const {
  std::vector<std::string> names;
  if (legacy.attachment) names.push_back(legacy.attachment->gateway_name);
  if (legacy.destination) names.push_back(legacy.destination->attachment.gateway_name);
  if (!attachments) return names;
  for (const Holder& holder : attachments->holders) {
    if (std::ranges::count(names, holder.gateway_name) == 0) names.push_back(holder.gateway_name);
  }
  return names;
}

bool OwnershipRecord::NamesGateway(std::string_view gateway_name) const {
  return std::ranges::count(ListGatewayNames(), gateway_name) > 0;
}

bool OwnershipRecord::IsFencedWithoutVersion(const VmIdentity& vm) const {
  return std::ranges::count(legacy.fenced_vms, vm) > 0 ||
         (legacy.destination && legacy.destination->attachment.vm == vm) ||
         (legacy.may_have_lost_writes && legacy.attachment && legacy.attachment->vm == vm);
}

void OwnershipRecord::FenceWithoutVersion(std::span<const VmIdentity> vms) {
  std::vector<VmIdentity>& fenced_vms = legacy.fenced_vms;
  while (!vms.empty() && !fenced_vms.empty() &&
         fenced_vms.size() + vms.size() > kMaxFencedVmCount) {
    fenced_vms.erase(fenced_vms.begin());
  }
  fenced_vms.insert(fenced_vms.end(), vms.begin(), vms.end());
}

void OwnershipRecord::SetAttachments(Attachments value, bool is_format_4) {
  is_format_4 |= attachments.has_value();
  if (!is_format_4 && value == GetAttachments()) return;
  const bool has_new_version = value.version != GetVersion();
  if (legacy.destination) FenceWithoutVersion({&legacy.destination->attachment.vm, 1});
  if (legacy.attachment &&
      std::ranges::count(value.holders, legacy.attachment->vm, &Holder::vm) == 0 &&
      (has_new_version || legacy.may_have_lost_writes)) {
    FenceWithoutVersion({&legacy.attachment->vm, 1});
  }
  LegacyOwnership previous = std::exchange(legacy, {});
  if (!is_format_4 || !has_new_version) legacy.fenced_vms = std::move(previous.fenced_vms);
  if (is_format_4) {
    attachments = std::move(value);
    return;
  }
  legacy.last_writer_session_id = value.version.low;
  legacy.outdated_handover_generation = previous.outdated_handover_generation;
  legacy.has_ended_attachment = previous.attachment && value.holders.empty();
  for (const Holder& holder : value.holders) {
    legacy.attachment = {holder.gateway_name, holder.vm.value_or(VmIdentity())};
  }
}

void OwnershipRecord::ApplyForcedRecovery(VolumeVersion new_version) {
  Attachments value = GetAttachments();
  value.version = new_version;
  value.holders.clear();
  SetAttachments(std::move(value), /*is_format_4=*/false);
}

bool IsGatewayGranted(const VolumeSettings& settings, const OwnershipRecord& ownership,
                      std::string_view gateway_name) {
  const std::optional<Handover>& handover =
      settings.handover ? settings.handover : settings.unsettled_handover;
  return std::ranges::binary_search(settings.granted_gateways, gateway_name) &&
         (!handover || !ownership.HasCompleted(*handover) ||
          handover->destination_name == gateway_name);
}

bool MayGatewayWriteRecord(const VolumeSettings& settings, const OwnershipRecord& saved_record,
                           std::string_view gateway_name, const OwnershipRecord& record,
                           std::span<const std::string> proven_names) {
  // After a handover has ended, only the grants tell a replica that missed it of the other party.
  const auto is_known = [&](const std::string& name) {
    return name == gateway_name || settings.IsHandoverDestination(name) ||
           std::ranges::binary_search(settings.granted_gateways, name) ||
           saved_record.NamesGateway(name) || std::ranges::count(proven_names, name) > 0;
  };
  // A destination carries the source's entry forward, which the replica may have missed.
  return settings.IsHandoverDestination(gateway_name) ||
         std::ranges::all_of(record.ListGatewayNames(), is_known);
}

}  // namespace walbd

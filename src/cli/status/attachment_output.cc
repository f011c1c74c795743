#include "cli/status/attachment_output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <functional>

#include "protocol/attachment_text.h"

namespace walbd {
namespace {

constexpr size_t kMaxListedCount = 4;

bool IsDisconnected(const VolumeStatus& volume) {
  const std::optional<Attachment>& attachment = volume.ownership.attachment;
  return attachment && volume.owner_name != attachment->gateway_name;
}

std::string FormatWaitingVm(const WaitingVm& vm) {
  return FormatAttachment({vm.gateway_name, {.process_id = vm.process_id}});
}

bool IsDestinationWaiting(const VolumeStatus& volume) {
  return volume.ownership.destination && volume.ownership.destination->awaits_switchover;
}

bool IsAnyVmWaiting(const VolumeStatus& volume) {
  return !volume.waiting_vms.empty() || IsDestinationWaiting(volume);
}

void AddProblem(std::string_view subject, std::vector<std::string> items, std::string action,
                VmImpact vm_impact, std::vector<Problem>& problems) {
  const size_t count = items.size();
  if (count == 0) return;
  items.resize(std::min(count, kMaxListedCount));
  if (count > items.size()) items.push_back(fmt::format("and {} more", count - items.size()));
  problems.push_back({fmt::format("{}: {}: {}", subject, count, absl::StrJoin(items, ", ")),
                      std::move(action), vm_impact});
}

Json DescribeVm(const std::string& gateway_name, uint32_t process_id) {
  return {{"gateway", gateway_name}, {"process_id", process_id}};
}

}  // namespace

std::optional<std::string> GetOwnerName(const VolumeStatus& volume) {
  const std::optional<Attachment>& attachment = volume.ownership.attachment;
  return attachment ? attachment->gateway_name : volume.owner_name;
}

bool HasAttachmentProblem(const VolumeStatus& volume) {
  return IsDisconnected(volume) || IsAnyVmWaiting(volume);
}

std::string DescribeAttachmentProblem(const VolumeStatus& volume) {
  if (IsDisconnected(volume)) return "its VM has not reconnected";
  return IsAnyVmWaiting(volume) ? "a VM is waiting for it" : "";
}

std::vector<Problem> ListAttachmentProblems(const ClusterStatus& cluster) {
  // A VM whose volume was deleted appears only in its gateway's record.
  std::vector<std::string> waiting_vms;
  std::vector<std::string> unsaved_gateways;
  for (const auto& [gateway, is_live] : cluster.gateways) {
    if (!is_live) continue;
    if (gateway.is_vm_list_unsaved) unsaved_gateways.push_back(gateway.name);
    for (const WaitingVm& vm : gateway.waiting_vms) {
      waiting_vms.push_back(fmt::format("{} on {}", vm.volume_name, FormatWaitingVm(vm)));
    }
  }
  std::vector<std::string> disconnected_vms;
  std::vector<std::string> waiting_destinations;
  for (const VolumeStatus& volume : cluster.volumes) {
    if (IsDestinationWaiting(volume)) {
      waiting_destinations.push_back(
          fmt::format("{} on {}", volume.record.layout.name,
                      FormatAttachment(volume.ownership.destination->attachment)));
    }
    if (!IsDisconnected(volume)) continue;
    disconnected_vms.push_back(fmt::format("{} on {}", volume.record.layout.name,
                                           FormatAttachment(*volume.ownership.attachment)));
  }
  std::vector<Problem> problems;
  AddProblem("VMs waiting for a volume", std::move(waiting_vms),
             "`walbd volume info NAME` and the gateway's log say why. Stop a VM that was started "
             "by mistake or has lost its volume. A migration's destination needs `walbd volume "
             "handover start NAME --to GATEWAY`.",
             VmImpact::kWaitingOrDisconnected, problems);
  AddProblem("migrated VMs whose writes wait for the source", std::move(waiting_destinations),
             "The gateway cannot tell whether the source has run since the migration. If it has, "
             "stop the destination's VM. Otherwise stop the source's VM, or run `walbd volume "
             "takeover NAME --to GATEWAY`.",
             VmImpact::kWaitingOrDisconnected, problems);
  AddProblem("VMs that have not reconnected", std::move(disconnected_vms),
             "They keep their volumes. Check the gateway; on NBD, QEMU reconnects at its next "
             "request. If the host is gone, run `walbd volume takeover NAME --to GATEWAY`.",
             VmImpact::kWaitingOrDisconnected, problems);
  AddProblem("gateways that cannot save their list of VMs", std::move(unsaved_gateways),
             "They refuse new VMs whose arguments have no volume id. Make the gateway's "
             "state_directory writable; its log has the error.",
             VmImpact::kRefused, problems);
  return problems;
}

std::string FormatAttachmentDetails(const VolumeStatus& volume) {
  std::string text;
  if (const auto& attachment = volume.ownership.attachment) {
    text += fmt::format("Attachment:  {}{}\n", FormatAttachment(*attachment),
                        IsDisconnected(volume) ? ", which has not reconnected" : "");
  }
  if (const auto& destination = volume.ownership.destination) {
    text += fmt::format(
        "Destination: {}{}\n", FormatAttachment(destination->attachment),
        destination->awaits_switchover ? ", whose writes wait until the source exits" : "");
  }
  for (const WaitingVm& vm : volume.waiting_vms) {
    // A confined gateway must not be able to send control characters to the terminal.
    std::string reason = vm.reason;
    std::ranges::replace_if(reason, std::not_fn(absl::ascii_isprint), '?');
    text += fmt::format("Waiting:     {}: {}\n", FormatWaitingVm(vm), reason);
  }
  return text;
}

void AddAttachmentFields(const VolumeStatus& volume, Json& fields) {
  fields["attachment"] = nullptr;
  if (const auto& attachment = volume.ownership.attachment) {
    fields["attachment"] = DescribeVm(attachment->gateway_name, attachment->vm.process_id);
    fields["attachment"]["connected"] = !IsDisconnected(volume);
  }
  fields["destination"] = nullptr;
  if (const auto& destination = volume.ownership.destination) {
    const Attachment& attachment = destination->attachment;
    fields["destination"] = DescribeVm(attachment.gateway_name, attachment.vm.process_id);
  }
  Json& waiting_vms = fields["waiting_vms"] = Json::array();
  for (const WaitingVm& vm : volume.waiting_vms) {
    waiting_vms.push_back(DescribeVm(vm.gateway_name, vm.process_id));
    waiting_vms.back()["reason"] = vm.reason;
  }
}

}  // namespace walbd

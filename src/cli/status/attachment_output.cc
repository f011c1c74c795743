#include "cli/status/attachment_output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <functional>

#include "protocol/attachment_text.h"

namespace walbd {
namespace {

constexpr size_t kMaxListedCount = 4;

// Only a writable VM that is the one holder always has the epoch while it is connected.
bool IsDisconnected(const VolumeStatus& volume) {
  const std::vector<Holder> holders = volume.ownership.ListHolders();
  return holders.size() == 1 && holders.front().vm && !holders.front().is_read_only &&
         volume.owner_name != holders.front().gateway_name;
}

std::string FormatWaitingVm(const WaitingVm& vm) {
  return FormatHolder(
      {.gateway_name = vm.gateway_name, .vm = VmIdentity{.process_id = vm.process_id}});
}

bool IsAnyVmWaiting(const VolumeStatus& volume) { return !volume.waiting_vms.empty(); }

// Whether `holder` has joined beside `first` as its successor, or as a process of the same guest.
bool IsDestinationOf(const Holder& first, const Holder& holder) {
  return &holder != &first && (holder.attachment_id == first.attachment_id ||
                               holder.predecessor_id == first.attachment_id);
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

Json DescribeHolders(const VolumeStatus& volume) {
  Json elements = Json::array();
  const std::vector<Holder> holders = volume.ownership.ListHolders();
  for (const Holder& holder : holders) {
    // A holder beside another one may be connected without a claim on the replicas.
    const bool has_claim = volume.owner_name == holder.gateway_name;
    elements.push_back(
        {{"gateway", holder.gateway_name},
         {"process_id", holder.vm ? Json(holder.vm->process_id) : Json()},
         {"name", holder.IsNamedAttachment() ? Json(holder.name) : Json()},
         {"read_only", holder.is_read_only},
         {"connected", has_claim || holders.size() == 1 ? Json(has_claim) : Json()}});
  }
  return elements;
}

}  // namespace

std::optional<std::string> GetOwnerName(const VolumeStatus& volume) {
  const std::vector<Holder> holders = volume.ownership.ListHolders();
  return holders.empty() ? volume.owner_name : holders.front().gateway_name;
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
  std::vector<std::string> unmigratable_vms;
  std::vector<std::string> unsaved_gateways;
  for (const auto& [gateway, is_live] : cluster.gateways) {
    if (!is_live) continue;
    if (gateway.is_vm_list_unsaved) unsaved_gateways.push_back(gateway.name);
    for (const WaitingVm& vm : gateway.unmigratable_vms) {
      unmigratable_vms.push_back(fmt::format("{} on {}", vm.volume_name, FormatWaitingVm(vm)));
    }
    for (const WaitingVm& vm : gateway.waiting_vms) {
      waiting_vms.push_back(fmt::format("{} on {}", vm.volume_name, FormatWaitingVm(vm)));
    }
  }
  std::vector<std::string> disconnected_vms;
  for (const VolumeStatus& volume : cluster.volumes) {
    if (!IsDisconnected(volume)) continue;
    disconnected_vms.push_back(fmt::format("{} on {}", volume.record.layout.name,
                                           FormatHolder(volume.ownership.ListHolders().front())));
  }
  std::vector<Problem> problems;
  AddProblem("VMs waiting for a volume", std::move(waiting_vms),
             "`walbd volume info NAME` and the gateway's log say why. Stop a VM that was started "
             "by mistake or has lost its volume.",
             VmImpact::kWaitingOrDisconnected, problems);
  AddProblem("VMs that cannot migrate or be saved", std::move(unmigratable_vms),
             "QEMU has lost its connection to the relay. Run `walbd domain enable-vmstate DOMAIN` "
             "on the VM's host, or `object_del walbd` and `object_add` in QEMU's monitor.",
             VmImpact::kNone, problems);
  AddProblem("VMs that have not reconnected", std::move(disconnected_vms),
             "They keep their volumes. Check the gateway; on NBD, QEMU reconnects at its next "
             "request. If the host is gone, run `walbd volume takeover NAME --to GATEWAY`.",
             VmImpact::kWaitingOrDisconnected, problems);
  AddProblem("gateways that cannot save the state of their VMs", std::move(unsaved_gateways),
             "They refuse new VMs. Make the gateway's "
             "state_directory writable; its log has the error.",
             VmImpact::kRefused, problems);
  return problems;
}

std::string FormatAttachmentDetails(const VolumeStatus& volume) {
  std::string text;
  const std::vector<Holder> holders = volume.ownership.ListHolders();
  for (const Holder& holder : holders) {
    text += fmt::format(
        "{} {}{}{}{}\n", IsDestinationOf(holders.front(), holder) ? "Destination:" : "Attachment: ",
        FormatHolder(holder), holder.is_read_only ? ", read-only" : "",
        holder.waits_for_predecessor ? ", whose writes wait until the source exits" : "",
        IsDisconnected(volume) ? ", which has not reconnected" : "");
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
  fields["destination"] = nullptr;
  const std::vector<Holder> holders = volume.ownership.ListHolders();
  for (const Holder& holder : holders) {
    if (!holder.vm || holder.is_read_only) continue;
    const bool is_first = &holder == &holders.front();
    Json& field = fields[is_first ? "attachment" : "destination"];
    field = DescribeVm(holder.gateway_name, holder.vm->process_id);
    if (is_first) field["connected"] = volume.owner_name == holder.gateway_name;
  }
  fields["holders"] = DescribeHolders(volume);
  Json& waiting_vms = fields["waiting_vms"] = Json::array();
  for (const WaitingVm& vm : volume.waiting_vms) {
    waiting_vms.push_back(DescribeVm(vm.gateway_name, vm.process_id));
    waiting_vms.back()["reason"] = vm.reason;
  }
}

}  // namespace walbd

#include "tests/sim/cluster/virtual_machine.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace walbd::sim {

VirtualMachine::VirtualMachine(Cluster& cluster, GatewayHost& gateway, CheckedVolume& volume,
                               const VirtualMachineOptions& options)
    : cluster_(cluster),
      gateway_(gateway),
      volume_(volume),
      options_(options),
      index_(volume.attachments.StartVm(gateway.GetName())),
      update_timer_(cluster.GetAdmin().GetProcess(), [this] { Update(); }) {
  spdlog::info("starting VM {} of {} on {}", index_, volume.name, gateway.GetName());
  Update();
}

VirtualMachine::~VirtualMachine() {
  if (client_ != nullptr) client_->session.Close();
}

void VirtualMachine::Exit(Duration release_delay) {
  if (!IsRunning()) return;
  spdlog::info("VM {} of {} exits", index_, volume_.name);
  volume_.attachments.StopVm(index_);
  if (client_ != nullptr) client_->workload.Stop();
  if (release_delay == Duration::zero()) return Update();
  if (client_ != nullptr && !gateway_.IsPaused()) client_->session.Close();
  update_timer_.Start(release_delay);
}

void VirtualMachine::Update() {
  if (is_released_) return;
  update_timer_.Start(options_.reconnect_delay);
  if (!gateway_.IsRunning() || gateway_.IsPaused()) return;
  if (client_ == nullptr || client_->session.HasEnded()) Connect();
  if (IsRunning() || std::exchange(is_releasing_, true)) return;
  client_->session.EndAttachment([this] {
    spdlog::info("VM {} of {} is released", index_, volume_.name);
    is_released_ = true;
  });
}

void VirtualMachine::Connect() {
  is_releasing_ = false;
  client_ = &gateway_.GetClients().emplace_back(gateway_.GetProcess(), cluster_.GetChecker(),
                                                volume_, options_.workload);
  spdlog::info("opening {} for VM {}", client_->session.GetName(), index_);
  client_->session.SetVm(index_);
  client_->session.Open(
      [this](Attachment::Callbacks callbacks) { return Attach(std::move(callbacks)); });
  client_->workload.AddRequests(options_.request_count);
}

std::unique_ptr<Attachment> VirtualMachine::Attach(Attachment::Callbacks callbacks) {
  WriterOptions options{.vm = VmIdentity{.process_id = static_cast<uint32_t>(index_)},
                        .resumes_attachment = has_attached_ && options_.reports_resumption,
                        .switchover_rule = options_.switchover_rule};
  options.on_attached = [this, on_attached = std::move(callbacks.on_attached)]() mutable {
    has_attached_ = true;
    on_attached();
  };
  options.on_stopped = [this, on_stopped = std::move(callbacks.on_stopped)](Error error) mutable {
    last_error_ = error;
    on_stopped(std::move(error));
  };
  options.is_vm_gone = [this](const VmIdentity& vm) {
    return !volume_.attachments.IsRunning(vm.process_id);
  };
  return AttachWithWriter(gateway_, volume_.name, std::move(options));
}

}  // namespace walbd::sim

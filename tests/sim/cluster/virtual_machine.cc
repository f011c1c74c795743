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
      index_(
          options.predecessor != nullptr
              ? volume.attachments.StartSuccessor(options.predecessor->index_, options.is_read_only)
              : volume.attachments.StartVm(options.is_read_only, options.is_incoming)),
      is_incoming_(options.is_incoming),
      is_paused_(options.is_incoming),
      is_created_(!options.is_named),
      update_timer_(cluster.GetAdmin().GetProcess(), [this] { Update(); }) {
  spdlog::info("starting {}{}{}VM {} of {} on {}", options.is_read_only ? "read-only " : "",
               options.is_incoming ? "incoming " : "", options.is_named ? "named " : "", index_,
               volume.name, gateway.GetName());
  if (options.is_named) {
    saved_request_.name = fmt::format("name{}", index_);
  } else {
    saved_request_ = {.vm = VmIdentity{.process_id = static_cast<uint32_t>(index_)},
                      .is_read_only = options.is_read_only,
                      .guest = {.attachment_id = index_ + 1},
                      .origin = is_incoming_ ? GuestOrigin::kIncoming : GuestOrigin::kKnown};
  }
  Update();
}

VirtualMachine::~VirtualMachine() {
  if (client_ != nullptr) client_->session.Close();
}

void VirtualMachine::SetPaused(bool is_paused) {
  is_paused_ = is_paused;
  if (client_ != nullptr) client_->workload.SetPaused(is_paused);
}

std::optional<SavedGuest> VirtualMachine::TrySave() {
  WALBD_CHECK(!options_.is_named);
  SetPaused(true);
  if (!IsRunning() || is_incoming_ || !gateway_.IsRunning() || gateway_.IsPaused() ||
      saved_request_.origin != GuestOrigin::kKnown ||
      (client_ != nullptr && client_->session.GetPendingCount() > 0)) {
    return std::nullopt;
  }
  Writer* writer = client_ != nullptr ? client_->session.GetWriter() : nullptr;
  SavedGuest guest{writer != nullptr ? writer->SaveGuest() : saved_request_.guest,
                   volume_.attachments.SaveState(index_), options_.is_read_only};
  spdlog::info("VM {} of {} is saved as {}", index_, volume_.name, guest.index);
  cluster_.GetSimulation().CountEvent("client.vm_saved");
  return guest;
}

void VirtualMachine::Load(const SavedGuest& guest) {
  WALBD_CHECK(std::exchange(is_incoming_, false) && guest.is_read_only == options_.is_read_only);
  if (!IsRunning()) return;
  spdlog::info("VM {} of {} loads {}", index_, volume_.name, guest.index);
  FinishSave();
  saved_request_.guest = guest.state;
  saved_request_.origin = GuestOrigin::kKnown;
  if (options_.predecessor == nullptr) volume_.attachments.LoadState(index_, guest.index);
  Resume();
  if (client_ == nullptr) return;
  Writer* writer = client_->session.GetWriter();
  if (writer == nullptr) return client_->session.Close();
  writer->LoadGuest(guest.state, GuestOrigin::kKnown,
                    [this, begin_time = volume_.attachments.AdvanceTime()] {
                      cluster_.GetSimulation().CountEvent("client.vm_joined_at_load");
                      cluster_.GetChecker().Expect(
                          volume_.attachments.RecordAttach(index_, begin_time), volume_.name);
                    });
}

void VirtualMachine::LoseGatewayState(GuestOrigin origin) {
  WALBD_CHECK(!options_.is_named);
  if (is_incoming_ || gateway_.IsPaused()) return;
  spdlog::info("the state of VM {} of {} is lost", index_, volume_.name);
  cluster_.GetSimulation().CountEvent("client.vm_state_lost");
  if (client_ != nullptr) client_->session.Close();
  FinishSave();
  saved_request_.guest = {.attachment_id = cluster_.GetAdmin().GetProcess().GenerateRandom() | 1};
  saved_request_.origin = origin;
}

void VirtualMachine::Exit(Duration release_delay, bool keeps_session) {
  if (!IsRunning()) return;
  spdlog::info("VM {} of {} exits", index_, volume_.name);
  volume_.attachments.StopVm(index_);
  if (client_ != nullptr && !keeps_session) {
    client_->workload.Stop();
    const bool is_closed = release_delay != Duration::zero() || options_.is_named;
    if (is_closed && !gateway_.IsPaused()) client_->session.Close();
  }
  release_delay == Duration::zero() ? Update() : update_timer_.Start(release_delay);
}

void VirtualMachine::Update() {
  if (is_released_) return;
  update_timer_.Start(options_.reconnect_delay);
  if (options_.is_named && (!is_created_ || !IsRunning())) return UpdateNamedAttachment();
  if (!gateway_.IsRunning() || gateway_.IsPaused()) return;
  if (client_ == nullptr || client_->session.HasEnded()) Connect();
  if (IsRunning() || std::exchange(is_releasing_, true)) return;
  client_->session.EndAttachment([this] {
    spdlog::info("VM {} of {} is released", index_, volume_.name);
    is_released_ = true;
  });
}

void VirtualMachine::UpdateNamedAttachment() {
  const bool is_deletion = !IsRunning();
  if (std::exchange(is_releasing_, is_deletion) == is_deletion && command_) return;
  WriterOptions options;
  options.command = DeleteAttachmentCommand{saved_request_.name};
  if (!is_deletion) {
    options.command = CreateAttachmentCommand{
        saved_request_.name, gateway_.GetName(), options_.is_read_only,
        options_.predecessor != nullptr ? options_.predecessor->saved_request_.name : ""};
  }
  options.on_attached = [this, is_deletion] {
    spdlog::info("{} of {} is {}", saved_request_.name, volume_.name,
                 is_deletion ? "deleted" : "created");
    cluster_.GetSimulation().CountEvent("client.named_attachment_changed");
    if (is_deletion) volume_.attachments.RecordDeletion(index_);
    (is_deletion ? is_released_ : is_created_) = true;
    command_.reset();
  };
  options.on_stopped = [this](Error error) {
    last_error_ = std::move(error);
    command_.reset();
  };
  command_.reset();
  command_ = AttachWithWriter(cluster_.GetAdmin(), volume_.name, std::move(options));
}

void VirtualMachine::Connect() {
  is_releasing_ = false;
  FinishSave();
  WorkloadOptions workload = options_.workload;
  if (options_.is_read_only) workload.read_probability = 1;
  client_ = &gateway_.GetClients().emplace_back(gateway_.GetProcess(), cluster_.GetChecker(),
                                                volume_, workload);
  spdlog::info("opening {} for VM {}", client_->session.GetName(), index_);
  client_->session.SetVm(index_);
  client_->session.Open(
      [this](Attachment::Callbacks callbacks) { return Attach(std::move(callbacks)); });
  client_->workload.SetPaused(is_paused_);
  client_->workload.AddRequests(options_.request_count);
}

std::unique_ptr<Attachment> VirtualMachine::Attach(Attachment::Callbacks callbacks) {
  WriterOptions options{.holder = saved_request_};
  options.on_attached = [this, on_attached = std::move(callbacks.on_attached)]() mutable {
    on_attached();
    if (is_incoming_) client_->session.Submit({RequestKind::kRead, CellRange::FromBlocks(0)});
  };
  options.on_stopped = [this, on_stopped = std::move(callbacks.on_stopped)](Error error) mutable {
    last_error_ = error;
    on_stopped(std::move(error));
  };
  options.save_guest = std::bind_front(&VirtualMachine::BeginSave, this);
  options.is_vm_gone = [this](const VmIdentity& vm) {
    return !volume_.attachments.IsRunning(vm.process_id);
  };
  return AttachWithWriter(gateway_, volume_.name, std::move(options));
}

void VirtualMachine::BeginSave(GuestState guest, Callback<Status> done) {
  WALBD_CHECK(!on_saved_);
  unsaved_guest_ = std::move(guest);
  on_saved_ = std::move(done);
  save_timer_.emplace(gateway_.GetProcess(), [this] { FinishSave(); });
  save_timer_->Start(options_.save_latency);
}

// A save whose session has ended may be lost, as by a crash of the gateway.
void VirtualMachine::FinishSave() {
  if (!on_saved_) return;
  if (save_timer_) save_timer_->Stop();
  Callback<Status> done = std::exchange(on_saved_, nullptr);
  if (client_->session.HasEnded() && cluster_.GetSimulation().GetRandom().GenerateBool()) {
    return cluster_.GetSimulation().CountEvent("client.vm_save_lost");
  }
  saved_request_.guest = unsaved_guest_;
  saved_request_.origin = GuestOrigin::kKnown;
  done({});
}

}  // namespace walbd::sim

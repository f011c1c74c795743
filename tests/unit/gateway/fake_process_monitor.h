#pragma once

#include <map>
#include <memory>
#include <set>
#include <utility>

#include "gateway/process_monitor.h"

namespace walbd {

// The running processes are the keys of `tokens`, and each is a QEMU.
class FakeProcessMonitor final : public ProcessMonitor {
 public:
  Result<VmIdentity> Identify(uint32_t process_id) const override {
    if (!tokens.contains(process_id)) return MakeError(ErrorCode::kPermissionDenied, "no process");
    return VmIdentity{.process_id = process_id, .process_token = tokens.at(process_id)};
  }
  Result<CommandLine> ReadCommandLine(uint32_t process_id) const override {
    return CommandLine{.is_emulator = true,
                       .is_incoming = incoming_ids.contains(process_id),
                       .lacks_vmstate_object = ids_without_object.contains(process_id)};
  }
  ProcessStart GetGatewayStart() const override { return {.ticks = gateway_start_ticks}; }
  // Every process has started at tick 1.
  bool IsOlderThan(const VmIdentity& /*vm*/, ProcessStart start) const override {
    return start.ticks > 1;
  }
  bool HasExited(const VmIdentity& vm) const override {
    return !tokens.contains(vm.process_id) || !MayBeSameProcess(vm, *Identify(vm.process_id));
  }
  std::unique_ptr<Watch> WatchExit(const VmIdentity& vm,
                                   std::move_only_function<void()> on_exit) override {
    exit_handlers_[vm.process_id] = std::move(on_exit);
    return std::make_unique<Watch>();
  }

  void Exit(uint32_t process_id) {
    tokens.erase(process_id);
    exit_handlers_.at(process_id)();
  }

  std::map<uint32_t, uint64_t> tokens = {{1, 101}, {2, 102}, {3, 103}};
  std::set<uint32_t> incoming_ids = {3};
  std::set<uint32_t> ids_without_object;
  uint64_t gateway_start_ticks = 0;

 private:
  std::map<uint32_t, std::move_only_function<void()>> exit_handlers_;
};

}  // namespace walbd

#include "node/store_admission.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <string_view>
#include <utility>

#include "base/codec.h"
#include "io/address.h"
#include "store/inspection.h"
#include "store/store.h"

namespace walbd {
namespace {

constexpr Duration kRetryInterval = 250ms;

struct DiskState {
  StoreInspection inspection;
  std::optional<DiskHolder> holder;
};

Task<Result<DiskState>> ReadDiskState(EventLoop& loop, Device& device) {
  const Result<StoreInspection> inspection = co_await InspectStore(loop, device);
  if (!inspection) co_return std::unexpected(inspection.error());
  const Result<std::vector<uint8_t>> holder =
      co_await ReadStoreProperty(device, StoreProperty::kHolder);
  if (!holder) co_return std::unexpected(holder.error());
  DiskState disk{.inspection = *inspection};
  if (!holder->empty() && !Decode(*holder, disk.holder.emplace())) {
    co_return MakeError(ErrorCode::kCorruption, "the record of its holder is malformed");
  }
  co_return disk;
}

bool IsSameNode(const StoreClaimant& claimant, const std::string& node_name,
                const std::string& address) {
  return node_name == claimant.node_name &&
         std::ranges::count(claimant.node_addresses, address) > 0;
}

bool IsRestartInPlace(const StoreClaimant& claimant, const StoreHolder& holder) {
  const bool is_same_device =
      !claimant.device_id.empty() && holder.claim.device_id == claimant.device_id;
  return IsSameNode(claimant, holder.node_name, holder.claim.address) ||
         (is_same_device && holder.node_name == claimant.node_name);
}

// Returns why the store may not pass from `holder` to `claimant`, or an empty string.
std::string_view FindRefusalCause(const StoreClaimant& claimant, const StoreHolder& holder,
                                  const DiskState& disk) {
  const bool disk_names_claimant =
      disk.holder && IsSameNode(claimant, disk.holder->node_name, disk.holder->address);
  if (holder.revision == 0) {
    return !disk.holder || disk_names_claimant ? "" : "etcd has no record of how it stopped";
  }
  if (disk.holder && disk.holder->adoption_count < holder.claim.adoption_count) {
    return "it has adopted the store since this disk last ran";
  }
  const StoreProgress& progress = disk.inspection.progress;
  const uint64_t last_boot_count = std::max(holder.claim.boot_count, holder.progress.boot_count);
  if (disk_names_claimant && progress.boot_count > last_boot_count) return "";
  if (progress.IsBehind(holder.progress)) {
    return "this disk is an old copy of its disk";
  }
  if (disk.inspection.was_closed_cleanly && progress.boot_count == last_boot_count) return "";
  // A Unix socket's path changes when a single-host cluster's directory is moved.
  const bool had_unix_address = ParseAddress(holder.claim.address).value_or(Address()).IsUnix();
  if (!holder.has_recorded_claim && holder.node_name == claimant.node_name && had_unix_address) {
    return "";
  }
  return "it has not stopped cleanly at this disk's position";
}

StoreAdmission MakeRefusal(const StoreClaimant& claimant, const std::string& holder_name,
                           const std::string& holder_address, std::string_view cause) {
  return {
      .refusal = fmt::format(
          "{0} may not use store {1:016x}, which is held by {2}: {3}. The disk was left "
          "unchanged. If it is a copy, erase it with `walbd node format --force PATH`. If it is "
          "the original and the holder is gone for good, run `walbd node adopt {1:016x} --node "
          "{4} --address {5}` and start this node again",
          DescribeHolder(claimant.node_name, claimant.store.address), claimant.store.store_id,
          DescribeHolder(holder_name, holder_address), cause, claimant.node_name,
          claimant.store.address),
      .has_holder_name = holder_name == claimant.node_name};
}

Task<Result<StoreAdmission>> DecideAdmission(StoreClient& peers, Device& device,
                                             const StoreClaimant& claimant,
                                             const StoreHolder& holder) {
  StoreAdmission admission{.claim = {.address = claimant.store.address,
                                     .device_id = claimant.device_id,
                                     .boot_count = holder.progress.boot_count + 1,
                                     .adoption_count = holder.claim.adoption_count,
                                     .fenced_replica_id_sum = holder.claim.fenced_replica_id_sum},
                           .published_progress = holder.progress};
  const auto refuse = [&](std::string_view cause) {
    return MakeRefusal(claimant, holder.node_name, holder.claim.address, cause);
  };
  const StoreAddress held_store = {claimant.store.store_id, holder.claim.address};
  const bool is_answering = co_await IsStoreAnswering(peers, held_store);
  if (is_answering) co_return refuse("it is running");
  if (claimant.is_new_store || IsRestartInPlace(claimant, holder)) co_return admission;

  const Result<DiskState> disk = co_await ReadDiskState(peers.GetLoop(), device);
  if (!disk && holder.revision == 0) co_return std::unexpected(disk.error());
  if (!disk) co_return refuse("this disk cannot be compared with it: " + disk.error().message);
  const std::string_view cause = FindRefusalCause(claimant, holder, *disk);
  if (cause.empty()) {
    admission.claim.boot_count = disk->inspection.progress.boot_count + 1;
    co_return admission;
  }
  if (holder.revision != 0 || !disk->holder) co_return refuse(cause);
  co_return MakeRefusal(claimant, disk->holder->node_name, disk->holder->address, cause);
}

}  // namespace

Task<Result<StoreAdmission>> AdmitStore(StoreClient& peers, KeyValueStore& metadata, Device& device,
                                        StoreClaimant claimant) {
  EventLoop& loop = peers.GetLoop();
  const uint64_t store_id = claimant.store.store_id;
  bool has_warned = false;
  while (true) {
    const Result<StoreHolder> holder = co_await ReadStoreHolder(metadata, store_id);
    Status status = holder ? Status() : std::unexpected(holder.error());
    if (holder) {
      Result<StoreAdmission> admission = co_await DecideAdmission(peers, device, claimant, *holder);
      if (!admission || !admission->refusal.empty()) co_return admission;
      status = co_await CommitStoreClaim(metadata, store_id, *holder, claimant.node_name,
                                         admission->claim);
      if (status && holder->revision != 0 && !IsRestartInPlace(claimant, *holder)) {
        loop.CountEvent("node.store_holder_changed");
      }
      if (status) co_return admission;
    }
    const Error& error = status.error();
    if (error.code == ErrorCode::kConflict) continue;
    if (!IsTransient(error) && error.code != ErrorCode::kNoSpace) {
      co_return MakeError(ErrorCode::kUnsupported, "{}", error.message);
    }
    if (!std::exchange(has_warned, true)) {
      spdlog::warn("store {:016x} waits for etcd: {}", store_id, error.message);
    }
    co_await Sleep(loop, kRetryInterval);
  }
}

bool MayBeCopy(const DiskHolder& recorded, const DiskHolder& current, const StoreClaim& claim,
               uint64_t replica_id_sum, const std::vector<std::string>& node_addresses) {
  if (recorded.restore_label != current.restore_label ||
      (recorded.machine_generation != 0 &&
       recorded.machine_generation != current.machine_generation)) {
    return true;
  }
  if (recorded.node_name.empty()) return false;  // It is new, or has kFirstFormatVersion.
  // The fence has committed an epoch without the store, so both peers have every write.
  if (recorded.adoption_count < current.adoption_count) {
    return claim.fenced_replica_id_sum != replica_id_sum;
  }
  if (recorded.node_name != current.node_name || recorded.file.DiffersFrom(current.file))
    return true;
  const bool is_same_file = current.file.boot_id != 0 && recorded.file == current.file;
  return !is_same_file && std::ranges::count(node_addresses, recorded.address) == 0;
}

}  // namespace walbd

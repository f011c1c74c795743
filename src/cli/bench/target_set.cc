#include "cli/bench/target_set.h"

#include <unistd.h>

#include <algorithm>
#include <chrono>

#include "cli/volume/attach_command.h"
#include "io/clock.h"
#include "load_generator/nbd_client.h"
#include "load_generator/replica_client.h"
#include "load_generator/vhost_user_client.h"
#include "load_generator/workload.h"
#include "metadata/catalog.h"

namespace walbd::bench {
namespace {

// A gateway releases a volume shortly after its last connection closes.
constexpr Duration kDetachTimeout = 10s;

}  // namespace

Status TargetSet::AddTargets(const TargetOptions& options, const CommandLine& command_line,
                             const std::atomic<int>& interrupt_count) {
  for (const std::string& uri : options.uris) {
    if (Status status = AddTarget(CreateNbdTarget(uri, uri), /*is_zeroed=*/false); !status) {
      return status;
    }
  }
  if (options.volume_names.empty() && options.create_count == 0) return {};

  const Result<Config> config = command_line.LoadSelectedConfig();
  if (!config) return std::unexpected(config.error());
  Result<std::unique_ptr<ClusterClient>> cluster = ClusterClient::Connect(*config);
  if (!cluster) return std::unexpected(cluster.error());
  cluster_ = std::move(*cluster);
  if (!options.only_node_name.empty()) return AddReplicaTargets(options, config->cluster_id);

  for (const std::string& name : options.volume_names) {
    Status added = AddTarget(CreateVolumeTarget(options, name), /*is_zeroed=*/false);
    if (!added) return added;
  }
  for (uint32_t index = 0; index < options.create_count; ++index) {
    if (interrupt_count > 0) return MakeError(ErrorCode::kUnavailable, "interrupted by a signal");
    const std::string name = fmt::format("{}-{}", options.name_prefix, index);
    const Result<VolumeLayout> layout =
        cluster_->Run(CreateVolume, VolumeSpec{name, options.size_bytes});
    if (!layout) return std::unexpected(layout.error());
    created_volumes_.push_back(*layout);
    Status added = AddTarget(CreateVolumeTarget(options, name), /*is_zeroed=*/true);
    if (!added) return added;
  }
  return {};
}

Status TargetSet::AddReplicaTargets(const TargetOptions& options, uint64_t cluster_id) {
  Catalog catalog(cluster_->GetAccess().metadata);
  const auto nodes = cluster_->GetLoop().RunTask(catalog.ListNodes());
  if (!nodes) return std::unexpected(nodes.error());
  const auto node = std::ranges::find(*nodes, options.only_node_name,
                                      [](const auto& entry) { return entry.record.name; });
  if (node == nodes->end()) {
    return MakeError(ErrorCode::kNotFound, "node '{}' is not registered", options.only_node_name);
  }
  std::vector<VolumeSpec> specs;
  specs.reserve(options.create_count);
  for (uint32_t index = 0; index < options.create_count; ++index) {
    specs.push_back({fmt::format("{}-{}", options.name_prefix, index), options.size_bytes});
  }
  Status status;
  for (const Result<VolumeLayout>& layout : cluster_->Run(CreateVolumes, std::move(specs))) {
    if (layout) created_volumes_.push_back(*layout);
    if (!layout && status) status = std::unexpected(layout.error());
  }
  if (!status) return status;

  const auto is_on_node = [&node](const Member& member) {
    return std::ranges::any_of(node->record.stores, [&member](const StoreRecord& record) {
      return record.store.store_id == member.store.store_id;
    });
  };
  const std::shared_ptr<ReplicaLoops> loops = CreateReplicaLoops();
  for (const VolumeLayout& layout : created_volumes_) {
    const auto member = std::ranges::find_if(layout.members, is_on_node);
    if (member == layout.members.end()) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "volume {} has no replica on node '{}': --only-node needs a cluster of "
                       "three nodes",
                       layout.name, options.only_node_name);
    }
    status = AddTarget(CreateReplicaTarget(loops, cluster_id, layout, *member), /*is_zeroed=*/true);
    if (!status) return status;
  }
  return {};
}

Status TargetSet::DeleteCreatedVolumes() {
  const TimePoint deadline = ReadClock() + kDetachTimeout;
  for (const std::string& path : created_sockets_) ::unlink(path.c_str());
  Status first_failure;
  for (const VolumeLayout& layout : created_volumes_) {
    const DeleteOptions options{.volume_id = layout.volume_id,
                                // This process is the VM of a volume that it used by vhost-user.
                                .is_forced = !created_sockets_.empty(),
                                .detach_timeout = deadline - ReadClock()};
    const Status status = cluster_->Run(DeleteVolume, layout.name, options);
    if (first_failure) first_failure = status;
  }
  return first_failure;
}

Status TargetSet::AddTarget(Result<Target> target, bool is_zeroed) {
  if (!target) return std::unexpected(target.error());
  // Two drivers of one volume would report each other's writes as mismatches.
  if (!is_zeroed && std::ranges::find(targets_, target->name, &Target::name) != targets_.end()) {
    return MakeError(ErrorCode::kInvalidArgument, "target '{}' is given twice", target->name);
  }
  target->is_zeroed = is_zeroed;
  targets_.push_back(std::move(*target));
  return {};
}

Result<Target> TargetSet::CreateVolumeTarget(const TargetOptions& options,
                                             const std::string& name) {
  const std::vector<std::string>& gateways = options.gateway_names;
  const std::string gateway = gateways.empty() ? "" : gateways[targets_.size() % gateways.size()];
  if (!options.uses_vhost_user) {
    const Result<std::string> uri = cluster_->GetVolumeUri({name}, gateway);
    if (!uri) return std::unexpected(uri.error());
    return CreateNbdTarget(name, *uri);
  }
  const Result<DiskAttachment> disk =
      PrepareAttachment(*cluster_, name, gateway, FrontEnd::kVhostUser);
  if (!disk) return std::unexpected(disk.error());
  // The created volumes come last.
  if (!created_volumes_.empty()) created_sockets_.push_back(disk->address.unix_path);
  return CreateVhostUserTarget(name, disk->address.unix_path, std::max(depth_, kScanDepth),
                               options.queue_count);
}

}  // namespace walbd::bench

#include "controller/read_only_vms.h"

#include <utility>

#include "metadata/keys.h"

namespace walbd {
namespace {

std::vector<ReadOnlyVm> DecodeReadOnlyVms(const KeyValue& entry) {
  return DecodeRecord<GatewayRecord>(entry).value_or(GatewayRecord()).read_only_vms;
}

}  // namespace

Task<Result<std::vector<ReadOnlyVm>>> ListReadOnlyVms(KeyValueStore& metadata,
                                                      std::string gateway_name) {
  std::vector<std::string> gateway_keys{keys::kGatewayPrefix + gateway_name};
  const Result<std::vector<KeyValue>> entries = co_await metadata.ReadKeys(std::move(gateway_keys));
  if (!entries) co_return std::unexpected(entries.error());
  co_return DecodeReadOnlyVms(entries->front());
}

Task<Status> ReadReadOnlyVms(KeyValueStore& metadata, VolumeStatus& volume) {
  const VolumeLayout& layout = volume.record.layout;
  const std::optional<Handover> handover =
      layout.settings.handover ? layout.settings.handover : layout.settings.unsettled_handover;
  const std::vector<std::string>& names = layout.settings.granted_gateways;
  if (!handover || names.empty()) co_return Status();
  std::vector<std::string> gateway_keys;
  gateway_keys.reserve(names.size());
  for (const std::string& name : names) gateway_keys.push_back(keys::kGatewayPrefix + name);
  const Result<std::vector<KeyValue>> entries = co_await metadata.ReadKeys(std::move(gateway_keys));
  if (!entries) co_return std::unexpected(entries.error());
  for (size_t index = 0; index < names.size(); ++index) {
    for (const ReadOnlyVm& vm : DecodeReadOnlyVms(entries->at(index))) {
      if (vm.volume_id != layout.volume_id) continue;
      if (names[index] != handover->destination_name) {
        volume.has_read_only_source = true;
      } else if (vm.handover_generation == handover->generation) {
        volume.has_read_only_destination = true;
      }
    }
  }
  co_return Status();
}

}  // namespace walbd

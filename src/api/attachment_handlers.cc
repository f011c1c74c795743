// Named attachments, and the grants with which a VM attaches by itself.

#include <algorithm>

#include "admin/attachment_id.h"
#include "api/handlers.h"
#include "controller/attachment_admin.h"
#include "controller/command_scope.h"
#include "controller/name_reservations.h"
#include "gateway/vhost_user/socket_directory.h"
#include "hypervisor/attach_arguments.h"

namespace walbd::api {
namespace {

constexpr const char* kLibvirtTargetDevice = "vdb";

// Returns null if the gateway has no address that suits `disk`.
Json FormatNbdDisk(DiskAttachment disk, const GatewayRecord& gateway) {
  const Result<Address> address = FindNbdAddress(gateway, disk);
  if (!address) return nullptr;
  disk.address = *address;
  return {{"qemu_arguments", MakeQemuArguments(disk, /*memory_bytes=*/0)},
          {"libvirt_xml", FormatLibvirtDisk(disk, kLibvirtTargetDevice)}};
}

Json FormatVhostUserDisk(DiskAttachment disk, const GatewayRecord& gateway) {
  if (gateway.vhost_user_directory.empty()) return nullptr;
  disk.front_end = FrontEnd::kVhostUser;
  const auto path = vhost_user::GetSocketPath(gateway.vhost_user_directory, disk.GetExportName());
  if (!path) return nullptr;
  disk.address = {.unix_path = *path};
  return {{"socket", path->native()},
          {"libvirt_xml", FormatLibvirtDisk(disk, kLibvirtTargetDevice)}};
}

// Returns the schema Attachment. `holder` has no name for a grant.
Json FormatAttachment(const VolumeLayout& layout, const Holder& holder,
                      const GatewayRecord& gateway) {
  const bool is_read_only =
      holder.is_read_only || (holder.name.empty() && layout.settings.is_read_only);
  const DiskAttachment disk{
      .volume_name = layout.name,
      .volume_id = layout.volume_id,
      .access = is_read_only ? ExportAccess::kReadOnly : ExportAccess::kReadWrite,
      .has_id_in_name = true,
      .front_end = FrontEnd::kNbd,
      .attachment_name = holder.name,
      .attachment_id = holder.attachment_id};
  Json uris = Json::array();
  for (const std::string& address : gateway.nbd_addresses) {
    if (ParseAddress(address)) uris.push_back(FormatNbdUri(address, disk.GetExportName()));
  }
  return {{"name", holder.name.empty() ? Json() : Json(holder.name)},
          {"gateway", holder.gateway_name},
          {"read_only", is_read_only},
          {"export_name", disk.GetExportName()},
          {"nbd_uris", std::move(uris)},
          {"nbd", FormatNbdDisk(disk, gateway)},
          {"vhost_user", FormatVhostUserDisk(disk, gateway)}};
}

// A gateway that has not started yet, or was removed, has no addresses.
Task<Result<Json>> DescribeAttachment(ClusterAccess cluster, const VolumeLayout& layout,
                                      Holder holder) {
  Catalog catalog(cluster.metadata);
  const Result<GatewayRecord> gateway = co_await catalog.GetGateway(holder.gateway_name);
  if (!gateway && gateway.error().code != ErrorCode::kNotFound)
    co_return std::unexpected(gateway.error());
  const Result<bool> has_id = co_await MayExportAttachmentIds(cluster);
  if (!has_id) co_return std::unexpected(has_id.error());
  if (!*has_id) holder.attachment_id = 0;
  co_return FormatAttachment(layout, holder, gateway.value_or(GatewayRecord()));
}

// A client takes an attachment that the list omits for fenced.
Task<Result<Json>> ListAttachments(const Call& call) {
  const Result<VolumeStatus> volume =
      co_await GetCommittedVolumeStatus(call.cluster, call.GetName("volume"));
  if (!volume) co_return std::unexpected(volume.error());
  Json list;
  list["attachments"] = Json::array();
  for (const Holder& holder : volume->ownership.ListHolders()) {
    if (!holder.IsNamedAttachment()) continue;
    Result<Json> attachment =
        co_await DescribeAttachment(call.cluster, volume->record.layout, holder);
    if (!attachment) co_return attachment;
    list["attachments"].push_back(std::move(*attachment));
  }
  co_return list;
}

Task<Result<Json>> GetAttachment(const Call& call) {
  Result<Json> list = co_await ListAttachments(call);
  if (!list) co_return list;
  for (const Json& attachment : list->at("attachments")) {
    if (attachment.at("name") == call.GetName("attachment")) co_return attachment;
  }
  co_return MakeError(ErrorCode::kNotFound, "volume {} has no attachment {}",
                      call.GetName("volume"), call.GetName("attachment"));
}

Task<Result<Json>> PutAttachment(const Call& call) {
  const nlohmann::json& body = call.request.body;
  Holder holder{.gateway_name = body.at("gateway"),
                .is_read_only = body.value("read_only", false),
                .name = call.GetName("attachment")};
  const CreateAttachmentOperation operation{
      call.GetName("volume"),
      {holder.name, holder.gateway_name, holder.is_read_only, body.value("predecessor", "")}};
  const Result<VolumeLayout> layout = co_await ExecuteOperation(call.cluster, operation);
  if (!layout) co_return std::unexpected(layout.error());
  const Result<uint64_t> id =
      co_await FindExportedAttachmentId(call.cluster, layout->name, holder.name);
  if (!id) co_return std::unexpected(id.error());
  holder.attachment_id = *id;
  co_return co_await DescribeAttachment(call.cluster, *layout, holder);
}

// Only a missing volume counts as success. Any other kNotFound must not pass for a fenced client.
Task<Result<Json>> FinishFencing(const Call& call, Status status) {
  if (!status && status.error().code == ErrorCode::kNotFound) {
    const Result<VolumeRecord> record =
        co_await ReadVolumeRecord(call.cluster, call.GetName("volume"));
    if (!record) status = std::unexpected(record.error());
    if (record) co_return std::unexpected(status.error());
  }
  if (!status && status.error().code == ErrorCode::kNotFound) {
    const Status is_absent = co_await CheckVolumeIsAbsent(call.cluster, call.GetName("volume"));
    if (!is_absent) status = is_absent;
  }
  co_return co_await FinishDeletion(call.cluster, status);
}

Task<Result<Json>> RemoveAttachment(const Call& call) {
  const DeleteAttachmentOperation operation{call.GetName("volume"), call.GetName("attachment")};
  const Status deleted = co_await ExecuteOperation(call.cluster, operation);
  co_return co_await FinishFencing(call, deleted);
}

Task<Result<Json>> PutGrant(const Call& call) {
  const GrantVolumeOperation operation{call.GetName("volume"), call.GetName("gateway")};
  const Result<VolumeLayout> layout = co_await ExecuteOperation(call.cluster, operation);
  if (!layout) co_return std::unexpected(layout.error());
  const Holder holder{.gateway_name = operation.gateway_name};
  co_return co_await DescribeAttachment(call.cluster, *layout, holder);
}

Task<Result<Json>> RemoveGrant(const Call& call) {
  const DetachVolumeOperation operation{call.GetName("volume"),
                                        {call.GetName("gateway"), call.GetFlag("force")}};
  const Result<VolumeLayout> layout = co_await ExecuteOperation(call.cluster, operation);
  const Status status = layout ? Status() : std::unexpected(layout.error());
  co_return co_await FinishFencing(call, status);
}

}  // namespace

HandlerTable ListAttachmentHandlers() {
  return {{"listAttachments", ListAttachments},
          {"getAttachment", GetAttachment},
          {"createAttachment", PutAttachment},
          {"deleteAttachment", RemoveAttachment},
          {"createGrant", PutGrant},
          {"deleteGrant", RemoveGrant}};
}

}  // namespace walbd::api

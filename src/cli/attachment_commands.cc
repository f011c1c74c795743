#include <memory>
#include <string>
#include <vector>

#include "admin/attachment_id.h"
#include "admin/visible_status.h"
#include "cli/cluster_command.h"
#include "cli/commands.h"
#include "cli/text_table.h"
#include "gateway/export_name.h"

namespace walbd {
namespace {

struct AttachmentArguments {
  std::string volume_name;
  CreateAttachmentCommand attachment;
};

std::string FormatNamedExport(const VolumeLayout& layout, const std::string& name,
                              bool is_read_only, uint64_t attachment_id) {
  return ExportName{.volume_name = layout.name,
                    .access = is_read_only ? ExportAccess::kReadOnly : ExportAccess::kReadWrite,
                    .volume_id = layout.volume_id,
                    .attachment_name = name,
                    .attachment_id = attachment_id}
      .Format();
}

Status RunCreateAttachment(ClusterClient& client, const AttachmentArguments& arguments) {
  const CreateAttachmentCommand& attachment = arguments.attachment;
  const Result<VolumeLayout> created =
      client.Execute(CreateAttachmentOperation{arguments.volume_name, attachment});
  if (!created) return std::unexpected(created.error());
  const VolumeLayout& layout = *created;
  const Result<uint64_t> id = client.Run(FindExportedAttachmentId, layout.name, attachment.name);
  if (!id) return std::unexpected(id.error());
  const std::string export_name =
      FormatNamedExport(layout, attachment.name, attachment.is_read_only, *id);
  if (IsJsonOutput()) {
    PrintJson({{"volume", layout.name},
               {"name", attachment.name},
               {"gateway", attachment.gateway_name},
               {"read_only", attachment.is_read_only},
               {"export_name", export_name}});
  } else {
    fmt::print("Attachment {} of volume {} is the export {} of gateway {}\n", attachment.name,
               layout.name, export_name, attachment.gateway_name);
  }
  return {};
}

Status RunDeleteAttachment(ClusterClient& client, const AttachmentArguments& arguments) {
  const std::string& name = arguments.attachment.name;
  Status deleted = client.Execute(DeleteAttachmentOperation{arguments.volume_name, name});
  if (!deleted) return deleted;
  if (IsJsonOutput()) {
    PrintJson({{"volume", arguments.volume_name}, {"name", name}});
  } else {
    fmt::print("Volume {} no longer has the attachment {}\n", arguments.volume_name, name);
  }
  return {};
}

Result<std::vector<VolumeStatus>> ListSelectedVolumes(ClusterClient& client,
                                                      const std::string& volume_name) {
  if (volume_name.empty()) {
    Result<ClusterStatus> cluster = client.Run(GetVisibleClusterStatus);
    if (!cluster) return std::unexpected(cluster.error());
    return std::move(cluster->volumes);
  }
  Result<VolumeStatus> volume = client.Run(GetVisibleVolumeStatus, volume_name);
  if (!volume) return std::unexpected(volume.error());
  return std::vector{std::move(*volume)};
}

Status RunListAttachments(ClusterClient& client, const AttachmentArguments& arguments) {
  const auto volumes = ListSelectedVolumes(client, arguments.volume_name);
  if (!volumes) return std::unexpected(volumes.error());
  const Result<bool> has_ids = client.Run(MayExportAttachmentIds);
  if (!has_ids) return std::unexpected(has_ids.error());
  Json elements = Json::array();
  std::vector<TableRow> rows{{"VOLUME", "NAME", "GATEWAY", "ACCESS", "EXPORT"}};
  for (const VolumeStatus& volume : *volumes) {
    const VolumeLayout& layout = volume.record.layout;
    if (volume.health == Health::kUnavailable) {
      fmt::print(stderr, "note: volume {} is unavailable, so its attachments may be missing\n",
                 layout.name);
    }
    for (const Holder& holder : volume.ownership.ListHolders()) {
      if (!holder.IsNamedAttachment()) continue;
      const std::string export_name = FormatNamedExport(layout, holder.name, holder.is_read_only,
                                                        *has_ids ? holder.attachment_id : 0);
      elements.push_back({{"volume", layout.name},
                          {"name", holder.name},
                          {"gateway", holder.gateway_name},
                          {"read_only", holder.is_read_only},
                          {"export_name", export_name}});
      rows.push_back({layout.name, holder.name, holder.gateway_name,
                      holder.is_read_only ? "read-only" : "writable", export_name});
    }
  }
  IsJsonOutput() ? PrintJson(elements) : fmt::print("{}", FormatTable(rows));
  return {};
}

}  // namespace

void AddAttachmentCommands(CommandLine& command_line) {
  auto arguments = std::make_shared<AttachmentArguments>();
  CreateAttachmentCommand& attachment = arguments->attachment;
  CLI::App& parent = *command_line.GetRoot().add_subcommand(
      "attachment", "Reserve a volume for a client that has no identifiable process");
  command_line.AddConfigOption(parent);
  CLI::App& create = *parent.add_subcommand("create", "Reserve a volume under a name");
  CLI::App& remove = *parent.add_subcommand("delete", "End an attachment, and fence its client");
  CLI::App& list = *parent.add_subcommand("list", "List the named attachments");
  SetClusterAction(command_line, create, arguments, RunCreateAttachment);
  SetClusterAction(command_line, remove, arguments, RunDeleteAttachment);
  SetClusterAction(command_line, list, arguments, RunListAttachments);
  for (CLI::App* command : {&create, &remove, &list}) {
    AddNameOption(*command, "VOLUME", arguments->volume_name, "volume", "Volume name")
        ->required(command != &list);
    if (command != &list) {
      AddNameOption(*command, "NAME", attachment.name, "attachment", "Attachment name")->required();
    }
  }
  create.add_option("--gateway", attachment.gateway_name, "The gateway that serves the client")
      ->type_name("GATEWAY")
      ->required();
  create.add_flag("--read-only", attachment.is_read_only, "Share the volume with other readers");
  AddNameOption(create, "--predecessor", attachment.predecessor_name, "attachment",
                "An attachment that keeps the volume until this one writes")
      ->type_name("NAME");
}

}  // namespace walbd

#include <chrono>

#include "admin/visible_status.h"
#include "cli/cluster_command.h"
#include "cli/volume/commands.h"
#include "cli/volume/image_conversion.h"
#include "cli/volume/image_transfer.h"
#include "cli/volume/interruption.h"
#include "cli/volume/settings_options.h"
#include "cli/volume/snapshot_export.h"
#include "controller/assessment.h"
#include "controller/settings_update.h"
#include "io/clock.h"
#include "metadata/catalog.h"
#include "metadata/catalog_epoch.h"

namespace walbd {
namespace {

constexpr const char* kRawFormat = "raw";

struct ImageArguments {
  std::string name;
  std::string path;
  std::string snapshot_name;
  std::optional<uint64_t> size_bytes;
  SettingsOptions settings;
  ConversionOptions conversion;
  bool may_overwrite = false;
  bool is_raw = false;
};

std::string FormatSummary(const VolumeLayout& layout, uint64_t data_bytes, TimePoint start_time) {
  return fmt::format("volume {} ({}): {} of data in {:.1f} s", layout.name,
                     FormatSize(layout.size_bytes), FormatSize(data_bytes),
                     std::chrono::duration<double>(ReadClock() - start_time).count());
}

// Does nothing unless `name` is an incomplete import, with `volume_id` if that is given.
Status DeleteIncompleteImport(ClusterClient& client, const std::string& name,
                              std::optional<uint64_t> volume_id) {
  Catalog catalog(client.GetAccess().metadata);
  const Result<VolumeRecord> record = client.GetLoop().RunTask(catalog.GetVolume(name));
  if (!record && record.error().code == ErrorCode::kNotFound) return {};
  if (!record) return std::unexpected(record.error());
  const VolumeLayout& layout = record->layout;
  if (!layout.settings.is_importing || volume_id.value_or(layout.volume_id) != layout.volume_id) {
    return {};
  }
  return client.RunAudited(
      "delete the incomplete import " + name,
      DeleteVolume(client.GetAccess(), name,
                   {.volume_id = layout.volume_id, .requires_incomplete_import = true}));
}

// Returns the bytes of data. On success, `layout` becomes that of the complete volume.
Result<uint64_t> FillVolume(ClusterClient& client, ImageSource& image, VolumeLayout& layout) {
  Result<uint64_t> data_bytes = CopyImageToVolume(client, image, layout);
  if (!data_bytes) return data_bytes;
  const auto mark_complete = [&](const VolumeStatus& volume, VolumeSettings& settings) -> Status {
    settings.is_importing = false;
    if (volume.record.layout.volume_id == layout.volume_id) return {};
    return MakeError(ErrorCode::kConflict, "volume {} was replaced during its import", layout.name);
  };
  const Result<VolumeLayout> completed =
      client.RunAudited("complete the import of volume " + layout.name,
                        UpdateSettings(client.GetAccess(), layout.name, mark_complete));
  if (!completed) return std::unexpected(completed.error());
  layout = *completed;
  return data_bytes;
}

// `--size` is the size of the disk in the image, which differs from the file's length.
Result<std::unique_ptr<ImageSource>> OpenConvertedImage(const ImageArguments& arguments) {
  const Result<std::unique_ptr<ImageReader>> file = ImageReader::Open(arguments.path, std::nullopt);
  if (!file) return std::unexpected(file.error());
  Result<std::unique_ptr<ImageSource>> image = ConvertImage(**file, arguments.conversion);
  if (image && arguments.size_bytes && *arguments.size_bytes != (*image)->GetSize()) {
    return MakeError(ErrorCode::kInvalidArgument, "the disk in '{}' has {} bytes, but --size is {}",
                     arguments.path, (*image)->GetSize(), *arguments.size_bytes);
  }
  return image;
}

Result<std::unique_ptr<ImageSource>> OpenImage(const ImageArguments& arguments) {
  const bool converts =
      !arguments.conversion.qemu_driver.empty() && arguments.conversion.qemu_driver != kRawFormat;
  if (converts && IsPipe(arguments.path)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--format cannot convert '{}', because qemu-img cannot read a pipe: save it "
                     "to a file first",
                     arguments.path);
  }
  if (converts) return OpenConvertedImage(arguments);
  Result<std::unique_ptr<ImageReader>> file =
      ImageReader::Open(arguments.path, arguments.size_bytes);
  if (!file) return file;
  if (arguments.is_raw || arguments.conversion.qemu_driver == kRawFormat) return file;
  if (Status is_raw = (*file)->RequireRawFormat(); !is_raw) return std::unexpected(is_raw.error());
  return file;
}

Status RunImport(ClusterClient& client, const ImageArguments& arguments) {
  const TimePoint start_time = ReadClock();
  const Result<std::unique_ptr<ImageSource>> image = OpenImage(arguments);
  if (!image) return std::unexpected(image.error());
  const CreateVolumeOperation volume{arguments.name, RoundUp((*image)->GetSize(), kBlockSize),
                                     arguments.settings, /*is_importing=*/true};
  Status status = arguments.settings.ValidateForNewVolume();
  if (status) status = DeleteIncompleteImport(client, volume.name, std::nullopt);
  if (!status) return status;

  CatchInterruptions();
  Result<VolumeLayout> layout = client.Execute(volume);
  if (!layout) return std::unexpected(layout.error());
  const Result<uint64_t> data_bytes = FillVolume(client, **image, *layout);
  if (data_bytes) {
    PrintValue(*layout, [&](const VolumeLayout& imported) {
      return fmt::format("Imported {}\n", FormatSummary(imported, *data_bytes, start_time));
    });
    return {};
  }
  status = DeleteIncompleteImport(client, volume.name, layout->volume_id);
  if (status) return std::unexpected(data_bytes.error());
  return MakeError(data_bytes.error().code, "{}; the incomplete volume could not be deleted: {}",
                   data_bytes.error().message, status.error().message);
}

Status RunExport(ClusterClient& client, const ImageArguments& arguments) {
  const TimePoint start_time = ReadClock();
  Status is_confirmed = client.GetLoop().RunTask(
      RequireConfirmedCatalog(client.GetAccess().metadata, "export volume " + arguments.name));
  if (!is_confirmed) return is_confirmed;
  Catalog catalog(client.GetAccess().metadata);
  Result<VolumeLayout> layout = client.GetLoop().RunTask(catalog.LookUpVolume(arguments.name));
  if (!layout) return std::unexpected(layout.error());
  const bool is_snapshot = !arguments.snapshot_name.empty();
  if (const auto& handover = layout->settings.handover; handover && !is_snapshot) {
    // Owning the volume could keep the source's restarted gateway out.
    return MakeError(ErrorCode::kConflict, "volume {} has an open handover to {}; end it first",
                     layout->name, handover->destination_name);
  }
  const Result<VolumeStatus> volume = client.Run(GetVisibleVolumeStatus, arguments.name);
  if (!volume) return std::unexpected(volume.error());
  Result<SnapshotRecord> snapshot;
  if (is_snapshot) {
    snapshot = FindSnapshot(*layout, arguments.snapshot_name);
    if (!snapshot) return std::unexpected(snapshot.error());
    layout->size_bytes = snapshot->size_bytes;
  } else if (!HasQuorum(*volume, CanVote)) {
    fmt::print(stderr, "note: waiting for volume {}: {}\n", arguments.name, volume->problem);
  }
  CatchInterruptions();
  const Result<std::unique_ptr<ImageWriter>> image =
      ImageWriter::Create(arguments.path, layout->size_bytes, arguments.may_overwrite);
  if (!image) return std::unexpected(image.error());
  const Result<uint64_t> data_bytes = is_snapshot
                                          ? CopySnapshotToImage(client, *layout, *snapshot, **image)
                                          : CopyVolumeToImage(client, *layout, **image);
  if (!data_bytes) return std::unexpected(data_bytes.error());
  if (IsJsonOutput()) {
    PrintJson(ToJson(*layout));
  } else {
    // The image itself may be on stdout.
    fmt::print(stderr, "Exported {}\n", FormatSummary(*layout, *data_bytes, start_time));
  }
  return {};
}

void AddFormatOptions(CLI::App& command, ImageArguments& arguments) {
  std::vector<std::string> formats = ListQemuDrivers();
  formats.emplace_back(kRawFormat);
  CLI::Option* format =
      command
          .add_option("--format", arguments.conversion.qemu_driver,
                      "Convert the image from this format with qemu-img (vpc is VHD)")
          ->check(CLI::IsMember(formats))
          ->transform([](const std::string& name) { return name == "vhd" ? "vpc" : name; });
  command
      .add_flag("--follow-references", arguments.conversion.follows_references,
                "Also read the backing, data and extent files that a trusted image names")
      ->needs(format);
  command
      .add_flag("--raw", arguments.is_raw,
                "Import a file that looks like a qcow2 or compressed one unchanged")
      ->excludes(format);
}

}  // namespace

void AddImageCommands(CommandLine& command_line, CLI::App& volume) {
  auto arguments = std::make_shared<ImageArguments>();
  CLI::App& import_command = *volume.add_subcommand("import", "Create a volume from a disk image");
  CLI::App& export_command =
      *volume.add_subcommand("export", "Copy a volume that is not attached to a raw image");
  SetClusterAction(command_line, import_command, arguments, RunImport);
  SetClusterAction(command_line, export_command, arguments, RunExport);
  for (CLI::App* command : {&import_command, &export_command}) {
    AddVolumeName(*command, arguments->name);
    command->add_option("IMAGE", arguments->path, "A file, a block device, or - for a pipe")
        ->required();
  }
  AddSizeOption(import_command, "--size", arguments->size_bytes,
                "The disk's exact size. Required for a pipe");
  AddFormatOptions(import_command, *arguments);
  arguments->settings.AddTo(import_command);
  SetUsageCheck(import_command, [arguments] { return arguments->settings.ValidateForNewVolume(); });
  SetUsageCheck(export_command, [arguments]() -> Status {
    if (!IsJsonOutput() || !IsStandardOutput(arguments->path)) return {};
    return MakeError(ErrorCode::kInvalidArgument, "--json and the image '{}' cannot share stdout",
                     arguments->path);
  });
  AddNameOption(export_command, "--snapshot", arguments->snapshot_name, "snapshot",
                "Export this snapshot. The volume may be attached")
      ->type_name("NAME");
  export_command.add_flag("--overwrite", arguments->may_overwrite,
                          "Replace an existing file, or write to a block device");
}

}  // namespace walbd

#include <chrono>

#include "admin/visible_status.h"
#include "cli/cluster_command.h"
#include "cli/volume/commands.h"
#include "cli/volume/difference_import.h"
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
  std::string base_snapshot_name;
  std::optional<uint64_t> size_bytes;
  SettingsOptions settings;
  ConversionOptions conversion;
  bool may_overwrite = false;
  bool is_raw = false;
  bool is_incremental = false;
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
Result<uint64_t> FillVolume(ClusterClient& client, ImageSource& image,
                            const PortableSnapshot* snapshot, VolumeLayout& layout) {
  Result<uint64_t> data_bytes = CopyImageToVolume(client, image, layout);
  if (!data_bytes) return data_bytes;
  const auto explain = [&layout](const Error& error) {
    if (error.code != ErrorCode::kNotFound) return std::unexpected(error);
    return MakeError(ErrorCode::kConflict, "volume {} was replaced during its import, or deleted",
                     layout.name);
  };
  if (snapshot != nullptr) {
    const auto created =
        client.Run(CreateSnapshots, MakeImportedSnapshotSpec(layout.name, *snapshot));
    if (!created) return explain(created.error());
  }
  const auto mark_complete = [](const VolumeStatus& /*volume*/, VolumeSettings& settings) {
    settings.is_importing = false;
    return Status();
  };
  const Result<VolumeLayout> completed =
      client.RunAudited("complete the import of volume " + layout.name,
                        UpdateSettings(client.GetAccess(), layout.name, mark_complete));
  if (!completed) return explain(completed.error());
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

void PrintImport(const VolumeLayout& layout, uint64_t data_bytes, TimePoint start_time) {
  PrintValue(layout, [&](const VolumeLayout& imported) {
    return fmt::format("Imported {}\n", FormatSummary(imported, data_bytes, start_time));
  });
}

// The new volume gets a copy of `snapshot`, unless that is null.
Status ImportNewVolume(ClusterClient& client, const ImageArguments& arguments, ImageSource& image,
                       const PortableSnapshot* snapshot) {
  const TimePoint start_time = ReadClock();
  const CreateVolumeOperation volume{arguments.name, RoundUp(image.GetSize(), kBlockSize),
                                     arguments.settings, /*is_importing=*/true};
  Status status = arguments.settings.ValidateForNewVolume();
  if (status) status = DeleteIncompleteImport(client, volume.name, std::nullopt);
  if (!status) return status;

  CatchInterruptions();
  Result<VolumeLayout> layout = client.Execute(volume);
  if (!layout) return std::unexpected(layout.error());
  client.BindVolume(*layout);
  const Result<uint64_t> data_bytes = FillVolume(client, image, snapshot, *layout);
  if (data_bytes) {
    PrintImport(*layout, *data_bytes, start_time);
    return {};
  }
  status = DeleteIncompleteImport(client, volume.name, layout->volume_id);
  if (status) return std::unexpected(data_bytes.error());
  return MakeError(data_bytes.error().code, "{}; the incomplete volume could not be deleted: {}",
                   data_bytes.error().message, status.error().message);
}

Status ImportDifference(ClusterClient& client, const ImageArguments& arguments) {
  const TimePoint start_time = ReadClock();
  const Result<std::unique_ptr<DifferenceFile>> file = DifferenceFile::Open(arguments.path);
  if (!file) return std::unexpected(file.error());
  const DifferenceHeader& header = (*file)->GetHeader();
  Catalog catalog(client.GetAccess().metadata);
  Status supported = client.GetLoop().RunTask(
      catalog.RequireFormatVersion(kFeatureFormatVersion, "import --incremental"));
  if (!supported) return supported;
  if (!header.base) return ImportNewVolume(client, arguments, **file, &header.snapshot);
  if (static_cast<const SettingsChange&>(arguments.settings) != SettingsChange()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "settings apply only to a new volume; use `walbd volume set {}`",
                     arguments.name);
  }
  CatchInterruptions();
  const Result<uint64_t> data_bytes = ApplyDifference(client, arguments.name, **file);
  if (!data_bytes) return std::unexpected(data_bytes.error());
  const Result<VolumeRecord> record = client.GetLoop().RunTask(catalog.GetVolume(arguments.name));
  if (!record) return std::unexpected(record.error());
  PrintImport(record->layout, *data_bytes, start_time);
  return {};
}

Status RunImport(ClusterClient& client, const ImageArguments& arguments) {
  if (arguments.is_incremental) return ImportDifference(client, arguments);
  const Result<std::unique_ptr<ImageSource>> image = OpenImage(arguments);
  if (!image) return std::unexpected(image.error());
  return ImportNewVolume(client, arguments, **image, nullptr);
}

// Sets the size of `layout` to that of the snapshot.
Result<uint64_t> ExportSnapshot(ClusterClient& client, const ImageArguments& arguments,
                                bool has_quorum, VolumeLayout& layout) {
  const Result<SnapshotRecord> snapshot = FindSnapshot(layout, arguments.snapshot_name);
  if (!snapshot) return std::unexpected(snapshot.error());
  std::optional<SnapshotRecord> base;
  if (!arguments.base_snapshot_name.empty()) {
    const Result<SnapshotRecord> found = FindSnapshot(layout, arguments.base_snapshot_name);
    if (!found) return std::unexpected(found.error());
    base = *found;
    if (layout.settings.snapshots.FindById(found->id) >=
        layout.settings.snapshots.FindById(snapshot->id)) {
      return MakeError(ErrorCode::kInvalidArgument, "--since {} is not older than snapshot {}",
                       found->name, snapshot->name);
    }
  }
  const bool is_difference = base || arguments.is_incremental;
  const Result<std::unique_ptr<ImageWriter>> file = ImageWriter::Create(
      arguments.path, is_difference ? 0 : snapshot->size_bytes, arguments.may_overwrite);
  if (!file) return std::unexpected(file.error());
  ContentDigest digest;
  Result<uint64_t> data_bytes =
      is_difference ? CopySnapshotToDifference(client, layout, *snapshot, base, **file)
                    : CopySnapshotToImage(client, layout, *snapshot, **file, digest);
  layout.size_bytes = snapshot->size_bytes;
  if (!data_bytes || is_difference || snapshot->content_digest != 0) return data_bytes;
  const Status recorded = has_quorum
                              ? client.Run(RecordSnapshotIdentity, layout.name, snapshot->id,
                                           uint64_t{0}, digest.GetValue())
                              : MakeError(ErrorCode::kUnavailable, "the volume has no quorum");
  if (!recorded) {
    fmt::print(stderr, "note: the image cannot be the base of an incremental import: {}\n",
               recorded.error().message);
  }
  return data_bytes;
}

Result<uint64_t> ExportVolume(ClusterClient& client, const ImageArguments& arguments,
                              VolumeLayout& layout) {
  const Result<std::unique_ptr<ImageWriter>> image =
      ImageWriter::Create(arguments.path, layout.size_bytes, arguments.may_overwrite);
  if (!image) return std::unexpected(image.error());
  return CopyVolumeToImage(client, layout, **image);
}

Status RunExport(ClusterClient& client, const ImageArguments& arguments) {
  const TimePoint start_time = ReadClock();
  Status is_confirmed = client.GetLoop().RunTask(
      RequireConfirmedCatalog(client.GetAccess().metadata, "export volume " + arguments.name));
  if (!is_confirmed) return is_confirmed;
  Catalog catalog(client.GetAccess().metadata);
  const bool is_snapshot = !arguments.snapshot_name.empty();
  Result<VolumeLayout> layout = client.GetLoop().RunTask(catalog.LookUpVolume(
      arguments.name, is_snapshot ? LookupTarget::kSnapshot : LookupTarget::kLiveBlocks));
  if (!layout) return std::unexpected(layout.error());
  if (const auto& handover = layout->settings.handover; handover && !is_snapshot) {
    // Owning the volume could keep the source's restarted gateway out.
    return MakeError(ErrorCode::kConflict, "volume {} has an open handover to {}; end it first",
                     layout->name, handover->destination_name);
  }
  const Result<VolumeStatus> volume = client.Run(GetVisibleVolumeStatus, arguments.name);
  if (!volume) return std::unexpected(volume.error());
  const bool has_quorum = HasQuorum(*volume, CanVote);
  if (!is_snapshot && !has_quorum)
    fmt::print(stderr, "note: waiting for volume {}: {}\n", arguments.name, volume->problem);
  CatchInterruptions();
  const Result<uint64_t> data_bytes = is_snapshot
                                          ? ExportSnapshot(client, arguments, has_quorum, *layout)
                                          : ExportVolume(client, arguments, *layout);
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
  CLI::App& export_command = *volume.add_subcommand(
      "export", "Copy a snapshot, or a volume that is not attached, to a file");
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
  AddNameOption(export_command, "--since", arguments->base_snapshot_name, "snapshot",
                "Write a difference file with the changes since this older snapshot")
      ->type_name("NAME")
      ->needs("--snapshot");
  export_command
      .add_flag("--incremental", arguments->is_incremental,
                "Write a difference file, which without --since has the whole snapshot")
      ->needs("--snapshot");
  import_command
      .add_flag("--incremental", arguments->is_incremental,
                "Apply a difference file, and create its snapshot")
      ->excludes("--size", "--format", "--raw");
  export_command.add_flag("--overwrite", arguments->may_overwrite,
                          "Replace an existing file, or write to a block device");
}

}  // namespace walbd

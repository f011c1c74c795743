#include "cli/volume/image_format.h"

#include <algorithm>
#include <array>
#include <bit>
#include <set>

#include "cli/volume/difference_format.h"

namespace walbd {
namespace {

using namespace std::string_view_literals;

constexpr ImageFormat kQcow2 = {"qcow2", "qcow2"};
constexpr ImageFormat kVdi = {"VDI", "vdi"};
constexpr ImageFormat kVhd = {"VHD", "vpc"};
constexpr ImageFormat kVmdk = {"VMDK", "vmdk"};
constexpr ImageFormat kVmdkDescriptor = {"VMDK descriptor", "vmdk"};

constexpr std::string_view kVhdMagic = "conectix";
constexpr size_t kVhdCurrentSizeOffset = 48;
constexpr size_t kVhdDiskTypeOffset = 60;
constexpr uint64_t kVhdDifferencingType = 4;

constexpr size_t kVdiDataOffsetOffset = 0x158;
constexpr size_t kVdiBlockSizeOffset = 0x178;
constexpr size_t kVdiAllocatedBlockCountOffset = 0x184;

constexpr std::string_view kVmdkMagic = "KDMV";
constexpr size_t kVmdkCapacityOffset = 12;

constexpr std::string_view kQcow2Version3Magic = "QFI\xfb\0\0\0\3"sv;
constexpr size_t kQcow2IncompatibleFeaturesOffset = 72;
constexpr uint64_t kQcow2DataFileFeature = 1 << 2;

struct Signature {
  ImageFormat format;
  std::string_view magic;
  size_t offset = 0;
};

// The first match counts.
constexpr auto kHeaderSignatures = std::to_array<Signature>({
    {{"qcow", "qcow"}, "QFI\xfb\0\0\0\1"sv},
    {kQcow2, "QFI\xfb"},
    {{"QED", "qed"}, "QED\0"sv},
    {kVdi, "\x7f\x10\xda\xbe", 64},
    {kVhd, kVhdMagic},
    {{"VHDX", "vhdx"}, "vhdxfile"},
    {kVmdk, kVmdkMagic},
    {kVmdk, "COWD"},
    {kVmdkDescriptor, "# Disk DescriptorFile"},
    {{"Parallels", "parallels"}, "WithoutFreeSpace"},
    {{"Parallels", "parallels"}, "WithouFreSpacExt"},
    {{"Bochs"}, "Bochs Virtual HD Image"},
    {{"cloop"}, "#!/bin/sh\n#V2.0 Format"},
    {{"tar or OVA"}, "ustar", 257},
    {{"cpio"}, "07070"},
    {{"zip"}, "PK\3\4"},
    {{"7z"}, "7z\xbc\xaf\x27\x1c"},
    {{"RAR"}, "Rar!\x1a\x07"},
    {{"gzip"}, "\x1f\x8b\x08"},
    {{"compress"}, "\x1f\x9d\x90"},
    {{"bzip2"}, "1AY&SY", 4},
    {{"xz"}, "\3757zXZ"},
    {{"LZMA"}, "\x5d\0\0\x80\0"sv},
    {{"lzip"}, "LZIP\1"},
    {{"lzop"}, "\x89LZO\0"sv},
    {{"lz4"}, "\x04\x22\x4d\x18"},
    {{"lz4"}, "\x02\x21\x4c\x18"},
    {{"zstd"}, "\x28\xb5\x2f\xfd"},
    {{"zstd"}, "\x50\x2a\x4d\x18"},
    {{"WIM"}, "MSWIM\0"sv},
    {{"Android sparse"}, "\x3a\xff\x26\xed"},
    {{"Proxmox VMA"}, "VMA\0"sv},
    {{"Partclone"}, "partclone-image"},
    {{"Ceph RBD export"}, "rbd image v"},
    {{"Ceph RBD export"}, "rbd diff v"},
    {{"XML or OVF"}, "<?xml "},
});

std::string_view GetField(std::string_view bytes, size_t offset, size_t size) {
  return bytes.substr(std::min(offset, bytes.size()), size);
}

uint64_t ReadBigEndian(std::string_view bytes, size_t offset, size_t size) {
  uint64_t value = 0;
  for (const char byte : GetField(bytes, offset, size)) {
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  return value;
}

uint64_t ReadLittleEndian32(std::string_view bytes, size_t offset) {
  return std::byteswap(static_cast<uint32_t>(ReadBigEndian(bytes, offset, sizeof(uint32_t))));
}

}  // namespace

std::optional<ImageFormat> DetectImageFormat(const ImageEnds& ends) {
  // The data before such a footer may start with anything.
  if (ends.footer.starts_with(kVhdMagic) &&
      ReadBigEndian(ends.footer, kVhdCurrentSizeOffset, 8) == ends.size_bytes - kImageFooterSize) {
    return kVhd;
  }
  if (ends.footer.starts_with("koly\0\0\0\4\0\0\2\0"sv)) return ImageFormat{"DMG"};
  for (const auto& [format, magic, offset] : kHeaderSignatures) {
    if (GetField(ends.header, offset, magic.size()) == magic) return format;
  }
  // A descriptor's first comment is optional.
  const std::string_view text = GetField(ends.header, 0, ends.header.find('\0'));
  if (text.contains("version=") && text.contains("\ncreateType=")) return kVmdkDescriptor;
  return std::nullopt;
}

Status CheckImageIsRaw(const std::string& path, const ImageEnds& ends) {
  if (ends.header.starts_with(kDifferenceMagic)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "'{}' is a difference file, not a raw image: import it with --incremental",
                     path);
  }
  const std::optional<ImageFormat> format = DetectImageFormat(ends);
  if (!format) return {};
  const std::string remedy =
      format->qemu_driver.empty()
          ? "unpack or convert it first"
          : fmt::format("convert it from a file with --format {}", format->qemu_driver);
  return MakeError(
      ErrorCode::kInvalidArgument,
      "'{}' is a {} file, not a raw image: {}, or pass --raw to import its bytes unchanged", path,
      format->name, remedy);
}

std::optional<std::string_view> FindExternalFileKind(const ImageEnds& ends) {
  const std::string& header = ends.header;
  if (header.starts_with(kQcow2Version3Magic) &&
      (ReadBigEndian(header, kQcow2IncompatibleFeaturesOffset, 8) & kQcow2DataFileFeature) != 0) {
    return "an external data file";
  }
  // With no capacity, a VMDK is only the descriptor that it embeds.
  if (DetectImageFormat(ends) == kVmdkDescriptor ||
      (header.starts_with(kVmdkMagic) && ReadBigEndian(header, kVmdkCapacityOffset, 8) == 0)) {
    return "extent files";
  }
  return std::nullopt;
}

bool IsDifferencingVhd(const ImageEnds& ends) {
  return ends.header.starts_with(kVhdMagic) &&
         ReadBigEndian(ends.header, kVhdDiskTypeOffset, 4) == kVhdDifferencingType;
}

bool IsTruncatedVhdOrVdi(const ImageEnds& ends) {
  const std::string& header = ends.header;
  // The footer of an early VHD has 511 bytes.
  if (header.starts_with(kVhdMagic)) return ends.footer.find(kVhdMagic) > 1;
  if (DetectImageFormat(ends) != kVdi) return false;
  const uint64_t data_size = ReadLittleEndian32(header, kVdiAllocatedBlockCountOffset) *
                             ReadLittleEndian32(header, kVdiBlockSizeOffset);
  return ends.size_bytes < ReadLittleEndian32(header, kVdiDataOffsetOffset) + data_size;
}

std::vector<std::string> ListQemuDrivers() {
  std::set<std::string_view> drivers;
  for (const Signature& signature : kHeaderSignatures) drivers.insert(signature.format.qemu_driver);
  drivers.erase("");
  return {drivers.begin(), drivers.end()};
}

}  // namespace walbd
